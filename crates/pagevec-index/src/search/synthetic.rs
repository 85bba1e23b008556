//! Top layers and replies for a model of more runs than one machine can hold. See `examples/scale_study/coordinator.rs`.

use pagevec_vector::{CellSummary, CentroidTable};

use super::protocol::{StepReply, TaskReply, TraversalStep, Work};
use super::row_selection::{ScanStatistics, SegmentMatches};
use super::{ScanReply, SegmentTask};
use crate::format::get_offset_range;
use crate::{RunTop, Segment};

impl Segment {
    /// Returns each group with its blocks, relative to the zero origin.
    pub fn decode_cells(&self) -> Vec<(CellSummary, Vec<CellSummary>)> {
        let decode_cell = |table: &CentroidTable, index| {
            let mut cell = table.decode_cell(index, self.codes.get_dimension());
            cell.centroid.iter_mut().zip(self.origin.iter()).for_each(|(value, origin)| *value += origin);
            cell
        };
        let decode_group = |group| {
            let blocks = get_offset_range(&self.group_offsets, group);
            let blocks = blocks.map(|block| decode_cell(self.codes.get_centroids(), block));
            (decode_cell(&self.groups, group), blocks.collect())
        };
        (0..self.groups.len()).map(decode_group).collect()
    }
}

impl RunTop {
    /// Replaces the centroid of each group with the result of `create_groups`, which takes their number.
    pub fn with_groups(mut self, create_groups: impl FnOnce(usize) -> CentroidTable) -> Self {
        self.groups = create_groups(self.groups.len());
        self
    }
}

impl ScanReply {
    /// Returns the reply to traversal `tasks` that find no candidate, in segments in which a fraction `selectivity` of the
    /// rows match the filter.
    pub fn without_candidates(tasks: Vec<SegmentTask>, selectivity: f32) -> Self {
        let segment_matches =
            SegmentMatches { selectivity, max_selectivity: selectivity, are_all_scanned: false };
        let statistics = Some(ScanStatistics { segment_matches, ..Default::default() });
        let create_step =
            |step: &TraversalStep| StepReply { index: step.index, statistics, ..Default::default() };
        let create_reply = |task: SegmentTask| {
            let Work::Traverse(steps) = &task.work else { panic!("{task:?} is not a traversal") };
            let (key, steps) =
                ((task.run_index, task.segment_index), steps.iter().map(create_step).collect());
            TaskReply { key, steps, ..Default::default() }
        };
        Self { tasks: tasks.into_iter().map(create_reply).collect() }
    }
}
