use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::adjacency::list_indexes;
use super::*;

/// Returns rows that are random combinations of a few directions, so that neighbors are meaningful.
fn generate_rows(row_count: usize, dimension: usize, seed: u64) -> Vec<f32> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut generate_values =
        |count| (0..count).map(|_| random.random_range(-1.0..1.0)).collect::<Vec<f32>>();
    let directions = generate_values(12 * dimension);
    let mut rows = vec![0.0; row_count * dimension];
    for row in rows.chunks_mut(dimension) {
        for (direction, weight) in directions.chunks(dimension).zip(generate_values(12)) {
            row.iter_mut().zip(direction).for_each(|(value, component)| *value += weight * component);
        }
    }
    rows
}

fn create_options() -> LayoutOptions {
    LayoutOptions { segment_row_count: 2_048, group_row_count: 512, ..LayoutOptions::default() }
}

fn list_lengths(offsets: &[u32]) -> Vec<usize> {
    offsets.windows(2).map(|pair| (pair[1] - pair[0]) as usize).collect()
}

fn count_reachable_rows(edges: &Adjacency) -> usize {
    let (mut is_reached, mut stack) = (vec![false; edges.len()], vec![0]);
    while let Some(row) = stack.pop() {
        if !std::mem::replace(&mut is_reached[row as usize], true) {
            stack.extend(edges.get(row));
        }
    }
    is_reached.iter().filter(|&&is_reached| is_reached).count()
}

fn has_distinct_values(values: &[u32]) -> bool {
    values.iter().collect::<std::collections::BTreeSet<_>>().len() == values.len()
}

/// Builds a layout and asserts everything that [`Layout`] documents.
fn build_checked_layout(rows: &[f32], dimension: usize, metric: Metric, options: &LayoutOptions) -> Layout {
    let layout = build_layout(rows, dimension, metric, options);
    let row_count = rows.len() / dimension;
    let mut sorted_order = layout.order.clone();
    sorted_order.sort_unstable();
    assert_eq!(sorted_order, list_indexes(row_count));
    for (offsets, end) in [
        (&layout.block_offsets, row_count),
        (&layout.group_offsets, layout.block_offsets.len() - 1),
        (&layout.segment_offsets, layout.group_offsets.len() - 1),
        (&layout.record_block_offsets, layout.records.len()),
    ] {
        assert!(offsets[0] == 0 && offsets.is_sorted_by(|left, right| left < right), "offsets {offsets:?}");
        assert_eq!(offsets.last(), Some(&(end as u32)));
    }
    assert!(list_lengths(&layout.block_offsets).iter().all(|&length| length <= 2 * options.block_row_count));

    assert_eq!(layout.edges.len(), row_count);
    for (edges, position) in layout.edges.iter().zip(0..) {
        assert!(
            edges.len() <= options.degree + 2 && has_distinct_values(edges) && !edges.contains(&position)
        );
    }
    assert_eq!(count_reachable_rows(&layout.edges), row_count);
    assert_eq!(count_reachable_rows(&layout.edges.invert(row_count)), row_count);

    let mut record_counts = vec![0; row_count];
    layout.records.iter().for_each(|&position| record_counts[position as usize] += 1);
    assert!(record_counts.iter().all(|count| (1..=MAX_RECORDS_PER_ROW).contains(count)));
    assert!(layout.records.len() <= row_count * (1 + options.copy_count));
    for range in layout.record_block_offsets.windows(2) {
        assert!(has_distinct_values(&layout.records[range[0] as usize..range[1] as usize]));
    }
    layout
}

#[test]
fn invariants_hold_at_every_size_and_dimension() {
    for (row_count, dimension) in
        [(1, 1), (1, 4_096), (2, 3), (33, 5), (129, 4_096), (700, 1), (9_000, 2), (5_000, 70)]
    {
        for metric in [Metric::Cosine, Metric::EuclideanSquared] {
            build_checked_layout(
                &generate_rows(row_count, dimension, 1),
                dimension,
                metric,
                &create_options(),
            );
        }
    }
}

#[test]
fn invariants_hold_for_extreme_options() {
    for (size, degree, copy_count) in [(1, 1, 0), (2, 3, 1), (7, 64, 40), (1 << 30, 24, 3)] {
        let (segment_row_count, group_row_count, block_row_count) = (size, size, size);
        let options = LayoutOptions {
            segment_row_count,
            group_row_count,
            block_row_count,
            degree,
            copy_count,
            seed: 3,
        };
        for row_count in [1, 2, 3, 10, 300] {
            build_checked_layout(&generate_rows(row_count, 6, 2), 6, Metric::Cosine, &options);
        }
    }
}

#[test]
fn layout_is_independent_of_the_thread_count() {
    let rows = generate_rows(20_000, 24, 3);
    let layouts = [1, 3, 8].map(|thread_count| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| build_layout(&rows, 24, Metric::Cosine, &create_options()))
    });
    assert!(layouts.iter().all(|layout| *layout == layouts[0]));
}

#[test]
fn identical_rows_are_balanced_and_connected() {
    let layout = build_checked_layout(&[0.5; 6_000 * 4], 4, Metric::Cosine, &create_options());
    assert!(layout.segment_offsets.len() > 3 && layout.block_offsets.len() < 2 * 6_000 / 64);
}
