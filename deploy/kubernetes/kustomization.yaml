# Query nodes and indexers. Set the image and the store here, and create the secret as docs/operations.md shows.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - query
  - indexer
  - network-policy.yaml
  - service-account.yaml
# Add `tls` to serve HTTPS.
components: []
images:
  - name: pagevec
    newName: pagevec
    newTag: 0.4.0
configMapGenerator:
  - name: pagevec
    literals:
      - PAGEVEC_STORE=s3://example-bucket/pagevec
      - PAGEVEC_REGION=us-east-1
      - PAGEVEC_AMBIENT_CREDENTIALS=false
      - PAGEVEC_API_KEYS_FILE=/etc/pagevec/api-keys.json
      # Covers the time until every proxy has removed a terminating pod from the service.
      - PAGEVEC_DRAIN_DELAY=5s
