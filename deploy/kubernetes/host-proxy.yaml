# One proxy per node. A worker mounts the node's /run/quorate, and needs the supplemental group 65532.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: quorate-host-proxy, namespace: quorate}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: quorate-host-proxy}
  updateStrategy:
    # The new pod starts beside the old one, and takes over its socket.
    rollingUpdate: {maxSurge: 5%, maxUnavailable: 0}
  template:
    metadata:
      labels: {app.kubernetes.io/name: quorate-host-proxy}
    spec:
      priorityClassName: quorate
      # It exceeds --linger.
      terminationGracePeriodSeconds: 86430
      # A worker can run on any node, whatever its taints.
      tolerations:
        - {operator: Exists}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsUser: 65532
        runAsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: set-owner
          image: busybox:1.37
          command: [chown, "65532:65532", /run/quorate, /var/lib/quorate]
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts:
            - {name: socket, mountPath: /run/quorate}
            - {name: state, mountPath: /var/lib/quorate}
      containers:
        - name: proxy
          image: quorate
          env:
            - name: NODE_NAME
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
            - name: QUORATE_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          args:
            - proxy
            - --listen=unix:/run/quorate/socket
            - --state-dir=/var/lib/quorate
            - --replace
            - --linger=24h
            - --socket-mode=660
            - --lend-identity
            - --listen-health=:2381
            - --endpoints=rack-proxy.quorate.svc:2379
            - --cacert=/run/certificates/ca.crt
            - --cert=/run/certificates/$(NODE_NAME)-client.crt
            - --key=/run/certificates/$(NODE_NAME)-client.key
          ports:
            - {name: health, containerPort: 2381}
          livenessProbe:
            httpGet: {path: /livez, port: 2381}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: 2381}
            timeoutSeconds: 5
          resources:
            requests: {cpu: 100m, memory: 128Mi}
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: socket, mountPath: /run/quorate}
            - {name: state, mountPath: /var/lib/quorate}
            - {name: certificates, mountPath: /run/certificates, readOnly: true}
      volumes:
        - name: socket
          hostPath: {path: /run/quorate, type: DirectoryOrCreate}
        # The proxy saves its cluster there, and refuses any other after a rollout or a reboot.
        - name: state
          hostPath: {path: /var/lib/quorate-host-proxy, type: DirectoryOrCreate}
        # Each node has only its own key. Every node could read all keys of a Secret.
        - name: certificates
          hostPath: {path: /etc/quorate-host, type: Directory}
