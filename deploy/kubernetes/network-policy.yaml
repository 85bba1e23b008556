# Only nodes may reach the port for traffic between nodes.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: pagevec
spec:
  podSelector:
    matchLabels:
      app.kubernetes.io/name: pagevec
  policyTypes: [Ingress]
  ingress:
    - ports:
        - port: http
    - ports:
        - port: rpc
      from:
        - podSelector:
            matchLabels:
              app.kubernetes.io/name: pagevec
