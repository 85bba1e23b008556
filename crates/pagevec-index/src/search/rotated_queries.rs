//! One query in the space of each basis that a search meets.

use std::borrow::Cow;

use pagevec_vector::{
    CompactQuery, Cpu, Metric, Projection, QuantizedQuery, RotatedQuery, compute_dot_product,
};
use serde::{Deserialize, Serialize};

use super::IndexView;
use crate::{BasisId, Extent, FormatError, RunTop};

/// A query is compacted if that displaces it by at most 1/64 of the distance of the nearest rows.
const MAX_COMPACTION_ERROR_FRACTION: f32 = 1.0 / 4_096.0;
/// The displacement is also at most this fraction of the radius of every group, or no code could rank that group's rows.
const MAX_GROUP_RADIUS_FRACTION: f32 = 0.25;

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Encoding {
    Exact(RotatedQuery),
    Compact(CompactQuery),
}

/// The projections of one query. The key `None` stands for the fixed rotation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RotatedQueries {
    /// The squared norm before centering.
    squared_norm: f32,
    /// The largest displacement by compaction.
    max_compaction_error: f32,
    entries: Vec<(Option<BasisId>, Encoding)>,
}

impl RotatedQueries {
    /// Projects `vector` for the log and for the runs, if it has the dimension of `index`.
    pub fn new(index: &IndexView, vector: &[f32]) -> Self {
        let (metric, dimension) = (index.get_metric(), index.get_dimension());
        let bases = index.get_bases().iter().map(|(id, basis)| (Some(*id), Some(&**basis)));
        let project_query = |(id, basis)| {
            (id, Encoding::Exact(RotatedQuery::new(Projection { metric, dimension, basis }, vector)))
        };
        let squared_norm = if metric == Metric::Cosine { 1.0 } else { compute_dot_product(vector, vector) };
        Self {
            squared_norm,
            max_compaction_error: MAX_GROUP_RADIUS_FRACTION * index.min_group_radius,
            entries: bases
                .chain([(None, None)])
                .filter(|_| vector.len() == dimension && dimension > 0)
                .map(project_query)
                .collect(),
        }
    }

    pub fn get_squared_norm(&self) -> f32 {
        self.squared_norm
    }

    /// Returns the projections for `basis_ids`, in compact form if that is precise enough for the squared
    /// distance `bound`.
    pub fn select_bases(&self, basis_ids: &[Option<BasisId>], bound: Option<f32>) -> Self {
        let compact_query = |encoding: &Encoding| {
            let (Encoding::Exact(query), Some(bound)) = (encoding, bound) else { return None };
            Some(CompactQuery::new(query))
                .filter(|query| query.get_squared_error() <= MAX_COMPACTION_ERROR_FRACTION * bound)
                .filter(|query| query.get_squared_error().sqrt() <= self.max_compaction_error)
        };
        let entries = (self.entries.iter().filter(|(id, _)| basis_ids.contains(id))).map(|(id, encoding)| {
            (*id, compact_query(encoding).map_or_else(|| encoding.clone(), Encoding::Compact))
        });
        Self { entries: entries.collect(), ..*self }
    }

    /// Returns the projection for `basis_id`, which `page` names.
    pub fn get_query(
        &self,
        basis_id: Option<BasisId>,
        page: &Extent,
    ) -> Result<Cow<'_, RotatedQuery>, FormatError> {
        match self.entries.iter().find(|(id, _)| *id == basis_id) {
            Some((_, Encoding::Exact(query))) => Ok(Cow::Borrowed(query)),
            Some((_, Encoding::Compact(query))) => Ok(Cow::Owned(query.decode())),
            None => {
                Err(FormatError::new(page, format!("the query has no projection for basis {basis_id:x?}")))
            }
        }
    }
}

/// The query for the centroids of run tops: per basis, its projection and the quantized form for the zero origin.
pub(super) struct TopQueries(Vec<(Option<BasisId>, RotatedQuery, QuantizedQuery)>);

impl TopQueries {
    pub fn new(index: &IndexView, queries: &RotatedQueries) -> Result<Self, FormatError> {
        let entries = index.representative_runs.iter().map(|run| {
            if run.dimension != index.get_dimension() {
                let message =
                    format!("the run has dimension {}, expected {}", run.dimension, index.get_dimension());
                return Err(FormatError::new(&run.page, message));
            }
            let rotated = queries.get_query(run.get_basis_id(), &run.page)?;
            let quantized = QuantizedQuery::new(rotated.get_values(), &[], Cpu::detect());
            Ok((run.get_basis_id(), rotated.into_owned(), quantized))
        });
        entries.collect::<Result<_, _>>().map(Self)
    }

    /// Returns the query relative to the origin of `run`, which is a run of the index.
    #[inline]
    pub fn center_query(&self, run: &RunTop) -> Cow<'_, QuantizedQuery> {
        self.get_query(run.get_basis_id(), &run.origin)
    }

    /// Returns the query in a basis of the index, relative to `origin`, which is empty for zero.
    #[inline]
    pub fn get_query(&self, basis_id: Option<BasisId>, origin: &[f32]) -> Cow<'_, QuantizedQuery> {
        let (_, rotated, shared) =
            self.0.iter().find(|entry| entry.0 == basis_id).expect("each basis of the index has an entry");
        match origin.is_empty() {
            true => Cow::Borrowed(shared),
            false => Cow::Owned(QuantizedQuery::new(rotated.get_values(), origin, Cpu::detect())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_carries_under_one_kibibyte_unless_the_nearest_rows_are_near_duplicates() {
        let vector = pagevec_dataset::Generator::new(0).generate_queries(0..1);
        let queries = RotatedQueries::new(&IndexView::new(Metric::Cosine, 768, Vec::new()), &vector);
        let count_bytes = |bound| postcard::to_stdvec(&queries.select_bases(&[None], bound)).unwrap().len();
        assert!(count_bytes(Some(0.3)) < 1_024);
        assert!(count_bytes(Some(1e-4)) > 4 * 768 && count_bytes(None) > 4 * 768);
    }
}
