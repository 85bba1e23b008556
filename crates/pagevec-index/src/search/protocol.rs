//! The messages between the coordinator of a search and the owners of segments.

use std::sync::Arc;

use pagevec_vector::ScanLimit;
use serde::{Deserialize, Serialize};

use super::bound::DistanceBound;
use super::provenance::Provenance;
use super::truncation::Truncations;
use super::{LogMask, RotatedQueries, SearchParameters};
use crate::format::Addresses;
use crate::rows::IdHash;
use crate::{Filter, RowId, Segment};

/// What all tasks of one stage share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanQuery {
    pub(super) rotated: Arc<RotatedQueries>,
    pub(super) filter: Option<Arc<Filter>>,
    /// Applies to the segments of runs.
    pub(super) log_mask: Option<Arc<LogMask>>,
    pub(super) parameters: SearchParameters,
    /// The nearest rows of the earlier stages.
    pub(super) bound: DistanceBound,
}

impl ScanQuery {
    /// Returns the filter, whose large columns the segments' data must include.
    pub fn get_filter(&self) -> Option<&Filter> {
        self.filter.as_deref()
    }

    /// Returns the mask, whose log the owner must supply.
    pub fn get_log_mask(&self) -> Option<&LogMask> {
        self.log_mask.as_deref()
    }

    /// Returns this query with [`SearchParameters::is_background`] set.
    pub fn to_background(&self) -> Self {
        Self { parameters: SearchParameters { is_background: true, ..self.parameters }, ..self.clone() }
    }

    /// Returns [`SearchParameters::is_background`].
    pub fn is_background(&self) -> bool {
        self.parameters.is_background
    }

    /// Returns whether earlier stages have found enough matching rows to bound the distance.
    pub fn has_bound(&self) -> bool {
        self.bound.is_full()
    }

    /// Returns whether tasks scan whole segments, which takes far longer than a walk.
    pub fn is_exhaustive(&self) -> bool {
        self.parameters.is_exhaustive
    }

    /// Returns the number of nearest rows that the tasks look for.
    pub fn get_width(&self) -> usize {
        self.bound.get_width()
    }

    /// Returns the limit within which a row is a candidate, given a `bound` on the k-th distance.
    pub(super) fn get_candidate_limit(&self, bound: f32) -> ScanLimit {
        ScanLimit { squared_distance: bound, error_multiple: self.parameters.candidate_error_multiple }
    }
}

/// The work of one stage on one segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentTask {
    /// The index of the run in the [`IndexView`](super::IndexView).
    pub run_index: u32,
    /// The index in [`RunTop::get_segments`](crate::RunTop::get_segments).
    pub segment_index: u32,
    pub(super) work: Work,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Work {
    /// Walks the segment's blocks.
    Walk {
        /// The votes for them from the segments of earlier stages.
        #[serde(with = "super::packed")]
        votes: Vec<Vote>,
        /// Added to the score of each block. It rises with the segment's expected fraction of the neighbors.
        score_offset: f32,
        /// The number of nearest groups that may be expanded.
        group_count: u32,
        /// Whether a row equal to the query could be here. The nearest blocks are then scanned in any case.
        is_forced: bool,
    },
    /// Scans every block.
    ScanAll,
    /// Scans only the nearest block, where beam search starts.
    Enter,
    /// Estimates the distances of these positions, in ascending order.
    Estimate(Vec<u32>),
    /// Finds which of these positions are not deleted.
    Confirm(Vec<u32>),
    /// Returns the ids of these positions, which the segment stores in pages.
    Identify(Vec<u32>),
}

/// Evidence from the graph that a block holds a neighbor: near rows have edges into it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Vote {
    /// The index of the block in its run.
    pub block: u32,
    pub weight: f32,
}

/// A segment with paged ids reports hashes, and an id only for [`Work::Identify`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum CandidateId {
    Known(RowId),
    Hashed(IdHash),
}

impl CandidateId {
    pub fn from_row(segment: &Segment, row: usize) -> Self {
        segment.get_id_or_hash(row).map_or_else(Self::Hashed, Self::Known)
    }

    pub fn get_known(&self) -> Option<&RowId> {
        if let Self::Known(id) = self { Some(id) } else { None }
    }

    pub fn may_match(&self, id: &RowId) -> bool {
        match self {
            Self::Known(known) => known == id,
            Self::Hashed(hash) => hash.may_match(id),
        }
    }
}

/// A live row that matches the filter and may be among the nearest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Candidate {
    /// The index of the run, or the number of runs plus the index of the log object. Set by the coordinator.
    #[serde(skip)]
    pub source: u32,
    pub position: u32,
    pub id: CandidateId,
    /// The estimated squared distance between the rotated vectors, and its standard error.
    pub estimate: f32,
    pub error: f32,
    pub provenance: Provenance,
    /// A read of `unit_count` units from any of `addresses` yields the row.
    pub unit_count: u32,
    pub addresses: Addresses,
}

impl Candidate {
    pub fn get_key(&self) -> RowKey {
        (self.source, self.position)
    }

    pub fn get_code_key(&self) -> CodeKey {
        (self.estimate.to_bits(), self.error.to_bits())
    }
}

/// The bits of an estimate and of its error. Rows with equal codes and centroids have equal keys.
pub(super) type CodeKey = (u32, u32);

/// The source and the position of a row.
pub(super) type RowKey = (u32, u32);

/// The result of one [`SegmentTask`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TaskReply {
    pub run_index: u32,
    pub segment_index: u32,
    #[serde(with = "super::packed")]
    pub candidates: Vec<Candidate>,
    pub truncations: Truncations,
    /// Votes for blocks of the run's other segments.
    #[serde(with = "super::packed")]
    pub votes: Vec<Vote>,
    /// The number of deleted rows that were found within the bound.
    pub deleted_count: u32,
    pub confirmed_positions: Vec<u32>,
    /// The positions of [`Work::Identify`] with their ids.
    pub ids: Vec<(u32, RowId)>,
    pub scanned_code_count: u64,
    /// The number of scanned rows that match the filter.
    pub matching_row_count: u64,
}

/// The results of the tasks that one owner ran.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScanReply {
    pub(super) tasks: Vec<TaskReply>,
}

impl ScanReply {
    /// Returns the reply to `tasks` whose segments have no row that matches the filter.
    pub fn without_matches(tasks: impl Iterator<Item = SegmentTask>) -> Self {
        let create_reply = |SegmentTask { run_index, segment_index, .. }| TaskReply {
            run_index,
            segment_index,
            ..Default::default()
        };
        Self { tasks: tasks.map(create_reply).collect() }
    }
}
