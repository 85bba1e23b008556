//! The coordinator's side of the in-memory walk: stages of segment tasks, each with a tighter bound.

use std::sync::Arc;

use super::bound::DistanceBound;
use super::protocol::{Candidate, RowKey, TaskReply, Work};
use super::router::Router;
use super::segment_scan::limit_candidates;
use super::truncation::Truncations;
use super::{IndexView, ScanQuery, SearchBackend, SearchOutput, SegmentTask};
use crate::{FormatError, RowId, SegmentPruner};

/// The segments in each stage that starts without a bound; the last entry repeats. Only a selective filter or
/// deletes need more than the first.
const UNBOUNDED_STAGE_SEGMENT_COUNTS: [usize; 4] = [1, 48, 256, 1_024];

/// The candidates that a walk over the runs, or a scan of the log after it, has found.
#[derive(Clone, Debug)]
pub struct Candidates {
    pub(super) rows: Vec<Candidate>,
    pub(super) bound: DistanceBound,
    pub(super) truncations: Truncations,
    /// About how many deleted or masked rows are within the bound.
    pub(super) hidden_count: usize,
    /// Only the counts of scan work are set.
    pub work: SearchOutput,
}

impl Candidates {
    pub(super) fn new(bound: DistanceBound) -> Self {
        Self {
            rows: Vec::new(),
            bound,
            truncations: Truncations::default(),
            hidden_count: 0,
            work: SearchOutput::default(),
        }
    }

    /// Returns whether a candidate has `id`, or its hash if the ids are stored in pages.
    pub fn contains(&self, id: &RowId) -> bool {
        self.rows.iter().any(|row| row.id.may_match(id))
    }

    /// Drops the rows that the bound rules out, and sorts the others.
    pub(super) fn prune(&mut self, query: &ScanQuery) {
        let limit = query.get_candidate_limit(self.bound.get());
        self.rows.retain(|row| limit.admits(row.estimate, row.error));
        limit_candidates(&mut self.rows, query, &self.bound, &mut self.truncations);
    }
}

/// Searches the best segments until the bound is full, and then all others that are worth a task in one stage.
/// `query` has an empty bound.
pub(super) async fn walk_runs<B: SearchBackend>(
    index: &IndexView,
    query: &ScanQuery,
    backend: &B,
) -> Result<Candidates, B::Error> {
    let mut router = Router::new(index, &query.rotated, &query.parameters)?.with_filter(query.get_filter());
    let mut found = Candidates::new(query.bound.clone());
    let (mut is_last_stage, mut matching_row_count, mut scanned_row_count) = (false, 0, 0);
    while !is_last_stage {
        let stage = found.work.scan_stages as usize;
        is_last_stage = query.is_exhaustive() || found.bound.is_full();
        let tasks = if query.is_exhaustive() {
            let create_task =
                |(run_index, segment_index)| SegmentTask { run_index, segment_index, work: Work::ScanAll };
            let pruner = SegmentPruner::new(query.get_filter());
            let may_match = |&(run_index, segment_index): &(u32, u32)| {
                pruner.may_match_segment(&index.get_runs()[run_index as usize], segment_index as usize)
            };
            index.list_segments().filter(may_match).map(create_task).collect()
        } else if is_last_stage {
            let selectivity = (matching_row_count + 1) as f32 / (scanned_row_count + 1) as f32;
            let row_count = (found.bound.get_width() + found.hidden_count) as f32 / selectivity.min(1.0);
            router.choose_remaining_segments(&found.bound, row_count)
        } else {
            router.choose_best_segments(
                UNBOUNDED_STAGE_SEGMENT_COUNTS[stage.min(UNBOUNDED_STAGE_SEGMENT_COUNTS.len() - 1)],
            )
        };
        is_last_stage |= tasks.is_empty();
        let stage_query = ScanQuery { bound: found.bound.clone(), ..query.clone() };
        for mut reply in run_stage(index, stage_query, tasks, backend, &mut found.work).await? {
            router.add_votes(reply.run_index, &reply.votes);
            found
                .bound
                .insert_rows(reply.candidates.iter().map(|row| (row.estimate, row.error, row.provenance)));
            found.truncations.merge_segment(reply.run_index, &reply.truncations);
            // The backend may skip a segment without a match, so the work on one must not affect the answer.
            if reply.matching_row_count > 0 {
                matching_row_count += reply.matching_row_count;
                scanned_row_count += reply.scanned_code_count;
            }
            found.hidden_count += reply.deleted_count as usize;
            found.rows.append(&mut reply.candidates);
        }
        found.prune(query);
    }
    Ok(found)
}

/// Runs `tasks`, adds their cost to `work`, and returns one reply per task in the order of the segments.
pub(super) async fn run_stage<B: SearchBackend>(
    index: &IndexView,
    mut query: ScanQuery,
    mut tasks: Vec<SegmentTask>,
    backend: &B,
    work: &mut SearchOutput,
) -> Result<Vec<TaskReply>, B::Error> {
    if tasks.is_empty() {
        return Ok(Vec::new());
    }
    tasks.sort_unstable_by_key(|task| (task.run_index, task.segment_index));
    let keys: Vec<(u32, u32)> = tasks.iter().map(|task| (task.run_index, task.segment_index)).collect();
    let basis_ids: Vec<_> = keys.iter().map(|key| index.get_runs()[key.0 as usize].get_basis_id()).collect();
    let bound = (query.bound.is_full() && !query.is_exhaustive()).then(|| query.bound.get());
    query.rotated = Arc::new(query.rotated.select_bases(&basis_ids, bound));
    let replies = backend.scan(Arc::new(query), tasks).await?;
    let mut replies: Vec<TaskReply> = replies.into_iter().flat_map(|reply| reply.tasks).collect();
    replies.sort_unstable_by_key(|reply| (reply.run_index, reply.segment_index));
    if !replies.iter().map(|reply| (reply.run_index, reply.segment_index)).eq(keys.iter().copied()) {
        let message = format!("{} scan replies do not match their {} tasks", replies.len(), keys.len());
        return Err(FormatError::new(&index.get_runs()[keys[0].0 as usize].page, message).into());
    }
    work.scan_stages += 1;
    work.segment_task_count += keys.len() as u32;
    for reply in &mut replies {
        work.scanned_code_count += reply.scanned_code_count;
        reply.candidates.iter_mut().for_each(|candidate| candidate.source = reply.run_index);
    }
    Ok(replies)
}

/// Returns one task for each segment that has any of the rows of runs at `keys`.
pub(super) fn create_row_tasks(
    index: &IndexView,
    mut keys: Vec<RowKey>,
    create_work: fn(Vec<u32>) -> Work,
) -> Result<Vec<SegmentTask>, FormatError> {
    keys.sort_unstable();
    keys.dedup();
    let find_segment = |&(run_index, position): &RowKey| {
        (run_index, index.get_runs()[run_index as usize].find_segment(position))
    };
    let create_task = |keys: &[RowKey]| match find_segment(&keys[0]) {
        (run_index, Some(segment_index)) => {
            let work = create_work(keys.iter().map(|key| key.1).collect());
            Ok(SegmentTask { run_index, segment_index: segment_index as u32, work })
        }
        (run_index, None) => {
            let message = format!("a record names position {}, which the run does not have", keys[0].1);
            Err(FormatError::new(&index.get_runs()[run_index as usize].page, message))
        }
    };
    keys.chunk_by(|left, right| find_segment(left) == find_segment(right)).map(create_task).collect()
}
