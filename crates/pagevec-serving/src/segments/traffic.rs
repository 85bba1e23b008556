//! Samples the segments that the local coordinator searches, so that placement can follow uneven traffic.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::ArtifactId;
use pagevec_cluster::Rpc;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::locator::SegmentLocator;
use super::run_set::{RunSet, SegmentAddress};
use crate::indexer_notifier::IndexerNotifier;
use crate::namespace::NamespaceRegistry;

const SAMPLING_PERIOD: Duration = Duration::from_secs(5);
/// The tasks that are sampled in each period.
const SAMPLED_TASK_COUNT: u32 = 512;
/// With fewer tasks in a period, a namespace has too little traffic to be reported.
const MIN_TASK_COUNT: u32 = 256;
/// The work of a task beside its scan, in scanned codes.
pub(super) const CODES_PER_TASK: u64 = 256;

/// The first search tasks of one coordinator in one period. It omits the segments that have no shards.
#[derive(Default, Serialize, Deserialize)]
pub struct TrafficSample {
    pub namespace: Arc<str>,
    pub task_count: u32,
    /// By run id and segment index.
    pub segment_loads: BTreeMap<(ArtifactId, u32), f32>,
    /// By slot, if the replicas of a segment shared its load equally. So a slow node does not change these.
    pub node_loads: BTreeMap<u64, f32>,
}

impl Rpc for TrafficSample {
    const METHOD: &'static str = "indexer.traffic_sample";
    type Reply = ();
}

#[derive(Default)]
pub(crate) struct TrafficSampler(Mutex<BTreeMap<Arc<str>, TrafficSample>>);

impl TrafficSampler {
    /// Records the tasks of one stage of a search, each with the number of codes that it has scanned.
    pub(super) fn record_stage(
        &self,
        run_set: &RunSet,
        locator: &SegmentLocator,
        tasks: impl Iterator<Item = (SegmentAddress, u64)>,
    ) {
        let routes = locator.get_routes(run_set);
        let mut samples = self.0.lock();
        let sample = samples.entry(run_set.namespace.name.clone()).or_default();
        if sample.task_count >= SAMPLED_TASK_COUNT {
            return;
        }
        let has_shards = |address: SegmentAddress| {
            run_set.get_runs()[address.run_index].is_resident() && !routes.serving.is_broadcast(address)
        };
        for (address, code_count) in tasks.filter(|&(address, _)| has_shards(address)) {
            let load = (CODES_PER_TASK + code_count) as f32;
            let key = (run_set.get_runs()[address.run_index].info.id, address.segment_index as u32);
            sample.task_count += 1;
            *sample.segment_loads.entry(key).or_default() += load;
            let replica_load = load / routes.serving.get_owner_indexes(address).len() as f32;
            for owner in routes.serving.get_owners(address) {
                *sample.node_loads.entry(owner.member.slot).or_default() += replica_load;
            }
        }
    }

    /// Sends each sample to the indexer of its namespace. A lost one is not repeated.
    pub(crate) async fn send_samples(
        self: Arc<Self>,
        notifier: Arc<IndexerNotifier>,
        namespaces: Arc<NamespaceRegistry>,
    ) {
        loop {
            sleep(SAMPLING_PERIOD).await;
            let samples = std::mem::take(&mut *self.0.lock());
            for (namespace, sample) in
                samples.into_iter().filter(|(_, sample)| sample.task_count >= MIN_TASK_COUNT)
            {
                if let Some(indexer) =
                    namespaces.open(&namespace).ok().and_then(|open| notifier.find_indexer(&open))
                {
                    let (cluster, sample) = (notifier.cluster.clone(), TrafficSample { namespace, ..sample });
                    notifier
                        .cluster
                        .spawn(async move { _ = cluster.call(&indexer, sample, SAMPLING_PERIOD).await });
                }
            }
        }
    }
}
