apiVersion: apps/v1
kind: Deployment
metadata:
  name: pagevec
spec:
  selector:
    matchLabels:
      app.kubernetes.io/name: pagevec
  # A new pod loads its share of the index before an old one leaves.
  strategy:
    rollingUpdate:
      maxSurge: 1
      maxUnavailable: 0
  # A joining node reports ready after 30 minutes at the latest.
  progressDeadlineSeconds: 2100
  template:
    metadata:
      labels:
        app.kubernetes.io/name: pagevec
    spec:
      # Up to 60 s to hand over segments, then up to --write-timeout (30 s) for requests in progress.
      terminationGracePeriodSeconds: 120
      # Otherwise a service named pagevec would define PAGEVEC_* variables.
      enableServiceLinks: false
      serviceAccountName: pagevec
      # Workload identity mounts its own token.
      automountServiceAccountToken: false
      # The architecture that the image was built for.
      nodeSelector:
        kubernetes.io/arch: amd64
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: pagevec
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: pagevec
      securityContext:
        runAsNonRoot: true
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: pagevec
          image: pagevec
          envFrom:
            - configMapRef:
                name: pagevec
            - secretRef:
                name: pagevec-store
                optional: true
          env:
            - name: PAGEVEC_ADVERTISE_HOST
              valueFrom:
                fieldRef:
                  fieldPath: status.podIP
            # Kubernetes 1.35 and later copy this label from the host to the pod.
            - name: TOPOLOGY_ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
            # The replicas of a segment avoid a common zone. The prefix keeps the name valid without the label.
            - name: PAGEVEC_ZONE
              value: zone-$(TOPOLOGY_ZONE)
          ports:
            - name: http
              containerPort: 7700
            - name: rpc
              containerPort: 7701
          startupProbe:
            httpGet:
              path: /healthz
              port: http
            periodSeconds: 2
            failureThreshold: 90
          livenessProbe:
            httpGet:
              path: /healthz
              port: http
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet:
              path: /readyz
              port: http
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - name: api-keys
              mountPath: /etc/pagevec
              readOnly: true
      volumes:
        - name: api-keys
          secret:
            secretName: pagevec-api-keys
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: pagevec
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: pagevec
