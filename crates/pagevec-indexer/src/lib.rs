//! Turns the log and imports into runs, compacts runs, collects garbage, and serves exports.
//!
//! `scheduling` gives each namespace with work a leader, which starts `jobs`. A job writes runs (`building`), assigns
//! them to query nodes (`placement`), measures their recall (`validation`), and commits them (`publication`).

mod building;
mod collection;
mod config;
mod indexer;
mod jobs;
mod placement;
mod publication;
mod scheduling;
mod transfer;
mod upgrade;
mod validation;

pub use building::capacity::{Capacity, choose_child_count, choose_copy_count};
pub use building::source::Size;
pub use config::IndexerConfig;
pub use indexer::Indexer;
pub use scheduling::planner::{Compaction, CompactionPolicy};
pub use scheduling::read_failures::GetReadFailure;
pub use transfer::export_service::{ExportDescription, ExportService};
pub use transfer::import_service::{CommitImportRequest, ImportService, ImportStatus, MatchingReceipts};
pub use transfer::namespace_copy::{CopyOutcome, NamespaceCopy};
pub use transfer::progress::BuildProgress;
pub use transfer::selection::{BaseDescription, BaseSnapshot, RowSelection, SelectionDescription};
pub use validation::recall_service::{RecallSample, RecallService};

/// The log target of the lines that record who changed or exported rows.
pub const AUDIT_LOG_TARGET: &str = "pagevec::audit";
