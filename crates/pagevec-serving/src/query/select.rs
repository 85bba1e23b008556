//! Finds the rows of a version that match a filter, and reads their records.

use std::sync::Arc;

use pagevec_error::{Error, Result};
use pagevec_index::{
    Extent, Filter, LoadedPages, LogMask, PageBatches, PageHost, PageLister, PageStage, PatternScan,
    RowBatch, RowId, RowLocation, SegmentData, SelectMatch, SelectMode, SelectQuery, SelectReply,
    decode_rows, execute_select, verify_records,
};
use rustc_hash::FxHashMap;

use super::backend::ReadSet;
use super::service::QueryService;
use super::shared_round::merge_extents;
use super::stages::{Stage, enter_stage};
use crate::memory_pool::MemoryClass;
use crate::namespace::Namespace;
use crate::segments::{RunSelection, RunSet, RunState, SegmentClient};
use crate::versions::LoadedVersion;

/// The first round of [`QueryService::select_any_rows`] returns at most this fraction of its `limit`.
const FIRST_ROUND_LIMIT_DIVISOR: usize = 1024;
/// A matched id exists in a reply, decoded, and in the merged list.
const MATCH_COPY_COUNT: usize = 3;

impl QueryService {
    /// Evaluates `filter` on the live rows of `version`: on the runs' owners, and locally on the log.
    pub async fn select_rows(
        &self,
        namespace: &Namespace,
        version: &LoadedVersion,
        mut filter: Option<Filter>,
        mode: SelectMode,
    ) -> Result<SelectReply> {
        if let Some(filter) = &mut filter {
            version.get_schema().conform_filter(filter)?;
        }
        self.select_conformed_rows(namespace, version, filter, mode).await
    }

    /// Counts the rows that match the conformed `filter`, and returns the ids of any `limit` of them, or none if the count
    /// exceeds `max_count`.
    ///
    /// For the smallest ids, every batch of segments would send up to `limit` matches. So a first round counts
    /// the matches per run, and a second one visits only as many runs as `limit` needs. Only that round
    /// `allows_digests`, because the flush finds a whole id with fewer key pages.
    pub(crate) async fn select_any_rows(
        &self,
        namespace: &Namespace,
        version: &LoadedVersion,
        filter: Filter,
        limit: usize,
        max_count: u64,
        allows_digests: bool,
    ) -> Result<SelectReply> {
        let runs = version.select_runs(Some(&filter));
        let select_in_runs = |run_count, limit, uses_digests| {
            let mode = SelectMode::Ids { limit, uses_digests };
            let query = SelectQuery { filter: Some(filter.clone()), mode };
            self.select_in_log_and_runs(namespace, version, runs.slice_runs(0..run_count), true, query)
        };
        let first_reply = select_in_runs(runs.count_runs(), limit / FIRST_ROUND_LIMIT_DIVISOR, false).await?;
        if first_reply.ids.len() as u64 == first_reply.count || first_reply.count > max_count {
            return Ok(first_reply);
        }
        let mut preceding_count = 0;
        let required_runs = runs.list_runs().take_while(|run| {
            let is_required = preceding_count < limit as u64;
            preceding_count += first_reply.counts_by_run.get(&run.info.id).unwrap_or(&0);
            is_required
        });
        let count_matches = |run: &RunState| first_reply.counts_by_run.get(&run.info.id).unwrap_or(&0);
        let (run_count, match_count) = required_runs
            .fold((0, 0), |(run_count, match_count), run| (run_count + 1, match_count + count_matches(run)));
        let measure_id =
            |id: RowId| id.to_digest().filter(|_| allows_digests).unwrap_or(id).get_memory_bytes();
        let id_bytes = first_reply.ids.iter().map(measure_id).sum::<usize>() / first_reply.ids.len().max(1);
        let byte_count = MATCH_COPY_COUNT * id_bytes * match_count as usize;
        // Otherwise `limit` bounds the size, and a node of any size must be able to delete.
        if !allows_digests && first_reply.ids.iter().any(|id| id.to_digest().is_some()) {
            self.memory_pool.check_size(byte_count)?;
        }
        let _memory = self.memory_pool.reserve_bytes(MemoryClass::Match, byte_count).await?;
        Ok(SelectReply { ids: select_in_runs(run_count, limit, allows_digests).await?.ids, ..first_reply })
    }

    /// Like [`Self::select_rows`], for a `filter` that is derived from a conformed one and may exceed the size limits.
    pub(crate) async fn select_conformed_rows(
        &self,
        namespace: &Namespace,
        version: &LoadedVersion,
        filter: Option<Filter>,
        mode: SelectMode,
    ) -> Result<SelectReply> {
        let runs = version.select_runs(filter.as_ref());
        self.select_in_log_and_runs(namespace, version, runs, true, SelectQuery { filter, mode }).await
    }

    /// Executes `log_query` on the live rows of `runs`, and on those of the log if it `includes_log`.
    pub async fn select_in_log_and_runs(
        &self,
        namespace: &Namespace,
        version: &LoadedVersion,
        runs: RunSelection,
        includes_log: bool,
        mut log_query: SelectQuery,
    ) -> Result<SelectReply> {
        let _stage = enter_stage(Stage::Search);
        version.check_filter_indexes(log_query.filter.as_ref())?;
        let mode = log_query.mode.clone();
        let mut _rewrite_memory = None;
        if let Some(filter) =
            log_query.filter.take_if(|filter| version.log.get_patches().affects_filter(filter))
        {
            let patches = version.log.get_patches().clone();
            _rewrite_memory = self
                .memory_pool
                .reserve_unless_small(MemoryClass::Rewrite, patches.estimate_rewrite_bytes(&filter))
                .await?;
            let is_costly = patches.is_rewrite_costly(&filter);
            let rewrite = move || patches.rewrite_filter(filter);
            log_query.filter =
                Some(if is_costly { self.environment.compute_heavy(rewrite).await } else { rewrite() }?);
        }
        let is_selected = |entry: &&pagevec_index::LogEntry| {
            let id = entry.index.get_segment().get_run_id();
            includes_log && log_query.get_positions().is_none_or(|positions| positions.contains_key(&id))
        };
        let segments = version.log.get_entries().iter().filter(is_selected).map(|entry| SegmentData {
            deleted: vec![entry.superseded.clone()],
            ..SegmentData::new(entry.index.get_segment().clone())
        });
        let mut batches =
            PageBatches::new(segments.collect(), self.segment_client.get_max_page_batch_bytes());
        let mut earlier_reply = None;
        let log_segments = loop {
            let mut host = LogPageHost { service: self, namespace, query: &log_query };
            let segments = batches.load_next_batch(&mut host).await?;
            if batches.is_finished() {
                break segments;
            }
            let select_in_batch = move || {
                extend_reply(earlier_reply, &log_query, &segments).map(|reply| (Some(reply), log_query))
            };
            (earlier_reply, log_query) = self.environment.compute(select_in_batch).await?;
        };
        let log = version.log.clone();
        let is_short = log.get_entries().is_empty() && log_query.filter.is_none();
        let select_in_log = move || {
            let log_reply = extend_reply(earlier_reply, &log_query, &log_segments);
            let run_filter = match log_query.filter {
                // The owners then need no log for a lookup by id.
                Some(Filter::IdIn(set)) => {
                    let ids = set.get_ids().iter().filter(|id| !log.masks(id));
                    (Some(Filter::id_in(ids.cloned().collect())), None)
                }
                // A position names a row that is known to be live.
                None if log_query.get_positions().is_some() => (None, None),
                filter => (filter, LogMask::from_log(&log)),
            };
            (log_reply, run_filter)
        };
        let (log_reply, (filter, log_mask)) =
            if is_short { select_in_log() } else { self.environment.compute(select_in_log).await };
        let _stage = enter_stage(Stage::Subquery);
        let run_query = SelectQuery { filter, mode: mode.clone() };
        let run_reply = self.segment_client.select_with_mask(&runs, run_query, log_mask).await?;
        Ok(SelectReply::merge(vec![run_reply, log_reply?], &mode))
    }
}

/// Executes `query` on `segments`, and merges the result into `earlier_reply`.
fn extend_reply(
    earlier_reply: Option<SelectReply>,
    query: &SelectQuery,
    segments: &[SegmentData],
) -> Result<SelectReply> {
    let reply = execute_select(query, segments)?;
    let Some(earlier_reply) = earlier_reply else { return Ok(reply) };
    Ok(SelectReply::merge([earlier_reply, reply], &query.mode))
}

/// Loads the pages of log objects that `query` needs.
struct LogPageHost<'a> {
    service: &'a QueryService,
    namespace: &'a Namespace,
    query: &'a SelectQuery,
}

impl PageHost for LogPageHost<'_> {
    type Error = Error;

    async fn list_pages(&mut self, stage: PageStage, data: &SegmentData) -> Result<Vec<Extent>> {
        Ok(self.query.list_pages(stage, data)?)
    }

    async fn load_pages(&mut self, stage: PageStage, extents: Vec<Extent>) -> Result<LoadedPages> {
        self.service.segment_client.load_pages(&self.namespace.name, stage, extents).await
    }

    async fn scan_patterns(&mut self, segments: Vec<SegmentData>) -> Result<Vec<SegmentData>> {
        let Some(filter) = self.query.get_pattern_filter(PageStage::Strings).cloned() else {
            return Ok(segments);
        };
        let environment = &self.service.environment;
        let mut scan = environment.compute_heavy(move || PatternScan::new(&filter, segments)).await?;
        while let Some(extents) = scan.list_next_pages(PatternScan::DEFAULT_GROUP_BYTES) {
            let (loaded, mut is_finished) =
                (Arc::new(self.load_pages(PageStage::Strings, extents).await?), false);
            while !is_finished {
                let (loaded, clock) = (loaded.clone(), environment.clone());
                let match_slice = move || {
                    scan.match_slice(&loaded.pages, || clock.get_thread_cpu_time())
                        .map(|is_last| (scan, is_last))
                };
                (scan, is_finished) = environment.compute_heavy(match_slice).await?;
            }
        }
        Ok(scan.into_segments())
    }
}

fn get_record_bytes<'a>(record: &Extent, range: &Extent, range_bytes: &'a [u8]) -> &'a [u8] {
    &range_bytes[(record.offset - range.offset) as usize..][..record.length as usize]
}

/// Returns the rows of `matches` as they are in `version`, in the same order.
pub async fn read_current_rows(
    segment_client: &SegmentClient,
    version: &LoadedVersion,
    reads: &ReadSet,
    matches: &[SelectMatch],
) -> Result<RowBatch> {
    let records = Vec::from_iter(matches.iter().map(|found| (found.position, found.record)));
    read_current_records(segment_client, version, reads, &records).await
}

/// Like [`read_current_rows`], for the position and the primary record of each row.
pub async fn read_current_records(
    segment_client: &SegmentClient,
    version: &LoadedVersion,
    reads: &ReadSet,
    records: &[(u32, Extent)],
) -> Result<RowBatch> {
    let locate_row =
        |&(position, record): &(u32, Extent)| RowLocation { run_id: record.artifact_id, position };
    let locations = Vec::from_iter(records.iter().map(locate_row));
    let extents = Vec::from_iter(records.iter().map(|&(_, record)| record));
    let (mut rows, patches) = futures::try_join!(
        read_records(reads, Some(&version.index.run_set), &extents, version.get_schema().dimension),
        segment_client.find_overlay_patches(&version.index.run_set, &locations),
    )?;
    for (row_index, patch) in patches {
        reads.quota.charge_bytes(patch.get_memory_bytes())?;
        patch.apply_to(&mut rows.attributes[row_index]);
    }
    version.log.get_patches().patch_rows(&mut rows);
    Ok(rows)
}

/// Reads `records`, in the same order, in one round. They lack all patches. Only those of the runs of
/// `run_set` can come from the record mirror.
pub async fn read_records(
    reads: &ReadSet,
    run_set: Option<&RunSet>,
    records: &[Extent],
    dimension: usize,
) -> Result<RowBatch> {
    let (ranges, range_indexes) = merge_extents(records);
    let mut records_by_range = FxHashMap::<Extent, Vec<Extent>>::default();
    for (&record, &range_index) in records.iter().zip(&range_indexes) {
        records_by_range.entry(ranges[range_index]).or_default().push(record);
    }
    let records_by_range = Arc::new(records_by_range);
    let verify_range = move |range: &Extent, bytes: &[u8]| {
        for record in &records_by_range[range] {
            verify_records(record, get_record_bytes(record, range, bytes), dimension)?;
        }
        Ok(())
    };
    let buffers = reads.read_verified(ranges.clone(), run_set, verify_range).await?;
    let mut rows = RowBatch::new(dimension);
    for (record, range_index) in records.iter().zip(range_indexes) {
        let bytes = get_record_bytes(record, &ranges[range_index], &buffers[range_index]);
        let (_, row) = decode_rows(record, bytes, dimension)?;
        reads.quota.charge_bytes(row.get_memory_bytes())?;
        rows.append(row);
    }
    Ok(rows)
}
