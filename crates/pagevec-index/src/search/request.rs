//! The input and the output of a search.

use serde::{Deserialize, Serialize};

use super::candidates::StepRow;
use crate::{Attributes, Filter, RowId, RowLocation};

/// How a search finds its candidates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Strategy {
    /// Traverses the graph in memory, then reads the likely neighbors in one round.
    #[default]
    LookAhead,
    /// Block beam search, with one read round per hop. It is the baseline, and several times slower.
    Beam,
    /// Scans every code and reads every row that its error bound does not rule out.
    Exhaustive,
}

/// A top-k query whose vector and filter conform to the schema.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchRequest {
    pub vector: Vec<f32>,
    pub top_k: usize,
    pub filter: Option<Filter>,
    pub strategy: Strategy,
    /// Raises the effort if it is above the recall that the effort is calibrated for. At 1, search is exact.
    pub recall_target: Option<f32>,
    /// A row to leave out, so that a stored row can serve as a validation query.
    pub excluded_id: Option<RowId>,
    /// Rows farther than this are left out.
    pub distance_limit: Option<f32>,
    pub include_vector: bool,
    pub include_attributes: bool,
}

impl Default for SearchRequest {
    fn default() -> Self {
        Self {
            vector: Vec::new(),
            top_k: 10,
            filter: None,
            strategy: Strategy::default(),
            recall_target: None,
            excluded_id: None,
            distance_limit: None,
            include_vector: false,
            include_attributes: false,
        }
    }
}

/// One returned row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    pub id: RowId,
    /// The exact distance, from the stored vector.
    pub distance: f32,
    pub vector: Option<Vec<f32>>,
    pub attributes: Option<Attributes>,
}

impl Hit {
    pub fn get_memory_bytes(&self) -> usize {
        self.id.get_memory_bytes()
            + self.vector.as_deref().map_or(0, size_of_val)
            + self.attributes.as_ref().map_or(0, Attributes::get_memory_bytes)
    }
}

/// The answer, and the work that a fresh search does for it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SearchOutput {
    /// Ordered by distance, then by id.
    pub hits: Vec<Hit>,
    /// Where each of `hits` is stored.
    pub locations: Vec<RowLocation>,
    /// Sequential rounds of reads.
    pub read_rounds: u32,
    pub read_count: u32,
    pub read_bytes: u64,
    /// Sequential batches of segment tasks.
    pub scan_stages: u32,
    pub segment_task_count: u32,
    pub scanned_code_count: u64,
    /// The rows whose residual's signs were compared with the query's.
    pub sign_scan_row_count: u64,
    /// See [`EffortBoost`](super::EffortBoost). An exhaustive search has none.
    pub alignment: Option<f32>,
    /// The search has treated distances within this of that of its last row as equal to it.
    pub tie_tolerance: f32,
    /// Whether the answer would contain [`SearchRequest::excluded_id`].
    pub has_found_excluded_row: bool,
}

/// A candidate that matches the filter.
#[derive(Clone, Debug)]
pub struct EstimatedRow {
    pub location: RowLocation,
    pub(super) candidate: StepRow,
    /// Comparable only with other estimates for the same query vector.
    pub squared_distance: f32,
}

impl EstimatedRow {
    /// Returns false if only its record can show whether the log has deleted or overwritten it.
    pub fn is_live(&self) -> bool {
        self.candidate.estimate.rank_distance.is_finite()
    }
}

/// The result of [`Search::estimate_nearest_rows`](super::Search::estimate_nearest_rows).
#[derive(Debug, Default)]
pub struct Estimates {
    /// Nearest first.
    pub rows: Vec<EstimatedRow>,
    /// `rows` has all scanned rows that may be within this squared distance. It is negative infinity if the search would
    /// be exhaustive, so that no approximate answer is built from them.
    pub bound: f32,
    pub scanned_code_count: u64,
}
