//! Descends the centroid tree of the top layers, from runs to segments to groups.

use std::ops::Range;

use pagevec_vector::CellDistance;

use super::math::take_best;
use super::model::compute_routing_distance;
use super::rotated_queries::{RotatedQueries, TopQueries};
use super::view::{IndexView, SegmentKey};
use crate::format::get_offset_range;
use crate::{FormatError, SegmentPruner};

/// This many runs are expanded into segments, and one more per two segments that are expanded into groups.
const MIN_EXPANDED_RUN_COUNT: usize = 64;
/// A row equal to the query is in one of this many nearest regions, or in a region above them.
const COVERING_REGION_COUNT: usize = 2;

/// A segment whose groups are measured.
pub(super) struct ExpandedSegment {
    pub key: SegmentKey,
    /// A range of [`Descent::group_distances`].
    pub groups: Range<usize>,
    /// A lower bound on the squared distance of the nearest group centroid.
    pub min_centroid_distance: f32,
}

/// The part of the tree that one query has expanded.
pub(super) struct Descent<'a> {
    index: &'a IndexView,
    queries: TopQueries<'a>,
    /// Decides which segments are expanded. It must not change after the first expansion.
    pub pruner: SegmentPruner,
    /// The runs that are not expanded, with their routing distances.
    remaining_runs: Vec<(u32, f32)>,
    /// The same for the segments of expanded runs.
    remaining_segments: Vec<(SegmentKey, f32)>,
    /// The runs that could hold a row equal to the query. They are always expanded in full.
    pub covering_runs: Vec<u32>,
    pub segments: Vec<ExpandedSegment>,
    /// The routing distance of each group of `segments`.
    pub group_distances: Vec<f32>,
    pub group_row_counts: Vec<f32>,
}

impl<'a> Descent<'a> {
    pub fn new(index: &'a IndexView, rotated: &'a RotatedQueries) -> Result<Self, FormatError> {
        let mut queries = TopQueries::default();
        let run_count = index.get_runs().len();
        let (mut remaining_runs, mut distances) =
            (Vec::with_capacity(run_count), Vec::with_capacity(run_count));
        for (run_index, run) in (0..).zip(index.get_runs()) {
            if run.dimension != index.get_dimension() {
                let message =
                    format!("the run has dimension {}, expected {}", run.dimension, index.get_dimension());
                return Err(FormatError::new(&run.page, message));
            }
            queries.add_run(rotated, run)?;
            let record_run = |_, cell: CellDistance| {
                remaining_runs.push((run_index, compute_routing_distance(cell)));
                distances.push(cell.squared_distance);
            };
            run.cells.measure_cells(&queries.center_query(run), 0..1, |cell| cell, record_run);
        }
        Ok(Self {
            index,
            queries,
            pruner: SegmentPruner::new(None),
            remaining_runs,
            remaining_segments: Vec::new(),
            covering_runs: index.list_covering_runs(&distances, COVERING_REGION_COUNT),
            segments: Vec::new(),
            group_distances: Vec::new(),
            group_row_counts: Vec::new(),
        })
    }

    /// Expands the nearest segments until there are `segment_count`. Returns whether it has added any.
    pub fn expand_segments(&mut self, segment_count: usize) -> bool {
        let expanded_run_count = self.index.get_runs().len() - self.remaining_runs.len();
        self.expand_runs((MIN_EXPANDED_RUN_COUNT + segment_count / 2).saturating_sub(expanded_run_count));
        let count = segment_count.saturating_sub(self.segments.len());
        // The filter can rule out every segment of the nearest runs.
        while self.remaining_segments.len() < count && !self.remaining_runs.is_empty() {
            self.expand_runs(self.index.get_runs().len() - self.remaining_runs.len());
        }
        let mut nearest = take_nearest(&mut self.remaining_segments, count);
        nearest
            .extend(self.remaining_segments.extract_if(.., |(key, _)| self.covering_runs.contains(&key.0)));
        nearest.iter().for_each(|&(key, _)| self.measure_groups(key));
        !nearest.is_empty()
    }

    /// Measures the segments of the covering runs and of the `run_count` nearest others.
    fn expand_runs(&mut self, run_count: usize) {
        let mut nearest_runs = take_nearest(&mut self.remaining_runs, run_count);
        nearest_runs.extend(self.remaining_runs.extract_if(.., |(run, _)| self.covering_runs.contains(run)));
        for (run_index, _) in nearest_runs {
            let run = &self.index.get_runs()[run_index as usize];
            if !self.pruner.may_match_run(run) {
                continue;
            }
            let query = self.queries.center_query(run);
            run.cells.measure_cells(
                &query,
                1..run.cells.len(),
                compute_routing_distance,
                |cell, distance| {
                    if self.pruner.may_match_segment(run, cell - 1) {
                        self.remaining_segments.push(((run_index, cell as u32 - 1), distance));
                    }
                },
            );
        }
    }

    fn measure_groups(&mut self, key: SegmentKey) {
        let (run, start) = (&self.index.get_runs()[key.0 as usize], self.group_distances.len());
        let groups = get_offset_range(&run.segment_offsets, key.1 as usize);
        let mut min_centroid_distance = f32::INFINITY;
        run.groups.measure_cells(
            &self.queries.center_query(run),
            groups.clone(),
            #[inline(always)]
            |cell| (compute_routing_distance(cell), cell.squared_distance - cell.error),
            |_, (distance, centroid_distance)| {
                self.group_distances.push(distance);
                min_centroid_distance = min_centroid_distance.min(centroid_distance);
            },
        );
        self.group_row_counts.extend(groups.map(|group| run.groups.get_row_count(group) as f32));
        let groups = start..self.group_distances.len();
        self.segments.push(ExpandedSegment { key, groups, min_centroid_distance });
    }
}

fn take_nearest<T: Copy>(cells: &mut Vec<(T, f32)>, count: usize) -> Vec<(T, f32)> {
    take_best(cells, count, f32::NEG_INFINITY, |_, distance| -distance)
}
