# Creates the cluster. Apply it once only: a lost etcd needs `abreast recover`, and not a new cluster.
apiVersion: batch/v1
kind: Job
metadata: { name: abreast-init, namespace: abreast }
spec:
  backoffLimit: 3
  template:
    spec:
      restartPolicy: Never
      enableServiceLinks: false
      automountServiceAccountToken: false
      containers:
        - name: init
          image: abreast
          envFrom: [{ configMapRef: { name: abreast } }]
          args:
            - init
            - --members=abreast-0=abreast-0.nodes.abreast.svc:7100
            - --members=abreast-1=abreast-1.nodes.abreast.svc:7100
            - --members=abreast-2=abreast-2.nodes.abreast.svc:7100
            - --members=abreast-3=abreast-3.nodes.abreast.svc:7100
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
            seccompProfile: { type: RuntimeDefault }
          volumeMounts:
            - { name: secrets, mountPath: /etc/abreast, readOnly: true }
      volumes:
        - { name: secrets, secret: { secretName: abreast, defaultMode: 0440 } }
