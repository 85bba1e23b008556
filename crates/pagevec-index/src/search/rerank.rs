//! Reads candidates, and ranks them by their exact distances.

use std::cmp::Ordering;
use std::sync::Arc;

use pagevec_vector::ExactScorer;
use rustc_hash::{FxHashMap, FxHashSet};

use super::candidates::StepRow;
use super::context::Context;
use super::math::get_sort_key;
use super::protocol::RowKey;
use super::range_cover::{find_range, remove_nested_ranges};
use super::scored_range::ScoredRecord;
use super::{Hit, RangeRead, RangeScorer, ScoredRange, SearchBackend, SearchOutput};
use crate::{Extent, FormatError, RowLocation};

/// What a search keeps between runs, so that a newer log that leaves its plan unchanged repeats no read and no task.
#[derive(Debug, Default)]
pub(super) struct RerankCache {
    ranges: FxHashMap<RangeRead, ScoredRange>,
    /// Whether a row of a run is live.
    confirmations: FxHashMap<RowKey, bool>,
}

/// The read rounds of one run of a search.
pub(super) struct Reranker<'a, B> {
    pub context: &'a Context<'a, B>,
    cache: &'a mut RerankCache,
    pub records: FxHashMap<RowKey, Arc<ScoredRecord>>,
    /// The near records that came with the candidates of a range, with their distances.
    pub incidental_rows: Vec<(RowKey, f32)>,
    /// The rows that may be returned, each with the first step that reads it, by distance and then by id.
    rows: Vec<(Arc<ScoredRecord>, RowKey, usize)>,
    /// The rows that have their position in the order of the results.
    answer: Vec<RowKey>,
    pub work: SearchOutput,
}

pub(super) fn compare_hits(left: &Hit, right: &Hit) -> Ordering {
    left.distance.total_cmp(&right.distance).then_with(|| left.id.cmp(&right.id))
}

/// Returns the read of `rows`, which have ascending keys and are in one part.
pub(super) fn create_range_read(
    rows: impl Iterator<Item = (RowKey, Extent)>,
    max_distance_key: i32,
) -> RangeRead {
    let (positions, mut parts): (_, Vec<_>) = rows.map(|(key, part)| (key.1, part)).unzip();
    remove_nested_ranges(&mut parts);
    let extent = Extent { length: parts[parts.len() - 1].get_end() - parts[0].offset, ..parts[0] };
    RangeRead { extent, parts, positions, max_distance_key }
}

impl<'a, B: SearchBackend> Reranker<'a, B> {
    pub fn new(context: &'a Context<'a, B>, cache: &'a mut RerankCache) -> Self {
        let (records, incidental_rows, rows, answer, work) = Default::default();
        Self { context, cache, records, incidental_rows, rows, answer, work }
    }

    /// Ranks `rows`. One round reads those that are not read yet, each from one of the ascending `ranges`.
    pub async fn add_rows(&mut self, rows: &[&StepRow], ranges: &[Extent]) -> Result<(), B::Error> {
        let mut range_rows = vec![Vec::new(); ranges.len()];
        for row in rows.iter().filter(|row| !self.records.contains_key(&row.key)) {
            let copies = row.records.iter().filter_map(|record| Some((find_range(ranges, record)?, *record)));
            copies.take(1).for_each(|(range, record)| range_rows[range].push((row.key, record)));
        }
        range_rows.retain(|rows| !rows.is_empty());
        self.read_ranges(range_rows).await?;
        if let Some(row) = rows.iter().find(|row| !self.records.contains_key(&row.key)) {
            return Err(FormatError::new(&row.records[0], format!("lack position {}", row.key.1)).into());
        }
        self.rank_rows(rows.iter().map(|row| (row.key, row.read_step)));
        Ok(())
    }

    /// Reads each list of `range_rows` as one range.
    async fn read_ranges(&mut self, mut range_rows: Vec<Vec<(RowKey, Extent)>>) -> Result<(), B::Error> {
        let Context { index, request, backend, query, last_step, .. } = self.context;
        // All further positions are filled from at least the rows that were read so far.
        let max_distance_key =
            get_sort_key(self.find_distance(self.context.get_width(*last_step), usize::MAX));
        let create_read = |rows: &mut Vec<(RowKey, Extent)>| {
            rows.sort_unstable();
            create_range_read(rows.iter().copied(), max_distance_key)
        };
        let (reads, ranges) =
            (Vec::from_iter(range_rows.iter_mut().map(create_read)), &mut self.cache.ranges);
        let new_reads: Vec<_> = reads.iter().filter(|read| !ranges.contains_key(read)).cloned().collect();
        if !new_reads.is_empty() {
            let scorer = ExactScorer::new(index.get_metric(), &request.vector);
            let scorer = RangeScorer {
                scorer,
                request: (*request).clone(),
                filter: query.filter.clone(),
                is_transient: false,
            };
            ranges.extend(
                new_reads.clone().into_iter().zip(backend.read_scored(new_reads, scorer.into()).await?),
            );
        }
        self.work.read_rounds += u32::from(!reads.is_empty());
        for (read, rows) in reads.iter().zip(range_rows) {
            self.work.read_count += 1;
            self.work.read_bytes += read.extent.length;
            for record in &ranges[read] {
                let key = (rows[0].0.0, record.position);
                self.incidental_rows.extend(record.leads_part.then_some((key, record.hit.distance)));
                self.records.entry(key).or_insert_with(|| record.clone());
            }
        }
        Ok(())
    }

    /// Takes the keys of live rows that were read, each with its step.
    fn rank_rows(&mut self, rows: impl Iterator<Item = (RowKey, usize)>) {
        let Context { log, request, .. } = self.context;
        for (key, step) in rows {
            let record = &self.records[&key];
            let is_masked = self.context.get_log_entry(key.0).is_none() && log.masks(&record.hit.id);
            if !is_masked && request.distance_limit.is_none_or(|limit| record.hit.distance <= limit) {
                self.rows.push((record.clone(), key, step));
            }
        }
        self.rows.sort_by(|left, right| compare_hits(&left.0.hit, &right.0.hit).then(left.2.cmp(&right.2)));
        self.rows.dedup_by_key(|row| row.1);
    }

    /// Ranks the incidental rows of runs that enter the first step. They make up for codes that are far off, and for
    /// blocks that were not scanned. Only its owner knows whether such a row is deleted or patched, so that may take a stage.
    pub async fn add_incidental_rows(&mut self) -> Result<(), B::Error> {
        let (context, max_distance) = (self.context, self.find_distance(self.context.get_width(0), 0));
        let known_rows = self.find_nearest_rows(context.get_width(0), 0);
        let new_rows =
            self.incidental_rows.iter().filter(|row| row.1 < max_distance && !known_rows.contains(row));
        let mut keys: Vec<_> =
            new_rows.map(|row| row.0).filter(|key| context.get_log_entry(key.0).is_none()).collect();
        let confirmations = &mut self.cache.confirmations;
        if keys.iter().any(|key| context.backend.may_have_deletes(key.0)) {
            // The stage counts even if it is cached, so that the output equals that of a fresh search.
            self.work.scan_stages += 1;
            let new_keys: Vec<_> =
                keys.iter().copied().filter(|key| !confirmations.contains_key(key)).collect();
            let live_rows = context.estimate_rows(new_keys.clone(), &mut SearchOutput::default()).await?;
            confirmations
                .extend(new_keys.into_iter().map(|key| (key, live_rows.iter().any(|row| row.key == key))));
            keys.retain(|key| confirmations[key]);
        }
        self.rank_rows(keys.into_iter().map(|key| (key, 0)));
        Ok(())
    }

    /// Returns the `width` nearest rows that `step` or an earlier one reads, with their distances.
    pub fn find_nearest_rows(&self, width: usize, step: usize) -> Vec<(RowKey, f32)> {
        let rows = self.rows.iter().filter(|row| row.2 <= step).take(width);
        rows.map(|(record, key, _)| (*key, record.hit.distance)).collect()
    }

    /// Returns the distance of the last of those rows, or infinity if there are fewer.
    pub fn find_distance(&self, width: usize, step: usize) -> f32 {
        self.find_nearest_rows(width, step).get(width - 1).map_or(f32::INFINITY, |row| row.1)
    }

    /// Makes all positions of the answer open again.
    pub fn clear_answer(&mut self) {
        self.answer.clear();
    }

    /// Appends to the answer the first of those rows that it lacks, until it has as many rows.
    pub fn extend_answer(&mut self, width: usize, step: usize) {
        let (nearest, old_keys) =
            (self.find_nearest_rows(width, step), FxHashSet::from_iter(self.answer.clone()));
        let new_keys = nearest.iter().map(|row| row.0).filter(|key| !old_keys.contains(key));
        self.answer.extend(new_keys.take(nearest.len() - old_keys.len()));
    }

    /// Returns whether an approximate search has left positions up to `width` open under its `distance_limit`. Such an
    /// answer would state that no further row is within the limit, which only a scan of all codes can show.
    pub fn needs_full_scan(&self, width: usize) -> bool {
        let Context { request, query, .. } = self.context;
        let requested_count = request.top_k.saturating_add(request.excluded_id.is_some().into());
        request.distance_limit.is_some()
            && !query.parameters.is_exhaustive
            && self.answer.len() < width.min(requested_count)
    }

    /// Returns the rows of the answer from position `offset` to `top_k`, with its own work added to `scan_work`.
    pub fn finish(self, offset: usize, mut scan_work: SearchOutput) -> Result<SearchOutput, B::Error> {
        let (request, hits) = (self.context.request, self.answer.iter().map(|key| &self.records[key].hit));
        scan_work.has_found_excluded_row =
            hits.clone().any(|hit| request.excluded_id.as_ref() == Some(&hit.id));
        let rows =
            self.answer.iter().zip(hits).filter(|(_, hit)| request.excluded_id.as_ref() != Some(&hit.id));
        let mut page = Vec::from_iter(rows.take(request.top_k).skip(offset));
        self.context.backend.charge_memory(page.iter().map(|(_, hit)| hit.get_memory_bytes()).sum())?;
        page.sort_by(|(_, left), (_, right)| compare_hits(left, right));
        let locate_row = |&(source, position): &RowKey| RowLocation {
            run_id: self.context.get_space(source).artifact_id,
            position,
        };
        scan_work.locations = page.iter().map(|(key, _)| locate_row(key)).collect();
        let hits = page.into_iter().map(|(_, hit)| hit.clone()).collect();
        scan_work.scan_stages += self.work.scan_stages;
        scan_work.segment_task_count += self.work.segment_task_count;
        scan_work.scanned_code_count += self.work.scanned_code_count;
        let SearchOutput { read_rounds, read_count, read_bytes, .. } = self.work;
        Ok(SearchOutput { hits, read_rounds, read_count, read_bytes, ..scan_work })
    }
}
