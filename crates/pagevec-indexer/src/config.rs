//! Settings of the indexer role.

use std::time::Duration;

use pagevec_catalog::Job;
use pagevec_index::RunOptions;

/// Settings of the indexer role. The maintenance leader's values apply to a namespace.
#[derive(Clone, Debug)]
pub struct IndexerConfig {
    /// Bits per dimension in the codes of new runs: 1 or 2.
    pub code_bits: u8,
    /// Rows from which a namespace gets a basis. Runs below a sixteenth of this have none, since each stores a copy.
    pub min_basis_row_count: u64,
    /// Time for which query nodes must be lost before their segments are assigned anew, and for which their memory
    /// must have changed before the width of the codes follows it.
    pub fleet_resize_delay: Duration,
    /// Upper bound on the segments that are on every query node. Small query nodes lower it.
    pub max_broadcast_bytes: u64,
    /// Copies of each row that a large run stores next to the row's neighbors.
    pub copy_count: usize,
    /// Upper bound on the rows of one run. Indexer and fleet memory can lower it.
    pub max_run_row_count: u64,
    /// Lower bound on the rows of one segment.
    pub min_segment_row_count: usize,
    /// Target number of rows in a group of scan blocks.
    pub group_row_count: usize,
    /// Target number of rows in a scan block.
    pub block_row_count: usize,
    /// Upper bound on the size of one object of a run. Indexer memory can lower it.
    pub max_run_part_bytes: usize,
    /// Size above which an attribute column of a run is never stored inside its segment.
    pub max_inline_column_bytes: usize,
    /// Which ids and dictionaries of a run are loaded only for the requests that need them.
    pub key_pages: pagevec_index::KeyPageOptions,
    /// Upper bound on the validation queries of a namespace. Half of them are stored rows.
    pub max_probe_count: usize,
    /// Bytes of older runs that a job reads for the ground truth of new validation queries before its recall check.
    /// More are left to a validation job.
    pub ground_truth_scan_bytes: u64,
    /// Time after which the recall check of a flush measures only stored rows. A validation job does the rest.
    pub flush_check_timeout: Duration,
    /// Deleted positions of a run that stay in the manifest before they move to a bitmap object. They are
    /// also sent with each subquery. `journal/large-manifests.md` has the trade-off against PUTs.
    pub max_pending_delete_count: u64,
    /// A patch that adds more to a record is not stored in an overlay, which owners hold in memory. Its row is written again.
    pub max_overlay_patch_bytes: u64,
    /// An export scans a run if it selects at least one of this many rows, and otherwise reads their records one by one.
    /// All nodes must have the same value, because it determines the parts.
    pub export_scan_ratio: u64,
    /// An overlay page ends at the first segment boundary after this size.
    pub overlay_page_bytes: u64,
    /// A flush does not merge an overlay layer that is larger than this.
    pub max_merged_layer_bytes: u64,
    /// Runs that a manifest must share with an earlier one to be stored as a delta, which costs a cold node one more
    /// round of reads.
    pub min_shared_run_count: usize,
    /// Ids that a publication resolves to positions with one request to the query nodes. A request has
    /// fewer than twice as many.
    pub max_select_id_count: usize,
    /// Delete filters after which the publication of an import sends such a request, and a flush ends a write set.
    pub max_select_filter_count: usize,
    /// Parts of an import whose summaries one step reads.
    pub max_described_part_count: u32,
    /// Ids of an import that one deduplication step holds. Indexer memory can lower it.
    pub max_deduplication_id_count: u64,
    /// Bytes of rows that one task partitions among regions. Indexer memory can lower it.
    pub max_partition_input_bytes: u64,
    /// Approximate size of the objects that a partitioning task writes.
    pub partition_object_bytes: u64,
    /// Rows of a full run that a sample must hold, so that a second level of regions can be trained on it.
    pub region_sample_row_count: u64,
    /// Upper bound on the children of one region, at least 4. More children cost reads, because neighbors are
    /// spread over more runs.
    pub max_region_child_count: u16,
    /// Time for which a publication waits for the query nodes to load its segments.
    pub prefetch_timeout: Duration,
    /// A compaction with more segment bytes waits for them without that timeout.
    pub max_serial_prefetch_bytes: u64,
    /// Fraction of a base run's rows that the other runs of its region reach before they are merged into it.
    pub merge_threshold: f64,
    /// Age of the oldest log entry at which the log is indexed. With `None` it is 15 s, but a small log waits.
    pub flush_interval: Option<Duration>,
    /// Entries up to which a log is small. Each can cost a search one read.
    pub max_small_log_entry_count: usize,
    /// Bytes up to which a log is small.
    pub max_small_log_bytes: u64,
    /// Bytes of codes and ids from which a log is indexed at once if it is searched. Each search scans all of them.
    pub max_searched_log_bytes: u64,
    /// Bytes of all logs that are loaded before their flush is admitted. Indexer memory can lower it.
    pub max_preloaded_log_bytes: u64,
    /// Time after a write by which the objects are listed, if that is less than half of `erasure_deadline`.
    pub max_listing_delay: Duration,
    /// Time after the proof of a purge at which the objects are listed again, for late uploads.
    pub purge_relisting_delay: Duration,
    /// Time between the retirement of an object and its deletion.
    pub gc_grace: Duration,
    /// Time within which the bytes of a deleted row leave the bucket.
    pub erasure_deadline: Duration,
}

impl IndexerConfig {
    /// Returns the age at which a log is indexed, unless it is small and may wait.
    pub fn get_flush_interval(&self) -> Duration {
        self.flush_interval.unwrap_or(Duration::from_secs(15))
    }

    /// Returns the longest time for which a deleted namespace stays restorable. Its runs can hold rows that were
    /// deleted half of the deadline earlier, and the last quarter is for the collection.
    pub fn get_max_deletion_retention(&self) -> Duration {
        self.erasure_deadline / 4
    }

    /// Returns when `job` expires. The committer that registered it can have had a longer erasure deadline.
    pub(crate) fn get_expiry_ms<I>(&self, job: &Job<I>) -> Option<u64> {
        let snapshot = job.get_pin().filter(|pin| pin.name.is_some());
        let limit_ms = match job.kind {
            // An object that is never committed can hold rows that a repetition of its write has stored.
            pagevec_catalog::JobKind::LogUpload { created_at_ms } => {
                Some(created_at_ms + self.get_erasure_delay_ms())
            }
            _ => snapshot.map(|pin| pin.created_at_ms + self.get_max_deletion_retention().as_millis() as u64),
        };
        Some(job.expires_at_ms?.min(limit_ms.unwrap_or(u64::MAX)))
    }

    /// Returns the age of a delete by which the rewrite of its run is due. The other half of the deadline is for
    /// the rewrite and the collection.
    pub fn get_erasure_delay_ms(&self) -> u64 {
        self.erasure_deadline.as_millis() as u64 / 2
    }
}

impl Default for IndexerConfig {
    fn default() -> Self {
        let run = RunOptions::default();
        Self {
            code_bits: 2,
            min_basis_row_count: 16_384,
            fleet_resize_delay: Duration::from_secs(120),
            max_broadcast_bytes: 4 << 30,
            copy_count: 3,
            max_run_row_count: 2_000_000,
            min_segment_row_count: 4096,
            group_row_count: run.layout.group_row_count,
            block_row_count: run.layout.block_row_count,
            max_run_part_bytes: run.max_part_bytes,
            max_inline_column_bytes: run.max_inline_column_bytes,
            key_pages: run.key_pages,
            max_probe_count: 512,
            ground_truth_scan_bytes: 128 << 20,
            flush_check_timeout: Duration::from_secs(2),
            max_pending_delete_count: 128,
            max_overlay_patch_bytes: 512,
            export_scan_ratio: 64,
            overlay_page_bytes: 32 << 10,
            max_merged_layer_bytes: 4 << 20,
            min_shared_run_count: 256,
            max_select_id_count: 1_000_000,
            max_select_filter_count: 64,
            max_described_part_count: 256,
            max_deduplication_id_count: 4_000_000,
            max_partition_input_bytes: 512 << 20,
            partition_object_bytes: 32 << 20,
            region_sample_row_count: crate::building::worker::MIN_SAMPLE_ROW_COUNT,
            max_region_child_count: 256,
            prefetch_timeout: Duration::from_secs(8),
            max_serial_prefetch_bytes: 64 << 20,
            merge_threshold: 0.08,
            flush_interval: None,
            max_small_log_entry_count: 32,
            max_small_log_bytes: 512 << 10,
            max_searched_log_bytes: 3 << 20,
            max_preloaded_log_bytes: u64::MAX,
            max_listing_delay: Duration::MAX,
            purge_relisting_delay: Duration::from_secs(3600),
            gc_grace: Duration::from_secs(30),
            erasure_deadline: Duration::from_secs(30 * 24 * 3600),
        }
    }
}
