//! The metrics that are computed from the node's state at each scrape.

use metrics::{counter, describe_counter, describe_gauge, gauge};
use metrics_exporter_prometheus::PrometheusBuilder;
use pagevec_node::{NamespaceHealth, Node, NodeHealth, ProcessUsage, Role};

use super::routes::widen_recall;

/// Returns the metrics in Prometheus's text format.
///
/// Each scrape has its own recorder. The process-wide one would keep the series of a namespace that has been deleted or
/// has moved to another committer.
pub fn render_state_metrics(node: &Node) -> String {
    let recorder = PrometheusBuilder::new().build_recorder();
    metrics::with_local_recorder(&recorder, || {
        let health = node.get_health();
        record_node(node, &health);
        record_process(health.process);
        for (name, health) in node.list_namespace_health() {
            record_namespace(&name, &health);
        }
    });
    recorder.handle().render()
}

fn set_gauge(name: &'static str, value: f64, description: &'static str) {
    describe_gauge!(name, description);
    gauge!(name).set(value);
}

fn record_node(node: &Node, health: &NodeHealth) {
    let count_members =
        |role| node.list_members().iter().filter(|member| member.role.includes(role)).count() as f64;
    set_gauge("pagevec_ready", health.unready_cause.is_none().into(), "1 if this node is ready");
    set_gauge("pagevec_standby", node.is_standby().into(), "1 if the fleet of this node only reads");
    set_gauge("pagevec_cluster_indexers", count_members(Role::Indexer), "Live indexers");
    set_gauge("pagevec_cluster_query_nodes", count_members(Role::Query), "Live query nodes");
    set_gauge(
        "pagevec_assigned_segments",
        health.assigned_segment_count as f64,
        "Segments assigned to this node",
    );
    set_gauge(
        "pagevec_missing_segments",
        health.missing_segment_count as f64,
        "Assigned segments that are not in memory",
    );
    set_gauge(
        "pagevec_capacity_used_ratio",
        node.get_capacity_used_ratio(),
        "Fraction of the query nodes' usable memory that one replica needs at 1 bit",
    );
    set_gauge("pagevec_index_memory_bytes", health.index_memory_bytes as f64, "Index data in memory");
    set_gauge(
        "pagevec_transient_memory_bytes",
        node.get_transient_memory_bytes() as f64,
        "Index data that requests have loaded, which can be evicted",
    );
    set_gauge("pagevec_memory_pool_bytes", health.memory_pool_bytes as f64, "Memory for requests");
    set_gauge(
        "pagevec_memory_pool_used_bytes",
        health.memory_pool_used_bytes as f64,
        "Memory that requests have reserved",
    );
}

fn record_process(usage: ProcessUsage) {
    set_gauge(
        "pagevec_memory_limit_bytes",
        usage.memory_limit_bytes as f64,
        "Memory of the machine, or the limit of the cgroup",
    );
    set_gauge("process_resident_memory_bytes", usage.resident_bytes as f64, "Resident set size");
    set_gauge("process_start_time_seconds", usage.start_time_seconds as f64, "Unix time of the start");
    set_gauge("process_open_fds", usage.descriptor_count as f64, "Open file descriptors");
    set_gauge("process_max_fds", usage.max_descriptor_count as f64, "Limit on open file descriptors");
    describe_counter!("process_cpu_seconds_total", "User and system time");
    counter!("process_cpu_seconds_total").absolute(usage.cpu_time_ms / 1000);
}

fn record_namespace(namespace: &str, health: &NamespaceHealth) {
    // The label `namespace` would collide with that of Kubernetes.
    let set_gauge = |name: &'static str, value: f64, description: &'static str| {
        describe_gauge!(name, description);
        gauge!(name, "pagevec_namespace" => namespace.to_owned()).set(value);
    };
    if let Some(recall) = health.recall {
        set_gauge("pagevec_recall", widen_recall(recall), "Recall@10 measured for the last publication");
    }
    if let Some(seconds) = health.publication_age_seconds {
        set_gauge("pagevec_publication_age_seconds", seconds as f64, "Time since the last publication");
    }
    if let Some(count) = health.min_replica_count {
        set_gauge("pagevec_min_replicas", count as f64, "Lowest number of live owners of a segment");
    }
    set_gauge("pagevec_target_replicas", health.target_replica_count as f64, "The value of --replicas");
    set_gauge("pagevec_recall_alarm", health.has_recall_alarm.into(), "1 if the index has a recall alarm");
    set_gauge("pagevec_unindexed_bytes", health.unindexed_bytes as f64, "Size of the log");
    set_gauge("pagevec_log_fill_ratio", health.log_fill_ratio, "Size of the log, relative to its limit");
    set_gauge(
        "pagevec_backlog_age_seconds",
        health.backlog_age_seconds as f64,
        "Time since the log became too large to stay unindexed",
    );
    if !health.is_erasure_unknown {
        set_gauge(
            "pagevec_pending_erasure_rows",
            health.pending_erasure_row_count as f64,
            "Deleted or overwritten rows that the current objects hold",
        );
        set_gauge(
            "pagevec_pending_erasure_age_seconds",
            health.pending_erasure_age_seconds as f64,
            "Time since the oldest deletion or possible overwrite of a row that the current objects hold",
        );
    }
    set_gauge(
        "pagevec_erasure_deadline_seconds",
        health.erasure_deadline_seconds as f64,
        "The value of --erasure-deadline",
    );
    set_gauge("pagevec_purge_pending", health.is_purge_pending.into(), "1 while a purge is unfinished");
}
