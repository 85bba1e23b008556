//! Tells the indexers which namespaces share the memory of the query nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::IndexSize;
use pagevec_cluster::{Cluster, NodeId, Role, Rpc};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::cache::SegmentCache;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// A report is repeated when the size of the namespaces has changed by one part in this many.
const SIGNIFICANT_CHANGE_DIVISOR: u64 = 100;

/// The memory that the namespaces need which are open on the query nodes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct MemoryDemand {
    /// The size of the resident runs, by namespace.
    pub sizes: Arc<BTreeMap<Arc<str>, IndexSize>>,
    /// One replica of the partitioned segments whose keys have traffic, at each code width in ascending order.
    pub active_partition_bytes: [u64; 3],
}

impl Rpc for MemoryDemand {
    const METHOD: &'static str = "indexer.memory_demand";
    type Reply = ();
}

impl MemoryDemand {
    fn is_similar(&self, other: &Self) -> bool {
        let [bytes, other_bytes] = [self, other].map(|demand| {
            demand.sizes.values().map(|size| size.top_bytes + size.segment_bytes[0]).sum::<u64>()
                + demand.active_partition_bytes[0]
        });
        self.sizes.keys().eq(other.sizes.keys())
            && bytes.abs_diff(other_bytes) <= bytes / SIGNIFICANT_CHANGE_DIVISOR
    }
}

/// Sends a [`MemoryDemand`] after each change, while the local node is elected for that. One node speaks for all,
/// because every publication opens its namespace on every query node.
pub(crate) async fn report_memory_demand(cluster: Arc<Cluster>, segment_cache: Arc<SegmentCache>) {
    let mut last_report: Option<(MemoryDemand, Vec<NodeId>)> = None;
    loop {
        sleep(CHECK_INTERVAL).await;
        if !cluster.elect(MemoryDemand::METHOD, Role::Query).is_some_and(|member| cluster.is_local(&member)) {
            last_report = None;
            continue;
        }
        let run_sets = segment_cache.list_active_run_sets();
        let indexed = run_sets.iter().filter(|run_set| !run_set.get_runs().is_empty());
        let sizes = indexed.map(|run_set| (run_set.namespace.name.clone(), run_set.get_usage().size));
        let mut demand = MemoryDemand { sizes: Arc::new(sizes.collect()), ..Default::default() };
        for byte_counts in run_sets.iter().map(|run_set| segment_cache.measure_active_segments(run_set)) {
            demand
                .active_partition_bytes
                .iter_mut()
                .zip(byte_counts)
                .for_each(|(total, bytes)| *total += bytes);
        }
        let indexers = cluster.list_members_with_role(Role::Indexer);
        let indexer_ids: Vec<_> = indexers.iter().map(|member| member.id).collect();
        if !last_report.as_ref().is_some_and(|(last, ids)| demand.is_similar(last) && *ids == indexer_ids) {
            let replies = cluster.broadcast(indexers, demand.clone(), REPORT_TIMEOUT).await;
            last_report = (replies.len() == indexer_ids.len()).then_some((demand, indexer_ids));
        }
    }
}
