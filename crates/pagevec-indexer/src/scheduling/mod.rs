//! Decides which indexer leads a namespace, and which jobs it starts.

pub mod admission;
pub mod flush_budget;
pub mod flush_policy;
pub mod indexer_monitor;
pub mod key_conversion;
pub mod log_budget;
pub mod planner;
pub mod read_failures;
pub mod retry;
pub mod run_locks;
pub mod running_jobs;
pub mod scheduler;
pub mod stalled_terms;
pub mod supervisor;
pub mod term;
