//! Configuration, wiring and public API of one pagevec process.
//!
//! [`Node`] is the entry point. The types of its parameters and results are exported with it.

mod config;
mod health;
mod node;
mod process_usage;
mod promotion;

pub use config::NodeConfig;
pub use health::{NamespaceHealth, NodeHealth};
pub use node::Node;
pub use pagevec_catalog::{
    BackupMark, LostSnapshot, NamespaceHistory, Publication, PublicationKind, RecallAlarm, RestoreProgress,
    WriteIdentity,
};
pub use pagevec_cluster::{Member, Role};
pub use pagevec_error::{Error, ErrorCode, Result};
pub use pagevec_indexer::{
    AUDIT_LOG_TARGET, BaseDescription, BaseSnapshot, BuildProgress, CommitImportRequest, CopyOutcome,
    ExportDescription, ImportStatus, IndexerConfig, MatchingReceipts, RecallSample, RowSelection,
    SelectionDescription,
};
pub use pagevec_serving::state::{ConflictPolicy, Head};
pub use pagevec_serving::{
    BackupReceipts, BackupSnapshot, BackupStatus, BatchOutcome, Control, CountOutcome, DeletionOutcome,
    FoundRow, GroupCount, GroupCountRequest, GroupKey, GroupLimit, IdempotencyLimits, ImportRequest, Limits,
    LookupOutcome, LookupRequest, MemoryClass, MemoryPool, MemoryPoolConfig, MemoryReservation,
    NamespaceDescription, NamespacePage, OpenSnapshot, PurgeStatus, QueryOutcome, QueryPermit,
    QueryStatistics, ReadBatch, ReadQuota, ReadRequest, ReadResult, ReadVersion, RestoreChange,
    RetentionService, Scope, SnapshotDescription, SortKey, Stage, StageDurations, TextSearchRequest,
    VersionMetadata, WriteOutcome, check_namespace_name, get_stage_durations, measure_stages, recover_head,
};
pub use pagevec_serving::{
    Continuation, Cursor, MAX_CURSOR_ENTRY_COUNT, MAX_CURSOR_GROUP_BYTES, OrderPosition,
};
pub use process_usage::ProcessUsage;
pub use promotion::PromotionPage;
