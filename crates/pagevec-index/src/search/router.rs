//! Chooses the segments to walk, from the top layers of the runs.

use std::borrow::Cow;
use std::ops::Range;

use pagevec_vector::{CellDistance, Cpu, LANE_COUNT, QuantizedQuery};
use rustc_hash::FxHashMap;

use super::math::{get_sort_key, keep_smallest};
use super::model::{CellShape, Groups, Scorer};
use super::protocol::{Vote, Work};
use super::segment_walk::nearest_centroids::{MAX_DISTANCE_FACTOR, is_near_dense_cluster};
use super::segment_walk::take_best;
use super::walk::Candidates;
use super::{IndexView, SearchParameters, SegmentTask};
use crate::format::get_offset_range;
use crate::{FormatError, RunTop};

/// The router expands this many runs into segments, and one more per two segments that it expands into groups.
const MIN_EXPANDED_RUN_COUNT: usize = 64;
/// The segments that it expands into groups while there is no bound, and once there is one.
const UNBOUNDED_EXPANSION: Expansion = Expansion { min_count: 6, count_per_choice: 4.0 };
const BOUNDED_EXPANSION: Expansion = Expansion { min_count: 24, count_per_choice: 2.25 };
/// A task never counts as more than this share of its segment, or small runs would always be skipped.
const MAX_SEGMENT_COST_SHARE: f32 = 1.0 / 7.0;
/// A row equal to the query is in one of this many nearest regions, or in a region above them.
const ENTERED_REGION_COUNT: usize = 2;
/// It is in one of this many segments of its run.
const ENTERED_SEGMENT_COUNT: usize = 2;
/// Near a dense cluster, the segments with the nearest group centroids are chosen too, up to this number.
const NEAREST_CENTROID_SEGMENT_COUNT: usize = 8;

/// A number of segments that grows with the number of chosen ones.
struct Expansion {
    min_count: usize,
    count_per_choice: f32,
}

/// The indexes of a run and of one of its segments.
type SegmentKey = (u32, u32);
/// A negated merit, and an index into `Router::frontier`.
type Rank = (f32, usize);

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
    /// The expanded segments that are not chosen, each with its range of the groups.
    frontier: Vec<(SegmentKey, Range<usize>)>,
    /// The groups of all expanded segments. Empty groups pad each segment's to whole vectors.
    group_shapes: Vec<CellShape>,
    group_row_counts: Vec<f32>,
    votes: FxHashMap<SegmentKey, Vec<Vote>>,
    /// The runs that could hold a row equal to the query and that no task has entered. A run of recent writes is
    /// so sparse that no cell of it looks promising, not even the one with that row.
    unentered_runs: Vec<u32>,
    /// The squared distance of the nearest group centroid of each expanded segment.
    centroid_distances: Vec<(f32, SegmentKey)>,
    chosen_count: usize,
}

impl<'a> Router<'a> {
    pub fn new(index: &'a IndexView, rotated: &'a [f32]) -> Result<Self, FormatError> {
        let shared_query = QuantizedQuery::new(rotated, &[], Cpu::detect());
        let run_count = index.get_runs().len();
        let (mut runs, mut distances) = (Vec::with_capacity(run_count), Vec::with_capacity(run_count));
        for (run_index, run) in (0..).zip(index.get_runs()) {
            FormatError::ensure(
                run.dimension == index.get_dimension(),
                &run.page,
                "the run has a wrong dimension",
            )?;
            let record_run = |_, cell: CellDistance| {
                runs.push((run_index, CellShape::new(cell)));
                distances.push(cell.squared_distance);
            };
            run.cells.measure_cells(
                &center_query(rotated, &shared_query, run),
                0..1,
                |cell| cell,
                record_run,
            );
        }
        Ok(Self {
            index,
            rotated,
            shared_query,
            runs,
            segments: Vec::new(),
            frontier: Vec::new(),
            group_shapes: Vec::new(),
            group_row_counts: Vec::new(),
            votes: FxHashMap::default(),
            unentered_runs: index.list_covering_runs(&distances, ENTERED_REGION_COUNT),
            centroid_distances: Vec::new(),
            chosen_count: 0,
        })
    }

    /// Records votes for blocks of run `run_index`.
    pub fn add_votes(&mut self, run_index: u32, votes: &[Vote]) {
        let segments = self.index.get_runs()[run_index as usize].get_segments();
        for vote in votes {
            let end = segments.partition_point(|segment| segment.first_block <= vote.block);
            self.votes.entry((run_index, end.saturating_sub(1) as u32)).or_default().push(*vote);
        }
    }

    /// Returns tasks for up to `count` further segments that are worth walking, and for the entries of runs.
    /// Adapts `parameters` to how many groups are promising for this query.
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
        let (base, scorer) = (*parameters, Scorer::new(bound, parameters, 0));
        let (mut ranks, mut entries) = (Vec::new(), Vec::new());
        if !bound.is_full() || parameters.is_exhaustive {
            self.expand_cells(UNBOUNDED_EXPANSION, count, &scorer);
            ranks = self.rank_by_nearest_group(count, &scorer, |_| true);
            if self.chosen_count == 0 {
                // With no bound to hold it back, a walk finds the nearest rows of its segment, and they vote.
                self.unentered_runs.retain(|&run| !ranks.iter().any(|rank| self.frontier[rank.1].0.0 == run));
            }
        } else {
            let mut choice_count = 0;
            while choice_count == 0 || ranks.len() > choice_count + choice_count / 4 {
                choice_count = ranks.len().max(1);
                self.expand_cells(BOUNDED_EXPANSION, choice_count, &scorer);
                *parameters = base;
                let groups = self.get_groups(&(0..self.group_shapes.len()));
                scorer.adapt_thresholds(parameters, groups, bound.get_width(), self.index.get_row_count());
                ranks =
                    self.rank_by_gain(count, &Scorer::new(bound, parameters, 0), parameters, get_isolation);
            }
            if is_near_dense_cluster(bound, self.rotated) {
                ranks.extend(self.rank_by_nearest_centroid(MAX_DISTANCE_FACTOR * bound.get()));
            }
            for run_index in std::mem::take(&mut self.unentered_runs) {
                entries.extend(
                    self.rank_by_nearest_group(ENTERED_SEGMENT_COUNT, &scorer, |run| run == run_index),
                );
            }
        }
        let mut indexes: Vec<usize> = ranks.iter().chain(&entries).map(|rank| rank.1).collect();
        indexes.sort_unstable();
        indexes.dedup();
        self.chosen_count += indexes.len();
        let create_task = |index: usize| {
            let (key, _) = self.frontier.swap_remove(index);
            let work = Work::Walk {
                votes: self.votes.remove(&key).unwrap_or_default(),
                isolation: get_isolation(key.0),
                is_entry: entries.iter().any(|rank| rank.1 == index),
            };
            SegmentTask { run_index: key.0, segment_index: key.1, work }
        };
        indexes.into_iter().rev().map(create_task).collect()
    }

    fn get_groups(&self, range: &Range<usize>) -> Groups<'_> {
        (&self.group_shapes[range.clone()], &self.group_row_counts[range.clone()])
    }

    /// Returns the best `count` segments of the frontier among those of the accepted runs.
    fn rank_by_nearest_group(
        &self,
        count: usize,
        scorer: &Scorer,
        accepts_run: impl Fn(u32) -> bool,
    ) -> Vec<Rank> {
        let rank_segment = |(index, (_, range)): (usize, &(SegmentKey, Range<usize>))| {
            let (shapes, row_counts) = self.get_groups(range);
            let groups = shapes.iter().zip(row_counts).filter(|(_, row_count)| **row_count > 0.0);
            (-groups.map(|(group, _)| scorer.score_group(group)).fold(f32::MIN, f32::max), index)
        };
        let segments = self.frontier.iter().enumerate().filter(|(_, (key, _))| accepts_run(key.0));
        let mut ranks: Vec<Rank> = segments.map(rank_segment).collect();
        keep_smallest(&mut ranks, count, get_rank_key);
        ranks
    }

    /// Returns the segments of the frontier that are among those with the nearest group centroids.
    fn rank_by_nearest_centroid(&mut self, max_distance: f32) -> Vec<Rank> {
        keep_smallest(&mut self.centroid_distances, NEAREST_CENTROID_SEGMENT_COUNT, |&(distance, key)| {
            (get_sort_key(distance), key)
        });
        let near = self.centroid_distances.iter().filter(|(distance, _)| *distance <= max_distance);
        let find_index = |key| self.frontier.iter().position(|segment| segment.0 == key);
        near.filter_map(|&(distance, key)| Some((distance, find_index(key)?))).collect()
    }

    /// Returns up to `count` segments of the frontier whose gain exceeds their cost.
    fn rank_by_gain(
        &self,
        count: usize,
        scorer: &Scorer,
        parameters: &SearchParameters,
        get_isolation: impl Fn(u32) -> f32,
    ) -> Vec<Rank> {
        let rank_segment = |(index, (key, range)): (usize, &(SegmentKey, Range<usize>))| {
            let votes: f32 = self.votes.get(key).into_iter().flatten().map(|vote| vote.weight).sum();
            let gain =
                scorer.isolate(get_isolation(key.0)).estimate_segment_gain(self.get_groups(range), votes);
            let row_count = self.index.get_runs()[key.0 as usize].get_segments()[key.1 as usize].row_count;
            let cost = parameters.segment_cost.min(MAX_SEGMENT_COST_SHARE * row_count as f32).max(1.0);
            (gain >= cost).then_some((-gain / cost, index))
        };
        let mut ranks: Vec<Rank> = self.frontier.iter().enumerate().filter_map(rank_segment).collect();
        keep_smallest(&mut ranks, count, get_rank_key);
        // The rank of a segment predicts its neighbors better than its gain, whose level varies between queries.
        let is_worth_task = |&(ordinal, rank): &(usize, &Rank)| {
            let load = 1.0 + ordinal as f32 / parameters.typical_segment_count;
            -rank.0 >= load * load.sqrt()
        };
        ranks.truncate((self.chosen_count..).zip(&ranks).take_while(is_worth_task).count());
        ranks
    }

    /// Expands the best runs and segments, enough to choose `choice_count` further segments.
    fn expand_cells(&mut self, expansion: Expansion, choice_count: usize, scorer: &Scorer) {
        let total = expansion.min_count
            + (expansion.count_per_choice * (self.chosen_count + choice_count) as f32) as usize;
        let (runs, unentered_runs) = (self.index.get_runs(), &self.unentered_runs);
        let run_count = (MIN_EXPANDED_RUN_COUNT + total / 2).saturating_sub(runs.len() - self.runs.len());
        let mut best_runs =
            take_best(&mut self.runs, run_count, f32::NEG_INFINITY, |_, run| scorer.score_group(run));
        best_runs.extend(self.runs.extract_if(.., |(run_index, _)| unentered_runs.contains(run_index)));
        for (run_index, _) in best_runs {
            let run = &runs[run_index as usize];
            let query = center_query(self.rotated, &self.shared_query, run);
            run.cells.measure_cells(&query, 1..run.cells.len(), CellShape::new, |cell, shape| {
                self.segments.push(((run_index, cell as u32 - 1), shape));
            });
        }
        let count = total.saturating_sub(self.chosen_count + self.frontier.len());
        let score_segment = |key: SegmentKey, segment: &CellShape| match self.votes.contains_key(&key) {
            true => f32::INFINITY,
            false => scorer.score_group(segment),
        };
        let mut best_segments = take_best(&mut self.segments, count, f32::NEG_INFINITY, score_segment);
        best_segments.extend(self.segments.extract_if(.., |(key, _)| unentered_runs.contains(&key.0)));
        for (key, _) in best_segments {
            let (run, start) = (&runs[key.0 as usize], self.group_shapes.len());
            let query = center_query(self.rotated, &self.shared_query, run);
            let groups = get_offset_range(&run.segment_offsets, key.1 as usize);
            let mut min_distance = f32::INFINITY;
            run.groups.measure_cells(
                &query,
                groups.clone(),
                #[inline(always)]
                |cell| (CellShape::new(cell), cell.squared_distance - cell.error),
                |_, (shape, distance)| {
                    self.group_shapes.push(shape);
                    min_distance = min_distance.min(distance);
                },
            );
            self.centroid_distances.push((min_distance, key));
            self.group_row_counts.extend(groups.map(|group| run.groups.get_row_count(group) as f32));
            let end = self.group_shapes.len().next_multiple_of(LANE_COUNT);
            self.group_shapes.resize(end, CellShape::default());
            self.group_row_counts.resize(end, 0.0);
            self.frontier.push((key, start..end));
        }
    }
}

fn get_rank_key(&(merit, index): &Rank) -> (i32, usize) {
    (get_sort_key(merit), index)
}

/// Returns the `rotated` query relative to the origin of `run`. `shared` is that for the zero origin.
fn center_query<'a>(rotated: &[f32], shared: &'a QuantizedQuery, run: &RunTop) -> Cow<'a, QuantizedQuery> {
    match run.origin.is_empty() {
        true => Cow::Borrowed(shared),
        false => Cow::Owned(QuantizedQuery::new(rotated, &run.origin, Cpu::detect())),
    }
}
