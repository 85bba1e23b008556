//! The flat scan of the log.

use std::sync::Arc;

use super::context::Context;
use super::pool::Pool;
use super::segment_scan::{ScanCache, SegmentScan};
use super::{ScanQuery, SearchBackend};
use crate::{
    Extent, Filter, FormatError, LogEntry, LogIndex, PageLister, PageStage, PatternScan, SegmentData,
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

/// Returns the segments of `entries`, with their superseded rows and the pages that the filter needs.
pub(super) async fn load_log_segments<B: SearchBackend>(
    context: &Context<'_, B>,
    entries: &[&LogEntry],
) -> Result<Vec<SegmentData>, B::Error> {
    let filter = context.query.get_filter();
    let create_data = |entry: &&LogEntry| {
        let mut data = SegmentData::new(entry.index.get_segment().clone());
        data.deleted.extend((!entry.superseded.is_empty()).then(|| entry.superseded.clone()));
        data
    };
    let mut segments = Vec::from_iter(entries.iter().map(create_data));
    for stage in [PageStage::Filter, PageStage::Postings] {
        let extents: Vec<_> =
            segments.iter().map(|data| filter.list_pages(stage, data)).collect::<Result<_, _>>()?;
        if extents.iter().all(Vec::is_empty) {
            continue;
        }
        let mut pages = context.backend.load_pages(extents.concat()).await?.into_iter();
        for (data, extents) in segments.iter_mut().zip(extents) {
            data.pages.extend(pages.by_ref().take(extents.len()));
        }
    }
    let Some(filter) = filter.get_pattern_filter(PageStage::Strings).cloned() else { return Ok(segments) };
    let backend = context.backend;
    let mut scan = backend.compute_heavy(move || PatternScan::new(&filter, segments)).await?;
    while let Some(extents) = scan.list_next_pages(PatternScan::DEFAULT_GROUP_BYTES) {
        let pages = backend.load_pages(extents).await?;
        scan = backend.compute_heavy(move || scan.match_pages(&pages)).await?;
    }
    Ok(scan.into_segments())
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
    pub async fn extend<B: SearchBackend>(&mut self, context: &Context<'_, B>) -> Result<(), B::Error> {
        let is_superseded = |(source, position)| {
            context.get_log_entry(source).is_some_and(|entry| entry.superseded.contains(position))
        };
        if context.log.count_common_entries(&self.extents) < self.extents.len()
            || self.pool.sort_rows().iter().any(|row| is_superseded(row.key))
        {
            *self = Self::new(&self.query, self.initial_bound);
        }
        let (query, entries) = (&self.query, &context.log.get_entries()[self.extents.len()..]);
        let segments = load_log_segments(context, &Vec::from_iter(entries)).await?;
        let inputs = Vec::from_iter(entries.iter().map(|entry| entry.index.clone()).zip(segments));
        let run_count = context.index.get_runs().len();
        if inputs.is_empty() || !query.get_filter().is_some_and(Filter::is_costly) {
            return Ok(self.scan_objects(&inputs, run_count)?);
        }
        // If the future is dropped, the next call starts again.
        let mut scan = std::mem::replace(self, Self::new(&self.query, self.initial_bound));
        *self = context
            .backend
            .compute_heavy(move || scan.scan_objects(&inputs, run_count).map(|()| scan))
            .await?;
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
