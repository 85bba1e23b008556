//! Settings of the segment cache and the segment server.

use std::time::Duration;

use crate::memory_pool::MemoryPoolConfig;

/// Settings of segment placement and warming.
#[derive(Clone, Debug)]
pub struct SegmentsConfig {
    /// The capacity of the page cache.
    pub memory_bytes: u64,
    /// Bounds on the pool that shares this capacity.
    pub memory_pool: MemoryPoolConfig,
    /// Replicas per segment, as far as memory allows. All nodes should use the same value.
    pub replica_count: usize,
    /// The rate at which a node loads segments that no query waits for.
    pub warming_bytes_per_second: u64,
    /// The time after which a joining node takes traffic even though it is not warm.
    pub join_timeout: Duration,
    /// The time after which a leaving node stops waiting for the others to load its segments.
    pub drain_timeout: Duration,
    /// Tasks that a subquery executes on its I/O thread. A wider stage, as under a selective filter, would keep
    /// that thread from other queries and pings.
    pub max_inline_task_count: usize,
    /// A long operation on resident segments of at most this size in all is as short as a traversal.
    pub max_inline_bytes: u64,
    /// Segment bytes in one batch of a long operation, which bound how long it occupies a compute thread.
    pub max_batch_bytes: u64,
    /// A filtered operation with more segment tasks than this first calls the key index.
    pub max_unindexed_task_count: usize,
    /// The rows of a namespace per shard of its key index, until the shard count reaches its maximum.
    pub min_key_shard_row_count: u64,
    /// A select of the positions of more ids is divided into parts of at least this many, each for a few nodes.
    pub min_select_part_id_count: usize,
}

impl SegmentsConfig {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            memory_bytes,
            memory_pool: MemoryPoolConfig::default(),
            replica_count: 2,
            warming_bytes_per_second: 256 << 20,
            join_timeout: Duration::from_secs(1800),
            drain_timeout: Duration::from_secs(60),
            max_inline_task_count: 32,
            max_inline_bytes: 1 << 20,
            max_batch_bytes: 16 << 20,
            max_unindexed_task_count: 16,
            min_key_shard_row_count: 2_000_000,
            min_select_part_id_count: 1024,
        }
    }
}
