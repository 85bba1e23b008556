# Scrapes the pods of deploy/kubernetes. Merge it into the configuration of a Prometheus that may list pods.
rule_files:
  - alerts.yaml
scrape_configs:
  - job_name: pagevec
    scrape_interval: 15s
    # A key with only the action `metrics`. With the component `tls`, also set scheme and tls_config.
    authorization:
      credentials_file: /etc/prometheus/pagevec/api-key
    kubernetes_sd_configs:
      - role: pod
        selectors:
          - role: pod
            label: app.kubernetes.io/name=pagevec
    relabel_configs:
      - source_labels: [__meta_kubernetes_pod_container_port_name]
        regex: http
        action: keep
      - source_labels: [__meta_kubernetes_namespace]
        target_label: job
        replacement: $1/pagevec
      - source_labels: [__meta_kubernetes_pod_name]
        target_label: instance
