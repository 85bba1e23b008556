//! Validation queries and their ground truth, which comes from full-precision vectors.
//!
//! `sampling` derives queries from rows. Each build compares the rows that it holds with all queries, and `set`
//! merges the results. A new query has not been compared with older runs, which `reading` does in a trial or in
//! a validation job. Their results reach a later index as an `update`. `searcher` runs the queries.

mod deleted_clusters;
mod reading;
pub mod recall_check;
pub mod recall_service;
mod sampling;
mod searcher;
mod set;
#[cfg(test)]
mod tests;
mod update;
pub mod validator;

pub use self::reading::RowScanner;
pub use self::sampling::{QueryClass, RECALL_DEPTH, ValidationQuery, derive_queries};
pub use self::searcher::{CandidateSearcher, SearchLimits};
pub use self::set::{PendingScan, TaskGroundTruth, ValidationSet};
pub use self::update::SetUpdate;
