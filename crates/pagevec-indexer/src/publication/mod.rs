//! Turns the result of a job into the next version of the index.

pub mod base;
pub mod candidate;
pub mod delete_resolver;
pub mod deleted_rows;
pub mod graph_updater;
pub mod late_changes;
pub mod patch_resolver;
pub mod prefetcher;
pub mod publisher;
pub mod trial;
