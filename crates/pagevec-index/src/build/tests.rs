use std::collections::BTreeSet;
use std::ops::Range;

use pagevec_vector::ExactScorer;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::adjacency::{count_labels, list_indexes};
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
    values.iter().collect::<BTreeSet<_>>().len() == values.len()
}

/// Builds a layout and asserts everything that [`Layout`] documents.
fn build_checked_layout(rows: &[f32], dimension: usize, metric: Metric, options: &LayoutOptions) -> Layout {
    let layout = build_layout(rows, dimension, metric, options);
    let row_count = rows.len() / dimension;
    check_layout(&layout, row_count, options);
    assert_eq!(count_reachable_rows(&layout.edges), row_count);
    assert_eq!(count_reachable_rows(&layout.edges.invert(row_count)), row_count);
    layout
}

fn check_layout(layout: &Layout, row_count: usize, options: &LayoutOptions) {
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

    let record_counts = count_labels(&layout.records, row_count);
    assert!(record_counts.iter().all(|count| (1..=MAX_RECORDS_PER_ROW).contains(count)));
    assert!(layout.records.len() <= row_count * (1 + options.copy_count));
    for range in layout.record_block_offsets.windows(2) {
        assert!(has_distinct_values(&layout.records[range[0] as usize..range[1] as usize]));
    }
}

#[test]
fn each_key_has_the_layout_of_its_own_rows() {
    let row_counts = [3_000, 5, 9, 40, 100, 700, 1, 600, 2_500];
    let mut key_hashes =
        Vec::from_iter((0..).zip(row_counts).flat_map(|(key, count)| std::iter::repeat_n(key, count)));
    key_hashes.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(1));
    let rows = generate_rows(key_hashes.len(), 16, 2);
    let options = &create_options();
    let layout = build_keyed_layout(&rows, 16, Metric::Cosine, &key_hashes, options);
    check_layout(&layout, key_hashes.len(), options);
    let get_key = |position: u32| key_hashes[layout.order[position as usize] as usize];
    assert!((0..key_hashes.len() as u32).map(get_key).is_sorted());

    let list_shared_keys = |offsets: Vec<u32>, get_key: &dyn Fn(u32) -> u64| {
        let key_sets = offsets.windows(2).map(|range| BTreeSet::from_iter((range[0]..range[1]).map(get_key)));
        Vec::from_iter(key_sets.filter(|keys| keys.len() > 1).map(Vec::from_iter))
    };
    let get_group_start = |&group: &u32| layout.block_offsets[layout.group_offsets[group as usize] as usize];
    let group_starts = list_indexes(layout.group_offsets.len()).iter().map(get_group_start).collect();
    let segment_starts = layout.segment_offsets.iter().map(get_group_start).collect();
    let get_record_key = |record: u32| get_key(layout.records[record as usize]);
    assert_eq!(list_shared_keys(layout.block_offsets.clone(), &get_key), [[1, 2]]);
    assert_eq!(list_shared_keys(layout.record_block_offsets.clone(), &get_record_key), [[1, 2]]);
    assert_eq!(list_shared_keys(group_starts, &get_key), [[1, 2, 3, 4]]);
    assert_eq!(list_shared_keys(segment_starts, &get_key), [[1, 2, 3, 4, 5, 6, 7]]);
    for (edges, position) in layout.edges.iter().zip(0..).filter(|&(_, position)| get_key(position) > 2) {
        assert!(edges.iter().all(|&neighbor| get_key(neighbor) == get_key(position)));
    }
}

#[test]
fn distinct_keys_fill_their_blocks_and_groups() {
    let key_hashes = Vec::from_iter(0..4_096);
    let layout =
        build_keyed_layout(&generate_rows(4_096, 16, 2), 16, Metric::Cosine, &key_hashes, &create_options());
    check_layout(&layout, 4_096, &create_options());
    let counts = [&layout.block_offsets, &layout.group_offsets, &layout.segment_offsets]
        .map(|offsets| offsets.len() - 1);
    assert_eq!(counts, [64, 8, 2]);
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

/// Work counts of a layout for held-out queries.
#[derive(Debug)]
struct Quality {
    /// The share of the true top 10 that is in the 16 scan blocks with the nearest means.
    scan_coverage: f64,
    /// The mean number of storage blocks that a greedy cover of the true top 10 takes.
    read_count: f64,
    /// The share of the true top 10 that a best-first graph search from position 0 finds.
    graph_recall: f64,
}

fn measure_quality(
    layout: &Layout,
    rows: &[f32],
    queries: &[f32],
    dimension: usize,
    metric: Metric,
) -> Quality {
    let get_row = |position: u32| &rows[layout.order[position as usize] as usize * dimension..][..dimension];
    let blocks: Vec<_> = layout.block_offsets.windows(2).map(|pair| pair[0]..pair[1]).collect();
    let compute_mean = |block: &Range<u32>| -> Vec<f32> {
        let sum = |axis: usize| block.clone().map(|position| f64::from(get_row(position)[axis])).sum::<f64>();
        (0..dimension).map(|axis| (sum(axis) / block.len() as f64) as f32).collect()
    };
    let means: Vec<_> = blocks.iter().map(compute_mean).collect();
    let (mut covered_count, mut read_count, mut found_count) = (0, 0, 0);
    for query in queries.chunks(dimension) {
        let scorer = ExactScorer::new(metric, query);
        let score = |vector: &[f32]| scorer.compute_distance(bytemuck::cast_slice(vector)).to_bits();
        let mut top = list_indexes(layout.order.len());
        top.sort_by_cached_key(|&position| score(get_row(position)));
        top.truncate(10);

        let mut ranking: Vec<_> = blocks.iter().zip(&means).collect();
        ranking.sort_by_cached_key(|(_, mean)| score(mean));
        covered_count +=
            top.iter().filter(|row| ranking[..16].iter().any(|(block, _)| block.contains(row))).count();

        let mut pool = BTreeSet::from([(score(get_row(0)), 0)]);
        let mut expanded = BTreeSet::new();
        while let Some(&(_, position)) = pool.iter().take(40).find(|entry| !expanded.contains(&entry.1)) {
            expanded.insert(position);
            pool.extend(layout.edges.get(position).iter().map(|&target| (score(get_row(target)), target)));
        }
        found_count += top.iter().filter(|position| expanded.contains(position)).count();

        while !top.is_empty() {
            let ranges = layout.record_block_offsets.windows(2);
            let blocks = ranges.map(|range| &layout.records[range[0] as usize..range[1] as usize]);
            let best =
                blocks.max_by_key(|block| top.iter().filter(|row| block.contains(row)).count()).unwrap();
            top.retain(|position| !best.contains(position));
            read_count += 1;
        }
    }
    let query_count = (queries.len() / dimension) as f64;
    Quality {
        scan_coverage: covered_count as f64 / query_count / 10.0,
        read_count: f64::from(read_count) / query_count,
        graph_recall: found_count as f64 / query_count / 10.0,
    }
}

/// Builds 8,000 rows of dimension 32 and measures 200 queries. `transform` sees the queries first.
fn measure_transformed_rows(
    metric: Metric,
    copy_count: usize,
    transform: impl FnOnce(&mut Vec<f32>),
) -> Quality {
    let mut values = generate_rows(8_200, 32, 4);
    transform(&mut values);
    let (queries, rows) = values.split_at(200 * 32);
    let layout = build_checked_layout(rows, 32, metric, &LayoutOptions { copy_count, ..create_options() });
    measure_quality(&layout, rows, queries, 32, metric)
}

fn assert_default_quality(quality: Quality) {
    assert!(
        quality.scan_coverage >= 0.96 && quality.read_count <= 2.4 && quality.graph_recall >= 0.99,
        "{quality:?}"
    );
}

#[test]
fn each_copy_saves_reads() {
    for (copy_count, max_read_count) in [(0, 5.6), (1, 3.7), (3, 2.4)] {
        let quality = measure_transformed_rows(Metric::EuclideanSquared, copy_count, |_| ());
        assert!(quality.read_count <= max_read_count, "copy_count {copy_count}: {quality:?}");
    }
}

#[test]
fn quality_is_independent_of_offset_and_scale() {
    for (offset, scale) in [(0.0, 1.0), (1e4, 1.0), (0.0, 1e-18), (1e16, 1e14)] {
        assert_default_quality(measure_transformed_rows(Metric::EuclideanSquared, 3, |values| {
            values.iter_mut().for_each(|value| *value = offset + scale * *value);
        }));
    }
}

#[test]
fn cosine_layout_ignores_the_norms() {
    let rows = generate_rows(3_000, 32, 5);
    let scale_row = |(row, index): (&[f32], i32)| {
        row.iter().map(|value| value * 2f32.powi(index % 160 - 100)).collect::<Vec<_>>()
    };
    let scaled_rows: Vec<f32> = rows.chunks(32).zip(0..).flat_map(scale_row).collect();
    let [layout, scaled_layout] =
        [rows, scaled_rows].map(|rows| build_layout(&rows, 32, Metric::Cosine, &create_options()));
    assert!(layout == scaled_layout);
}

#[test]
fn outliers_do_not_harm_other_rows() {
    assert_default_quality(measure_transformed_rows(Metric::EuclideanSquared, 3, |values| {
        for (row, exponent) in values.chunks_mut(32).skip(200).step_by(200).zip((2..16).cycle()) {
            row.iter_mut().for_each(|value| *value *= 10f32.powi(exponent));
        }
    }));
}

#[test]
fn scan_blocks_resolve_tight_distant_clusters() {
    for separation in [30.0, 100.0, 300.0, 1e3, 1e5] {
        let quality = measure_transformed_rows(Metric::EuclideanSquared, 3, |values| {
            values.chunks_mut(32).zip((0..3).cycle()).for_each(|(row, axis)| row[axis] += separation);
        });
        assert!(quality.scan_coverage >= 0.97, "separation {separation}: {quality:?}");
    }
}

#[test]
fn duplicates_do_not_harm_other_rows() {
    for noise in [0.0, 1e-6] {
        assert_default_quality(measure_transformed_rows(Metric::EuclideanSquared, 3, |values| {
            let offsets = generate_rows(6_000, 32, 6);
            values.extend(
                offsets.iter().zip(0..).map(|(offset, index)| (index % 32) as f32 / 8.0 + noise * offset),
            );
        }));
    }
}

#[test]
fn every_duplicate_is_two_edges_from_another_vector() {
    for noise in [0.0, 0.01] {
        let duplicates = generate_rows(3_000, 16, 6).iter().map(|offset| 0.25 + noise * offset).collect();
        let rows = [generate_rows(6_000, 16, 7), duplicates].concat();
        let layout = build_checked_layout(&rows, 16, Metric::Cosine, &create_options());
        let is_distinct = |position: &u32| layout.order[*position as usize] < 6_000;
        let has_exit = |position: &u32| layout.edges.get(*position).iter().any(is_distinct);
        for position in (0..9_000).filter(|position| !is_distinct(position)) {
            let edges = layout.edges.get(position);
            assert!(has_exit(&position) || edges.iter().any(has_exit), "position {position}, noise {noise}");
        }
    }
}

/// The recorded hash also holds the layout equal across the instruction sets of the machines that run this.
#[test]
fn layout_matches_the_recorded_hash() {
    let layout = build_layout(&generate_rows(40_000, 68, 8), 68, Metric::Cosine, &create_options());
    let values = [&layout.order, &layout.block_offsets, layout.edges.get_values(), &layout.records].concat();
    assert_eq!(xxhash_rust::xxh3::xxh3_64(bytemuck::cast_slice(&values)), 7_968_315_294_195_091_871);
}

fn count_rows_per_child(splitter: &Splitter, rows: &[f32]) -> Vec<usize> {
    count_labels(&splitter.assign(rows), splitter.get_child_count())
}

#[test]
fn splitter_balances_rows_outside_its_sample() {
    // Cubing concentrates the rows near the origin, where plain k-means leaves one huge cluster.
    let rows: Vec<f32> = generate_rows(60_000, 16, 9).iter().map(|value| value.powi(3)).collect();
    for child_count in [1, 2, 7, 40] {
        let splitter = Splitter::train(&rows[..20_000 * 16], 16, Metric::EuclideanSquared, child_count, 0);
        let splitter = postcard::from_bytes(&postcard::to_stdvec(&splitter).unwrap()).unwrap();
        let row_counts = count_rows_per_child(&splitter, &rows);
        assert!(row_counts.iter().all(|count| count * child_count <= 75_000), "row counts {row_counts:?}");
    }
}

#[test]
fn refitted_splitter_keeps_the_children_of_most_rows() {
    let rows: Vec<f32> = generate_rows(60_000, 16, 9).iter().map(|value| value.powi(3)).collect();
    let mut splitter = Splitter::train(&rows[..20_000 * 16], 16, Metric::EuclideanSquared, 7, 0);
    let children = splitter.assign(&rows);
    for first_row in [40_000, 20_000, 0] {
        let compute_center = |child| {
            let stored_rows = rows.chunks(16).zip(&children).skip(first_row).take(20_000);
            let sample = stored_rows.filter(|(_, other)| **other == child).flat_map(|(row, _)| row.to_vec());
            (child, splitter.compute_center(&Vec::from_iter(sample)))
        };
        splitter = splitter.replace_centers(&(0..7).map(compute_center).collect()).unwrap();
        let kept_count =
            splitter.assign(&rows).iter().zip(&children).filter(|(left, right)| left == right).count();
        assert!(kept_count >= 54_000, "{kept_count} rows have kept their children");
    }
}

#[test]
fn no_center_of_a_splitter_is_an_outlier() {
    let mut rows = generate_rows(4_000, 16, 9);
    rows[..16].iter_mut().for_each(|value| *value *= 1e4);
    let count_companions = |splitter: &Splitter| {
        let children = splitter.assign(&rows);
        children[1..].iter().filter(|&&child| child == children[0]).count()
    };
    let splitter = Splitter::train(&rows, 16, Metric::EuclideanSquared, 20, 0);
    assert_eq!(count_companions(&splitter), 0);
    assert!(count_companions(&splitter.remove_isolated_centers(&rows)) > 3);
}

#[test]
fn splitter_spreads_identical_rows_over_children() {
    for distinct_count in [0, 1_000, 4_000, 6_000] {
        let rows = [generate_rows(distinct_count, 8, 10), vec![0.5; (8_000 - distinct_count) * 8]].concat();
        let row_counts = count_rows_per_child(&Splitter::train(&rows, 8, Metric::Cosine, 16, 0), &rows);
        assert!(
            row_counts.iter().all(|&count| count <= 750),
            "{distinct_count} distinct rows: {row_counts:?}"
        );
    }
}

#[test]
fn splitter_accepts_more_children_than_sample_rows() {
    let splitter = Splitter::train(&[1.0, 2.0], 1, Metric::EuclideanSquared, 5, 0);
    assert_eq!(count_rows_per_child(&splitter, &[1.0, 2.0, 9.0]).iter().sum::<usize>(), 3);
    assert!(splitter.assign(&[]).is_empty());
}
