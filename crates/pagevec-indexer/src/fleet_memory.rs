//! The memory of the query nodes over a recent period, so that a brief loss or gain of nodes changes nothing.

use std::collections::VecDeque;
use std::time::Duration;

use pagevec_cluster::Member;
use pagevec_serving::MEMORY_FILL_RATIO;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The least and the most bytes that one replica of an index could take during the period.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReplicaBudget {
    pub min_bytes: u64,
    pub max_bytes: u64,
    /// Whether this node has seen query nodes throughout the period.
    pub is_complete: bool,
    nodes_per_replica: f64,
}

impl ReplicaBudget {
    /// Returns what is left for segments if every node holds `top_bytes` of top layers.
    pub fn subtract_tops(self, top_bytes: u64) -> Self {
        let bytes = (top_bytes as f64 * self.nodes_per_replica) as u64;
        Self {
            min_bytes: self.min_bytes.saturating_sub(bytes),
            max_bytes: self.max_bytes.saturating_sub(bytes),
            ..self
        }
    }
}

pub struct FleetMemory {
    period: Duration,
    /// Each value of the bytes per replica, with the time at which it began. The first began before the period.
    history: Mutex<VecDeque<(Instant, u64)>>,
}

impl FleetMemory {
    pub fn new(period: Duration) -> Self {
        Self { period, history: Mutex::new([(Instant::now(), 0)].into()) }
    }

    /// Records the current `query_nodes`, and returns the budget of the period that ends now.
    pub fn record_nodes(&self, query_nodes: &[Member], replica_count: usize) -> ReplicaBudget {
        let replica_count = replica_count.min(query_nodes.len()).max(1) as f64;
        let fleet_bytes: f64 = query_nodes.iter().map(|member| member.memory_bytes as f64).sum();
        let replica_bytes = (fleet_bytes * MEMORY_FILL_RATIO / replica_count) as u64;
        let (now, mut history) = (Instant::now(), self.history.lock());
        if history.back().is_none_or(|last| last.1 != replica_bytes) {
            history.push_back((now, replica_bytes));
        }
        while history.get(1).is_some_and(|second| second.0 + self.period <= now) {
            history.pop_front();
        }
        let values = history.iter().map(|entry| entry.1);
        let min_bytes = values.clone().fold(replica_bytes, u64::min);
        ReplicaBudget {
            min_bytes,
            max_bytes: values.fold(0, u64::max),
            is_complete: min_bytes > 0,
            nodes_per_replica: query_nodes.len() as f64 / replica_count,
        }
    }
}
