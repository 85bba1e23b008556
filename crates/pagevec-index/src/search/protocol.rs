//! The messages between the coordinator of a search and the owners of segments.

use std::sync::Arc;

use pagevec_vector::PodVec;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::pool::{Boundary, PoolRow, RowEstimate};
use super::row_selection::ScanStatistics;
use super::{LogMask, RotatedQueries, ScanFilter, SearchParameters, SegmentKey};
use crate::format::Addresses;
use crate::rows::IdHash;
use crate::{Extent, Filter, FormatError, PageLister, PageStage, RowId, Segment, SegmentData};

/// One value for each step of a task. A default query has one step, which then needs no allocation.
pub(super) type StepList<T> = SmallVec<[T; 1]>;

/// What all tasks of one stage share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanQuery {
    pub(super) rotated: Arc<RotatedQueries>,
    /// The owner must supply the logs of `filter` and of `log_mask` before anything else.
    pub filter: Option<Arc<ScanFilter>>,
    pub log_mask: Option<Arc<LogMask>>,
    /// Whether `log_mask` has the whole log. Otherwise only segments with resident ids apply it, and load no page for it.
    pub is_mask_complete: bool,
    pub parameters: SearchParameters,
    pub(super) steps: Vec<ScanStep>,
}

/// What all segments know about one step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ScanStep {
    /// The number of nearest rows to look for.
    pub width: usize,
    /// The bound that earlier stages have found.
    pub bound: f32,
    /// The nearest rows of those stages that no earlier step has.
    pub rows: PodVec<RowEstimate>,
    /// The keys of `rows`, if a task may search one of their segments again. Otherwise it is empty.
    pub row_keys: Vec<RowKey>,
}

impl PageLister for ScanQuery {
    fn list_pages(&self, stage: PageStage, data: &SegmentData) -> Result<Vec<Extent>, FormatError> {
        match &self.log_mask {
            Some(mask) if stage == PageStage::Mask && self.is_mask_complete => Ok(mask.list_id_pages(data)),
            _ => self.get_filter().list_pages(stage, data),
        }
    }

    fn get_filter(&self) -> Option<&Filter> {
        self.get_filter()
    }

    fn has_costly_page_list(&self, stage: PageStage, data: &SegmentData) -> bool {
        stage == PageStage::Mask
            && self.is_mask_complete
            && self.log_mask.as_ref().is_some_and(|mask| mask.is_costly(data))
    }
}

impl ScanQuery {
    /// Returns the filter, whose large columns the segments' data must include.
    pub fn get_filter(&self) -> Option<&Filter> {
        self.filter.as_deref().map(ScanFilter::get_stored_filter)
    }

    /// Returns the bound of the first step, if earlier stages have found enough matching rows for one.
    pub fn get_bound(&self) -> Option<f32> {
        self.steps.first().map(|step| step.bound).filter(|bound| bound.is_finite())
    }

    /// Returns the number of nearest rows that the tasks look for.
    pub fn get_width(&self) -> usize {
        self.steps.last().map_or(1, |step| step.width)
    }

    /// Returns this query with steps of `widths` that have no bounds.
    pub(super) fn with_widths(&self, widths: impl IntoIterator<Item = usize>) -> Self {
        let create_step =
            |width| ScanStep { width, bound: f32::INFINITY, rows: PodVec::default(), row_keys: Vec::new() };
        Self { steps: widths.into_iter().map(create_step).collect(), ..self.clone() }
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
    /// Traverses the segment's blocks in these consecutive steps.
    Traverse(StepList<TraversalStep>),
    /// Scans every block.
    ScanAll,
    /// Estimates the distances of these positions, in ascending order.
    Estimate(Vec<u32>),
    /// Returns the first rows from this position on that may be within the bound of the first step, up to its width.
    ScanFrom(u32),
}

/// What one segment does in one step.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct TraversalStep {
    /// The index in [`ScanQuery::steps`].
    pub index: usize,
    /// Added to the score of each block. It rises with the segment's expected fraction of the neighbors.
    pub score_offset: f32,
    /// The number of nearest groups that may be expanded.
    pub group_count: u32,
    /// The selectivity of the filter for which `score_offset` and `group_count` were chosen.
    pub selectivity: f32,
    /// Whether a row equal to the query could be here. The nearest blocks are then scanned in any case.
    pub is_forced: bool,
    pub mode: StepMode,
}

/// How a step chooses the blocks of a segment. A task does at most one [sign scan](super::sign_scan).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum StepMode {
    /// An entry segment adds a sign scan if the query needs one.
    Traversal,
    TraversalAndSignScan,
    SignScan,
}

/// The source and the position of a row. A source is the index of a run, or the number of runs plus that of a log object.
pub(super) type RowKey = (u32, u32);

/// A live row that matches the filter and may be among the nearest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Candidate {
    pub key: RowKey,
    /// A segment with paged ids knows only their hashes.
    pub id: Result<RowId, IdHash>,
    pub estimate: RowEstimate,
    /// A read of `unit_count` units from any of `addresses` yields the row.
    pub unit_count: u32,
    pub addresses: Addresses,
}

impl Candidate {
    /// Creates the candidate for a `row` of `segment`. In a beam search, a read yields its whole storage block.
    pub fn new(segment: &Segment, row: &PoolRow, parameters: &SearchParameters) -> Self {
        let row_index = (row.key.1 - segment.get_first_position()) as usize;
        let (mut unit_count, mut addresses) = segment.locations.get(row_index);
        let storage_block = parameters.is_beam.then(|| segment.find_storage_block(addresses[0])).flatten();
        if let Some(block) = &storage_block {
            (unit_count, addresses) = (block[1], &block[..1]);
        }
        let id = segment.get_id_or_hash(row_index);
        Self { key: row.key, id, estimate: row.estimate, unit_count, addresses: addresses.into() }
    }
}

/// The result of one [`SegmentTask`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TaskReply {
    pub key: SegmentKey,
    pub steps: StepList<StepReply>,
    pub scanned_code_count: u64,
    pub sign_scan_row_count: u64,
}

/// What one step has found in one segment, or in all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct StepReply {
    /// The index in [`ScanQuery::steps`].
    pub index: usize,
    /// The rows that no earlier step has.
    pub candidates: Vec<Candidate>,
    pub boundary: Boundary,
    /// Only traversals report them.
    pub statistics: Option<ScanStatistics>,
}

/// The results of the tasks that one owner ran.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScanReply {
    pub(super) tasks: Vec<TaskReply>,
}

impl ScanReply {
    /// Returns the reply to `tasks` whose segments have no row that matches the filter.
    pub fn without_matches(tasks: impl Iterator<Item = SegmentTask>) -> Self {
        let keys = tasks.map(|task| (task.run_index, task.segment_index));
        Self { tasks: keys.map(|key| TaskReply { key, ..Default::default() }).collect() }
    }

    /// Returns the run index, the segment index and the number of scanned codes of each task.
    pub fn list_visits(&self) -> impl Iterator<Item = (u32, u32, u64)> {
        self.tasks.iter().map(|task| (task.key.0, task.key.1, task.scanned_code_count))
    }
}
