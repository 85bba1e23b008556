//! The flat scan of the log, which continues where the walk over the runs ended.

use std::sync::Arc;

use super::segment_scan::{Scanners, SegmentScan};
use super::walk::Candidates;
use super::{ScanQuery, SearchBackend};
use crate::{LogIndex, LogView, SegmentData};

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
        let extents: Vec<Vec<_>> = match query.get_filter() {
            Some(filter) => {
                entries.iter().map(|entry| entry.index.get_segment().list_large_columns(filter)).collect()
            }
            None => Vec::new(),
        };
        let has_large_columns = extents.iter().any(|extents| !extents.is_empty());
        let columns =
            if has_large_columns { backend.load_columns(extents.concat()).await? } else { Vec::new() };
        let (mut columns, mut column_counts) = (columns.into_iter(), extents.iter().map(Vec::len));
        let mut scanners = Scanners::new(&query.rotated);
        for entry in entries {
            let mut data = SegmentData::new(entry.index.get_segment().clone());
            data.columns.extend(columns.by_ref().take(column_counts.next().unwrap_or(0)));
            data.deleted.extend((!entry.superseded.is_empty()).then(|| entry.superseded.clone()));
            let mut positions = Vec::new();
            if data.segment.get_row_count() > 0 {
                let mut scan = SegmentScan::new(query, &data, self.found.bound.clone(), &mut scanners)?;
                scan.scan_all_blocks();
                positions.extend(scan.pool.iter().map(|(row, _)| row.row));
                let mut candidates = scan.collect_candidates();
                candidates.iter_mut().for_each(|row| row.source = (run_count + self.objects.len()) as u32);
                self.found.rows.append(&mut candidates);
                self.found.work.scanned_code_count += scan.scanned_code_count;
                self.found.bound = scan.bound;
            }
            self.objects.push((entry.index.clone(), positions));
        }
        Ok(())
    }
}
