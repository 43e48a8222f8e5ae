# The second site. quorate-0 is the standby, and the other replicas wait for its promotion:
#   kubectl -n quorate exec quorate-0 -- quorate standby promote --data-dir /var/lib/quorate/data
# Both sites use the same names, so the command cannot probe the former replicas. It still refuses while the archive grows.
# Afterwards, apply ../kubernetes instead, which also restores the readiness probe.
resources: [../kubernetes]
patches:
  - patch: |
      apiVersion: apps/v1
      kind: StatefulSet
      metadata: {name: quorate, namespace: quorate}
      spec:
        template:
          spec:
            containers:
              - name: quorate
                # No member is ready before the promotion, so /readyz would stop every rollout and drain.
                readinessProbe:
                  httpGet: {path: /livez}
                env:
                  - {name: QUORATE_STANDBY_MEMBER, value: quorate-0}
                envFrom:
                  # It sets QUORATE_STANDBY_OF, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
                  - secretRef: {name: quorate-standby}
