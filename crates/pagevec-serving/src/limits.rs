//! Bounds on requests and on the head.

use std::time::Duration;

use pagevec_cluster::{Cluster, Role};
use pagevec_index::IndexView;

/// Bounds on requests and on the head.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Queries that a node coordinates at once. The limit falls while its CPUs are overloaded.
    pub max_query_count: usize,
    /// Time after which a query fails.
    pub query_timeout: Duration,
    /// Time after which a write fails or its outcome is reported as unknown.
    pub write_timeout: Duration,
    /// Log entries at which writes are refused.
    pub max_log_entry_count: usize,
    /// Receipts that a head retains for recognizing retried requests.
    pub retained_receipt_count: usize,
    /// Bounds on the records that recognize a write which a client repeats.
    pub idempotency: IdempotencyLimits,
    /// Lifetime of an export, and of an import that has not been committed.
    pub job_lifetime: Duration,
    /// A keyless namespace deletion within a day after another one can be undone for this time.
    pub deletion_retention: Duration,
    /// Bytes of row records up to which a namespace is always searched exhaustively. Answers depend on it, so
    /// all nodes must use the same value.
    pub max_exact_bytes: u64,
    /// Rows near the query beyond `limit.per` from which their group gets a separate search, which costs about as much
    /// as reading them. Answers depend on it too.
    pub min_excess_group_row_count: usize,
    /// Size of the log's index sections at which writes are refused. Small query nodes lower it.
    pub max_log_index_bytes: u64,
    /// Bytes of writes at which a swap takes no further request.
    pub max_group_bytes: usize,
    /// Bytes of writes that a node has in its calls to other committers at once. Those fetch any further write.
    pub max_inline_write_bytes: usize,
    /// Bytes from which a write without a filter, a patch or a condition is a bulk write. During a bulk load, the node that
    /// receives it uploads its log object.
    pub min_upload_bytes: usize,
    /// Bulk writes that must wait for the committer at once to begin a bulk load.
    pub min_bulk_write_count: usize,
    /// Rows that one write deletes by filter. Every query node holds their ids until they are indexed. A receipt
    /// with a larger `matched_count` denotes a partial delete, so all nodes must use the same value.
    pub max_filter_delete_count: usize,
    /// Rows that one write patches by filter. Every query node holds their ids until they are indexed.
    pub max_filter_patch_count: usize,
    /// The rows times the logical bytes of one patch by filter. A flush stores a large value once per row, while the log
    /// fills with other writes.
    pub max_expanded_patch_bytes: usize,
    /// Matches up to which a filter can follow other writes in a swap. One with more is the first write of its swap.
    pub max_shared_match_count: usize,
    /// Memory of the log's patches at which further ones are refused, except for a reserve for small patches.
    pub max_log_patch_bytes: u64,
    /// Up to this many query nodes get heads and the log from the committer. Beyond that, those roles rotate.
    pub max_direct_node_count: usize,
}

impl Limits {
    /// Returns the most rows that one write patches by filter with values of `patch_bytes` logical bytes.
    pub fn count_patchable_rows(&self, patch_bytes: usize) -> usize {
        (self.max_expanded_patch_bytes / patch_bytes.max(1)).clamp(1, self.max_filter_patch_count)
    }

    /// Returns the size of the log's index sections at which writes are refused. Every query node holds them, and
    /// so does the indexer that flushes them.
    pub fn get_log_byte_limit(&self, cluster: &Cluster) -> u64 {
        let members =
            [Role::Query, Role::Indexer].into_iter().flat_map(|role| cluster.list_members_with_role(role));
        members.map(|member| member.memory_bytes / 3).fold(self.max_log_index_bytes, u64::min)
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_query_count: 1024,
            query_timeout: Duration::from_secs(10),
            write_timeout: Duration::from_secs(30),
            max_log_entry_count: 768,
            retained_receipt_count: 1024,
            idempotency: IdempotencyLimits::default(),
            deletion_retention: Duration::from_secs(24 * 3600),
            job_lifetime: Duration::from_secs(3 * 24 * 3600),
            max_exact_bytes: IndexView::DEFAULT_MAX_EXACT_BYTES,
            min_excess_group_row_count: 16,
            max_log_index_bytes: 128 << 20,
            max_group_bytes: 32 << 20,
            max_inline_write_bytes: 1 << 20,
            min_upload_bytes: 512 << 10,
            min_bulk_write_count: 2,
            max_filter_delete_count: 1_000_000,
            max_filter_patch_count: pagevec_index::limits::MAX_PATCH_COUNT,
            max_expanded_patch_bytes: 1 << 30,
            max_shared_match_count: 1024,
            max_log_patch_bytes: 32 << 20,
            max_direct_node_count: 48,
        }
    }
}

/// Bounds on the idempotency records of one namespace.
#[derive(Clone, Debug)]
pub struct IdempotencyLimits {
    /// How long committers must have known an archive, by their monotonic clocks, before one drops it. A keyless retry
    /// fails if a record that is younger than this has been evicted.
    pub retention: Duration,
    /// Number of records at which those in the head object move to an archive.
    pub max_inline_record_count: usize,
    /// Number of records at which an archive is no longer extended.
    pub max_archive_record_count: usize,
    /// Number of archives of keyless records that are never evicted. Further ones use the capacity that keys leave.
    pub max_archive_count: usize,
    /// Number of unexpired archives of keyed records at which new keys are refused. A committer with little memory
    /// lowers it, but not below `max_archive_count`.
    pub max_keyed_archive_count: usize,
}

impl Default for IdempotencyLimits {
    fn default() -> Self {
        Self {
            retention: Duration::from_secs(3600),
            max_inline_record_count: 256,
            max_archive_record_count: 16_384,
            max_archive_count: 64,
            // 1,000 keys per second fill 220 archives within `retention`.
            max_keyed_archive_count: 232,
        }
    }
}
