# The secret quorate-archive sets QUORATE_ARCHIVE, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
# The secret quorate-archiver holds ca.crt and the files of `quorate tls --client archiver`.
apiVersion: apps/v1
kind: Deployment
metadata: {name: quorate-archiver, namespace: quorate}
spec:
  # Archivers may overlap, so a rollout adds no lag.
  replicas: 1
  selector:
    matchLabels: {app.kubernetes.io/name: quorate-archiver}
  template:
    metadata:
      labels: {app.kubernetes.io/name: quorate-archiver}
    spec:
      priorityClassName: quorate
      automountServiceAccountToken: false
      # Service links would define QUORATE_* variables, which set flags.
      enableServiceLinks: false
      securityContext:
        runAsUser: 65532
        runAsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: quorate
          image: quorate
          envFrom:
            - secretRef: {name: quorate-archive}
          args:
            - archive
            - run
            - >-
              --endpoints=quorate-0.quorate.quorate.svc:2379 quorate-1.quorate.quorate.svc:2379
              quorate-2.quorate.quorate.svc:2379 quorate-3.quorate.quorate.svc:2379 quorate-4.quorate.quorate.svc:2379
            - --cacert=/run/certificates/ca.crt
            - --cert=/run/certificates/archiver-client.crt
            - --key=/run/certificates/archiver-client.key
            - --listen-metrics=:2382
          ports:
            - {name: metrics, containerPort: 2382}
          livenessProbe:
            httpGet: {path: /livez, port: 2382}
            timeoutSeconds: 5
          resources:
            requests: {cpu: 500m, memory: 512Mi}
            limits: {memory: 1Gi}
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: certificates, mountPath: /run/certificates, readOnly: true}
      volumes:
        - name: certificates
          secret: {secretName: quorate-archiver}
