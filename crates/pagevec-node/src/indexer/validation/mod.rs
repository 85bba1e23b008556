//! Validation queries and their ground truth, which comes from full-precision vectors.
//!
//! `sampling` derives queries from rows. Each build compares the rows that it holds with all queries, and `set`
//! merges the results. A new query has not been compared with older runs, so each publication reads a bounded part
//! of those. `reading` does that I/O, and `publication` runs the recall check.

mod publication;
mod reading;
mod sampling;
mod set;
#[cfg(test)]
mod tests;

pub use self::publication::CandidateIndex;
pub use self::sampling::{QueryClass, ValidationQuery};
pub use self::set::{TaskGroundTruth, ValidationSet};

/// The `k` of the recall that is measured.
pub const RECALL_DEPTH: usize = 10;
/// Neighbors kept per query. The surplus absorbs deletes.
const NEIGHBOR_COUNT: usize = 32;
