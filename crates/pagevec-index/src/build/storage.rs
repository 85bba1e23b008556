//! Storage blocks: each row is stored in its scan block and in the blocks that hold most of its neighbors.

use super::adjacency::Adjacency;
use super::neighbors::NeighborGraph;
use super::{LayoutOptions, MAX_RECORDS_PER_ROW};

/// Returns the positions in each storage block.
pub fn build_storage_blocks(
    neighbors: &NeighborGraph,
    blocks: &Adjacency,
    options: &LayoutOptions,
) -> Adjacency {
    let row_count = neighbors.row_count();
    let labels = blocks.invert(row_count);
    let list = |row: u32| neighbors.get(row).iter().take(17).copied();
    let sources =
        Adjacency::group_pairs(row_count, row_count, |row| list(row).map(move |other| (other, row)));
    let holders = Adjacency::from_fn(row_count, 1_024, Vec::new, |voters, row, holders| {
        let own_block = labels.get(row)[0];
        voters.clear();
        voters.extend(list(row).chain(sources.get(row).iter().copied()).map(|other| labels.get(other)[0]));
        voters.retain(|&block| block != own_block);
        voters.sort_unstable();
        let mut votes: Vec<_> =
            voters.chunk_by(u32::eq).map(|run| (usize::MAX - run.len(), run[0])).collect();
        votes.sort_unstable();
        holders.push(own_block);
        holders.extend(votes.iter().take(options.copy_count.min(MAX_RECORDS_PER_ROW - 1)).map(|vote| vote.1));
    });
    holders.invert(blocks.len())
}
