# The tier between the host proxies and the replicas.
apiVersion: v1
kind: Service
metadata: {name: rack-proxy, namespace: quorate}
spec:
  # A host proxy resolves the name to all pods, and chooses among them itself.
  clusterIP: None
  # No rack proxy is ready during an outage, and the hosts must find them at once when it ends.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: quorate-rack-proxy}
  ports:
    - {name: client, port: 2379}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: quorate-rack-proxy, namespace: quorate}
spec:
  maxUnavailable: 10%
  selector:
    matchLabels: {app.kubernetes.io/name: quorate-rack-proxy}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: quorate-rack-proxy, namespace: quorate}
spec:
  # Run one for every 30 to 100 nodes, and at least one in each zone.
  replicas: 3
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: quorate-rack-proxy}
  strategy:
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  template:
    metadata:
      labels: {app.kubernetes.io/name: quorate-rack-proxy}
    spec:
      priorityClassName: quorate
      automountServiceAccountToken: false
      enableServiceLinks: false
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: quorate-rack-proxy}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {app.kubernetes.io/name: quorate-rack-proxy}
      securityContext:
        runAsUser: 65532
        runAsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: proxy
          image: quorate
          env:
            - name: QUORATE_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          args:
            - proxy
            - --listen=:2379
            - --listen-health=:2381
            - --state-dir=/var/lib/quorate
            - --cores=2
            - --cert-file=/run/certificates/rack-server.crt
            - --key-file=/run/certificates/rack-server.key
            - --trusted-ca-file=/run/certificates/ca.crt
            - --endpoints=quorate.quorate.svc:2379
            - --cacert=/run/certificates/ca.crt
            - --cert=/run/certificates/rack-client.crt
            - --key=/run/certificates/rack-client.key
          ports:
            - {name: client, containerPort: 2379}
            - {name: health, containerPort: 2381}
          livenessProbe:
            httpGet: {path: /livez, port: 2381}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: 2381}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: state, mountPath: /var/lib/quorate}
            - {name: certificates, mountPath: /run/certificates, readOnly: true}
      volumes:
        # The saved cluster outlasts a restart of the container. A new pod accepts the one that answers, unless you add
        # --cluster-id, but the host proxies behind it do not.
        - name: state
          emptyDir: {}
        - name: certificates
          secret: {secretName: quorate-rack-proxy}
