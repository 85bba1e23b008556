//! A namespace held entirely in memory, for tests and studies.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use pagevec_vector::Metric;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use super::{
    IndexView, ScanQuery, ScanReply, Search, SearchBackend, SearchOutput, SearchRequest, SegmentTask,
    execute_scan,
};
use crate::{
    DuplicateDetector, Extent, FormatError, GraphNode, LogIndex, LogView, PageLister, RowBatch, RowId,
    RunInfo, RunOptions, RunTop, Segment, SegmentData, SelectMode, SelectQuery, SelectReply, TextIndexes,
    execute_select, update_run_graph, write_log, write_run,
};

/// What searches have asked of a [`MemoryIndex`].
#[derive(Debug, Default)]
pub struct MemoryTraffic {
    /// Calls to owners: one per stage and owner with a task.
    pub call_count: AtomicU64,
    pub read_count: AtomicU64,
    /// Reads of column pages, none of which is cached.
    pub page_read_count: AtomicU64,
    pub page_bytes: AtomicU64,
}

struct MemoryRun {
    top: Arc<RunTop>,
    region: Vec<u16>,
    segments: Vec<Arc<Segment>>,
    deleted: Arc<RoaringBitmap>,
}

/// Runs, their deletes, a log and the parts behind them. It is its own [`SearchBackend`].
pub struct MemoryIndex {
    view: Arc<IndexView>,
    runs: Vec<MemoryRun>,
    graph: Arc<Vec<GraphNode>>,
    log: LogView,
    detector: DuplicateDetector,
    parts: FxHashMap<(u128, u32), Bytes>,
    artifact_count: u128,
    /// The number of simulated owners over which each stage is split.
    pub owner_count: u32,
    pub log_text_indexes: TextIndexes,
    pub traffic: MemoryTraffic,
}

impl MemoryIndex {
    /// Creates an empty namespace.
    pub fn new(metric: Metric, dimension: usize) -> Self {
        Self {
            view: Arc::new(IndexView::new(metric, dimension, Vec::new())),
            runs: Vec::new(),
            graph: Arc::default(),
            log: LogView::default(),
            detector: DuplicateDetector::default(),
            parts: FxHashMap::default(),
            artifact_count: 0,
            owner_count: 1,
            log_text_indexes: TextIndexes::new(),
            traffic: MemoryTraffic::default(),
        }
    }

    pub fn get_view(&self) -> &Arc<IndexView> {
        &self.view
    }

    pub fn get_log(&self) -> &LogView {
        &self.log
    }

    /// Builds and adds a run in the region with the path `region`. Its ids must not be live in another run.
    pub fn add_run(
        &mut self,
        rows: &RowBatch,
        region: &[u16],
        options: &RunOptions,
    ) -> Result<RunInfo, FormatError> {
        let info = self.stage_run(rows, region, options)?;
        self.publish_runs();
        Ok(info)
    }

    /// Like [`Self::add_run`], but searches see the run only after [`Self::publish_runs`].
    pub fn stage_run(
        &mut self,
        rows: &RowBatch,
        region: &[u16],
        options: &RunOptions,
    ) -> Result<RunInfo, FormatError> {
        self.artifact_count += 1;
        let (id, parts) = (self.artifact_count, Mutex::new(&mut self.parts));
        let store_part = |part, bytes: Vec<u8>| {
            _ = parts.lock().expect("no writer panics").insert((id, part), bytes.into())
        };
        let info = write_run(id, rows, self.view.get_metric(), options, &store_part);
        let mut top =
            RunTop::decode(&info.top, self.get_bytes(&info.top)?)?.with_mirrored_records(info.is_mirrored);
        if let Some(basis_info) = top.get_basis_info() {
            top.set_basis(Arc::new(basis_info.decode_basis(self.get_bytes(&basis_info.page)?)?))?;
        }
        let decode = |page: Extent| Ok(Arc::new(Segment::decode(&page, self.get_bytes(&page)?)?));
        let segments =
            top.get_segments().iter().map(|segment| decode(segment.page)).collect::<Result<_, _>>()?;
        self.runs.push(MemoryRun {
            top: top.into(),
            region: region.into(),
            segments,
            deleted: Arc::default(),
        });
        Ok(info)
    }

    /// Updates the graph and the view, which takes time linear in the number of runs.
    pub fn publish_runs(&mut self) {
        let linked_runs = self.runs.iter().filter(|run| !run.region.is_empty()).map(|run| &*run.top);
        self.graph = update_run_graph(&self.graph, &linked_runs.collect::<Vec<_>>()).into();
        let tops = self.runs.iter().map(|run| (run.top.clone(), &run.region[..])).collect();
        let view = IndexView::new(self.view.get_metric(), self.view.get_dimension(), tops);
        self.view = Arc::new(view.with_graph(&self.graph, []));
    }

    /// Appends a log object.
    pub fn add_log(&mut self, rows: &RowBatch, deletes: &[RowId]) -> Result<(), FormatError> {
        self.artifact_count += 1;
        let near_duplicates = self.detector.find_near_duplicates(rows, self.view.get_metric());
        let (bytes, length) = write_log(
            self.artifact_count,
            rows,
            crate::LogEdits { deletes: deletes.iter().cloned().collect(), ..Default::default() },
            self.view.get_metric(),
            &near_duplicates,
            &self.log_text_indexes,
        );
        let extent = Extent { artifact_id: self.artifact_count, part: 0, offset: 0, length };
        self.parts.insert((extent.artifact_id, 0), bytes.into());
        self.log.push(Arc::new(LogIndex::decode(&extent, self.get_bytes(&extent)?)?));
        Ok(())
    }

    /// Marks the rows of the runs whose id satisfies `is_deleted` as deleted, as a flush of the log does.
    pub fn delete_from_runs(&mut self, is_deleted: impl Fn(&RowId) -> bool) {
        let all_rows = self.select(&SelectQuery { filter: None, mode: SelectMode::Positions });
        for row in all_rows.expect("the pages are intact").matches.iter().filter(|row| is_deleted(&row.id)) {
            for run in self.runs.iter_mut().filter(|run| run.top.page.artifact_id == row.run_id) {
                Arc::make_mut(&mut run.deleted).insert(row.position);
            }
        }
    }

    /// Runs `query` on all segments of the runs.
    pub fn select(&self, query: &SelectQuery) -> Result<SelectReply, FormatError> {
        let load_segment = |(run_index, segment_index)| self.load_segment(run_index, segment_index, query);
        execute_select(query, &self.view.list_segments().map(load_segment).collect::<Result<Vec<_>, _>>()?)
    }

    /// Returns the stored bytes at `extent`.
    pub fn get_bytes(&self, extent: &Extent) -> Result<Bytes, FormatError> {
        let part = self
            .parts
            .get(&(extent.artifact_id, extent.part))
            .filter(|part| extent.get_end() <= part.len() as u64);
        let part = part.ok_or_else(|| FormatError::new(extent, "no such bytes are stored"))?;
        Ok(part.slice(extent.offset as usize..extent.get_end() as usize))
    }

    /// Runs a fresh search to completion.
    pub fn search(&self, request: SearchRequest, effort: u8) -> Result<SearchOutput, FormatError> {
        futures::executor::block_on(Search::new(self.view.clone(), request, effort).run(&self.log, self))
    }

    /// Returns what the owner of a segment passes to `operation`.
    pub fn load_segment(
        &self,
        run_index: u32,
        segment_index: u32,
        operation: &impl PageLister,
    ) -> Result<SegmentData, FormatError> {
        let run = &self.runs[run_index as usize];
        let mut data = SegmentData::new(run.segments[segment_index as usize].clone());
        data.deleted.push(run.deleted.clone());
        data.load_pages(operation, |extent| {
            self.traffic.page_read_count.fetch_add(1, Ordering::Relaxed);
            self.traffic.page_bytes.fetch_add(extent.length, Ordering::Relaxed);
            self.get_bytes(extent)
        })?;
        Ok(data)
    }
}

impl SearchBackend for MemoryIndex {
    type Error = FormatError;

    async fn scan(
        &self,
        query: Arc<ScanQuery>,
        tasks: Vec<SegmentTask>,
    ) -> Result<Vec<ScanReply>, FormatError> {
        let mut owners = vec![Vec::new(); self.owner_count as usize];
        for task in tasks.into_iter().rev() {
            let data = self.load_segment(task.run_index, task.segment_index, &*query)?;
            owners[((task.run_index * 7 + task.segment_index) % self.owner_count) as usize]
                .push((task, data));
        }
        owners.retain(|tasks| !tasks.is_empty());
        self.traffic.call_count.fetch_add(owners.len() as u64, Ordering::Relaxed);
        owners.iter().map(|tasks| execute_scan(&query, tasks)).collect()
    }

    async fn read(&self, extents: Vec<Extent>) -> Result<Vec<Bytes>, FormatError> {
        self.traffic.read_count.fetch_add(extents.len() as u64, Ordering::Relaxed);
        extents.iter().map(|extent| self.get_bytes(extent)).collect()
    }

    fn may_have_deletes(&self, run_index: u32) -> bool {
        !self.runs[run_index as usize].deleted.is_empty()
    }
}
