//! Avoids reading the unindexed copies of a vector of which the runs have enough. Each would cost a read.

use rustc_hash::FxHashMap;

use super::protocol::{Candidate, CodeKey};

/// Rows may be equal if their estimates differ by at most this many standard errors.
const MAX_ERROR_MULTIPLE: f32 = 3.0;

/// Removes and returns the log rows that repeat an earlier one of the sorted `candidates`, and may equal `top_k`
/// duplicates in the runs. If that earlier row proves nearer than those, a hop reads the returned rows.
pub(super) fn defer_log_duplicates(
    candidates: &mut Vec<Candidate>,
    top_k: usize,
    run_count: usize,
) -> Vec<Candidate> {
    let is_in_run = |row: &Candidate| (row.source as usize) < run_count;
    let ties = candidates.chunk_by(|left, right| left.get_code_key() == right.get_code_key());
    let run_ties = ties.clone().filter(|rows| rows.len() >= top_k && is_in_run(&rows[0]));
    let may_equal_run_rows = |row: &Candidate| {
        run_ties.clone().any(|rows| {
            (rows[0].estimate - row.estimate).abs() <= MAX_ERROR_MULTIPLE * (rows[0].error + row.error)
        })
    };
    let mut has_representative: FxHashMap<CodeKey, bool> = ties
        .filter(|rows| rows.len() > 1 && !is_in_run(&rows[0]) && may_equal_run_rows(&rows[0]))
        .map(|rows| (rows[0].get_code_key(), false))
        .collect();
    let is_repeated = |row: &mut Candidate| {
        has_representative.get_mut(&row.get_code_key()).is_some_and(|is_set| std::mem::replace(is_set, true))
    };
    candidates.extract_if(.., is_repeated).collect()
}
