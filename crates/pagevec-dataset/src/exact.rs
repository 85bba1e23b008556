//! Streaming exact search and tie-aware recall.
//!
//! An f32 matrix product finds the rows that may enter a query's top k, allowing for its rounding
//! error. Only those are scored, in f64, so the result does not depend on chunking or threads.

use faer::linalg::matmul::matmul;
use faer::{Accum, Mat, MatRef, Par};
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

const ROW_CHUNK_LENGTH: usize = 1024;
const QUERY_CHUNK_LENGTH: usize = 256;
/// Distances that differ by less than this, relative to `max(1, distance)`, are equal in f32.
const TIE_TOLERANCE: f64 = 5e-7;

/// A distance function.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Metric {
    /// One minus the cosine similarity.
    Cosine,
    /// The squared Euclidean distance.
    EuclideanSquared,
}

impl Metric {
    /// Returns the distance between two vectors, computed in f64.
    pub fn compute_distance(self, left: &[f32], right: &[f32]) -> f64 {
        let (left_square, right_square) =
            (compute_dot_product(left, left), compute_dot_product(right, right));
        self.convert_dot_product(compute_dot_product(left, right), left_square, right_square)
    }

    fn convert_dot_product(self, dot_product: f64, left_square: f64, right_square: f64) -> f64 {
        match self {
            Self::Cosine => 1.0 - dot_product / (left_square * right_square).sqrt(),
            Self::EuclideanSquared => left_square + right_square - 2.0 * dot_product,
        }
    }

    /// Returns the smallest dot product that gives at most `distance`, less `relative_error` of the norms.
    fn bound_dot_product(self, distance: f64, left_norm: f64, right_norm: f64, relative_error: f64) -> f64 {
        let bound = match self {
            Self::Cosine => (1.0 - distance) * left_norm * right_norm,
            Self::EuclideanSquared => (left_norm * left_norm + right_norm * right_norm - distance) / 2.0,
        };
        bound - relative_error * left_norm * right_norm
    }
}

/// The order of operations is fixed, so every instruction set gives the same bits.
fn compute_dot_product(left: &[f32], right: &[f32]) -> f64 {
    #[inline(always)]
    fn add_products(sums: &mut [f64; 8], left: &[f32], right: &[f32]) {
        for ((sum, &left), &right) in sums.iter_mut().zip(left).zip(right) {
            *sum += f64::from(left) * f64::from(right);
        }
    }
    let ((left_chunks, left_tail), (right_chunks, right_tail)) =
        (left.as_chunks::<8>(), right.as_chunks::<8>());
    let mut sums = pulp::Arch::new().dispatch(
        #[inline(always)]
        || {
            let mut sums = [0.0; 8];
            for (left, right) in left_chunks.iter().zip(right_chunks) {
                add_products(&mut sums, left, right);
            }
            sums
        },
    );
    add_products(&mut sums, left_tail, right_tail);
    sums.iter().sum()
}

/// A row and its distance from a query.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbor {
    /// The row's id.
    pub id: u64,
    /// The distance from the query.
    pub distance: f64,
}

/// The exact nearest neighbors of a set of queries among the rows added so far.
///
/// Rows may be added in any order and from any thread. Ties are broken by id.
pub struct ExactSearch<'a> {
    queries: &'a [f32],
    query_squares: Vec<f64>,
    dimension: usize,
    metric: Metric,
    top_k: usize,
    neighbors: Vec<Mutex<Vec<Neighbor>>>,
}

impl<'a> ExactSearch<'a> {
    /// Starts a search for the `top_k` neighbors of the row-major `queries`.
    pub fn new(queries: &'a [f32], dimension: usize, metric: Metric, top_k: usize) -> Self {
        let query_squares: Vec<f64> =
            queries.chunks(dimension).map(|query| compute_dot_product(query, query)).collect();
        let neighbors = query_squares.iter().map(|_| Mutex::default()).collect();
        Self { queries, query_squares, dimension, metric, top_k, neighbors }
    }

    /// Adds row-major `vectors` with consecutive ids from `first_id`. Uses the ambient rayon pool.
    pub fn add_rows(&self, first_id: u64, vectors: &[f32]) {
        self.add_filtered_rows(first_id, vectors, |_, _| true);
    }

    /// Like [`Self::add_rows`], but a query sees only the rows for which `accepts(query_index, id)`.
    pub fn add_filtered_rows(
        &self,
        first_id: u64,
        vectors: &[f32],
        accepts: impl Fn(usize, u64) -> bool + Sync,
    ) {
        vectors.par_chunks(ROW_CHUNK_LENGTH * self.dimension).enumerate().for_each(|(chunk_index, chunk)| {
            let first_id = first_id + (chunk_index * ROW_CHUNK_LENGTH) as u64;
            let ids: Vec<u64> = (first_id..).take(chunk.len() / self.dimension).collect();
            self.add_chunk(&ids, chunk, &accepts);
        });
    }

    /// Merges the result of a search for the same query over other rows.
    pub fn add_neighbors(&self, query_index: usize, neighbors: impl IntoIterator<Item = Neighbor>) {
        for neighbor in neighbors {
            self.insert_neighbor(query_index, neighbor);
        }
    }

    /// Returns each query's neighbors, nearest first.
    pub fn into_neighbors(self) -> Vec<Vec<Neighbor>> {
        self.neighbors.into_iter().map(Mutex::into_inner).collect()
    }

    /// Like [`Self::add_filtered_rows`], but for any `ids` and on the calling thread.
    pub fn add_chunk(&self, ids: &[u64], vectors: &[f32], accepts: impl Fn(usize, u64) -> bool) {
        let dimension = self.dimension;
        let relative_error = (dimension + 1) as f64 * f64::from(f32::EPSILON);
        let row_squares: Vec<f64> =
            vectors.chunks(dimension).map(|row| compute_dot_product(row, row)).collect();
        let row_norms: Vec<f64> = row_squares.iter().map(|square| square.sqrt()).collect();
        let rows = MatRef::from_row_major_slice(vectors, row_norms.len(), dimension).to_owned();
        let mut products = Mat::<f32>::zeros(rows.nrows(), QUERY_CHUNK_LENGTH);
        for (chunk_index, queries) in self.queries.chunks(QUERY_CHUNK_LENGTH * dimension).enumerate() {
            let columns = MatRef::from_column_major_slice(queries, dimension, queries.len() / dimension);
            matmul(products.subcols_mut(0, columns.ncols()), Accum::Replace, &rows, columns, 1.0, Par::Seq);
            for (column, query) in queries.chunks(dimension).enumerate() {
                let query_index = chunk_index * QUERY_CHUNK_LENGTH + column;
                let query_square = self.query_squares[query_index];
                let query_norm = query_square.sqrt();
                let mut limit = self.get_distance_limit(&self.neighbors[query_index].lock());
                for (row, (&product, &row_norm)) in
                    products.col_as_slice(column).iter().zip(&row_norms).enumerate()
                {
                    let id = ids[row];
                    if f64::from(product)
                        >= self.metric.bound_dot_product(limit, query_norm, row_norm, relative_error)
                        && accepts(query_index, id)
                    {
                        let product = compute_dot_product(query, &vectors[row * dimension..][..dimension]);
                        let distance =
                            self.metric.convert_dot_product(product, query_square, row_squares[row]);
                        limit = self.insert_neighbor(query_index, Neighbor { id, distance });
                    }
                }
            }
        }
    }

    /// Returns the new distance limit of the query.
    fn insert_neighbor(&self, query_index: usize, neighbor: Neighbor) -> f64 {
        let mut neighbors = self.neighbors[query_index].lock();
        let rank =
            neighbors.partition_point(|other| (other.distance, other.id) < (neighbor.distance, neighbor.id));
        neighbors.insert(rank, neighbor);
        neighbors.truncate(self.top_k);
        self.get_distance_limit(&neighbors)
    }

    fn get_distance_limit(&self, neighbors: &[Neighbor]) -> f64 {
        neighbors.last().filter(|_| neighbors.len() == self.top_k).map_or(f64::INFINITY, |last| last.distance)
    }
}

/// Returns the recall of an answer, given the true distances of its distinct rows.
///
/// Rows tied with the last `expected` distance are interchangeable, but do not replace a closer row.
pub fn compute_recall(expected: &[Neighbor], returned_distances: impl IntoIterator<Item = f64>) -> f64 {
    let Some(last) = expected.last() else { return 1.0 };
    let tolerance = TIE_TOLERANCE * last.distance.max(1.0);
    let expected_closer_count =
        expected.partition_point(|neighbor| neighbor.distance < last.distance - tolerance);
    let (mut closer_count, mut tied_count) = (0, 0);
    for distance in returned_distances {
        closer_count += usize::from(distance < last.distance - tolerance);
        tied_count +=
            usize::from((last.distance - tolerance..=last.distance + tolerance).contains(&distance));
    }
    let found_count =
        closer_count.min(expected_closer_count) + tied_count.min(expected.len() - expected_closer_count);
    found_count as f64 / expected.len() as f64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Generator, GeneratorOptions};

    #[test]
    fn merged_filtered_searches_equal_a_full_sort() {
        let options = GeneratorOptions { dimension: 20, duplicate_fraction: 0.3, ..Default::default() };
        let generator = Generator::with_options(options);
        let mut rows = generator.generate_rows(0..3000);
        rows[..20_000].iter_mut().for_each(|value| *value *= 1.5);
        let queries = generator.generate_queries(0..300);
        let accepts = |query_index: usize, id: u64| !(query_index as u64 + id).is_multiple_of(3);
        for metric in [Metric::Cosine, Metric::EuclideanSquared] {
            let [search, partial_search] = [(); 2].map(|()| ExactSearch::new(&queries, 20, metric, 10));
            search.add_filtered_rows(0, &rows[..2500 * 20], accepts);
            partial_search.add_filtered_rows(2500, &rows[2500 * 20..], accepts);
            for (query_index, neighbors) in partial_search.into_neighbors().into_iter().enumerate() {
                search.add_neighbors(query_index, neighbors);
            }
            for (query_index, (query, neighbors)) in
                queries.chunks(20).zip(search.into_neighbors()).enumerate()
            {
                let mut expected: Vec<Neighbor> = (0..)
                    .zip(rows.chunks(20))
                    .filter(|&(id, _)| accepts(query_index, id))
                    .map(|(id, row)| Neighbor { id, distance: metric.compute_distance(query, row) })
                    .collect();
                expected.sort_by(|left, right| left.distance.total_cmp(&right.distance));
                assert_eq!(neighbors, expected[..10]);
            }
        }
    }

    #[test]
    fn tied_rows_are_interchangeable_but_do_not_replace_closer_rows() {
        let expected = [0.1, 0.2, 0.5, 0.5].map(|distance| Neighbor { id: 0, distance });
        assert_eq!(compute_recall(&expected, [0.1, 0.2, 0.5, 0.5]), 1.0);
        assert_eq!(compute_recall(&expected, [0.1, 0.5, 0.5, 0.5]), 0.75);
        assert_eq!(compute_recall(&expected, [0.1, 0.2, 0.6, 0.7]), 0.5);
        assert_eq!(compute_recall(&[], []), 1.0);
    }
}
