//! Turns stored rows into runs, in steps that any indexer can execute.

pub mod artifact_ids;
pub mod basis_selector;
pub mod capacity;
pub mod checkpoints;
pub mod deduplication;
pub mod memory_budget;
pub mod overlay_layers;
pub mod patched_rows;
pub mod run_builder;
pub mod source;
pub mod step_durations;
pub mod step_runner;
pub mod worker;
pub mod worker_pool;
