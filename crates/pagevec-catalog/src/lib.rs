//! The state of a namespace in the bucket: head, log entries, manifest, jobs and garbage collection.
//!
//! The head is the only mutable object and changes only by compare-and-swap. Everything else is an
//! *artifact*: a set of immutable objects that share an id. This crate does not interpret rows, so
//! the schema, the import state and the run description are type parameters.

mod backup_history;
mod complete_version;
mod creation_markers;
mod delete_set;
mod delta;
mod discarded_versions;
mod features;
mod garbage;
mod head;
mod head_copy;
mod head_history;
mod head_store;
mod idempotency;
mod import_receipts;
mod import_refusal;
mod keys;
mod log_entry;
mod manifest;
mod manifest_chain;
mod manifest_edit;
mod mirror;
mod overlay;
mod pending_work;
mod pins;
mod placement;
mod purge;
mod receipts;
mod recovery;
mod restore;
mod retention;
mod row_artifacts;
mod tombstones;
pub mod upgrade;
mod upload_jobs;

pub use backup_history::{BackupMark, MAX_BACKUP_MARK_COUNT, NamespaceHistory};
pub use creation_markers::{
    StoredMarker, backfill_creation_markers, list_names_with_artifacts, raise_marker_version,
    read_creation_marker, store_version_artifact,
};
pub use delete_set::DeleteSet;
pub use delta::ManifestDelta;
pub use features::{
    ANALYZER_REVISIONS_FEATURE, Features, HISTORY_FEATURE, LOG_UPLOADS_FEATURE, OVERLAYS_FEATURE,
    PARTITION_KEY_FEATURE, RECORD_MIRROR_FEATURE, RESTORES_FEATURE, TEXT_INDEXES_FEATURE,
};
pub use garbage::{
    GarbageCollector, ListingStatistics, find_artifact_version, find_proposed_version, find_proven_version,
    list_artifact_lengths, list_artifacts,
};
pub use head::{Head, IndexPointer, Job, JobKind, Publication, PublicationKind, RecallAlarm};
pub use head_copy::{HeadCopy, HeadPair};
pub use head_history::update_head_history;
pub use head_store::{
    HeadContent, StoredHead, list_head_fingerprints, list_namespace_names, list_namespace_names_after,
    list_recent_namespace_names,
};
pub use idempotency::{IdempotencyArchive, IdempotencyRecord, InlineRecords, WriteIdentity};
pub use import_receipts::{ImportReceipt, ImportReceipts, ReceiptArchive, RepeatableImport};
pub use import_refusal::ImportRefusal;
pub use keys::{
    ArtifactId, format_head_copy_key, format_head_key, format_part_key, get_epoch, get_nonce,
    make_artifact_id, parse_artifact_id, parse_head_key,
};
pub use log_entry::LogEntry;
pub use manifest::{
    GraphNode, KeySplit, Layout, Manifest, Region, RegionPath, Run, Split, can_region_hold_key,
    is_isolated_region,
};
pub use manifest_edit::{EditError, EditInput, ManifestEdit, RunPositions, apply_edit, preview_edit};
pub use mirror::{PartId, format_mirror_key, list_mirrored_parts, parse_mirror_key, register_mirror};
pub use overlay::{Overlay, OverlayEdit, OverlayLayer, OverlayPageLocation, PatchedAttribute};
pub use pending_work::PendingWork;
pub use pins::{LostSnapshot, Pin, write_pinned_head};
pub use placement::{IndexSize, PlacementGoal, PlacementSummary, ShardAssignment};
pub use purge::{ErasureProof, Purge};
pub use receipts::{AppliedCounts, Receipt, Receipts, RequestStatus};
pub use recovery::{ImportRecovery, Recovery, RecoveryError, recover_head};
pub use restore::{RestoreProgress, RestoreStep};
pub use retention::{PinCache, Retained, read_manifest};
pub use row_artifacts::{ArtifactSize, list_row_artifacts};
pub use tombstones::{HeadListing, ListedHead, list_heads, update_tombstones};
