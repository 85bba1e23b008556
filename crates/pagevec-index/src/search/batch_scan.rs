//! Finds the exact nearest rows in batches, if the candidates of a search exceed `max_rescan_bytes`, if it has found
//! too few rows within its `distance_limit`, or to verify its answer.
//!
//! Each batch takes the next rows of some segments that may be within the bound, and reads them. Only the nearest rows
//! outlast it, and they tighten the bound. See `journal/bugs/candidates-exceed-memory.md`.

use std::sync::Arc;

use pagevec_vector::{ExactScorer, convert_to_squared_distance};

use super::candidates::{StepRow, reserve_memory};
use super::context::Context;
use super::log_scan::create_log_batches;
use super::protocol::{Candidate, RowKey, StepReply, Work};
use super::rerank::{Reranker, compare_hits, create_range_read};
use super::{
    Hit, LogMask, RangeScorer, ScanQuery, SearchBackend, SearchRequest, SegmentKey, SegmentTask, execute_scan,
};
use crate::{Extent, FormatError};

/// The first task of a segment may return at least this many rows.
const MIN_TASK_ROW_COUNT: usize = 64;
/// Each further task of a segment may return this many times as many, up to a whole batch.
const TASK_GROWTH_FACTOR: usize = 4;
/// Most of this many ties are in blocks of their own, so their lower bounds are almost their distance.
const MIN_EXCLUDED_TIE_COUNT: usize = 512;

/// A segment or a log object, and the position from which its rows are unscanned.
type Cursor = (SegmentKey, u32);

struct BatchScan<'a, B> {
    context: &'a Context<'a, B>,
    /// An exhaustive query with the mask of the whole log.
    query: ScanQuery,
    scorer: Arc<RangeScorer>,
    /// No row of the answer has a larger distance.
    max_distance: f32,
    nearest_rows: Vec<(Hit, Candidate)>,
    tie_tolerance: Option<f32>,
    /// The largest lower bound of a candidate. It excludes further copies of the last row of the answer.
    tie_bound: f32,
}

/// Fills the positions of the answer of `reranker` that are still open with the nearest other rows of the log and
/// the runs that `is_scanned_run` accepts. With `tie_tolerance`, only some rows within that distance of the last are read.
pub(super) async fn search_in_batches<B: SearchBackend>(
    reranker: &mut Reranker<'_, B>,
    is_scanned_run: impl Fn(u32) -> bool,
    tie_tolerance: Option<f32>,
) -> Result<(), B::Error> {
    let context @ Context { index, log, request, .. } = reranker.context;
    let (width, parameters) = (context.get_width(context.last_step), context.query.parameters);
    let mut scan = BatchScan {
        context,
        query: ScanQuery {
            parameters: parameters.make_exhaustive(),
            log_mask: LogMask::from_log(log).map(Arc::new),
            is_mask_complete: true,
            ..context.query.clone()
        },
        scorer: Arc::new(RangeScorer {
            scorer: ExactScorer::new(index.get_metric(), &request.vector),
            request: SearchRequest { vector: request.vector.clone(), ..Default::default() },
            filter: None,
            is_transient: true,
        }),
        max_distance: reranker
            .find_distance(width, usize::MAX)
            .min(request.distance_limit.unwrap_or(f32::INFINITY)),
        nearest_rows: Vec::new(),
        tie_tolerance,
        tie_bound: f32::INFINITY,
    };
    let (runs, pruner) = (index.get_runs(), index.create_pruner(context.query.get_filter()));
    let segments = index.list_segments().filter(|key| {
        is_scanned_run(key.0) && pruner.may_match_segment(&runs[key.0 as usize], key.1 as usize)
    });
    let log_objects = (runs.len() as u32..).zip(log.get_entries());
    let log_objects = log_objects.filter(|(_, entry)| entry.index.get_segment().get_row_count() > 0);
    let mut cursors: Vec<Cursor> =
        segments.chain(log_objects.map(|(source, _)| (source, 0))).map(|key| (key, 0)).collect();
    let (batch_row_count, mut task_row_count) = (parameters.get_max_rescan_row_count(), MIN_TASK_ROW_COUNT);
    while !cursors.is_empty() {
        // Batches stay small until `tie_bound` has converged, so that few copies are read.
        let min_row_count = if tie_tolerance.is_some() { 0 } else { batch_row_count / cursors.len() };
        task_row_count = task_row_count.max(min_row_count).min(batch_row_count);
        let previous_tie_bound = scan.tie_bound;
        for batch in std::mem::take(&mut cursors).chunks(batch_row_count / task_row_count) {
            let replies = scan.scan_segments(batch, task_row_count, reranker).await?;
            let full_replies = replies.iter().filter(|reply| reply.candidates.len() >= task_row_count);
            cursors.extend(
                full_replies.filter_map(|reply| Some(scan.create_cursor(reply.candidates.last()?.key))),
            );
            let candidates = Vec::from_iter(replies.into_iter().flat_map(|reply| reply.candidates));
            reserve_memory(context, candidates.len()).await?;
            if reranker.records.len() + candidates.len()
                <= parameters.base_candidate_count.min(batch_row_count)
            {
                // Retaining so few rows saves the round that would read the nearest ones again.
                read_whole_rows(reranker, candidates.clone()).await?;
            }
            scan.read_candidates(candidates, width, reranker).await?;
        }
        if scan.tie_bound == previous_tie_bound {
            task_row_count *= TASK_GROWTH_FACTOR;
        }
    }
    read_whole_rows(reranker, scan.nearest_rows.into_iter().map(|row| row.1).collect()).await?;
    reranker.extend_answer(width, usize::MAX);
    Ok(())
}

/// Adds `candidates` to `reranker`, which retains them with their vectors and attributes.
async fn read_whole_rows<B: SearchBackend>(
    reranker: &mut Reranker<'_, B>,
    candidates: Vec<Candidate>,
) -> Result<(), B::Error> {
    let context = reranker.context;
    let mut rows = Vec::from_iter(candidates.into_iter().map(|row| StepRow::new(context, row)));
    rows.iter_mut().for_each(|row| row.records.truncate(1));
    rows.sort_unstable_by_key(|row| row.records[0]);
    let ranges =
        merge_records(rows.iter().map(|row| row.records[0]), context.query.parameters.max_range_bytes);
    reranker.add_rows(&Vec::from_iter(&rows), &Vec::from_iter(ranges.into_iter().map(|range| range.0))).await
}

/// Returns ranges of up to `max_range_bytes` that cover the ascending `records`, each with its number of records.
fn merge_records(records: impl Iterator<Item = Extent>, max_range_bytes: u32) -> Vec<(Extent, usize)> {
    let mut ranges: Vec<(Extent, usize)> = Vec::new();
    for record in records {
        match ranges.last_mut() {
            Some((range, count)) if Extent { length: max_range_bytes.into(), ..*range }.contains(&record) => {
                (range.length, *count) = (range.length.max(record.get_end() - range.offset), *count + 1)
            }
            _ => ranges.push((record, 1)),
        }
    }
    ranges
}

impl<B: SearchBackend> BatchScan<'_, B> {
    /// Returns the cursor that follows the row `(source, position)` in its segment.
    fn create_cursor(&self, (source, position): RowKey) -> Cursor {
        let run = self.context.index.get_runs().get(source as usize);
        ((source, run.and_then(|run| run.find_segment(position)).unwrap_or(0) as u32), position + 1)
    }

    /// Returns the first `row_count` candidates from each of the ascending `cursors`.
    async fn scan_segments(
        &self,
        cursors: &[Cursor],
        row_count: usize,
        reranker: &mut Reranker<'_, B>,
    ) -> Result<Vec<StepReply>, B::Error> {
        let (mut context, mut query) = (self.context, self.query.with_widths([row_count]));
        query.steps[0].bound =
            convert_to_squared_distance(context.index.get_metric(), self.max_distance).min(self.tie_bound);
        let tasks = cursors.iter().map(|&(key, position)| (key, Work::ScanFrom(position)));
        let (run_tasks, log_tasks): (Vec<_>, Vec<_>) =
            tasks.partition(|(key, _)| context.get_log_entry(key.0).is_none());
        let mut replies = context.run_stage(&query, run_tasks, &mut reranker.work).await?;
        let entries = log_tasks.iter().filter_map(|(key, _)| context.get_log_entry(key.0));
        let mut batches = create_log_batches(context, entries);
        let (query, mut log_tasks) = (Arc::new(ScanQuery { log_mask: None, ..query }), log_tasks.into_iter());
        while !batches.is_finished() {
            let segments = batches.load_next_batch(&mut context).await?;
            let create_task = |(data, ((run_index, segment_index), work))| {
                (SegmentTask { run_index, segment_index, work }, data)
            };
            let tasks: Vec<_> = segments.into_iter().zip(&mut log_tasks).map(create_task).collect();
            let query = query.clone();
            for task in context.backend.compute_heavy(move || execute_scan(&query, &tasks)).await?.tasks {
                reranker.work.scanned_code_count += task.scanned_code_count;
                replies.extend(task.steps);
            }
        }
        Ok(replies)
    }

    /// Takes the distances and lower bounds of a batch. If it has many ties, `tie_bound` excludes at least half of them.
    fn exclude_ties(&mut self, rows: impl Iterator<Item = (f32, f32)>) {
        let Some(tolerance) = self.tie_tolerance else { return };
        let ties = rows.filter(|(distance, _)| (distance - self.max_distance).abs() <= tolerance);
        let mut lower_bounds: Vec<f32> = ties.map(|(_, lower_bound)| lower_bound).collect();
        if lower_bounds.len() >= MIN_EXCLUDED_TIE_COUNT {
            lower_bounds.sort_unstable_by(f32::total_cmp);
            self.tie_bound = lower_bounds[lower_bounds.len() / 2].next_down();
        }
    }

    /// Reads in one round the `candidates` that `reranker` lacks, and keeps the `width` nearest rows.
    async fn read_candidates(
        &mut self,
        candidates: Vec<Candidate>,
        width: usize,
        reranker: &mut Reranker<'_, B>,
    ) -> Result<(), B::Error> {
        let context = self.context;
        let locate_row =
            |row: &Candidate| context.get_space(row.key.0).get_extent(row.addresses[0], row.unit_count);
        let (mut hits, mut records) = (Vec::<(&Hit, usize)>::new(), Vec::<(Extent, usize)>::new());
        for (index, row) in candidates.iter().enumerate() {
            match reranker.records.get(&row.key) {
                Some(record) => hits.push((&record.hit, index)),
                None => records.push((locate_row(row), index)),
            }
        }
        records.sort_unstable();
        let ranges =
            merge_records(records.iter().map(|record| record.0), self.query.parameters.max_range_bytes);
        let mut remaining_records = &mut records[..];
        let (mut reads, mut range_records) = (Vec::new(), Vec::new());
        for (range, count) in ranges {
            let records = remaining_records.split_off_mut(..count).expect("the counts add up to the records");
            records.sort_unstable_by_key(|&(_, index)| candidates[index].key);
            reads.push(create_range_read(
                records.iter().map(|&(record, index)| (candidates[index].key, record)),
                i32::MAX,
            ));
            range_records.push(&*records);
            reranker.work.read_count += 1;
            reranker.work.read_bytes += range.length;
        }
        reranker.work.read_rounds += u32::from(!reads.is_empty());
        let scored_ranges = match reads.is_empty() {
            true => Vec::new(),
            false => context.backend.read_scored(reads, self.scorer.clone()).await?,
        };
        for (records, scored_records) in range_records.into_iter().zip(&scored_ranges) {
            let find_candidate =
                |position| records.binary_search_by_key(&position, |record| candidates[record.1].key.1);
            let old_count = hits.len();
            hits.extend(
                scored_records.iter().filter_map(|record| {
                    Some((&record.hit, records[find_candidate(record.position).ok()?].1))
                }),
            );
            FormatError::ensure(hits.len() - old_count >= records.len(), &records[0].0, "lack a candidate")?;
        }
        self.exclude_ties(
            hits.iter().map(|&(hit, index)| (hit.distance, candidates[index].estimate.lower_bound)),
        );
        hits.retain(|(hit, _)| hit.distance <= self.max_distance);
        hits.sort_unstable_by(|left, right| compare_hits(left.0, right.0));
        hits.dedup_by_key(|hit| hit.1);
        let create_row = |&(hit, index): &(&Hit, usize)| (hit.clone(), candidates[index].clone());
        self.nearest_rows.extend(hits.iter().take(width).map(create_row));
        self.nearest_rows.sort_by(|left, right| compare_hits(&left.0, &right.0));
        self.nearest_rows.truncate(width);
        self.max_distance = self.nearest_rows.get(width - 1).map_or(self.max_distance, |row| row.0.distance);
        Ok(())
    }
}
