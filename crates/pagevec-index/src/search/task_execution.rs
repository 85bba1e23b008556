//! The owner's side of a search: runs tasks on segments.

use pagevec_vector::prefetch;
use smallvec::smallvec;

use super::block_frontier::BlockFrontier;
use super::match_scan::{compute_match_statistics, scan_few_matches};
use super::pool::{Pool, RowEstimate};
use super::protocol::{Candidate, StepList, StepReply, TaskReply, TraversalStep, Work};
use super::segment_scan::{ScanCache, SegmentScan, prefetch_segment};
use super::segment_traversal::SegmentTraversal;
use super::{ScanQuery, ScanReply, SegmentTask};
use crate::{FormatError, ResolvedFilter, Segment, SegmentData};

/// Runs each task on its segment. The result of a task does not depend on the other tasks.
pub fn execute_scan(
    query: &ScanQuery,
    tasks: &[(SegmentTask, SegmentData)],
) -> Result<ScanReply, FormatError> {
    let mut cache = ScanCache::default();
    let mut pool = Pool::new(&query.parameters);
    let mut frontier = BlockFrontier::default();
    let execute = |(index, (task, data)): (usize, &(SegmentTask, SegmentData))| {
        let mut later_segments = tasks[index + 1..].iter().map(|(_, data)| &*data.segment);
        later_segments.next().inspect(|segment| prefetch_segment(segment));
        later_segments.next().inspect(|segment| prefetch(std::slice::from_ref::<Segment>(segment)));
        pool.clear();
        let mut scan = SegmentScan::new(query, (task.run_index, data), &mut pool, &mut cache)?;
        let steps = match &task.work {
            _ if scan.selection.filter.as_ref().is_some_and(ResolvedFilter::matches_nothing) => {
                StepList::new()
            }
            Work::Traverse(steps) => {
                let mut replies = traverse_segment(&mut scan, &mut frontier, steps)?;
                if let Some(StepReply { index: 0, candidates, statistics: Some(statistics), .. }) =
                    replies.first_mut()
                    && let Some(nearest) = candidates.first()
                    // Only a search that filters or excludes rows needs the variance.
                    && (query.get_bound().is_none() || query.filter.is_some() || statistics.excluded_row_count > 0)
                {
                    // A follower or a segment with few matches is one of several that measure it.
                    let is_sampled =
                        query.get_bound().is_some() || statistics.segment_matches.are_all_scanned;
                    statistics.cosine_variance_sum = scan.measure_cosine_variance(nearest.key.1, is_sampled);
                    statistics.cosine_variance_count = 1;
                }
                replies
            }
            Work::ScanAll => {
                scan.scan_all_blocks();
                (0..query.steps.len()).map(|step| collect_step(&mut scan, step)).collect()
            }
            Work::ScanFrom(position) => smallvec![scan_from_position(&mut scan, *position)?],
            Work::Estimate(positions) => {
                scan.scan_positions(positions).map(|()| smallvec![collect_step(&mut scan, 0)])?
            }
        };
        let scanned_code_count = scan.selection.statistics.scanned_row_count;
        Ok(TaskReply {
            key: (task.run_index, task.segment_index),
            steps,
            scanned_code_count,
            sign_scan_row_count: scan.sign_scan_row_count,
        })
    };
    Ok(ScanReply { tasks: tasks.iter().enumerate().map(execute).collect::<Result<_, _>>()? })
}

fn traverse_segment(
    scan: &mut SegmentScan,
    frontier: &mut BlockFrontier,
    steps: &[TraversalStep],
) -> Result<StepList<StepReply>, FormatError> {
    let (query, indexes) = (scan.query, steps.iter().map(|step| step.index));
    let are_valid = indexes.clone().chain([query.steps.len()]).is_sorted_by(|left, right| left < right);
    FormatError::ensure(are_valid, &scan.segment.page, "a task names a step that its query does not have")?;
    scan.pool.max_bound = indexes.map(|index| query.steps[index].bound).fold(0.0, f32::max);
    let mut guides = GuideRows::default();
    if scan_few_matches(scan) {
        let run_step = |step: &TraversalStep| {
            guides.insert_rows(scan, step.index);
            let statistics = Some(compute_match_statistics(scan, step));
            StepReply { statistics, ..collect_step(scan, step.index) }
        };
        return Ok(steps.iter().map(run_step).collect());
    }
    let mut traversal = SegmentTraversal::new(scan, frontier, steps);
    let run_step = |step: &TraversalStep| {
        guides.insert_rows(traversal.scan, step.index);
        let statistics = Some(traversal.run_step(step));
        let mut reply = StepReply { statistics, ..collect_step(traversal.scan, step.index) };
        reply.boundary.tight_bound = traversal.frontier.tight_bound;
        reply
    };
    Ok(steps.iter().map(run_step).collect())
}

/// Counts the nearest rows of earlier tasks that are in a task's pool.
#[derive(Default)]
struct GuideRows {
    step_count: usize,
    row_count: u32,
}

impl GuideRows {
    /// Adds the rows of the steps up to `step_index` to the pool of `scan`.
    fn insert_rows(&mut self, scan: &mut SegmentScan, step_index: usize) {
        let (source, first_position) = (scan.source, scan.segment.get_first_position());
        let positions = first_position..first_position + scan.segment.get_row_count();
        for step in &scan.query.steps[self.step_count..=step_index] {
            for (index, &row) in step.rows.iter().enumerate() {
                let own_key =
                    step.row_keys.get(index).filter(|key| key.0 == source && positions.contains(&key.1));
                if let Some(&key) = own_key {
                    // A second estimate of the row would count twice in the bound.
                    scan.pool.remove_row(key);
                    scan.known_positions.insert(key.1);
                }
                // These rows only guide the search, so no bound makes them candidates.
                let key = own_key.copied().unwrap_or((u32::MAX, self.row_count));
                scan.pool.insert_row(key, RowEstimate { lower_bound: f32::NAN, ..row });
                self.row_count += 1;
            }
        }
        self.step_count = step_index + 1;
    }
}

fn scan_from_position(scan: &mut SegmentScan, position: u32) -> Result<StepReply, FormatError> {
    const CHUNK_BLOCK_COUNT: usize = 16;
    let (query, segment, mut candidates) = (scan.query, scan.segment, Vec::new());
    let step = query.steps.first().ok_or_else(|| FormatError::new(&segment.page, "a query has no step"))?;
    let first_block = segment.codes.find_block(position.saturating_sub(segment.get_first_position()));
    scan.pool.max_bound = step.bound;
    for blocks in
        Vec::from_iter(first_block as u32..segment.codes.get_block_count() as u32).chunks(CHUNK_BLOCK_COUNT)
    {
        scan.scan_blocks(blocks);
        let mut rows = scan.pool.drain_rows();
        rows.retain(|row| row.key.1 >= position && row.estimate.lower_bound <= step.bound);
        rows.sort_unstable_by_key(|row| row.key);
        rows.truncate(step.width - candidates.len());
        candidates.extend(rows.iter().map(|row| Candidate::new(segment, row, &query.parameters)));
        if candidates.len() == step.width {
            break;
        }
    }
    Ok(StepReply { candidates, ..Default::default() })
}

fn collect_step(SegmentScan { query, segment, pool, .. }: &mut SegmentScan, index: usize) -> StepReply {
    let (rows, boundary) = pool.take_candidates(index, query.steps[index].width, f32::INFINITY, None);
    rows.iter()
        .for_each(|row| segment.locations.prefetch_row((row.key.1 - segment.get_first_position()) as usize));
    let candidates = rows.iter().map(|row| Candidate::new(segment, row, &query.parameters)).collect();
    StepReply { index, candidates, boundary, statistics: None }
}
