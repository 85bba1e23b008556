//! Bounds the memory of a select in which every segment can return a full reply, by visiting the runs in stages.

use pagevec_error::Result;
use pagevec_index::ReplySize;

use super::backend::ReadSet;
use super::quota::CandidateCharge;
use super::service::QueryService;
use crate::memory_pool::create_size_error;
use crate::segments::RunSelection;

/// The replies of one stage take at most this fraction of the largest reservation, unless they are from one run.
const STAGE_MEMORY_DIVISOR: usize = 8;
/// The size of a row or a group in a reply, until replies have shown a larger one.
const INITIAL_ENTRY_BYTES: usize = 256;
/// An entry exists on its owner or in a message, and decoded.
const ENTRY_COPY_COUNT: usize = 2;
/// A smaller reply is never repeated or refused before its charge, however small the memory pool is.
pub(super) const MIN_REPLY_LIMIT_BYTES: usize = 1 << 20;

pub(super) struct ScanStage {
    pub runs: RunSelection,
    pub includes_log: bool,
}

/// The progress of a scan, and the memory that it and the earlier scans of its query have charged.
pub(super) struct ScanStages<'a> {
    reads: &'a ReadSet,
    max_stage_bytes: usize,
    max_reservation_bytes: usize,
    /// No reply grows beyond twice this size.
    reply_limit_bytes: usize,
    charged_bytes: usize,
    /// The `entry_bytes` with which a scan begins.
    initial_entry_bytes: usize,
    entry_bytes: usize,
    /// The end of the last stage, if there was one.
    end_run_index: Option<usize>,
}

impl<'a> ScanStages<'a> {
    pub fn new(service: &QueryService, reads: &'a ReadSet) -> Self {
        // The stages of all queries of a request leave at least half of the reservation for the results.
        let divisor = STAGE_MEMORY_DIVISOR.max(2 * reads.query_count);
        let max_reservation_bytes = service.memory_pool.get_max_reservation_bytes();
        let max_stage_bytes = max_reservation_bytes / divisor;
        Self {
            reads,
            max_stage_bytes,
            max_reservation_bytes,
            reply_limit_bytes: (max_stage_bytes / ENTRY_COPY_COUNT).max(MIN_REPLY_LIMIT_BYTES),
            charged_bytes: 0,
            initial_entry_bytes: INITIAL_ENTRY_BYTES,
            entry_bytes: INITIAL_ENTRY_BYTES,
            end_run_index: None,
        }
    }

    /// Returns the size of the replies of one stage, each of which exists in several copies.
    pub fn get_max_reply_bytes(&self) -> usize {
        self.max_stage_bytes / ENTRY_COPY_COUNT
    }

    /// Returns the [`max_reply_bytes`](pagevec_index::AttributeSelect::max_reply_bytes) of the next scan.
    pub fn get_reply_limit_bytes(&self) -> usize {
        self.reply_limit_bytes
    }

    /// Doubles the limit that a reply of `size` has exceeded, and raises `charge` to it. Fails if that reply needs more
    /// than the largest reservation, unless the quota has no limit.
    pub async fn raise_reply_limit(&mut self, size: ReplySize, charge: &mut CandidateCharge) -> Result<()> {
        let max_bytes = if self.reads.quota.has_limit() { self.max_reservation_bytes } else { usize::MAX };
        let max_limit_bytes = max_bytes / ENTRY_COPY_COUNT;
        if size.byte_count > max_limit_bytes {
            return Err(create_size_error(ENTRY_COPY_COUNT * size.byte_count, max_bytes));
        }
        self.reply_limit_bytes = (2 * self.reply_limit_bytes).max(size.byte_count).min(max_limit_bytes);
        self.initial_entry_bytes = self.initial_entry_bytes.max(size.byte_count / size.entry_count.max(1));
        charge.grow_to(ENTRY_COPY_COUNT * self.reply_limit_bytes, || ()).await
    }

    /// Returns an empty charge for [`Self::raise_reply_limit`].
    pub fn create_reply_charge(&self) -> CandidateCharge {
        CandidateCharge::new(self.reads.quota.clone())
    }

    /// Makes the next stage begin with the first run.
    pub fn begin_scan(&mut self) {
        self.entry_bytes = self.initial_entry_bytes;
        self.end_run_index = None;
    }

    /// Returns the next of `runs`, whose segments return up to `limit` entries each, and charges their
    /// replies. A scan has at least one stage, which includes the log.
    pub fn plan_stage(&mut self, runs: &RunSelection, limit: usize) -> Result<Option<ScanStage>> {
        if self.end_run_index == Some(runs.count_runs()) {
            return Ok(None);
        }
        let start = self.end_run_index.unwrap_or(0);
        let mut run_indexes = start..start;
        let mut stage_bytes = 0;
        for run in runs.list_runs().skip(start) {
            let counts = run.top.get_segments().iter().map(|info| limit.min(info.row_count as usize));
            let run_bytes = ENTRY_COPY_COUNT * self.entry_bytes * counts.sum::<usize>();
            if stage_bytes > 0 && stage_bytes + run_bytes > self.max_stage_bytes {
                break;
            }
            stage_bytes += run_bytes;
            run_indexes.end += 1;
        }
        self.end_run_index = Some(run_indexes.end);
        self.charge_peak(stage_bytes.min(self.max_stage_bytes))?;
        Ok(Some(ScanStage { runs: runs.slice_runs(run_indexes), includes_log: start == 0 }))
    }

    /// Charges the unreduced reply of a stage, and corrects the estimate for the next ones.
    pub fn record_reply(&mut self, reply_bytes: usize, entry_count: usize) -> Result<()> {
        self.entry_bytes = self.entry_bytes.max(reply_bytes / entry_count.max(1));
        self.charge_peak(ENTRY_COPY_COUNT * reply_bytes)
    }

    /// Raises the charge to `byte_count`. Later stages reuse the memory of earlier ones.
    pub fn charge_peak(&mut self, byte_count: usize) -> Result<()> {
        let added_bytes = byte_count.saturating_sub(self.charged_bytes);
        self.charged_bytes += added_bytes;
        self.reads.quota.charge_bytes(added_bytes)
    }
}
