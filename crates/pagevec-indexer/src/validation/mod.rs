//! Validation queries and their ground truth, which comes from full-precision vectors.
//!
//! `sampling` derives queries from rows. Each build compares the rows that it holds with all queries, and `set`
//! merges the results. A new query has not been compared with older runs, so each publication reads a bounded part
//! of those. `reading` does that I/O.

mod reading;
mod sampling;
mod set;
#[cfg(test)]
mod tests;

pub use self::reading::RowScanner;
pub use self::sampling::{NEIGHBOR_COUNT, QueryClass, RECALL_DEPTH, ValidationQuery, derive_queries};
pub use self::set::{TaskGroundTruth, ValidationSet};
