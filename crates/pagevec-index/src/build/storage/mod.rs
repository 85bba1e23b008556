//! The storage order: which blocks hold a record of each row, and the order of blocks and records.
//!
//! The neighbor list of every row stands for a query that needs those rows. The layout minimizes the reads
//! and bytes of these pseudo-queries. See `journal/storage-layout.md`.

mod cover;
mod ordering;

use super::MAX_RECORDS_PER_ROW;
use super::adjacency::Adjacency;

/// Rounds of planning the pseudo-queries and placing the rows.
const ROUND_COUNT: usize = 2;

/// Returns the rows in each storage block, starting from the scan `blocks`.
pub fn build_storage_blocks(neighbors: &Adjacency, blocks: &Adjacency, copy_count: usize) -> Adjacency {
    if blocks.len() == 1 {
        return blocks.clone();
    }
    let copy_count = copy_count.min(MAX_RECORDS_PER_ROW - 1);
    let queries = cover::PseudoQueries::new(neighbors, blocks.len());
    let mut holders = blocks.invert(neighbors.len());
    // Without copies a round is cheaper, and more of them pay off.
    for _ in 0..if copy_count == 0 { 2 * ROUND_COUNT } else { ROUND_COUNT } {
        holders = queries.place_rows(&holders, copy_count);
    }
    let plans = queries.plan_reads(&holders);
    drop(queries);
    ordering::order_records(holders.invert(blocks.len()), neighbors, &plans)
}
