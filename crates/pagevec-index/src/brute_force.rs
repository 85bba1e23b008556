//! Exact nearest neighbors from full-precision vectors. It shares no estimate with the search, so it can serve as
//! the ground truth of recall.

use std::cmp::Ordering;

use pagevec_vector::{
    ExactScorer, Metric, PackedMatrix, QuantizedMatrix, convert_to_squared_distance,
    list_indexes_within_limits, normalize_vector,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{RowBatch, RowId};

const CHUNK_ROW_COUNT: usize = 1_024;
/// Each parallel task first has to fill its own lists, so it takes at least this many chunks.
const MIN_TASK_CHUNK_COUNT: usize = 8;
/// Bounds the `f32` rounding error of a distance between 8-bit rows, relative to their norms.
const RELATIVE_ROUNDING_ERROR: f32 = 2e-3;
/// The square of a norm outside these limits can underflow or overflow.
const MIN_RELIABLE_NORM: f32 = 1e-14;
const MAX_RELIABLE_NORM: f32 = 1e18;

/// The nearest of the rows that were inserted, by distance and then by id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NeighborList {
    rows: Vec<(RowId, f32)>,
    capacity: usize,
    /// Every inserted row that is nearer than this is in `rows`, unless it was removed.
    radius: f32,
}

impl NeighborList {
    pub fn new(capacity: usize) -> Self {
        Self { rows: Vec::new(), capacity, radius: f32::INFINITY }
    }

    /// Returns an empty list that accepts only rows that `self` could accept.
    pub fn clone_empty(&self) -> Self {
        Self { rows: Vec::new(), ..*self }
    }

    /// Returns the ids and distances, nearest first.
    pub fn get_rows(&self) -> &[(RowId, f32)] {
        &self.rows
    }

    /// Returns the distance beyond which it accepts no row.
    pub fn get_radius(&self) -> f32 {
        self.radius
    }

    /// Returns whether removals have left the `row_count` nearest of the remaining rows in the list.
    pub fn has_nearest(&self, row_count: usize) -> bool {
        self.rows.len() >= row_count || self.radius.is_infinite()
    }

    /// Inserting a row a second time has no effect.
    pub fn insert_row(&mut self, id: &RowId, distance: f32) {
        let compare_row = |(other_id, other_distance): &(RowId, f32)| -> Ordering {
            other_distance.total_cmp(&distance).then_with(|| other_id.cmp(id))
        };
        if distance <= self.radius
            && let Err(index) = self.rows.binary_search_by(compare_row)
            && index < self.capacity
        {
            self.rows.insert(index, (id.clone(), distance));
            self.rows.truncate(self.capacity);
            self.radius = self.rows.get(self.capacity - 1).map_or(self.radius, |row| row.1);
        }
    }

    pub fn merge_list(&mut self, other: &Self) {
        self.radius = self.radius.min(other.radius);
        self.rows.retain(|row| row.1 <= other.radius);
        other.rows.iter().for_each(|(id, distance)| self.insert_row(id, *distance));
    }

    pub fn retain_rows(&mut self, is_retained: impl Fn(&RowId) -> bool) {
        self.rows.retain(|(id, _)| is_retained(id));
    }
}

/// A query vector with its nearest rows so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExactQuery {
    pub vector: Vec<f32>,
    /// A row that does not count as a neighbor.
    pub excluded_id: Option<RowId>,
    pub neighbors: NeighborList,
}

/// Returns the nearest of `rows` for each of `queries`, as a list to merge into its `neighbors`.
///
/// An 8-bit matrix product skips the pairs that the triangle inequality rules out. That bound is not
/// probabilistic: data that quantizes badly only takes longer.
pub fn find_exact_neighbors(metric: Metric, queries: &[ExactQuery], rows: &RowBatch) -> Vec<NeighborList> {
    if queries.is_empty() {
        return Vec::new();
    }
    let create_lists = || queries.iter().map(|query| query.neighbors.clone_empty()).collect::<Vec<_>>();
    let scorers: Vec<_> = queries.iter().map(|query| ExactScorer::new(metric, &query.vector)).collect();
    let query_matrix = quantize_rows(metric, queries.len(), rows.dimension, |index| &queries[index].vector);
    let columns = PackedMatrix::new(&query_matrix, &Vec::from_iter(0..queries.len() as u32));
    let compute_limit = |column: usize, list: &NeighborList| {
        convert_to_squared_distance(metric, list.radius).sqrt() + compute_error_bound(&query_matrix, column)
    };
    let scan_chunk = |mut lists: Vec<NeighborList>, (chunk_index, ids): (usize, &[RowId])| {
        let get_vector = |index| rows.get_vector(chunk_index * CHUNK_ROW_COUNT + index);
        let matrix = quantize_rows(metric, ids.len(), rows.dimension, get_vector);
        let mut limits: Vec<f32> =
            (0..).zip(&lists).map(|(column, list)| compute_limit(column, list)).collect();
        let (mut squared_limits, mut near_columns) = (vec![0.0; columns.get_lane_count()], Vec::new());
        columns.visit_distances(
            &matrix,
            &Vec::from_iter(0..ids.len() as u32),
            #[inline(always)]
            |index, squared_distances| {
                let error = compute_error_bound(&matrix, index);
                for (squared_limit, limit) in squared_limits.iter_mut().zip(&limits) {
                    *squared_limit = (limit + error) * (limit + error);
                }
                list_indexes_within_limits(squared_distances, &squared_limits, 0.0, &mut near_columns);
                for &column in &near_columns {
                    if queries[column].excluded_id.as_ref() != Some(&ids[index]) {
                        let distance =
                            scorers[column].compute_distance(bytemuck::cast_slice(get_vector(index)));
                        lists[column].insert_row(&ids[index], distance);
                        limits[column] = compute_limit(column, &lists[column]);
                    }
                }
            },
        );
        lists
    };
    let chunks = rows.ids.par_chunks(CHUNK_ROW_COUNT).enumerate().with_min_len(MIN_TASK_CHUNK_COUNT);
    chunks.fold(create_lists, scan_chunk).reduce(create_lists, |mut lists, other_lists| {
        lists.iter_mut().zip(&other_lists).for_each(|(list, other)| list.merge_list(other));
        lists
    })
}

fn quantize_rows<'a>(
    metric: Metric,
    row_count: usize,
    dimension: usize,
    get_vector: impl Fn(usize) -> &'a [f32] + Sync,
) -> QuantizedMatrix {
    QuantizedMatrix::from_fn(row_count, dimension, |index, values| {
        values.copy_from_slice(get_vector(index));
        if metric == Metric::Cosine {
            normalize_vector(values);
        }
    })
}

/// Returns the most that the quantization of row `index` adds to a Euclidean distance.
#[inline(always)]
fn compute_error_bound(matrix: &QuantizedMatrix, index: usize) -> f32 {
    let norm = matrix.get_squared_norm(index as u32).sqrt();
    if norm > MAX_RELIABLE_NORM {
        return f32::INFINITY;
    }
    // The largest squared rounding error is three times the expected one.
    let quantization_error = (3.0 * matrix.estimate_squared_error(index as u32)).sqrt();
    quantization_error + RELATIVE_ROUNDING_ERROR * norm + MIN_RELIABLE_NORM
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn neighbors_equal_those_of_a_plain_loop_for_any_scale_and_offset() {
        const DIMENSION: usize = 13;
        let transforms: [fn(usize, f32) -> f32; 7] = [
            |_, value| value,
            |_, value| (value * 3.0).round() + 0.5,
            |_, value| 1.0 + 1e-5 * value,
            |_, value| 1e-21 * value,
            |_, value| 1e19 * value,
            |index, value| if index % DIMENSION == 0 { 2.1e9 + 4e3 * value } else { value },
            |index, value| if (index / DIMENSION).is_multiple_of(5) { 1e7 * value } else { value },
        ];
        for (case_index, transform) in transforms.into_iter().enumerate() {
            let draw_value =
                |index: usize| transform(index, xxh3_64(&index.to_le_bytes()) as f32 / u64::MAX as f32 - 0.5);
            let mut rows = RowBatch::new(DIMENSION);
            for index in 0..17_000 {
                let vector: Vec<f32> = (index * DIMENSION..(index + 1) * DIMENSION).map(draw_value).collect();
                rows.push((index as u64).into(), &vector, Default::default());
            }
            let create_query = |index: usize| ExactQuery {
                vector: rows.get_vector(index).to_vec(),
                excluded_id: Some(rows.ids[index].clone()),
                neighbors: NeighborList::new(12),
            };
            let queries: Vec<_> = (0..18).map(create_query).collect();
            for metric in [Metric::Cosine, Metric::EuclideanSquared] {
                for (query, list) in queries.iter().zip(find_exact_neighbors(metric, &queries, &rows)) {
                    let distances =
                        rows.vectors.chunks(DIMENSION).map(|row| metric.compute_distance(&query.vector, row));
                    let mut expected: Vec<_> = rows.ids.iter().cloned().zip(distances).collect();
                    expected.retain(|(id, _)| Some(id) != query.excluded_id.as_ref());
                    expected.sort_by(|left, right| left.1.total_cmp(&right.1));
                    assert_eq!(list.get_rows(), &expected[..12], "case {case_index}, {metric:?}");
                }
            }
        }
    }

    #[test]
    fn a_list_accepts_no_row_beyond_one_that_it_dropped() {
        let mut list = NeighborList::new(2);
        for (id, distance) in [(1u64, 0.1), (1, 0.1), (2, 0.2), (3, 0.3)] {
            list.insert_row(&id.into(), distance);
        }
        list.retain_rows(|id| *id != 1.into());
        let mut merged = NeighborList::new(2);
        merged.insert_row(&4.into(), 0.4);
        assert!(merged.has_nearest(2));
        merged.merge_list(&list);
        assert_eq!(merged.get_rows(), [(2.into(), 0.2)]);
        assert!(merged.has_nearest(1) && !merged.has_nearest(2));
    }
}
