//! The inputs that all steps of a search share, and the stages that it sends to the owners of segments.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::protocol::{Candidate, RowKey, StepReply, TaskReply, Work};
use super::steps::get_step_width;
use super::{IndexView, ScanQuery, SearchBackend, SearchOutput, SearchRequest, SegmentKey, SegmentTask};
use crate::format::RecordSpace;
use crate::{FormatError, LogEntry, LogView};

/// What stays the same during one run of a search.
pub(super) struct Context<'a, B> {
    pub index: &'a Arc<IndexView>,
    pub log: &'a LogView,
    /// Its filter has moved to `query`.
    pub request: &'a SearchRequest,
    /// The query of all stages, without steps.
    pub query: ScanQuery,
    /// The last step that the answer needs.
    pub last_step: usize,
    pub backend: &'a B,
}

impl<B: SearchBackend> Context<'_, B> {
    /// Returns the number of nearest rows that `step` looks for. Exact answers agree without common steps, so the
    /// later steps of an exhaustive search only add the candidates that earlier ones had no room for.
    pub fn get_width(&self, step: usize) -> usize {
        let width =
            if self.query.parameters.is_exhaustive { self.request.top_k } else { get_step_width(step) };
        width.saturating_add(self.request.excluded_id.is_some().into())
    }

    /// Returns the log object with the number `source`, or `None` for a run.
    pub fn get_log_entry(&self, source: u32) -> Option<&LogEntry> {
        Some(&self.log.get_entries()[(source as usize).checked_sub(self.index.get_runs().len())?])
    }

    pub fn get_space(&self, source: u32) -> RecordSpace {
        match self.get_log_entry(source) {
            Some(entry) => entry.index.get_segment().space,
            None => self.index.get_runs()[source as usize].space,
        }
    }

    /// Runs `tasks`, which are in ascending order, adds their cost to `work`, and returns their steps in that order.
    pub async fn run_stage(
        &self,
        query: &ScanQuery,
        tasks: Vec<(SegmentKey, Work)>,
        work: &mut SearchOutput,
    ) -> Result<Vec<StepReply>, B::Error> {
        Ok(self.run_tasks(query, tasks, work).await?.into_iter().flat_map(|reply| reply.steps).collect())
    }

    /// Like [`Self::run_stage`], but returns one reply for each task.
    pub async fn run_tasks(
        &self,
        query: &ScanQuery,
        tasks: Vec<(SegmentKey, Work)>,
        work: &mut SearchOutput,
    ) -> Result<Vec<TaskReply>, B::Error> {
        let (runs, keys) = (self.index.get_runs(), Vec::from_iter(tasks.iter().map(|task| task.0)));
        let Some(&(first_run, _)) = keys.first() else { return Ok(Vec::new()) };
        let basis_ids: Vec<_> = keys.iter().map(|key| runs[key.0 as usize].get_basis_id()).collect();
        let rotated = Arc::new(query.rotated.select_bases(&basis_ids, query.get_bound()));
        let create_task = |((run_index, segment_index), work)| SegmentTask { run_index, segment_index, work };
        let tasks = tasks.into_iter().map(create_task).collect();
        let replies = self.backend.scan(Arc::new(ScanQuery { rotated, ..query.clone() }), tasks).await?;
        let mut replies: Vec<TaskReply> = replies.into_iter().flat_map(|reply| reply.tasks).collect();
        replies.sort_unstable_by_key(|reply| reply.key);
        if !replies.iter().map(|reply| &reply.key).eq(&keys) {
            let message = format!("{} scan replies do not match their {} tasks", replies.len(), keys.len());
            return Err(FormatError::new(&runs[first_run as usize].page, message).into());
        }
        work.scan_stages += 1;
        work.segment_task_count += keys.len() as u32;
        work.scanned_code_count += replies.iter().map(|reply| reply.scanned_code_count).sum::<u64>();
        work.sign_scan_row_count += replies.iter().map(|reply| reply.sign_scan_row_count).sum::<u64>();
        Ok(replies)
    }

    /// Returns those of the rows at `keys` that are in runs, are live and match the filter. Adds the cost to `work`.
    pub async fn estimate_rows(
        &self,
        mut keys: Vec<RowKey>,
        work: &mut SearchOutput,
    ) -> Result<Vec<Candidate>, B::Error> {
        keys.sort_unstable();
        let mut tasks = BTreeMap::<SegmentKey, Vec<u32>>::new();
        for (source, position) in keys {
            let segment =
                self.index.get_runs().get(source as usize).and_then(|run| run.find_segment(position));
            segment.inspect(|&segment| tasks.entry((source, segment as u32)).or_default().push(position));
        }
        let tasks = tasks.into_iter().map(|(key, positions)| (key, Work::Estimate(positions))).collect();
        let replies = self.run_stage(&self.query.with_widths([usize::MAX]), tasks, work).await?;
        Ok(replies.into_iter().flat_map(|reply| reply.candidates).collect())
    }
}
