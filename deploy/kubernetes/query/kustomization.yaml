apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
nameSuffix: -query
resources:
  - ../node
  - service.yaml
labels:
  - pairs:
      app.kubernetes.io/component: query
    includeSelectors: true
patches:
  - patch: |-
      apiVersion: apps/v1
      kind: Deployment
      metadata:
        name: pagevec
      spec:
        replicas: 3
        template:
          spec:
            containers:
              - name: pagevec
                env:
                  - name: PAGEVEC_ROLE
                    value: query
                  - name: PAGEVEC_MEMORY
                    value: 16GiB
                  - name: PAGEVEC_THREADS
                    value: "8"
                # No CPU limit: quota throttling would pause queries and heartbeats.
                resources:
                  requests:
                    cpu: "8"
                    memory: 20Gi
                  limits:
                    memory: 20Gi
