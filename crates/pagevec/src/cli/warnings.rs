//! The degraded states that `pagevec status` reports. `deploy/prometheus/alerts.yaml` has the same thresholds.

use std::time::Duration;

use humantime::format_duration;
use pagevec_cluster::MemberState;
use pagevec_node::{NodeHealth, Role};

use crate::wire::{BLOCKED_PURGE_MESSAGE, MemberStatus, NamespaceStatus, Status};

const MAX_CAPACITY_RATIO: f64 = 0.7;
const MAX_RESIDENT_RATIO: f64 = 0.95;
const MAX_LOG_FILL_RATIO: f64 = 0.75;
const MAX_BACKLOG_AGE_SECONDS: u64 = 900;
/// Runs are rewritten when half of the erasure deadline has passed.
const MAX_ERASURE_DEADLINE_RATIO: f64 = 0.75;
const MIN_RECALL: f64 = 0.95;

/// Returns one line for each degraded state. `nodes` has the reports of the members that have answered.
pub fn list_warnings(status: &Status, nodes: &[NodeHealth]) -> Vec<String> {
    let mut lines = Vec::new();
    let lacks_role = |role| !status.members.iter().any(|member| member.role.includes(role));
    if lacks_role(Role::Query) {
        lines.push("WARNING: there is no query node".to_owned());
    } else if status.capacity_used_ratio >= MAX_CAPACITY_RATIO {
        lines.push(format!(
            "WARNING: one replica with the narrowest codes takes {:.0}% of the query nodes' usable memory. \
             Add nodes before it reaches 100%.",
            100.0 * status.capacity_used_ratio
        ));
    }
    if lacks_role(Role::Indexer) {
        lines.push("WARNING: there is no indexer, so nothing is indexed or erased".to_owned());
    }
    if status.is_standby {
        lines.push(
            "WARNING: this fleet is a standby, so it refuses writes until `pagevec promote`".to_owned(),
        );
    }
    lines.extend(status.bucket_retention.iter().map(|cause| format!("WARNING: {cause}")));
    for member in &status.members {
        let problems = list_node_problems(member, nodes.iter().find(|node| node.id == member.id));
        lines.extend(problems.iter().map(|problem| format!("WARNING {}: {problem}", member.http_address)));
    }
    for address in &status.excluded_addresses {
        lines.push(format!(
            "WARNING {address}: the node runs, but is excluded because of a network partition"
        ));
    }
    for namespace @ NamespaceStatus { id, .. } in &status.namespaces {
        lines.extend(
            list_namespace_problems(namespace).iter().map(|problem| format!("WARNING {id}: {problem}")),
        );
        lines.extend(namespace.recall_alarm.map(|alarm| format!("ALARM {id}: {}", alarm.get_description())));
    }
    lines.extend(
        status.failed_namespaces.iter().map(|failed| format!("ERROR {}: {}", failed.id, failed.error)),
    );
    lines
}

fn list_node_problems(member: &MemberStatus, node: Option<&NodeHealth>) -> Vec<String> {
    if member.state == MemberState::Leaving {
        return Vec::new();
    }
    let Some(node) = node else { return vec!["the node does not answer".to_owned()] };
    let mut problems = Vec::from_iter(node.unready_cause.clone());
    if let missing_count @ 1.. = node.missing_segment_count {
        problems.push(format!(
            "{missing_count} of {} assigned segments are not in memory",
            node.assigned_segment_count
        ));
    }
    let resident_ratio = node.process.resident_bytes as f64 / node.process.memory_limit_bytes as f64;
    if resident_ratio >= MAX_RESIDENT_RATIO {
        problems.push(format!("the process uses {:.0}% of its memory limit", 100.0 * resident_ratio));
    }
    problems
}

fn list_namespace_problems(NamespaceStatus { recall, health, .. }: &NamespaceStatus) -> Vec<String> {
    let mut problems = Vec::new();
    let format_seconds = |seconds| format_duration(Duration::from_secs(seconds));
    if let Some(recall) = recall.filter(|&recall| recall < MIN_RECALL) {
        problems.push(format!("the recall@10 is {recall:.3}, below {MIN_RECALL}"));
    }
    if let Some(count) = health.min_replica_count.filter(|&count| count < health.target_replica_count) {
        problems.push(format!(
            "a segment has {count} of {} replicas. Add query nodes or memory",
            health.target_replica_count
        ));
    }
    if health.log_fill_ratio >= MAX_LOG_FILL_RATIO {
        problems.push(format!(
            "the log is {:.0}% full. Writes are refused from 100%",
            100.0 * health.log_fill_ratio
        ));
    }
    if health.backlog_age_seconds >= MAX_BACKLOG_AGE_SECONDS {
        problems
            .push(format!("the log has waited {} for indexing", format_seconds(health.backlog_age_seconds)));
    }
    if health.pending_erasure_age_seconds as f64
        > MAX_ERASURE_DEADLINE_RATIO * health.erasure_deadline_seconds as f64
    {
        problems.push(format!(
            "rows that were possibly overwritten or deleted {} ago are not erased yet. The deadline is {}",
            format_seconds(health.pending_erasure_age_seconds),
            format_seconds(health.erasure_deadline_seconds)
        ));
    }
    if health.is_purge_blocked {
        problems.push(BLOCKED_PURGE_MESSAGE.to_owned());
    }
    problems
}

#[cfg(test)]
mod tests {
    use pagevec_node::{NamespaceHealth, ProcessUsage};

    use super::*;

    /// Returns a cluster that is just within every threshold.
    fn create_healthy_cluster() -> (Status, NodeHealth) {
        let member = MemberStatus {
            id: "1".to_owned(),
            role: Role::All,
            state: MemberState::Active,
            http_address: "host:1".to_owned(),
            rpc_address: "host:2".to_owned(),
            memory_bytes: 80,
        };
        let health = NamespaceHealth {
            log_fill_ratio: 0.74,
            backlog_age_seconds: 899,
            min_replica_count: Some(2),
            target_replica_count: 2,
            pending_erasure_age_seconds: 2700,
            erasure_deadline_seconds: 3600,
            is_purge_pending: true,
            ..Default::default()
        };
        let namespace =
            NamespaceStatus { id: "docs".to_owned(), recall: Some(0.95), health, ..Default::default() };
        let process = ProcessUsage { resident_bytes: 94, memory_limit_bytes: 100, ..Default::default() };
        let status = Status {
            capacity_used_ratio: 0.69,
            members: vec![member],
            namespaces: vec![namespace],
            ..Default::default()
        };
        (status, NodeHealth { id: "1".to_owned(), assigned_segment_count: 9, process, ..Default::default() })
    }

    #[track_caller]
    fn assert_single_warning(expected: &str, degrade: impl FnOnce(&mut Status, &mut NodeHealth)) {
        let (mut status, mut node) = create_healthy_cluster();
        assert_eq!(list_warnings(&status, std::slice::from_ref(&node)), [""; 0]);
        degrade(&mut status, &mut node);
        let warnings = list_warnings(&status, &[node]);
        assert!(warnings.len() == 1 && warnings[0].contains(expected), "{warnings:?}");
    }

    #[test]
    fn each_degraded_state_has_one_warning() {
        assert_single_warning("no indexer", |status, _| status.members[0].role = Role::Query);
        assert_single_warning("no query node", |status, _| status.members[0].role = Role::Indexer);
        assert_single_warning("WARNING: cause", |status, _| {
            status.bucket_retention = Some("cause".to_owned())
        });
        assert_single_warning("takes 70%", |status, _| status.capacity_used_ratio = 0.7);
        assert_single_warning("host:1: the node does not answer", |_, node| node.id = "2".to_owned());
        assert_single_warning("host:3: the node runs", |status, _| {
            status.excluded_addresses.push("host:3".to_owned())
        });
        assert_single_warning("host:1: cause", |_, node| node.unready_cause = Some("cause".to_owned()));
        assert_single_warning("1 of 9 assigned segments", |_, node| node.missing_segment_count = 1);
        assert_single_warning("uses 95%", |_, node| node.process.resident_bytes = 95);
        assert_single_warning("docs: the recall", |status, _| status.namespaces[0].recall = Some(0.94));
        let assert_health_warning = |expected, degrade: fn(&mut NamespaceHealth)| {
            assert_single_warning(expected, |status, _| degrade(&mut status.namespaces[0].health));
        };
        assert_health_warning("1 of 2 replicas", |health| health.min_replica_count = Some(1));
        assert_health_warning("75% full", |health| health.log_fill_ratio = 0.75);
        assert_health_warning("waited 15m", |health| health.backlog_age_seconds = 900);
        assert_health_warning("deleted 46m ago", |health| health.pending_erasure_age_seconds = 2760);
        assert_health_warning("a purge waits", |health| health.is_purge_blocked = true);
    }
}
