//! Chooses the segments to walk, from the top layers of the runs.

use std::ops::Range;
use std::sync::Arc;

use pagevec_vector::{CentroidTable, Cpu, Metric, QuantizedQuery};
use rustc_hash::FxHashMap;

use super::math::{get_sort_key, keep_smallest};
use super::model::{CellShape, Scorer};
use super::protocol::{Vote, Work};
use super::segment_walk::take_best;
use super::walk::Candidates;
use super::{SearchParameters, SegmentTask};
use crate::format::get_offset_range;
use crate::{FormatError, RunTop};

/// The router expands at least this many runs into segments, and two more per segment that it may choose.
const MIN_EXPANDED_RUN_COUNT: usize = 64;
/// Likewise for segments, which expand into groups.
const MIN_EXPANDED_SEGMENT_COUNT: usize = 48;
const EXPANDED_SEGMENTS_PER_CHOICE: usize = 4;
/// A task never counts as more than this share of its segment, or small runs would always be skipped.
const MAX_SEGMENT_COST_SHARE: f32 = 1.0 / 24.0;

/// The runs of one manifest.
#[derive(Debug)]
pub struct IndexView {
    metric: Metric,
    dimension: usize,
    runs: Vec<Arc<RunTop>>,
    row_count: u64,
}

impl IndexView {
    /// Creates the view. A [`SegmentTask`] names a run by its index in `runs`.
    pub fn new(metric: Metric, dimension: usize, runs: Vec<Arc<RunTop>>) -> Self {
        let row_count = runs.iter().map(|run| u64::from(run.get_row_count())).sum();
        Self { metric, dimension, runs, row_count }
    }

    pub fn get_metric(&self) -> Metric {
        self.metric
    }

    pub fn get_dimension(&self) -> usize {
        self.dimension
    }

    pub fn get_runs(&self) -> &[Arc<RunTop>] {
        &self.runs
    }

    /// Returns the number of rows in the runs, deleted ones included.
    pub fn get_row_count(&self) -> u64 {
        self.row_count
    }
}

/// The indexes of a run and of one of its segments.
type SegmentKey = (u32, u32);

/// Descends from runs to segments to groups, always a fixed factor ahead of the segments chosen so far.
pub(super) struct Router<'a> {
    index: &'a IndexView,
    rotated: &'a [f32],
    /// The query for runs with the zero origin.
    shared_query: QuantizedQuery,
    /// The runs that are not expanded.
    runs: Vec<(u32, CellShape)>,
    /// The segments of expanded runs that are not expanded themselves.
    segments: Vec<(SegmentKey, CellShape)>,
    /// The expanded segments that are not chosen, with the shape and the row count of each group.
    frontier: Vec<(SegmentKey, Vec<(CellShape, u32)>)>,
    votes: FxHashMap<SegmentKey, Vec<Vote>>,
    expanded_segment_count: usize,
    chosen_count: usize,
    chosen_groups: Vec<(CellShape, u32)>,
}

impl<'a> Router<'a> {
    pub fn new(index: &'a IndexView, rotated: &'a [f32]) -> Result<Self, FormatError> {
        let mut router = Self {
            index,
            rotated,
            shared_query: QuantizedQuery::new(rotated, &[], Cpu::detect()),
            runs: Vec::with_capacity(index.runs.len()),
            segments: Vec::new(),
            frontier: Vec::new(),
            votes: FxHashMap::default(),
            expanded_segment_count: 0,
            chosen_count: 0,
            chosen_groups: Vec::new(),
        };
        for (run_index, run) in (0..).zip(&index.runs) {
            FormatError::ensure(
                run.dimension == index.dimension,
                &run.page,
                "the run has a wrong dimension",
            )?;
            let shape = router.measure_cells(run, &run.cells, 0..1)[0].0;
            router.runs.push((run_index, shape));
        }
        Ok(router)
    }

    fn measure_cells(
        &self,
        run: &RunTop,
        table: &CentroidTable,
        cells: Range<usize>,
    ) -> Vec<(CellShape, u32)> {
        let centered =
            (!run.origin.is_empty()).then(|| QuantizedQuery::new(self.rotated, &run.origin, Cpu::detect()));
        let mut shapes = Vec::with_capacity(cells.len());
        let query = centered.as_ref().unwrap_or(&self.shared_query);
        table.measure_cells(query, cells, |_, cell| shapes.push((CellShape::new(cell), cell.row_count)));
        shapes
    }

    /// Records votes for blocks of run `run_index`.
    pub fn add_votes(&mut self, run_index: u32, votes: &[Vote]) {
        let segments = self.index.runs[run_index as usize].get_segments();
        for vote in votes {
            let end = segments.partition_point(|segment| segment.first_block <= vote.block);
            self.votes.entry((run_index, end.saturating_sub(1) as u32)).or_default().push(*vote);
        }
    }

    /// Returns tasks for up to `count` further segments that are worth walking, and adapts
    /// `parameters` to how many groups are promising for this query.
    pub fn choose_segments(
        &mut self,
        count: usize,
        found: &Candidates,
        parameters: &mut SearchParameters,
    ) -> Vec<SegmentTask> {
        let (bound, mut row_counts) = (&found.bound, FxHashMap::<u32, u32>::default());
        found.rows.iter().for_each(|row| *row_counts.entry(row.source).or_default() += 1);
        let get_isolation = |run_index: u32| match found.rows.len() {
            0 => 0.0,
            total => 1.0 - row_counts.get(&run_index).map_or(0.0, |&count| count as f32 / total as f32),
        };
        let mut scorer = Scorer::new(bound, parameters, 0);
        self.expand_cells(self.chosen_count + count, &scorer);
        if bound.is_full() {
            let groups = self.frontier.iter().flat_map(|(_, groups)| groups).chain(&self.chosen_groups);
            parameters.min_score +=
                scorer.compute_flatness_penalty(groups, bound.get_width(), self.index.row_count);
            scorer.min_score = parameters.min_score;
        }
        let mut ranks = Vec::new();
        for (index, (key, groups)) in self.frontier.iter().enumerate() {
            if !bound.is_full() || parameters.is_exhaustive {
                let best_score =
                    groups.iter().map(|(group, _)| scorer.score_group(group)).fold(f32::MIN, f32::max);
                ranks.push((get_sort_key(-best_score), index));
                continue;
            }
            let votes: f32 = self.votes.get(key).into_iter().flatten().map(|vote| vote.weight).sum();
            let gain = scorer.isolate(get_isolation(key.0)).estimate_segment_gain(groups, votes);
            let row_count = self.index.runs[key.0 as usize].get_segments()[key.1 as usize].row_count;
            if gain >= parameters.segment_cost.min(MAX_SEGMENT_COST_SHARE * row_count as f32) {
                ranks.push((get_sort_key(-gain), index));
            }
        }
        keep_smallest(&mut ranks, count, |&rank| rank);
        ranks.sort_unstable_by_key(|&(_, index)| std::cmp::Reverse(index));
        self.chosen_count += ranks.len();
        let create_task = |(_, index): (i32, usize)| {
            let (key, groups) = self.frontier.swap_remove(index);
            self.chosen_groups.extend(groups);
            let work = Work::Walk {
                votes: self.votes.remove(&key).unwrap_or_default(),
                isolation: get_isolation(key.0),
            };
            SegmentTask { run_index: key.0, segment_index: key.1, work }
        };
        ranks.into_iter().map(create_task).collect()
    }

    /// Expands the best runs and segments, enough to choose `choice_count` segments in all.
    fn expand_cells(&mut self, choice_count: usize, scorer: &Scorer) {
        let runs = &self.index.runs;
        let run_count =
            (MIN_EXPANDED_RUN_COUNT + 2 * choice_count).saturating_sub(runs.len() - self.runs.len());
        for (run_index, _) in
            take_best(&mut self.runs, run_count, f32::NEG_INFINITY, |_, run| scorer.score_group(run))
        {
            let run = &runs[run_index as usize];
            let shapes = self.measure_cells(run, &run.cells, 1..run.cells.len());
            self.segments.extend(
                (0..)
                    .map(|segment_index| (run_index, segment_index))
                    .zip(shapes.into_iter().map(|(shape, _)| shape)),
            );
        }
        let total = MIN_EXPANDED_SEGMENT_COUNT + EXPANDED_SEGMENTS_PER_CHOICE * choice_count;
        let count = total.saturating_sub(self.expanded_segment_count);
        let score_segment = |key: SegmentKey, segment: &CellShape| match self.votes.contains_key(&key) {
            true => f32::INFINITY,
            false => scorer.score_group(segment),
        };
        for (key, _) in take_best(&mut self.segments, count, f32::NEG_INFINITY, score_segment) {
            let run = &runs[key.0 as usize];
            let groups =
                self.measure_cells(run, &run.groups, get_offset_range(&run.segment_offsets, key.1 as usize));
            self.frontier.push((key, groups));
            self.expanded_segment_count += 1;
        }
    }
}
