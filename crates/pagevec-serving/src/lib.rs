//! The read path and the write path: heads, snapshots, segments, queries and commits.
//!
//! [`Serving`] constructs the components. ARCHITECTURE.md follows one query and one write through them.

mod artifacts;
mod backup;
mod cursor;
mod election;
mod fallback;
mod head;
mod indexer_notifier;
pub mod later_writes;
mod lease;
mod limits;
mod memory_pool;
mod metadata;
mod mirror_reporter;
mod namespace;
mod namespace_listing;
mod object_check;
mod packing;
mod patterns;
mod query;
mod query_costs;
mod query_waits;
mod request;
mod retention;
mod run_deletions;
mod run_queue;
mod scope;
mod segments;
mod serving;
pub mod state;
mod upgrade;
mod upload_tracker;
mod versions;
mod warm_list;
mod write;

pub use artifacts::Artifacts;
pub use backup::{BackupStatus, VersionMetadata};
pub use cursor::{Continuation, Cursor, MAX_CURSOR_ENTRY_COUNT, MAX_CURSOR_GROUP_BYTES, OrderPosition};
pub use head::{HeadReader, is_durable_head, recover_head};
pub use indexer_notifier::{IndexerNotifier, LATE_SWAP_DELAY, WAKE_TIMEOUT, Wake, find_job_holder};
pub use limits::{IdempotencyLimits, Limits};
pub use memory_pool::{MemoryClass, MemoryPool, MemoryPoolConfig, MemoryReservation};
pub use metadata::MetadataService;
pub use mirror_reporter::RepairMirror;
pub use namespace::{Namespace, NamespaceRegistry, check_namespace_name};
pub use object_check::RequiredObjects;
pub use packing::pack_by_bytes;
pub use patterns::compile_patterns;
pub use query::{
    Backend, OpenSnapshot, QueryPermit, QueryService, ReadBatch, ReadQuota, ReadSet, ReadVersion, Stage,
    StageDurations, get_stage_durations, measure_stages, read_current_records, read_current_rows,
};
pub use request::*;
pub use retention::{DeletionOutcome, PurgeStatus, RetentionService, SnapshotDescription};
pub use run_deletions::RunDeletions;
pub use scope::Scope;
pub use segments::{
    BROADCAST_MEMORY_RATIO, Handover, MEMORY_FILL_RATIO, MemoryDemand, RunSelection, RunSet, RunState,
    SegmentClient, SegmentLocator, SegmentsConfig, TrafficSample, compute_log_capacity,
    compute_shard_capacity, list_layer_pages,
};
pub use serving::Serving;
pub use versions::{Derivation, IndexVersion, LoadedIndex, LoadedVersion, Prepare, Refresh, VersionCache};
pub use write::{
    BackupReceipts, BackupSnapshot, CommitClient, Committed, Control, CopyChange, ImportContent,
    ImportRequest, IndexChange, RestoreChange, StoredReceipts, WriteTargets, conform_import_part,
    find_common_attributes, merge_pending_schemas,
};
