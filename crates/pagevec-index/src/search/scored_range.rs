//! Verifies and scores the records of a range as soon as it arrives, so that its bytes need not be retained.

use std::sync::Arc;

use pagevec_vector::ExactScorer;

use super::math::get_sort_key;
use super::steps::get_step_width;
use super::{Hit, ScanFilter, SearchRequest, Strategy};
use crate::format::read_records;
use crate::{Extent, FormatError};

/// One read of a search.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RangeRead {
    pub extent: Extent,
    /// The parts of `extent` whose records are scored.
    pub(super) parts: Vec<Extent>,
    /// The ascending positions of the candidates among those records.
    pub(super) positions: Vec<u32>,
    /// The sort key of the largest distance at which a row can enter the answer.
    pub(super) max_distance_key: i32,
}

/// A record that was read. It has a vector and attributes only if the answer may need them.
#[derive(Debug)]
pub struct ScoredRecord {
    pub(super) position: u32,
    /// Whether its part has several records, and it is among the nearest of them that match the filter.
    pub(super) leads_part: bool,
    /// The positions of the row's neighbors in the graph, for beam search.
    pub(super) edges: Vec<u32>,
    pub hit: Hit,
}

/// The candidates of a [`RangeRead`], and the nearest other records of each part.
pub type ScoredRange = Vec<Arc<ScoredRecord>>;

/// Computes the exact distances of records from one query.
#[derive(Debug)]
pub struct RangeScorer {
    pub(super) scorer: ExactScorer,
    pub(super) request: SearchRequest,
    pub(super) filter: Option<Arc<ScanFilter>>,
    /// The search drops the results after their round, so the backend must not retain them either.
    pub is_transient: bool,
}

impl RangeScorer {
    /// Returns whether `other` gives the same result for each read. The extent of a read determines its metric.
    pub fn has_same_inputs(&self, other: &Self) -> bool {
        let Self { scorer: _, request, filter, is_transient: _ } = self;
        *request == other.request
            && match (filter, &other.filter) {
                (Some(left), Some(right)) => {
                    Arc::ptr_eq(left, right) || left.get_stored_filter() == right.get_stored_filter()
                }
                (left, right) => left.is_none() && right.is_none(),
            }
    }

    /// Returns whether [`Self::score_range`] can take too long for an I/O thread.
    pub fn is_costly(&self) -> bool {
        self.filter.as_deref().is_some_and(ScanFilter::is_costly)
    }

    /// Verifies and scores the records of `read`, which has returned `bytes`.
    pub fn score_range(&self, read: &RangeRead, bytes: &[u8]) -> Result<ScoredRange, FormatError> {
        let (Self { scorer, request, filter, .. }, mut records, mut range) = (self, Vec::new(), Vec::new());
        FormatError::ensure(bytes.len() as u64 == read.extent.length, &read.extent, "have another length")?;
        for part in &read.parts {
            let bytes = &bytes[(part.offset - read.extent.offset) as usize..][..part.length as usize];
            read_records(part, bytes, request.vector.len(), |record| {
                records.push((scorer.compute_distance(record.vector_bytes), record));
                Ok(())
            })?;
            let mut ranks: Vec<_> = records.iter().map(|record| get_sort_key(record.0)).zip(0..).collect();
            ranks.sort_unstable();
            let mut open_count = if records.len() > 1 { get_step_width(0) } else { 0 };
            for (distance, record) in ranks.into_iter().map(|(_, index): (_, u32)| records[index as usize]) {
                let is_candidate = read.positions.binary_search(&record.position).is_ok();
                let matches = |filter: &ScanFilter| {
                    record
                        .decode_id_and_attributes()
                        .map(|row| filter.get_row_matcher().matches(&row.0, &row.1))
                };
                if !is_candidate && (open_count == 0 || !filter.as_deref().map_or(Ok(true), matches)?) {
                    continue;
                }
                let is_near = get_sort_key(distance) <= read.max_distance_key;
                let row = (is_near && request.include_attributes).then(|| record.decode_id_and_attributes());
                let vector = (is_near && request.include_vector).then(|| record.decode_vector());
                let hit =
                    Hit { id: record.decode_id()?, distance, vector, attributes: row.transpose()?.unzip().1 };
                let edges = record.get_edges().take_while(|_| request.strategy == Strategy::Beam).collect();
                let (position, leads_part) = (record.position, open_count > 0);
                range.push(Arc::new(ScoredRecord { position, leads_part, edges, hit }));
                open_count = open_count.saturating_sub(1);
            }
            records.clear();
        }
        Ok(range)
    }
}
