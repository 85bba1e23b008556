//! Derives validation queries from stored rows. Users' queries are never stored.
//!
//! The names of fields and variants are the stored format: see `docs/internals/format.md`.

use std::f64::consts::SQRT_2;

use pagevec_index::{ExactQuery, Metric, NeighborList, RowBatch, RowId, estimate_robust_norm};
use pagevec_storage::Environment;
use serde::{Deserialize, Serialize};

/// The `k` of the recall that is measured.
pub const RECALL_DEPTH: usize = 10;
/// Neighbors kept per query. The surplus absorbs deletes.
const NEIGHBOR_COUNT: usize = 32;
/// The nearest rows that an exclusion query filters out. Deletes may halve them before its ground truth starts anew.
const EXCLUDED_ROW_COUNT: usize = 200;
/// Their ground truth is seven times as large as that of the other queries.
const MAX_EXCLUSION_QUERY_COUNT: usize = 64;
const ROWS_PER_QUERY: u64 = 64;
const MIN_QUERY_COUNT: usize = 32;
/// The noise of a perturbed query, relative to the difference between two random rows.
const NOISE_SCALE: f64 = 0.7;
/// Rows within this distance, relative to their squared norm, are duplicates.
const MAX_DUPLICATE_DISTANCE: f32 = 1e-4;

/// How a query is derived from its source rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryClass {
    /// A stored row, which is excluded from its own answer.
    Row,
    /// The mean of several unrelated rows.
    Mean,
    /// An excluded row plus noise. Like a short text among long ones, it is far from every row.
    Perturbed,
    /// A stored row with a filter that excludes its nearest rows, as those that a user has already seen.
    Exclusion,
}

impl QueryClass {
    pub const ALL: [Self; 4] = [Self::Row, Self::Mean, Self::Perturbed, Self::Exclusion];

    /// Returns the number of rows that one query is derived from.
    pub fn get_source_count(self) -> usize {
        match self {
            Self::Row | Self::Exclusion => 1,
            Self::Mean => 8,
            Self::Perturbed => 3,
        }
    }

    /// Returns the number of nearest rows that a query filters out, if [`RECALL_DEPTH`] others remain.
    pub fn get_excluded_count(self) -> usize {
        if self == Self::Exclusion { EXCLUDED_ROW_COUNT } else { 0 }
    }

    pub fn get_neighbor_count(self) -> usize {
        self.get_excluded_count() + NEIGHBOR_COUNT
    }

    /// Returns the number of queries of this class for `row_count` rows.
    pub fn compute_target_count(self, row_count: u64, max_query_count: usize) -> usize {
        let total = MIN_QUERY_COUNT.max((row_count / ROWS_PER_QUERY) as usize).min(max_query_count);
        let count = match self {
            Self::Row => total.div_ceil(2),
            Self::Mean | Self::Perturbed => total / 4,
            Self::Exclusion => (total / 4).min(MAX_EXCLUSION_QUERY_COUNT),
        };
        count.min(row_count as usize / self.get_source_count())
    }
}

/// A query with its ground truth.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ValidationQuery {
    /// Assigned by the set, and again whenever the ground truth starts anew.
    pub number: u32,
    pub class: QueryClass,
    /// The query is removed with any of these rows, so that nothing derived from a deleted row remains.
    pub source_ids: Vec<RowId>,
    pub exact: ExactQuery,
}

impl ValidationQuery {
    /// Returns whether `other` is the same query, whatever its number and ground truth.
    pub fn has_same_origin(&self, other: &Self) -> bool {
        (self.class, &self.source_ids, &self.exact.vector)
            == (other.class, &other.source_ids, &other.exact.vector)
    }

    /// Returns whether deletes have left it too few neighbors.
    pub fn is_depleted(&self) -> bool {
        !self.exact.neighbors.has_nearest(self.class.get_excluded_count() / 2 + RECALL_DEPTH)
    }
}

/// Derives one query for each of `classes` from `rows`, which are in random order.
pub fn derive_queries(
    classes: &[QueryClass],
    rows: &RowBatch,
    metric: Metric,
    environment: &Environment,
) -> Vec<ValidationQuery> {
    let (distinct_indexes, unique_indexes) = find_distinct_rows(rows, metric);
    let stored_count = classes.iter().filter(|class| class.get_source_count() == 1).count();
    let mut stored_indexes = distinct_indexes.into_iter().cycle();
    // The neighbors of a mixture that contains a duplicated row are its copies, which any search finds.
    let reshuffle = |indexes: &Vec<usize>| {
        let mut indexes = indexes.clone();
        indexes.sort_by_cached_key(|_| environment.draw_u64());
        (!indexes.is_empty()).then_some(indexes)
    };
    let mut mixed_indexes =
        std::iter::successors(Some(unique_indexes), reshuffle).flatten().skip(stored_count);
    let derive_query = |&class: &QueryClass| {
        let indexes: Vec<usize> = match class.get_source_count() {
            1 => stored_indexes.next().into_iter().collect(),
            source_count => mixed_indexes.by_ref().take(source_count).collect(),
        };
        let first_index = *indexes.first()?;
        let sources: Vec<_> =
            indexes.iter().map(|&index| scale_vector(rows.get_vector(index), metric)).collect();
        let compute_component = |index: usize| match class {
            QueryClass::Row | QueryClass::Exclusion => rows.get_vector(first_index)[index],
            QueryClass::Mean => {
                (sources.iter().map(|source| source[index]).sum::<f64>() / sources.len() as f64) as f32
            }
            QueryClass::Perturbed => {
                // Random signs keep the scale of each dimension, and remove the correlations between them.
                let scale = NOISE_SCALE.copysign(environment.draw_fraction() - 0.5);
                (sources[0][index] + scale * (sources[1][index] - sources[2][index])) as f32
            }
        };
        let vector: Vec<f32> = (0..rows.dimension).map(compute_component).collect();
        let is_valid = vector.iter().all(|value| value.is_finite())
            && (metric != Metric::Cosine || vector.iter().any(|&value| value != 0.0));
        let excluded_id = (class != QueryClass::Mean).then(|| rows.ids[first_index].clone());
        let exact =
            ExactQuery { vector, excluded_id, neighbors: NeighborList::new(class.get_neighbor_count()) };
        let source_ids = indexes.iter().map(|&index| rows.ids[index].clone()).collect();
        is_valid.then_some(ValidationQuery { number: 0, class, source_ids, exact })
    };
    classes.iter().filter_map(derive_query).collect()
}

/// Returns the indexes of `rows` with those that repeat an earlier vector last, and the indexes of the rows without any
/// duplicate. If those are too few for a mixture, the second list has one row for each vector.
fn find_distinct_rows(rows: &RowBatch, metric: Metric) -> (Vec<usize>, Vec<usize>) {
    let get_vector = |index: usize| scale_vector(rows.get_vector(index), metric);
    // Duplicates are adjacent in the order of any projection. The weights are a low-discrepancy sequence.
    let project_row = |index| -> f64 {
        (1..)
            .zip(get_vector(index))
            .map(|(axis, value)| value * ((f64::from(axis) * SQRT_2).fract() - 0.5))
            .sum()
    };
    let mut projections: Vec<_> = (0..rows.len()).map(|index| (project_row(index), index)).collect();
    projections.sort_by(|left, right| left.0.total_cmp(&right.0));
    let are_duplicates = |left: &(f64, usize), right: &(f64, usize)| {
        let (left, right) = (rows.get_vector(left.1), rows.get_vector(right.1));
        let norm = if metric == Metric::Cosine { 1.0 } else { estimate_robust_norm(left) };
        metric.compute_distance(left, right) <= MAX_DUPLICATE_DISTANCE * norm * norm
    };
    let (mut first_indexes, mut repeated_indexes, mut unique_indexes) = (Vec::new(), Vec::new(), Vec::new());
    for group in projections.chunk_by_mut(are_duplicates) {
        group.sort_by_key(|row| row.1);
        first_indexes.push(group[0].1);
        repeated_indexes.extend(group[1..].iter().map(|row| row.1));
        unique_indexes.extend((group.len() == 1).then_some(group[0].1));
    }
    for indexes in [&mut first_indexes, &mut repeated_indexes, &mut unique_indexes] {
        indexes.sort_unstable();
    }
    if unique_indexes.len() < 2 * QueryClass::Mean.get_source_count() {
        unique_indexes.clone_from(&first_indexes);
    }
    ([first_indexes, repeated_indexes].concat(), unique_indexes)
}

/// Returns `vector` with unit length if `metric` ignores its length.
fn scale_vector(vector: &[f32], metric: Metric) -> Vec<f64> {
    let values = vector.iter().map(|&value| f64::from(value));
    let norm = match metric {
        Metric::Cosine => values.clone().map(|value| value * value).sum::<f64>().sqrt(),
        Metric::EuclideanSquared => 1.0,
    };
    values.map(|value| value / norm).collect()
}
