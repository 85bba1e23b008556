//! Clusters the rows of a log object into scan blocks. See `journal/unresolved-rows.md`.
//!
//! The error of a distance estimate is proportional to the row's distance from its block's centroid. So rows that
//! are much nearer to each other than to that centroid get a block of their own. This is on the write path, so it
//! uses one thread and a random projection of the rows.

use pagevec_vector::{CellSummary, Metric, Projection, compute_dot_product, get_rotated_dimension};

use crate::RowBatch;

const MAX_BLOCK_ROW_COUNT: usize = 256;
/// Clusters are found among this many rows at a time, in quadratic time.
const CLUSTERING_ROW_COUNT: usize = 4 * MAX_BLOCK_ROW_COUNT;
/// The number of leading rotated coordinates that stand for a row.
const PROJECTED_DIMENSION: usize = 32;
/// In an object of up to this many rotated coordinates, each row is a block. Its near-duplicates are in other
/// objects, where clustering cannot see them.
const MAX_UNCLUSTERED_VALUE_COUNT: usize = 6_144;
/// A cluster has the rows within this fraction of its seed row's squared distance from the block's centroid.
const CLUSTER_RADIUS_FRACTION: f32 = 1.0 / 8.0;
/// It also has those within this fraction of the block's largest such distance, which sets the step of the
/// 16-bit scalars.
const OUTLIER_RADIUS_FRACTION: f32 = 1.0 / 256.0;
/// Another row joins a cluster if that reduces its squared residual to this fraction.
const JOIN_RADIUS_FRACTION: f32 = 1.0 / 3.0;
/// The centroid of a cluster takes the memory of about 8 codes. So a cluster has at least one row per this many
/// rows of the object, within `MIN_CLUSTER_ROW_COUNT_RANGE`.
const OBJECT_ROWS_PER_CLUSTER_ROW: usize = 64;
const MIN_CLUSTER_ROW_COUNT_RANGE: (usize, usize) = (2, 8);

#[derive(Clone, Copy)]
struct ProjectedRow {
    row_index: u32,
    values: [f32; PROJECTED_DIMENSION],
}

impl ProjectedRow {
    #[inline]
    fn compute_squared_distance(&self, other: &[f32; PROJECTED_DIMENSION]) -> f32 {
        let mut sums = [0.0; 4];
        for (left, right) in self.values.as_chunks::<4>().0.iter().zip(other.as_chunks::<4>().0) {
            sums = std::array::from_fn(|lane| {
                sums[lane] + (left[lane] - right[lane]) * (left[lane] - right[lane])
            });
        }
        sums.iter().sum()
    }
}

/// Returns the indexes in `rows` of the rows of each block. No block is empty.
pub(super) fn cluster_log_rows(rows: &RowBatch, metric: Metric) -> Vec<Vec<u32>> {
    if rows.len() * get_rotated_dimension(rows.dimension) <= MAX_UNCLUSTERED_VALUE_COUNT {
        return (0..rows.len() as u32).map(|row_index| vec![row_index]).collect();
    }
    let projection = Projection { metric, dimension: rows.dimension, basis: None };
    let project_row = |row_index: u32| {
        let rotated = projection.project_rows([rows.get_vector(row_index as usize)]);
        ProjectedRow { row_index, values: std::array::from_fn(|axis| rotated[axis]) }
    };
    let mut projected: Vec<ProjectedRow> = (0..rows.len() as u32).map(project_row).collect();
    sort_spatially(&mut projected);
    let (low, high) = MIN_CLUSTER_ROW_COUNT_RANGE;
    let (min_row_count, mut blocks) =
        ((rows.len() / OBJECT_ROWS_PER_CLUSTER_ROW).clamp(low, high), Vec::new());
    for block in projected.chunks(CLUSTERING_ROW_COUNT) {
        split_block(block, min_row_count, &mut blocks);
    }
    blocks
}

/// Bisects `rows` recursively across the line between two distant rows, at multiples of `MAX_BLOCK_ROW_COUNT`.
fn sort_spatially(rows: &mut [ProjectedRow]) {
    if rows.len() <= MAX_BLOCK_ROW_COUNT {
        return;
    }
    let first = find_farthest_row(rows, &rows[0].values).values;
    let second = find_farthest_row(rows, &first).values;
    let direction: [f32; PROJECTED_DIMENSION] = std::array::from_fn(|axis| first[axis] - second[axis]);
    let mut keyed: Vec<_> =
        rows.iter().map(|row| (compute_dot_product(&row.values, &direction), *row)).collect();
    keyed.sort_by(|left, right| left.0.total_cmp(&right.0));
    rows.iter_mut().zip(keyed).for_each(|(row, (_, sorted))| *row = sorted);
    let (low, high) = rows.split_at_mut(rows.len().div_ceil(MAX_BLOCK_ROW_COUNT) / 2 * MAX_BLOCK_ROW_COUNT);
    sort_spatially(low);
    sort_spatially(high);
}

fn find_farthest_row<'a>(rows: &'a [ProjectedRow], point: &[f32; PROJECTED_DIMENSION]) -> &'a ProjectedRow {
    rows.iter().max_by_key(|row| row.compute_squared_distance(point).to_bits()).expect("a block has a row")
}

fn compute_centroid(rows: &[ProjectedRow]) -> [f32; PROJECTED_DIMENSION] {
    let values: Vec<_> = rows.iter().map(|row| row.values).collect();
    let summary = CellSummary::from_rows(values.as_flattened(), PROJECTED_DIMENSION);
    std::array::from_fn(|axis| summary.centroid[axis])
}

/// Divides the non-empty `rows` until no part has a tight cluster or too many rows, and appends the parts to `blocks`.
fn split_block(rows: &[ProjectedRow], min_row_count: usize, blocks: &mut Vec<Vec<u32>>) {
    let (mut parts, mut unclustered) = find_clusters(rows, min_row_count);
    if !parts.is_empty() && !unclustered.is_empty() {
        join_clusters(&mut parts, &mut unclustered);
    }
    parts.extend((!unclustered.is_empty()).then_some(unclustered));
    if parts.len() > 1 {
        parts.iter().for_each(|part| split_block(part, min_row_count, blocks));
    } else if rows.len() > MAX_BLOCK_ROW_COUNT {
        rows.chunks(MAX_BLOCK_ROW_COUNT).for_each(|part| split_block(part, min_row_count, blocks));
    } else {
        blocks.push(rows.iter().map(|row| row.row_index).collect());
    }
}

/// Returns the tight clusters of at least `min_row_count` of `rows`, and the other rows.
fn find_clusters(rows: &[ProjectedRow], min_row_count: usize) -> (Vec<Vec<ProjectedRow>>, Vec<ProjectedRow>) {
    let centroid = compute_centroid(rows);
    let min_squared_radius =
        OUTLIER_RADIUS_FRACTION * find_farthest_row(rows, &centroid).compute_squared_distance(&centroid);
    let (mut clusters, mut unclustered) = (Vec::new(), rows.to_vec());
    // The smallest cluster is expected to have two of the seeds.
    for seed in rows.iter().step_by(min_row_count / 2) {
        let squared_radius =
            min_squared_radius.max(CLUSTER_RADIUS_FRACTION * seed.compute_squared_distance(&centroid));
        let is_member = |row: &ProjectedRow| row.compute_squared_distance(&seed.values) < squared_radius;
        if unclustered.iter().filter(|row| is_member(row)).count() >= min_row_count {
            clusters.push(unclustered.extract_if(.., |row| is_member(row)).collect());
        }
    }
    (clusters, unclustered)
}

/// Moves the rows of the non-empty `unclustered` that lie just outside one of `clusters` into it.
fn join_clusters(clusters: &mut [Vec<ProjectedRow>], unclustered: &mut Vec<ProjectedRow>) {
    let unclustered_centroid = compute_centroid(unclustered);
    for cluster in clusters {
        let centroid = compute_centroid(cluster);
        cluster.extend(unclustered.extract_if(.., |row| {
            row.compute_squared_distance(&centroid)
                < JOIN_RADIUS_FRACTION * row.compute_squared_distance(&unclustered_centroid)
        }));
    }
}
