//! The HELP texts of the metrics that components record. A test checks that none is missing.

/// Prometheus computes a rate from two samples, so these are served as zero before their first event.
const COUNTERS: &[(&str, &str)] = &[
    (
        "pagevec_audit_records_dropped_total",
        "Refused requests without a record, as the audit log was unavailable",
    ),
    ("pagevec_built_rows_total", "Rows written into runs, including by compaction"),
    ("pagevec_collected_objects_total", "Objects deleted by garbage collection"),
    ("pagevec_credential_reload_failures_total", "Invalid keys files and TLS certificates at a SIGHUP"),
    ("pagevec_head_calls_served_total", "Version checks answered for other nodes"),
    ("pagevec_head_check_failures_total", "Reads that found a head missing, corrupt or rolled back"),
    ("pagevec_head_reads_total", "Heads read from the store"),
    ("pagevec_head_swaps_total", "Attempts to commit writes"),
    ("pagevec_key_index_loads_refused_total", "Loads of the key index that lacked memory"),
    ("pagevec_key_index_reads_total", "Pages of the key index read from the store"),
    ("pagevec_key_lookup_failures_total", "Failed calls to the key index"),
    ("pagevec_key_lookups_total", "Calls to the key index"),
    ("pagevec_log_uploads_total", "Writes of a bulk load whose log object this node stored"),
    ("pagevec_maintenance_failures_total", "Failed attempts at indexing or garbage collection"),
    ("pagevec_page_cache_evictions_total", "Index pages evicted from memory"),
    ("pagevec_page_cache_loads_total", "Index pages loaded into memory"),
    ("pagevec_peer_suspicions_total", "Times that another node was suspected of having failed"),
    ("pagevec_placement_adaptations_total", "Placement tables that did not suit the nodes or their memory"),
    ("pagevec_publications_total", "Published index changes"),
    ("pagevec_queries_brought_forward_total", "Searches that ran after their version check"),
    ("pagevec_query_restarts_total", "Queries restarted because an object of their version was collected"),
    ("pagevec_recall_alarms_total", "Recall checks that raised an alarm"),
    ("pagevec_recall_refusals_total", "Index changes that the recall check refused"),
    ("pagevec_segment_codes_scanned_total", "Codes that this node scanned for subqueries"),
    ("pagevec_segment_loads_refused_total", "On-demand segment loads beyond the budget"),
    ("pagevec_segment_tasks_served_total", "Segments that this node searched for subqueries"),
    ("pagevec_segment_tasks_total", "Segments in the subqueries that this node sent"),
    ("pagevec_select_tasks_total", "Segments visited by lookups, counts and filter writes"),
    ("pagevec_store_block_cache_hits_total", "Range reads answered from the block cache"),
    ("pagevec_store_corrupt_reads_total", "Store reads that failed verification"),
    ("pagevec_store_failed_requests_total", "Store requests that failed or timed out"),
    ("pagevec_store_hedges_total", "Slow store requests that were sent a second time"),
    ("pagevec_store_merged_reads_total", "Range reads that joined an identical one in progress"),
    ("pagevec_store_refused_queries_total", "Queries refused because the store fails or throttles"),
    ("pagevec_store_retries_total", "Store requests repeated after a failure"),
    (
        "pagevec_store_suspended_loads_total",
        "Loads that released their resources because their object stalled",
    ),
    ("pagevec_store_throttled_requests_total", "Store requests refused by a rate limit"),
    ("pagevec_queries_refused_by_cost_total", "Queries refused because their key used its share of the CPUs"),
    ("pagevec_subqueries_refused_total", "Subqueries that this node refused for lack of CPU time"),
    ("pagevec_subqueries_served_total", "Subqueries that this node received"),
    ("pagevec_subqueries_total", "Subqueries that this node sent"),
    ("pagevec_subquery_failovers_total", "Subqueries repeated on another node after a failure"),
    ("pagevec_subquery_hedges_total", "Slow subqueries repeated on another node"),
    ("pagevec_subquery_misses_total", "Subqueries sent to a node that lacked a segment"),
];

const LABELED_COUNTERS: &[(&str, &str)] = &[
    ("pagevec_http_requests_total", "HTTP requests by route, status and error code"),
    ("pagevec_mirror_reads_total", "Reads of mirrored records. All but hits go to the main bucket"),
    ("pagevec_mirror_requested_bytes_total", "Bytes of range reads and writes of the record mirror"),
    ("pagevec_mirror_requests_total", "Requests to the record mirror, with retries and hedges"),
    ("pagevec_rpc_calls_total", "Calls between nodes"),
    ("pagevec_segment_loads_total", "Segments read from the store"),
    ("pagevec_store_requested_bytes_total", "Bytes of range reads and writes"),
    ("pagevec_store_requests_total", "Store requests, with retries and hedges"),
];

const GAUGES: &[(&str, &str)] = &[
    ("pagevec_cluster_members", "Live nodes that this node knows"),
    ("pagevec_query_limit", "Queries in progress at which this node refuses further ones"),
    ("pagevec_query_queue_delay_seconds", "How long the last probe of admission control waited for a thread"),
];

const HISTOGRAMS: &[(&str, &str)] = &[
    ("pagevec_http_request_duration_seconds", "Time from request head to response"),
    ("pagevec_query_stage_duration_seconds", "Time that successful queries spent in each stage"),
    ("pagevec_store_duration_seconds", "Time of store operations, with queueing and retries"),
];

/// Registers the descriptions and the counters with the installed recorder.
pub fn register_metrics() {
    for &(name, description) in COUNTERS.iter().chain(LABELED_COUNTERS) {
        metrics::describe_counter!(name, description);
    }
    for &(name, description) in GAUGES {
        metrics::describe_gauge!(name, description);
    }
    for &(name, description) in HISTOGRAMS {
        metrics::describe_histogram!(name, description);
    }
    for &(name, _) in COUNTERS {
        metrics::counter!(name).increment(0);
    }
    for direction in ["sent", "received"] {
        metrics::counter!("pagevec_rpc_calls_total", "direction" => direction).increment(0);
    }
}
