//! The flat scan of the log, which continues where the walk over the runs ended.

use std::sync::Arc;

use super::protocol::{Candidate, RowKey};
use super::segment_scan::{Scanners, SegmentScan};
use super::walk::Candidates;
use super::{ScanQuery, SearchBackend, SearchOutput};
use crate::{LogEntry, LogIndex, LogView, SegmentData};

/// The state after scanning a prefix of the log, in commit order.
#[derive(Clone, Debug)]
pub(super) struct LogScan {
    /// The scanned objects, each with the positions that were near the bound when they were scanned.
    /// Superseding any other row would have changed nothing, so this state then still holds.
    objects: Vec<(Arc<LogIndex>, Vec<u32>)>,
    /// The candidates of the runs and of the scanned objects.
    pub found: Candidates,
}

impl LogScan {
    /// Starts from the candidates of the runs.
    pub fn new(found: Candidates) -> Self {
        Self { objects: Vec::new(), found }
    }

    /// Returns whether a fresh scan of `log` would pass through this state.
    pub fn is_prefix_of(&self, log: &LogView) -> bool {
        self.objects.len() <= log.get_entries().len()
            && self.objects.iter().zip(log.get_entries()).all(|((index, positions), entry)| {
                index.get_records() == entry.index.get_records()
                    && !positions.iter().any(|&position| entry.superseded.contains(position))
            })
    }

    /// Scans the remaining objects of `log`. The first log object is source number `run_count`.
    pub async fn extend<B: SearchBackend>(
        &mut self,
        log: &LogView,
        run_count: usize,
        query: &ScanQuery,
        backend: &B,
    ) -> Result<(), B::Error> {
        let entries = &log.get_entries()[self.objects.len()..];
        let segments = load_segments(entries.iter().collect(), query, backend).await?;
        let mut scanners = Scanners::new(query);
        for (entry, data) in entries.iter().zip(segments) {
            let mut positions = Vec::new();
            if data.segment.get_row_count() > 0 {
                let rotated = query.rotated.get_query(None, &data.segment.page)?;
                let mut scan = SegmentScan::new(query, &data, self.found.bound.clone(), &mut scanners)?;
                // An exhaustive search needs error bounds that hold for any data.
                scan.refinement =
                    (!query.is_exhaustive()).then(|| (&entry.index.quantized_rows, rotated.get_values()));
                scan.scan_all_blocks();
                positions.extend(scan.pool.iter().map(|(row, _)| row.row));
                let mut candidates = scan.collect_candidates();
                let source = (run_count + self.objects.len()) as u32;
                candidates.iter_mut().for_each(|row| row.source = source);
                self.found.truncations.merge_segment(source, &scan.truncations);
                self.found.rows.append(&mut candidates);
                self.found.work.scanned_code_count += scan.scanned_code_count;
                self.found.bound = scan.bound;
            }
            self.objects.push((entry.index.clone(), positions));
        }
        Ok(())
    }
}

/// Returns the candidates among the rows of `log` at `keys`, which ascend within each source.
pub(super) async fn estimate_log_rows<B: SearchBackend>(
    log: &LogView,
    run_count: usize,
    keys: &[RowKey],
    query: &ScanQuery,
    backend: &B,
    work: &mut SearchOutput,
) -> Result<Vec<Candidate>, B::Error> {
    let key_groups: Vec<&[RowKey]> = keys.chunk_by(|left, right| left.0 == right.0).collect();
    let entries = key_groups.iter().map(|keys| &log.get_entries()[keys[0].0 as usize - run_count]).collect();
    let segments = load_segments(entries, query, backend).await?;
    let (mut scanners, mut candidates) = (Scanners::new(query), Vec::new());
    for (keys, data) in key_groups.into_iter().zip(segments) {
        let mut scan = SegmentScan::new(query, &data, query.bound.clone(), &mut scanners)?;
        scan.scan_positions(&keys.iter().map(|key| key.1).collect::<Vec<_>>())?;
        candidates
            .extend(scan.collect_candidates().into_iter().map(|row| Candidate { source: keys[0].0, ..row }));
        work.scanned_code_count += scan.scanned_code_count;
    }
    Ok(candidates)
}

/// Returns the segment of each of `entries`, with its superseded rows and the large columns of the filter.
async fn load_segments<'a, B: SearchBackend>(
    entries: Vec<&'a LogEntry>,
    query: &ScanQuery,
    backend: &B,
) -> Result<impl Iterator<Item = SegmentData> + use<'a, B>, B::Error> {
    let extents: Vec<Vec<_>> = match query.get_filter() {
        Some(filter) => {
            entries.iter().map(|entry| entry.index.get_segment().list_large_columns(filter)).collect()
        }
        None => Vec::new(),
    };
    let has_large_columns = extents.iter().any(|extents| !extents.is_empty());
    let columns = if has_large_columns { backend.load_columns(extents.concat()).await? } else { Vec::new() };
    let (mut columns, mut extents) = (columns.into_iter(), extents.into_iter());
    Ok(entries.into_iter().map(move |entry| {
        let mut data = SegmentData::new(entry.index.get_segment().clone());
        data.columns.extend(columns.by_ref().take(extents.next().map_or(0, |extents| extents.len())));
        data.deleted.extend((!entry.superseded.is_empty()).then(|| entry.superseded.clone()));
        data
    }))
}
