//! Spreads the in-memory part of the index over the query nodes, and runs scans and selects on it.

mod assignment;
mod batch_permits;
mod cache;
mod client;
mod config;
mod cpu_scheduler;
mod demand;
mod fair_queue;
mod filter_leases;
mod fleet;
mod handover;
mod hedging;
mod key_client;
mod key_server;
mod key_shard;
mod key_tree;
mod locator;
mod overlays;
mod pages;
mod placement;
mod routing;
mod run_selection;
mod run_set;
mod server;
mod source;
mod subquery;
#[cfg(test)]
mod tests;
mod traffic;
mod usage;

pub use self::cache::SegmentCache;
pub use self::client::SegmentClient;
pub use self::config::SegmentsConfig;
pub use self::demand::MemoryDemand;
pub(crate) use self::demand::report_memory_demand;
pub use self::handover::Handover;
pub use self::locator::SegmentLocator;
pub use self::overlays::list_layer_pages;
pub(crate) use self::pages::NamespaceKey;
pub use self::pages::{PageKey, PageLoader};
pub use self::placement::{
    BROADCAST_MEMORY_RATIO, MAX_MEMORY_FILL_RATIO, MEMORY_FILL_RATIO, ShardNode, compute_log_capacity,
    compute_shard_capacity,
};
pub use self::run_selection::RunSelection;
pub use self::run_set::{RunSet, RunState};
pub use self::server::SegmentServer;
pub use self::source::{RunSetChange, RunSetSource};
pub use self::traffic::TrafficSample;
