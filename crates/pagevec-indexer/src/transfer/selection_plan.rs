//! Decides which rows of a version a selection reads, and divides them into parts.
//!
//! The division depends only on the versions and the filter, so all nodes agree on it. See
//! `journal/changes-between-versions.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::{ArtifactId, DeleteSet};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{
    AttributeOutput, AttributeSelect, Extent, Filter, RowBatch, SelectMode, SelectQuery, SelectReply,
};
use pagevec_serving::state::Run;
use pagevec_serving::{
    Artifacts, LoadedVersion, MemoryClass, MemoryReservation, Namespace, QueryService, ReadSet, RunSelection,
    list_layer_pages, pack_by_bytes, read_current_records,
};
use roaring::RoaringBitmap;

use super::export_service::ExportService;
use crate::building::overlay_layers::read_overlay_page;
use crate::building::patched_rows::{
    MAX_DECODED_SIZE_RATIO, MAX_RECORD_BATCH_BYTES, PatchedRows, ROUND_ROW_COUNT,
};
use crate::building::source::Source;

/// Replaces [`ExportService::scan_ratio`] for the rows of a partition key, whose records are adjacent.
const ADJACENT_SCAN_RATIO: u64 = 2;
/// Bounds the bitmaps that one select returns.
const RUNS_PER_SELECT: usize = 64;
/// Bounds the ids that one select sends, and the record locations that it returns.
const ROWS_PER_SELECT: usize = 1 << 15;
const READ_CONCURRENCY: usize = 8;

/// Positions by the id of a run or of a log object.
type Positions = BTreeMap<ArtifactId, RoaringBitmap>;

/// A run or a log entry that is read sequentially. Each extent is a part.
struct Scan {
    source: Source,
    is_run: bool,
}

/// Rows that are read by the locations of their records.
struct LocatedRows {
    positions: Positions,
    stored_bytes: u64,
}

/// Parts that together have each selected row once. They can have other live rows that the filter does not match.
#[derive(Default)]
pub(super) struct PartList {
    scans: Vec<Scan>,
    located_rows: Vec<LocatedRows>,
    /// The rows with unindexed patches, which the other parts omit.
    patched_rows: Vec<PatchedRows>,
}

/// Plans the parts of `version`.
pub(super) struct Planner<'a> {
    pub service: &'a ExportService,
    pub namespace: &'a Namespace,
    pub artifacts: Artifacts,
    pub version: &'a LoadedVersion,
    /// Conformed to the exported version, which need not be `version`.
    pub filter: Option<&'a Filter>,
}

/// Returns the position and the primary record of each live row at `positions`, in the order of the records.
async fn locate_records(
    query_service: &QueryService,
    namespace: &Namespace,
    version: &LoadedVersion,
    positions: Positions,
) -> Result<Vec<(u32, Extent)>> {
    let select = AttributeSelect::new(Vec::new(), AttributeOutput::RowsAt(positions));
    let query = SelectQuery { filter: None, mode: SelectMode::Attributes(select.into()) };
    let runs = version.index.run_set.select_all_runs();
    let reply = query_service.select_in_log_and_runs(namespace, version, runs, true, query).await?;
    Ok(reply.attributes.rows.into_iter().map(|row| (row.position, row.record)).collect())
}

impl Planner<'_> {
    /// With `other`, the parts omit the rows that both versions have unchanged in one run. The plan of `other` omits the
    /// same rows.
    pub async fn plan_parts(&self, other: Option<&LoadedVersion>) -> Result<PartList> {
        let version = self.version;
        let runs = version.select_runs(self.filter);
        let indexed_filter = self.filter.filter(|filter| self.can_select(filter));
        let mut parts = PartList::default();
        let patched_positions = self.plan_patched_rows(&runs, indexed_filter, &mut parts).await?;
        let mut changed_positions = match other {
            Some(other) => self.find_changed_positions(&runs, other).await?,
            None => Positions::new(),
        };
        let mut located_positions = Positions::new();
        let mut plan_source =
            |id, mut source: Source, row_count: u32, is_run, matches: Option<RoaringBitmap>| {
                let changed = changed_positions.remove(&id);
                let mut selected = match (matches, &changed) {
                    (Some(matches), Some(changed)) => matches & changed,
                    (Some(matches), None) => matches,
                    (None, Some(changed)) => changed.clone(),
                    (None, None) => return parts.scans.push(Scan { source, is_run }),
                };
                if let Some(patched) = patched_positions.get(&id) {
                    selected -= patched;
                }
                let is_adjacent = runs.is_partitioned() && changed.is_none();
                let scan_ratio = if is_adjacent { ADJACENT_SCAN_RATIO } else { self.service.scan_ratio };
                if selected.len() * scan_ratio < row_count.into() {
                    located_positions.extend((!selected.is_empty()).then_some((id, selected)));
                    return;
                }
                // Without a comparison, the reader's test of the filter suffices, and the plan keeps no bitmap.
                if changed.is_some() {
                    let mut omitted = RoaringBitmap::new();
                    omitted.insert_range(0..row_count);
                    source.deletes = DeleteSet::from_positions(omitted - selected);
                }
                parts.scans.push(Scan { source, is_run });
            };
        for start in (0..runs.count_runs()).step_by(RUNS_PER_SELECT) {
            let runs = runs.slice_runs(start..runs.count_runs().min(start + RUNS_PER_SELECT));
            let mut matches = self.find_matches(runs.clone(), false, indexed_filter).await?;
            for &run_index in runs.get_run_indexes() {
                let Run { id, row_count, .. } = version.index.manifest.runs[run_index];
                let matches = matches.as_mut().map(|matches| matches.remove(&id).unwrap_or_default());
                plan_source(id, Source::from_run(&version.index, run_index), row_count, true, matches);
            }
        }
        let mut matches = self.find_matches(runs.slice_runs(0..0), true, indexed_filter).await?;
        for (source, entry) in Source::list_log(version).zip(&version.head.log) {
            let matches = matches.as_mut().map(|matches| matches.remove(&entry.id).unwrap_or_default());
            plan_source(entry.id, source, entry.row_count, false, matches);
        }
        parts.located_rows = self.divide_positions(located_positions).await?;
        Ok(parts)
    }

    /// Returns whether the indexes of the version can evaluate `filter`. A snapshot can lack an attribute or a text index.
    fn can_select(&self, filter: &Filter) -> bool {
        let mut conformed = filter.clone();
        self.version.get_schema().conform_filter(&mut conformed).is_ok()
            && conformed == *filter
            && self.version.check_filter_indexes(Some(filter)).is_ok()
    }

    async fn select_rows(
        &self,
        runs: RunSelection,
        includes_log: bool,
        filter: Filter,
        mode: SelectMode,
    ) -> Result<SelectReply> {
        let query = SelectQuery { filter: Some(filter), mode };
        self.service
            .query_service
            .select_in_log_and_runs(self.namespace, self.version, runs, includes_log, query)
            .await
    }

    /// Returns the live rows that `filter` matches, if there is one.
    async fn find_matches(
        &self,
        runs: RunSelection,
        includes_log: bool,
        filter: Option<&Filter>,
    ) -> Result<Option<Positions>> {
        let Some(filter) = filter else { return Ok(None) };
        Ok(Some(self.select_rows(runs, includes_log, filter.clone(), SelectMode::Bitmaps).await?.positions))
    }

    /// Adds the matches that have unindexed patches to `parts`, and returns their positions.
    async fn plan_patched_rows(
        &self,
        runs: &RunSelection,
        filter: Option<&Filter>,
        parts: &mut PartList,
    ) -> Result<Positions> {
        let patches = self.version.log.get_patches();
        let mut positions = Positions::new();
        if patches.is_empty() {
            return Ok(positions);
        }
        let id_filter = Filter::id_in(patches.list_ids().cloned().collect());
        let filter = filter.map_or(id_filter.clone(), |filter| Filter::And(vec![id_filter, filter.clone()]));
        let matches = self.select_rows(runs.clone(), true, filter, SelectMode::Positions).await?.matches;
        for found in &matches {
            positions.entry(found.run_id).or_default().insert(found.position);
        }
        let omitted_count = patches.get_row_count().saturating_sub(matches.len());
        parts.patched_rows = PatchedRows::pack_matches(self.version, matches, omitted_count)?;
        Ok(positions)
    }

    /// For each of `runs` that the plan of `other` reads too, returns the positions that this version has not deleted
    /// and that `other` deletes, masks or patches differently. It may omit rows with unindexed patches.
    async fn find_changed_positions(&self, runs: &RunSelection, other: &LoadedVersion) -> Result<Positions> {
        let list_runs = |version: &'_ LoadedVersion, runs: &RunSelection| -> Vec<Run> {
            runs.get_run_indexes()
                .iter()
                .map(|&run_index| version.index.manifest.runs[run_index].clone())
                .collect()
        };
        let other_runs = list_runs(other, &other.select_runs(self.filter));
        let mut other_runs = BTreeMap::from_iter(other_runs.into_iter().map(|run| (run.id, run)));
        let shared_runs = list_runs(self.version, runs)
            .into_iter()
            .filter_map(|run| Some((other_runs.remove(&run.id)?, run)));
        let shared_runs = Vec::from_iter(shared_runs);
        if shared_runs.is_empty() {
            return Ok(Positions::new());
        }
        let mut logged_positions = self.find_logged_positions(runs, other).await?;
        let comparisons = shared_runs.into_iter().map(|(other_run, run)| {
            let logged = logged_positions.remove(&run.id).unwrap_or_default();
            async move { Ok((run.id, self.compare_run(&run, &other_run).await? | logged)) }
        });
        stream::iter(Vec::from_iter(comparisons)).buffered(READ_CONCURRENCY).try_collect().await
    }

    /// Returns the live rows of `runs` whose ids the log of `other` upserts, deletes or patches.
    async fn find_logged_positions(&self, runs: &RunSelection, other: &LoadedVersion) -> Result<Positions> {
        let ids = other.log.list_changed_ids(other.log.get_patches().list_ids().cloned());
        let mut positions = Positions::new();
        for start in ids.list_indexes().step_by(ROWS_PER_SELECT) {
            let indexes = (start..ids.list_indexes().end).take(ROWS_PER_SELECT);
            let filter = Filter::id_in(indexes.map(|index| ids.get_id(index)).collect());
            for (run_id, matches) in
                self.select_rows(runs.clone(), false, filter, SelectMode::Bitmaps).await?.positions
            {
                *positions.entry(run_id).or_default() |= matches;
            }
        }
        Ok(positions)
    }

    /// Returns the live positions of `run` that `other`, the same run in another version, deletes or patches differently.
    async fn compare_run(&self, run: &Run, other: &Run) -> Result<RoaringBitmap> {
        if run.deletes == other.deletes && run.overlay == other.overlay {
            return Ok(RoaringBitmap::new());
        }
        let mut positions = self.artifacts.read_deletes(&other.deletes).await?;
        let layer_lists = [&run.overlay.layers, &other.overlay.layers];
        let shared_count =
            layer_lists[0].iter().zip(layer_lists[1]).take_while(|(left, right)| left == right).count();
        let layers = layer_lists.into_iter().flat_map(|layers| &layers[shared_count..]);
        let extents = BTreeSet::from_iter(layers.flat_map(|layer| list_layer_pages(layer, 0..=u32::MAX)));
        let reads =
            Vec::from_iter(extents.into_iter().map(|extent| read_overlay_page(&self.artifacts, extent)));
        let mut pages = stream::iter(reads).buffered(READ_CONCURRENCY);
        while let Some(page) = pages.try_next().await? {
            positions.extend(page.list_changes(run.id, 0..=u32::MAX).map(|change| change.position));
        }
        Ok(positions - self.artifacts.read_deletes(&run.deletes).await?)
    }

    /// Divides `positions` by the lengths of their records, since a filter can select the largest rows of a run.
    async fn divide_positions(&self, positions: Positions) -> Result<Vec<LocatedRows>> {
        let runs = self.version.index.manifest.runs.iter().filter(|run| positions.contains_key(&run.id));
        let overlay_bytes =
            BTreeMap::from_iter(runs.map(|run| (run.id, run.overlay.compute_max_record_bytes())));
        let measure_row = |(_, record): &(u32, Extent)| {
            record.length + overlay_bytes.get(&record.artifact_id).unwrap_or(&0)
        };
        let mut groups = Vec::<Positions>::new();
        let rows =
            positions.into_iter().flat_map(|(id, positions)| positions.into_iter().map(move |row| (id, row)));
        for (row_index, (id, position)) in rows.enumerate() {
            groups.resize_with(row_index / ROWS_PER_SELECT + 1, Positions::new);
            groups[row_index / ROWS_PER_SELECT].entry(id).or_default().insert(position);
        }
        let selects = groups
            .into_iter()
            .map(|group| locate_records(&self.service.query_service, self.namespace, self.version, group));
        let mut record_lists = stream::iter(Vec::from_iter(selects)).buffered(READ_CONCURRENCY);
        let mut parts = Vec::new();
        while let Some(records) = record_lists.try_next().await? {
            for records in pack_by_bytes(records, MAX_RECORD_BATCH_BYTES, measure_row) {
                let mut part = LocatedRows {
                    positions: Positions::new(),
                    stored_bytes: records.iter().map(measure_row).sum(),
                };
                for (position, record) in records {
                    part.positions.entry(record.artifact_id).or_default().insert(position);
                }
                parts.push(part);
            }
        }
        Ok(parts)
    }
}

impl PartList {
    fn count_scanned_parts(&self) -> usize {
        self.scans.iter().map(|scan| scan.source.extents.len()).sum()
    }

    pub fn count_parts(&self) -> u32 {
        (self.count_scanned_parts() + self.located_rows.len() + self.patched_rows.len()) as u32
    }

    /// Returns the bytes of the bitmaps that the version does not share.
    pub fn get_memory_bytes(&self) -> usize {
        let omitted = self.scans.iter().map(|scan| scan.source.deletes.get_pending());
        let own_bitmaps = omitted.filter(|bitmap| Arc::strong_count(bitmap) == 1).map(Arc::as_ref);
        let located = self.located_rows.iter().flat_map(|part| part.positions.values());
        own_bitmaps.chain(located).map(RoaringBitmap::serialized_size).sum()
    }

    /// Reads a part of the list, which was planned for `version`.
    pub async fn read_part(
        &self,
        service: &ExportService,
        namespace: &Namespace,
        artifacts: &Artifacts,
        version: &LoadedVersion,
        part_index: u32,
    ) -> Result<(RowBatch, MemoryReservation)> {
        let mut index = part_index as usize;
        for Scan { source, is_run } in &self.scans {
            if index < source.extents.len() {
                let extent = source.split().nth(index).expect("a source has one part per extent");
                return service.read_extent(artifacts, version, extent, *is_run, true).await;
            }
            index -= source.extents.len();
        }
        if let Some(rows) = self.located_rows.get(index) {
            return rows.read_rows(service, namespace, artifacts, version).await;
        }
        let rows = self.patched_rows.get(index - self.located_rows.len()).ok_or_else(|| {
            Error::new(ErrorCode::InvalidInput, format!("the selection has no part {part_index}"))
        })?;
        service.read_patched_rows(artifacts, version, rows).await
    }
}

impl LocatedRows {
    async fn read_rows(
        &self,
        service: &ExportService,
        namespace: &Namespace,
        artifacts: &Artifacts,
        version: &LoadedVersion,
    ) -> Result<(RowBatch, MemoryReservation)> {
        let query_service = &service.query_service;
        let records = locate_records(query_service, namespace, version, self.positions.clone()).await?;
        let byte_count = (MAX_DECODED_SIZE_RATIO * self.stored_bytes) as usize;
        let memory = service.memory_pool.reserve_bytes(MemoryClass::ExportPart, byte_count).await?;
        service.reader.environment.count_event_if(!records.is_empty(), "export of located rows");
        let log_ids = BTreeSet::from_iter(version.head.log.iter().map(|entry| entry.id));
        let mut rows = RowBatch::new(version.get_schema().dimension);
        for round in records.chunks(ROUND_ROW_COUNT) {
            let reads = ReadSet::new(artifacts.clone());
            rows.append(read_current_records(&query_service.segment_client, version, &reads, round).await?);
        }
        let is_live = |(id, (_, record)): (_, &(u32, Extent))| {
            log_ids.contains(&record.artifact_id) || !version.log.masks(id)
        };
        let is_live = Vec::from_iter(rows.ids.iter().zip(&records).map(is_live));
        rows.retain_rows(|index| is_live[index]);
        Ok((rows, memory))
    }
}
