//! Sums the traffic samples of the coordinators, and finds the namespaces that overload some nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::Member;
use pagevec_index::ObservedLoads;
use pagevec_serving::TrafficSample;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Samples are summed until they have this many tasks per node, and in all.
const MIN_TASKS_PER_NODE: usize = 1000;
const MIN_TASK_COUNT: usize = 16_384;
/// A namespace is unbalanced if a node has this multiple of its share of the load.
const MAX_IMBALANCE: f32 = 1.5;
/// That finding expires, because the traffic can end, and the samples can go to another indexer.
const IMBALANCE_LIFETIME: Duration = Duration::from_secs(30);
/// The time between two rebalancings for traffic doubles within these bounds, until the traffic is balanced.
const MIN_BACKOFF: Duration = Duration::from_secs(15);
const MAX_BACKOFF: Duration = Duration::from_secs(3600);

struct NamespaceTraffic {
    task_count: usize,
    segment_loads: ObservedLoads,
    node_loads: FxHashMap<u64, f32>,
    /// The last complete sum of `segment_loads`.
    observed_loads: Arc<ObservedLoads>,
    /// When the last complete sum called for a rebalancing, if it did.
    unbalanced_at: Option<Instant>,
    backoff: Duration,
    rebalanced_at: Instant,
}

impl NamespaceTraffic {
    fn restart_sums(&mut self) -> ObservedLoads {
        (self.task_count, self.node_loads) = Default::default();
        std::mem::take(&mut self.segment_loads)
    }
}

#[derive(Default)]
pub struct TrafficMonitor(Mutex<BTreeMap<Arc<str>, NamespaceTraffic>>);

impl TrafficMonitor {
    pub fn record_sample(&self, sample: TrafficSample, query_nodes: &[Member]) {
        let mut namespaces = self.0.lock();
        let traffic = namespaces.entry(sample.namespace).or_insert_with(|| NamespaceTraffic {
            task_count: 0,
            segment_loads: ObservedLoads::default(),
            node_loads: FxHashMap::default(),
            observed_loads: Arc::default(),
            unbalanced_at: None,
            backoff: Duration::ZERO,
            rebalanced_at: Instant::now(),
        });
        traffic.task_count += sample.task_count as usize;
        sample
            .segment_loads
            .into_iter()
            .for_each(|(key, load)| *traffic.segment_loads.entry(key).or_default() += load);
        sample
            .node_loads
            .into_iter()
            .for_each(|(slot, load)| *traffic.node_loads.entry(slot).or_default() += load);
        if traffic.task_count < MIN_TASK_COUNT.max(MIN_TASKS_PER_NODE * query_nodes.len()) {
            return;
        }
        let get_load = |node: &Member| traffic.node_loads.get(&node.slot).copied().unwrap_or(0.0);
        let fleet_bytes: f32 = query_nodes.iter().map(|node| node.memory_bytes as f32).sum();
        let load_per_byte = query_nodes.iter().map(get_load).sum::<f32>() / fleet_bytes;
        let imbalances =
            query_nodes.iter().map(|node| get_load(node) / (load_per_byte * node.memory_bytes as f32));
        let is_balanced = imbalances.fold(0.0, f32::max) <= MAX_IMBALANCE;
        if is_balanced {
            traffic.backoff /= 2;
        }
        traffic.unbalanced_at =
            (!is_balanced && traffic.rebalanced_at.elapsed() >= traffic.backoff).then(Instant::now);
        traffic.observed_loads = Arc::new(traffic.restart_sums());
    }

    /// Returns whether the traffic of the namespace `name` calls for a rebalancing.
    pub fn is_unbalanced(&self, name: &str) -> bool {
        self.0
            .lock()
            .get(name)
            .and_then(|traffic| traffic.unbalanced_at)
            .is_some_and(|time| time.elapsed() < IMBALANCE_LIFETIME)
    }

    pub fn get_observed_loads(&self, name: &str) -> Arc<ObservedLoads> {
        self.0.lock().get(name).map(|traffic| traffic.observed_loads.clone()).unwrap_or_default()
    }

    /// Discards the samples of the namespace `name` that describe its previous table.
    pub fn record_rebalancing(&self, name: &str) {
        if let Some(traffic) = self.0.lock().get_mut(name) {
            traffic.restart_sums();
            (traffic.unbalanced_at, traffic.rebalanced_at) = (None, Instant::now());
            traffic.backoff = (2 * traffic.backoff).clamp(MIN_BACKOFF, MAX_BACKOFF);
        }
    }

    /// Forgets the namespaces that `is_open` rejects.
    pub fn retain_namespaces(&self, is_open: impl Fn(&str) -> bool) {
        self.0.lock().retain(|name, _| is_open(name));
    }
}
