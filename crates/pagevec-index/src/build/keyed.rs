//! The layout of a partitioned run: the concatenation of one layout per key. See `journal/partition-key.md`.

use pagevec_vector::Metric;
use rayon::prelude::*;

use super::adjacency::{Adjacency, list_indexes};
use super::frame::Vectors;
use super::{Layout, LayoutOptions, build_subset_layout, check_row_count};

/// Keys with fewer rows than a group divided by this share groups, because each group takes memory on every node.
const SHARED_GROUP_DIVISOR: usize = 4;
/// The first query of a key loads whole segments, so they are smaller than those of the global layout.
const MAX_SEGMENT_ROW_COUNT: usize = 65_536;
/// Likewise for a segment that several keys share.
const MAX_SHARED_SEGMENT_ROW_COUNT: usize = 16_384;

/// Like [`build_layout`](super::build_layout), but the rows of each value of `key_hashes` have consecutive positions
/// and records, and edges only to each other. The keys are in ascending order, but neighbors with less than half a block
/// of rows are packed like one key.
pub fn build_keyed_layout(
    vectors: &[f32],
    dimension: usize,
    metric: Metric,
    key_hashes: &[u64],
    options: &LayoutOptions,
) -> Layout {
    let vectors = Vectors { values: vectors, dimension, metric };
    check_row_count(vectors);
    let options = &LayoutOptions {
        segment_row_count: options.segment_row_count.min(MAX_SEGMENT_ROW_COUNT),
        ..options.clone()
    };
    let partitions = group_rows_by_key(key_hashes, options.block_row_count);
    let indexes = (0..partitions.len() as u32).into_par_iter();
    let parts: Vec<_> =
        indexes.map(|index| build_subset_layout(vectors, partitions.get(index), options)).collect();
    let mut layout = Layout {
        order: Vec::new(),
        block_offsets: vec![0],
        group_offsets: vec![0],
        segment_offsets: vec![0],
        edges: Adjacency::default(),
        records: Vec::new(),
        record_block_offsets: vec![0],
    };
    let mut follows_small_part = false;
    for part in parts {
        let is_small = part.order.len() * SHARED_GROUP_DIVISOR < options.group_row_count;
        append_layout(&mut layout, part, is_small && follows_small_part, options);
        follows_small_part = is_small;
    }
    layout
}

/// Returns the rows of each key. Consecutive keys of less than half of `block_row_count` rows share a list.
fn group_rows_by_key(key_hashes: &[u64], block_row_count: usize) -> Adjacency {
    let mut rows = list_indexes(key_hashes.len());
    rows.par_sort_by_key(|&row| key_hashes[row as usize]);
    let is_packed = |rows: &[u32]| 2 * rows.len() < block_row_count;
    let mut keys =
        rows.chunk_by(|&left, &right| key_hashes[left as usize] == key_hashes[right as usize]).peekable();
    let mut partitions = Adjacency::default();
    while let Some(first_rows) = keys.next() {
        let mut partition = first_rows.to_vec();
        while is_packed(first_rows)
            && partition.len() < block_row_count
            && let Some(rows) = keys.next_if(|rows| is_packed(rows))
        {
            partition.extend_from_slice(rows);
        }
        partitions.push(&partition);
    }
    partitions
}

/// Appends `part`, which joins the last segment of `layout` if that has room. With `may_share_group`, likewise the last group.
fn append_layout(layout: &mut Layout, mut part: Layout, may_share_group: bool, options: &LayoutOptions) {
    let first_position = layout.order.len() as u32;
    let end_position = layout.order.len() + part.order.len();
    let count_rows_from =
        |group: usize| end_position - layout.block_offsets[layout.group_offsets[group] as usize] as usize;
    let max_segment_row_count = options.segment_row_count.min(MAX_SHARED_SEGMENT_ROW_COUNT);
    let last_segment_group = layout.segment_offsets.iter().nth_back(1);
    let shares_segment =
        last_segment_group.is_some_and(|&group| count_rows_from(group as usize) <= max_segment_row_count);
    let shares_group = shares_segment
        && may_share_group
        && count_rows_from(layout.group_offsets.len() - 2) <= options.group_row_count;

    let first_group = layout.group_offsets.len() - 1 - usize::from(shares_group);
    append_offsets(&mut layout.segment_offsets, &part.segment_offsets, first_group, shares_segment);
    append_offsets(
        &mut layout.group_offsets,
        &part.group_offsets,
        layout.block_offsets.len() - 1,
        shares_group,
    );
    append_offsets(&mut layout.block_offsets, &part.block_offsets, layout.order.len(), false);
    append_offsets(&mut layout.record_block_offsets, &part.record_block_offsets, layout.records.len(), false);
    layout.order.extend(part.order);
    layout.records.extend(part.records.iter().map(|position| first_position + position));
    part.edges.get_values_mut().iter_mut().for_each(|position| *position += first_position);
    part.edges.iter().for_each(|neighbors| layout.edges.push(neighbors));
}

/// Appends the ranges `added`, shifted by `base`, to `offsets`. With `extends_last`, the first one joins the last range.
fn append_offsets(offsets: &mut Vec<u32>, added: &[u32], base: usize, extends_last: bool) {
    offsets.truncate(offsets.len() - usize::from(extends_last));
    offsets.extend(added[1..].iter().map(|offset| base as u32 + offset));
}
