//! Executes the reads of one request on one version.

use std::sync::Arc;
use std::task::Context;

use futures::future::try_join_all;
use pagevec_error::Result;
use pagevec_index::Filter;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::backend::ReadSet;
use super::forms::{PartialSearch, SearchState};
use super::quota::ReadQuota;
use super::service::{QueryService, collect_statistics};
use super::shared_round::{RoundTicket, Savings};
use crate::artifacts::Artifacts;
use crate::cursor::Cursor;
use crate::namespace::Namespace;
use crate::request::{BatchOutcome, ReadRequest};
use crate::versions::LoadedVersion;

/// The index of a search in its batch, and the part of it if it has a group limit.
type SearchKey = (usize, Option<PartialSearch>);

/// The record reads and the scans of a batch. A repetition on a newer version reuses them.
pub(super) struct BatchState {
    artifacts: Artifacts,
    pub lookups: ReadSet,
    /// The filter of the scope, which that of each request includes. No answer may depend on other rows.
    pub row_filter: Option<Arc<Filter>>,
    pub is_snapshot: bool,
    searches: Mutex<FxHashMap<SearchKey, Arc<SearchState>>>,
    /// Whether the batch can have several searches, whose first read rounds are then merged.
    pub shares_rounds: bool,
    savings: Savings,
}

impl BatchState {
    pub fn new(artifacts: Artifacts, requests: &[ReadRequest], quota: &ReadQuota) -> Self {
        let mut lookups = ReadSet::new(artifacts.clone()).with_quota(quota);
        lookups.query_count = requests.len();
        let shares_rounds = requests.iter().filter(|request| request.is_search()).count() > 1
            || requests
                .iter()
                .any(|request| matches!(request, ReadRequest::Search { group_limit: Some(_), .. }));
        Self {
            artifacts,
            lookups,
            row_filter: None,
            is_snapshot: false,
            searches: Mutex::default(),
            shares_rounds,
            savings: Savings::default(),
        }
    }

    pub fn open_search(&self, key: SearchKey) -> Arc<SearchState> {
        let create_state = || SearchState::new(self.lookups.create_sibling()).into();
        self.searches.lock().entry(key).or_insert_with(create_state).clone()
    }

    pub fn poll_abandoned_rounds(&self, context: &mut Context<'_>) {
        self.lookups.poll_abandoned_rounds(context);
        self.searches.lock().values().for_each(|search| search.reads.poll_abandoned_rounds(context));
    }

    /// Returns the number of reads that the searches have sent, and their bytes.
    pub fn count_search_reads(&self) -> (u64, u64) {
        let (saved_count, saved_bytes) = *self.savings.lock();
        let (count, bytes) = (self.searches.lock().values().map(|search| search.reads.count_reads()))
            .fold((0, 0), |total, (count, bytes)| (total.0 + count, total.1 + bytes));
        (count - saved_count, bytes.saturating_add_signed(-saved_bytes))
    }
}

/// Executes reads on exactly `version`. [`super::forms`] has its method for each form.
#[derive(Clone, Copy)]
pub(super) struct VersionReader<'a> {
    pub service: &'a QueryService,
    pub namespace: &'a Namespace,
    pub version: &'a Arc<LoadedVersion>,
    pub state: &'a BatchState,
}

impl VersionReader<'_> {
    pub async fn execute_batch(
        self,
        requests: &[ReadRequest],
        cursors: &[Option<Cursor>],
    ) -> Result<BatchOutcome> {
        let Self { version, state, .. } = self;
        let ticket = state
            .shares_rounds
            .then(|| RoundTicket::open_round(state.artifacts.clone(), state.savings.clone()));
        let mut executions = Vec::new();
        for (index, request) in requests.iter().enumerate() {
            let cursor = cursors.get(index).and_then(Option::as_ref);
            executions.push(self.execute_request(index, request, cursor, ticket.clone())?);
        }
        drop(ticket);
        let outputs = try_join_all(executions).await?;
        let read_rounds = outputs.iter().map(|output| output.read_rounds).max().unwrap_or(0);
        let scanned_code_count = outputs.iter().map(|output| output.scanned_code_count).sum();
        let mut statistics = collect_statistics(version, &state.lookups, read_rounds, scanned_code_count);
        let (read_count, read_bytes) = state.count_search_reads();
        statistics.store_reads += read_count;
        statistics.store_read_bytes += read_bytes;
        let (results, continuations) =
            outputs.into_iter().map(|output| (output.result, output.continuation)).unzip();
        Ok(BatchOutcome { version: version.head.version, results, continuations, statistics })
    }
}
