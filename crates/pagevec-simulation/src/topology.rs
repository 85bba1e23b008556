//! The nodes of a simulation: their settings and their processes.

use std::sync::Arc;
use std::time::Duration;

use pagevec_node::{IndexerConfig, Limits, Node, Role};
use pagevec_serving::SegmentsConfig;
use pagevec_storage::{Environment, RequestSizes};

pub const MEMORY_BYTES: u64 = 64 << 20;

/// The nodes of a simulation and their settings.
#[derive(Clone, Debug)]
pub struct Topology {
    /// The role of each node.
    pub roles: Vec<Role>,
    /// See [`Self::add_standby_fleet`].
    pub first_standby_index: Option<usize>,
    /// Settings of the indexers.
    pub indexer: IndexerConfig,
    /// Bounds on requests.
    pub limits: Limits,
    /// Capacity of each node's page cache.
    pub page_cache_bytes: u64,
    /// Capacity of each node's block cache.
    pub block_cache_bytes: u64,
    /// Replicas per segment.
    pub replica_count: usize,
    /// The other settings of segment owners.
    pub segments: SegmentsConfig,
    /// Sizes of store requests.
    pub request_sizes: RequestSizes,
    /// The location of the record mirror of all nodes, if they have one.
    pub mirror_location: Option<&'static str>,
}

impl Default for Topology {
    /// Three query nodes and two indexers, with thresholds that tens of rows reach, and no GC delays.
    fn default() -> Self {
        Self {
            roles: vec![Role::Query, Role::Query, Role::Query, Role::Indexer, Role::Indexer],
            first_standby_index: None,
            indexer: IndexerConfig {
                max_run_row_count: 48,
                region_sample_row_count: 12,
                min_segment_row_count: 16,
                max_probe_count: 4,
                max_pending_delete_count: 2,
                export_scan_ratio: 4,
                flush_interval: Some(Duration::from_secs(1)),
                gc_grace: Duration::ZERO,
                max_listing_delay: Duration::ZERO,
                ..IndexerConfig::default()
            },
            limits: Limits::default(),
            page_cache_bytes: MEMORY_BYTES,
            block_cache_bytes: 0,
            replica_count: 2,
            segments: SegmentsConfig::new(MEMORY_BYTES),
            request_sizes: RequestSizes::default(),
            mirror_location: None,
        }
    }
}

/// One incarnation of a node.
pub struct Process {
    pub environment: Environment,
    /// The virtual time of its start, which is the clock offset that makes its wall clock correct.
    pub start_ms: i64,
    /// `None` until it has started, and after it is killed.
    pub node: Option<Arc<Node>>,
}
