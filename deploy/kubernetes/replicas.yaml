# Five replicas in the namespace quorate. docs/deployment.md creates the namespace and the secrets.
apiVersion: v1
kind: Service
metadata: {name: quorate, namespace: quorate}
spec:
  clusterIP: None
  # No replica is ready until it has found the others.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: quorate}
  ports:
    - {name: client, port: 2379}
    - {name: peer, port: 2380}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: quorate, namespace: quorate}
spec:
  # This leaves room for one unplanned failure during a drain.
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: quorate}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: quorate, namespace: quorate}
spec:
  # This must match --cluster. To change it, use `quorate member` too.
  replicas: 5
  serviceName: quorate
  # A new cluster, and one that has lost power, needs every member before any is ready.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: quorate}
  template:
    metadata:
      labels: {app.kubernetes.io/name: quorate}
    spec:
      priorityClassName: quorate
      automountServiceAccountToken: false
      # Service links would define QUORATE_* variables, which set flags.
      enableServiceLinks: false
      # With three zones, none has a majority. Nodes without the zone label get no replica.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {app.kubernetes.io/name: quorate}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: quorate}
      securityContext:
        runAsUser: 65532
        runAsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # fsGroup does not apply to a hostPath.
        - name: set-owner
          image: busybox:1.37
          command: [sh, -c, "chown 65532:65532 /var/lib/quorate /run/witness && chmod 700 /var/lib/quorate /run/witness"]
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL], add: [CHOWN, FOWNER]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/quorate}
            - {name: witness, mountPath: /run/witness}
      containers:
        - name: quorate
          image: quorate
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # Kubernetes 1.35 and later copy this label from the node.
            - name: QUORATE_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          args:
            - serve
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/quorate/data
            - --witness-dir=/run/witness/$(POD_NAME)
            - --listen-client=:2379
            - --listen-peer=:2380
            - --listen-health=:2381
            - --advertise-client=$(POD_NAME).quorate.quorate.svc:2379
            - --cluster=quorate-0=quorate-0.quorate.quorate.svc:2380
            - --cluster=quorate-1=quorate-1.quorate.quorate.svc:2380
            - --cluster=quorate-2=quorate-2.quorate.quorate.svc:2380
            - --cluster=quorate-3=quorate-3.quorate.quorate.svc:2380
            - --cluster=quorate-4=quorate-4.quorate.quorate.svc:2380
            - --cert-file=/run/certificates/replica-server.crt
            - --key-file=/run/certificates/replica-server.key
            - --trusted-ca-file=/run/certificates/ca.crt
            - --peer-cert-file=/run/certificates/replica-peer.crt
            - --peer-key-file=/run/certificates/replica-peer.key
            - --peer-trusted-ca-file=/run/certificates/peer-ca.crt
            # Other pods share the node's cores.
            - --pin-threads=false
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer, containerPort: 2380}
            - {name: health, containerPort: 2381}
          livenessProbe:
            httpGet: {path: /livez, port: 2381}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: 2381}
            periodSeconds: 2
            timeoutSeconds: 5
          resources:
            # The defaults of --quota and --history-size follow the memory limit.
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/quorate}
            - {name: witness, mountPath: /run/witness}
            - {name: certificates, mountPath: /run/certificates, readOnly: true}
            # `quorate undo` keeps its plan there.
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: temporary
          emptyDir: {}
        # The node's /run is a tmpfs, so the witness outlives the pod but not a reboot.
        - name: witness
          hostPath: {path: /run/quorate-witness, type: DirectoryOrCreate}
        - name: certificates
          secret: {secretName: quorate-replica}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 64Gi}
