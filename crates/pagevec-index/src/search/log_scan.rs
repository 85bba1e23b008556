//! The flat scan of the log.

use std::sync::Arc;

use super::context::Context;
use super::pool::Pool;
use super::segment_scan::{ScanCache, SegmentScan};
use super::{ScanQuery, SearchBackend};
use crate::{
    Extent, Filter, FormatError, LoadedPages, LogEntry, LogIndex, PageBatches, PageHost, PageLister,
    PageStage, PatternScan, SegmentData,
};

/// The state after scanning a prefix of the log, in commit order.
#[derive(Debug)]
pub(super) struct LogScan {
    query: ScanQuery,
    extents: Vec<Extent>,
    initial_bound: f32,
    pub pool: Pool,
    pub scanned_code_count: u64,
}

/// Prepares the loads of the pages that the filter needs for `entries`, whose segments lack their superseded rows.
pub(super) fn create_log_batches<'a, B: SearchBackend>(
    context: &Context<'_, B>,
    entries: impl Iterator<Item = &'a LogEntry>,
) -> PageBatches {
    let create_data = |entry: &LogEntry| {
        let mut data = SegmentData::new(entry.index.get_segment().clone());
        data.deleted.extend((!entry.superseded.is_empty()).then(|| entry.superseded.clone()));
        data
    };
    PageBatches::new(entries.map(create_data).collect(), context.backend.get_max_page_batch_bytes())
}

/// Loads the pages of log objects.
impl<B: SearchBackend> PageHost for &Context<'_, B> {
    type Error = B::Error;

    async fn list_pages(&mut self, stage: PageStage, data: &SegmentData) -> Result<Vec<Extent>, B::Error> {
        Ok(self.query.get_filter().list_pages(stage, data)?)
    }

    async fn load_pages(&mut self, stage: PageStage, extents: Vec<Extent>) -> Result<LoadedPages, B::Error> {
        self.backend.load_pages(stage, extents).await
    }

    async fn scan_patterns(&mut self, segments: Vec<SegmentData>) -> Result<Vec<SegmentData>, B::Error> {
        let Some(filter) = self.query.get_pattern_filter(PageStage::Strings).cloned() else {
            return Ok(segments);
        };
        let backend = self.backend;
        let mut scan = backend.compute_heavy(move || PatternScan::new(&filter, segments)).await?;
        while let Some(extents) = scan.list_next_pages(PatternScan::DEFAULT_GROUP_BYTES) {
            let loaded = Arc::new(backend.load_pages(PageStage::Strings, extents).await?);
            scan = backend.compute_heavy(move || scan.match_pages(&loaded.pages)).await?;
        }
        Ok(scan.into_segments())
    }
}

impl LogScan {
    /// Prepares a scan for the rows within `initial_bound`.
    pub fn new(query: &ScanQuery, initial_bound: f32) -> Self {
        let (mut pool, query) = (Pool::new(&query.parameters), ScanQuery { log_mask: None, ..query.clone() });
        pool.max_bound = initial_bound;
        pool.is_padded = true;
        Self { query, extents: Vec::new(), initial_bound, pool, scanned_code_count: 0 }
    }

    /// Scans the remaining objects of the log, or all of them if it supersedes a row that was found.
    pub async fn extend<B: SearchBackend>(&mut self, mut context: &Context<'_, B>) -> Result<(), B::Error> {
        let is_superseded = |(source, position)| {
            context.get_log_entry(source).is_some_and(|entry| entry.superseded.contains(position))
        };
        if context.log.count_common_entries(&self.extents) < self.extents.len()
            || self.pool.sort_rows().iter().any(|row| is_superseded(row.key))
        {
            *self = Self::new(&self.query, self.initial_bound);
        }
        let (entries, run_count) = (context.log.get_entries(), context.index.get_runs().len());
        let mut batches = create_log_batches(context, entries[self.extents.len()..].iter());
        while !batches.is_finished() {
            let segments = batches.load_next_batch(&mut context).await?;
            let indexes = entries[self.extents.len()..].iter().map(|entry| entry.index.clone());
            let inputs = Vec::from_iter(indexes.zip(segments));
            if !self.query.get_filter().is_some_and(Filter::is_costly) {
                self.scan_objects(&inputs, run_count)?;
                continue;
            }
            // If the future is dropped, the next call starts again.
            let mut scan = std::mem::replace(self, Self::new(&self.query, self.initial_bound));
            *self = context
                .backend
                .compute_heavy(move || scan.scan_objects(&inputs, run_count).map(|()| scan))
                .await?;
        }
        Ok(())
    }

    fn scan_objects(
        &mut self,
        inputs: &[(Arc<LogIndex>, SegmentData)],
        run_count: usize,
    ) -> Result<(), FormatError> {
        let query = &self.query;
        let mut cache = ScanCache::default();
        for (index, data) in inputs {
            if data.segment.get_row_count() > 0 {
                let source = (run_count + self.extents.len()) as u32;
                let rotated = query.rotated.get_query(None, &data.segment.page)?;
                let mut scan = SegmentScan::new(query, (source, data), &mut self.pool, &mut cache)?;
                // An exhaustive search needs error bounds that hold for any data.
                if !query.parameters.is_exhaustive {
                    scan.refinement = Some((&index.quantized_rows, rotated.get_values()));
                }
                scan.scan_all_blocks();
                self.scanned_code_count += scan.selection.statistics.scanned_row_count;
            }
            self.extents.push(index.get_extent());
        }
        Ok(())
    }
}
