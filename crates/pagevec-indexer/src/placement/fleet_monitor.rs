//! Divides the memory of the query nodes among the open namespaces. It remembers a recent period, so that a brief loss
//! or gain of nodes changes nothing.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use pagevec_catalog::{IndexSize, PlacementGoal};
use pagevec_cluster::{Cluster, MemberState, Role};
use pagevec_index::CodeWidth;
use pagevec_serving::{
    BROADCAST_MEMORY_RATIO, MEMORY_FILL_RATIO, MemoryDemand, TrafficSample, compute_log_capacity,
};
use parking_lot::Mutex;
use tokio::time::Instant;
use xxhash_rust::xxh3::Xxh3Default;

use crate::building::capacity::{MIN_FLEET_SHARE, MIN_SEGMENTS_PER_NODE};
use crate::config::IndexerConfig;
use crate::placement::traffic_monitor::TrafficMonitor;

/// A fleet is settled after this fraction of [`IndexerConfig::fleet_resize_delay`] without a change.
pub const SETTLING_DELAY_DIVISOR: u32 = 8;
/// Without spare memory, the additional replicas of hot segments take this part of the fleet's memory.
const MIN_EXTRA_MEMORY_RATIO: f64 = 1.0 / 64.0;
/// The fullest shard, relative to the mean.
const SHARD_IMBALANCE: f64 = 1.1;

/// For how long the query nodes have been the same, and all active.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stability {
    Changing,
    /// Long enough to use added nodes.
    Settled,
    /// Long enough to give up on lost nodes.
    Lasting,
}

/// What the memory of the query nodes allows one namespace.
#[derive(Clone, Copy, Debug)]
pub struct PlacementBudget {
    /// The least and the most bytes that one replica of all segments could take during the period.
    pub min_bytes: u64,
    pub max_bytes: u64,
    /// The size of one replica of the segments of all open namespaces, by code width. Active partitions have a
    /// single replica, so they count with a fraction.
    pub demand_bytes: [u64; 3],
    /// Whether this node has seen query nodes at any time of the period, and throughout it.
    pub has_nodes: bool,
    pub is_complete: bool,
    /// Whether the query nodes have reported the namespace as open.
    pub is_open: bool,
    /// The limit on the namespace's segments that are on every node.
    pub broadcast_bytes: u64,
    /// The limit on the additional replicas of its hot segments.
    pub extra_bytes: u64,
    /// The size above which a segment is too large for the mean node.
    pub max_segment_bytes: u64,
    /// Its part of the fraction of the fleet's memory that no replica needs.
    pub spare_memory_ratio: f64,
    /// The bytes of its segments that the fleet can hold beside their replacements.
    pub replaceable_bytes: u64,
    pub goal: PlacementGoal,
    pub stability: Stability,
    /// Whether the traffic of the namespace overloads some nodes.
    pub is_unbalanced: bool,
    /// See [`has_full_shard`](super::code_width::has_full_shard). It is false unless the index is loaded.
    pub has_full_shard: bool,
}

/// The query nodes and their namespaces at one time.
pub struct FleetState {
    fleet_hash: u64,
    node_count: u64,
    stability: Stability,
    /// The total memory now, and the least and the most during the period.
    memory_bytes: [u64; 3],
    broadcast_bytes: u64,
    replica_count: u64,
    demand: MemoryDemand,
    total_size: IndexSize,
    traffic: Arc<TrafficMonitor>,
}

impl FleetState {
    /// Returns the budget of the namespace `name` if its runs have `size`.
    pub fn compute_budget(&self, name: &str, size: IndexSize) -> PlacementBudget {
        let reported_size = self.demand.sizes.get(name).copied();
        let sum_demand = |get_bytes: &dyn Fn(IndexSize) -> u64| {
            get_bytes(self.total_size) - reported_size.map_or(0, get_bytes) + get_bytes(size)
        };
        let demand_bytes =
            CodeWidth::ALL.map(|width| sum_demand(&|size| size.segment_bytes[width as usize]).max(1));
        let top_bytes = self.node_count * sum_demand(&|size| size.top_bytes);
        let [usable_bytes, min_bytes, max_bytes] = self
            .memory_bytes
            .map(|bytes| ((bytes as f64 * MEMORY_FILL_RATIO) as u64).saturating_sub(top_bytes));
        let (replica_count, [narrow_bytes, _, full_bytes]) =
            (self.replica_count.min(self.node_count).max(1), demand_bytes);
        // A small namespace may have most of the traffic, so half of the memory for hot segments is divided equally.
        let namespace_count = self.demand.sizes.len() + usize::from(reported_size.is_none());
        let size_share = size.segment_bytes[CodeWidth::Full as usize].max(1) as f64 / full_bytes as f64;
        let share = (size_share + 1.0 / namespace_count as f64) / 2.0;
        let active_bytes = self.demand.active_partition_bytes;
        let spare_bytes = usable_bytes
            .saturating_sub(replica_count * full_bytes + active_bytes[CodeWidth::Full as usize])
            as f64;
        PlacementBudget {
            min_bytes: min_bytes / replica_count,
            max_bytes: max_bytes / replica_count,
            demand_bytes: std::array::from_fn(|width| {
                demand_bytes[width] + active_bytes[width] / replica_count
            }),
            has_nodes: self.memory_bytes[2] > 0,
            is_complete: self.memory_bytes[1] > 0,
            is_open: reported_size.is_some(),
            broadcast_bytes: (share * self.broadcast_bytes as f64) as u64,
            extra_bytes: (share
                * (spare_bytes / 2.0).max(MIN_EXTRA_MEMORY_RATIO * self.memory_bytes[0] as f64))
                as u64,
            max_segment_bytes: match self.stability {
                Stability::Settled | Stability::Lasting => {
                    self.memory_bytes[0] / self.node_count / MIN_SEGMENTS_PER_NODE
                }
                Stability::Changing => u64::MAX,
            },
            spare_memory_ratio: share * spare_bytes / self.memory_bytes[0].max(1) as f64,
            replaceable_bytes: (spare_bytes + MIN_FLEET_SHARE * self.memory_bytes[0] as f64) as u64,
            goal: PlacementGoal {
                fleet_hash: self.fleet_hash,
                node_count: self.node_count as u32,
                replica_factor: match self.memory_bytes[2] {
                    0 => self.replica_count as f32,
                    _ => (max_bytes as f32 / narrow_bytes as f32).clamp(1.0, self.replica_count as f32),
                },
            },
            stability: self.stability,
            is_unbalanced: self.traffic.is_unbalanced(name),
            has_full_shard: false,
        }
    }
}

struct History {
    /// Each value of the total memory, with the time at which it began. The first began before the period.
    memory_bytes: VecDeque<(Instant, u64)>,
    /// The hash of the query nodes while all are active, and the time at which that value began.
    active_fleet: (Option<u64>, Instant),
}

pub struct FleetMonitor {
    cluster: Arc<Cluster>,
    config: Arc<IndexerConfig>,
    replica_count: usize,
    history: Mutex<History>,
    /// The last report, and the sum of its sizes.
    demand: Mutex<(MemoryDemand, IndexSize)>,
    pub traffic: Arc<TrafficMonitor>,
}

impl FleetMonitor {
    pub fn new(cluster: Arc<Cluster>, config: Arc<IndexerConfig>, replica_count: usize) -> Self {
        let now = Instant::now();
        let history = Mutex::new(History { memory_bytes: [(now, 0)].into(), active_fleet: (None, now) });
        Self { cluster, config, replica_count, history, demand: Mutex::default(), traffic: Arc::default() }
    }

    pub fn record_traffic(&self, sample: TrafficSample) {
        self.traffic.record_sample(sample, &self.cluster.list_members_with_role(Role::Query));
    }

    pub fn record_demand(&self, demand: MemoryDemand) {
        self.traffic.retain_namespaces(|name| demand.sizes.contains_key(name));
        let total_size = demand.sizes.values().copied().sum();
        *self.demand.lock() = (demand, total_size);
    }

    /// Returns the current budget of the namespace `name` if its runs have `size`.
    pub fn measure_budget(&self, name: &str, size: IndexSize) -> PlacementBudget {
        self.observe_fleet().compute_budget(name, size)
    }

    /// Returns the size of a log at which the open namespaces leave the query nodes no memory for further writes.
    pub fn estimate_log_capacity(&self) -> u64 {
        let (nodes, size) = (self.cluster.list_members_with_role(Role::Query), self.demand.lock().1);
        let used_bytes = nodes.len() as u64 * size.top_bytes
            + self.replica_count.min(nodes.len()) as u64 * size.segment_bytes[CodeWidth::Full as usize];
        let fleet_bytes: u64 = nodes.iter().map(|node| node.memory_bytes).sum();
        compute_log_capacity(&nodes, SHARD_IMBALANCE * used_bytes as f64 / fleet_bytes.max(1) as f64)
    }

    /// Records the current query nodes, and returns the state of the period that ends now.
    pub fn observe_fleet(&self) -> FleetState {
        let (nodes, mut hasher) = (self.cluster.list_members_with_role(Role::Query), Xxh3Default::new());
        nodes.iter().for_each(|node| (node.slot, node.memory_bytes, &node.zone).hash(&mut hasher));
        let (fleet_hash, fleet_bytes) = (hasher.finish(), nodes.iter().map(|node| node.memory_bytes).sum());
        let is_active = !nodes.is_empty() && nodes.iter().all(|node| node.state == MemberState::Active);
        let (now, period, mut history) =
            (Instant::now(), self.config.fleet_resize_delay, self.history.lock());
        if history.active_fleet.0 != is_active.then_some(fleet_hash) {
            history.active_fleet = (is_active.then_some(fleet_hash), now);
        }
        if history.memory_bytes.back().is_none_or(|last| last.1 != fleet_bytes) {
            history.memory_bytes.push_back((now, fleet_bytes));
        }
        while history.memory_bytes.get(1).is_some_and(|second| second.0 + period <= now) {
            history.memory_bytes.pop_front();
        }
        let values = history.memory_bytes.iter().map(|entry| entry.1);
        let min_node_bytes = nodes.iter().map(|node| node.memory_bytes).min().unwrap_or(0);
        let (demand, total_size) = self.demand.lock().clone();
        FleetState {
            fleet_hash,
            node_count: nodes.len() as u64,
            stability: match now - history.active_fleet.1 {
                duration if is_active && duration >= period => Stability::Lasting,
                duration if is_active && duration >= period / SETTLING_DELAY_DIVISOR => Stability::Settled,
                _ => Stability::Changing,
            },
            memory_bytes: [fleet_bytes, values.clone().fold(fleet_bytes, u64::min), values.fold(0, u64::max)],
            broadcast_bytes: self
                .config
                .max_broadcast_bytes
                .min((min_node_bytes as f64 * BROADCAST_MEMORY_RATIO) as u64),
            replica_count: self.replica_count as u64,
            demand,
            total_size,
            traffic: self.traffic.clone(),
        }
    }
}
