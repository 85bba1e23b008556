//! Turns the log and imports into runs, compacts runs, collects garbage, and serves exports.
//!
//! The `supervisor` gives each namespace with work a leader, whose `scheduler` starts `jobs`. A job has the
//! `run_builder` run steps on `worker`s, measures a `candidate` index in a `trial`, and hands it to the `publisher`.

mod admission;
mod artifact_ids;
mod base;
mod basis_selector;
mod candidate;
mod capacity;
mod checkpoints;
mod code_width;
mod config;
mod deduplication;
mod delete_resolver;
mod deleted_rows;
mod export_service;
mod fleet_monitor;
mod flush_policy;
mod garbage_collector;
mod graph_updater;
mod import_service;
mod indexer;
mod indexer_monitor;
mod jobs;
mod memory_budget;
mod namespace_copy;
mod patched_rows;
mod planner;
mod prefetcher;
mod progress;
mod publisher;
mod purge;
mod rebalancer;
mod recall_check;
mod recall_service;
mod retry;
mod run_builder;
mod run_locks;
mod scheduler;
mod shard_assigner;
mod source;
mod staged;
mod step_runner;
mod supervisor;
mod term;
mod traffic_monitor;
mod trial;
mod validation;
mod validator;
mod worker;
mod worker_pool;

pub use capacity::{Capacity, choose_child_count, choose_copy_count};
pub use config::IndexerConfig;
pub use export_service::{ExportDescription, ExportService};
pub use import_service::{ImportHistory, ImportService, ImportStatus};
pub use indexer::Indexer;
pub use namespace_copy::{CopyOutcome, NamespaceCopy};
pub use planner::{Compaction, CompactionPolicy};
pub use progress::BuildProgress;
pub use recall_service::{RecallSample, RecallService};
pub use source::Size;

/// The log target of the lines that record who changed or exported rows.
pub const AUDIT_LOG_TARGET: &str = "pagevec::audit";
