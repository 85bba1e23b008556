//! The write path: a client on every node forwards operations to the committer of their namespace.

mod client;
mod committer;
mod copy_jobs;
mod delete_matcher;
mod group;
mod idempotency;
mod import_jobs;
mod import_receipts;
mod import_reconciler;
mod operation;
mod pending_rows;
mod pending_schema;
mod protocol;
mod repetition;
mod retention;
mod target_resolver;
mod transfer;

pub use self::client::CommitClient;
pub use self::committer::Committer;
pub use self::copy_jobs::{CopyChange, CopyChecker};
pub use self::delete_matcher::DeleteMatcher;
pub use self::idempotency::IdempotencyStore;
pub use self::import_jobs::ImportRequest;
pub(crate) use self::import_jobs::reset_imports;
pub use self::import_receipts::{ImportContent, StoredReceipts};
pub use self::import_reconciler::ImportReconciler;
pub use self::operation::{Control, IndexChange};
pub use self::pending_rows::find_common_attributes;
pub use self::pending_schema::conform_import_part;
pub use self::protocol::Committed;
pub use self::repetition::RepetitionResolver;
pub use self::retention::{DELETION_SNAPSHOT_PREFIX, MAX_SNAPSHOT_NAME_LENGTH, RetentionChange};
pub use self::target_resolver::{TargetResolver, WriteTargets};
pub use self::transfer::CommitSender;
