# Alert rules for one pagevec cluster per scrape job. docs/operations.md explains the metrics.
groups:
  - name: pagevec-requests
    rules:
      - alert: PagevecRequestsFail
        expr: |
          sum by (job) (rate(pagevec_http_requests_total{status=~"429|499|5..", code!="not_ready"}[5m]))
            / sum by (job) (rate(pagevec_http_requests_total{route=~"/v.*"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of the requests fail. Group pagevec_http_requests_total by code.
      - alert: PagevecQueriesAreSlow
        expr: |
          histogram_quantile(0.99, sum by (job, le) (rate(
            pagevec_http_request_duration_seconds_bucket{route=~".*/query", outcome="success"}[5m]))) > 0.3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of queries exceeds 300 ms. Compare the stages in pagevec_query_stage_duration_seconds.
      - alert: PagevecStoreThrottles
        expr: |
          sum by (job) (rate(pagevec_store_throttled_requests_total[5m]))
            / sum by (job) (rate(pagevec_store_requests_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The store throttles over 1% of the requests. The bucket is new, or KMS limits the rate.
      - alert: PagevecStoreReadsAreCorrupt
        expr: increase(pagevec_store_corrupt_reads_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Reads of {{ $labels.instance }} fail their checksums.
      - alert: PagevecHeadIsLost
        expr: sum by (job) (increase(pagevec_head_check_failures_total[15m])) > 0
        labels: {severity: critical}
        annotations:
          summary: The head of a namespace is missing, damaged or rolled back. `pagevec status` names it.

  - name: pagevec-nodes
    rules:
      - alert: PagevecNodeIsDown
        expr: up{job=~".*pagevec.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
      - alert: PagevecNodeIsNotReady
        expr: pagevec_ready == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz names the cause."
      - alert: PagevecHasNoIndexer
        expr: max by (job) (pagevec_cluster_indexers) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No indexer is running. Writes are refused once the log is full.
      - alert: PagevecHasNoQueryNode
        expr: max by (job) (pagevec_cluster_query_nodes) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No query node is running.
      - alert: PagevecCapacityIsLow
        expr: max by (job) (pagevec_capacity_used_ratio) >= 0.7
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: One replica with the narrowest codes takes {{ $value | humanizePercentage }} of the memory. Add query nodes.
      - alert: PagevecMemoryIsNearItsLimit
        expr: process_resident_memory_bytes / pagevec_memory_limit_bytes >= 0.95
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory limit. Lower --memory."
      - alert: PagevecSegmentsAreMissing
        expr: pagevec_missing_segments > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not loaded {{ $value }} of its segments."
      - alert: PagevecMaintenanceFails
        expr: sum by (job) (increase(pagevec_maintenance_failures_total[10m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Indexing or garbage collection keeps failing. The indexers log the cause.

  # The committer reports a namespace. The aggregations keep an alert active when that role moves.
  - name: pagevec-namespaces
    rules:
      - alert: PagevecRecallIsLow
        expr: min by (job, pagevec_namespace) (pagevec_recall) < 0.95
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The recall@10 of {{ $labels.pagevec_namespace }} is {{ $value | printf "%.3f" }}.
      - alert: PagevecRecallAlarm
        expr: max by (job, pagevec_namespace) (pagevec_recall_alarm) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The recall check of {{ $labels.pagevec_namespace }} has raised an alarm. `pagevec status` describes it.
      - alert: PagevecReplicasAreMissing
        expr: min by (job, pagevec_namespace) (pagevec_min_replicas < pagevec_target_replicas)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A segment of {{ $labels.pagevec_namespace }} has only {{ $value }} replicas. Add query nodes or memory.
      - alert: PagevecLogIsNearlyFull
        expr: max by (job, pagevec_namespace) (pagevec_log_fill_ratio) >= 0.75
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The log of {{ $labels.pagevec_namespace }} is {{ $value | humanizePercentage }} full. Check or add indexers.
      - alert: PagevecIndexingIsStalled
        expr: max by (job, pagevec_namespace) (pagevec_backlog_age_seconds) >= 900
        labels: {severity: warning}
        annotations:
          summary: The log of {{ $labels.pagevec_namespace }} has waited {{ $value | humanizeDuration }} for indexing.
      - alert: PagevecErasureIsLate
        expr: |
          max by (job, pagevec_namespace) (pagevec_pending_erasure_age_seconds / pagevec_erasure_deadline_seconds) > 0.75
        labels: {severity: critical}
        annotations:
          summary: Deleted rows of {{ $labels.pagevec_namespace }} have used {{ $value | humanizePercentage }} of the erasure deadline.
      - alert: PagevecPurgeIsUnfinished
        expr: max by (job, pagevec_namespace) (pagevec_purge_pending) == 1
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: A purge of {{ $labels.pagevec_namespace }} is unfinished. GET /v1/namespaces/N/purge shows what blocks it.
