//! Answers the reads of one request from one version.

use std::pin::pin;
use std::sync::Arc;
use std::task::Context;

use futures::FutureExt;
use futures::future::try_join_all;
use pagevec_error::Result;
use pagevec_index::{Search, SearchOutput, SelectMode};
use pagevec_storage::Priority;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::backend::ReadSet;
use super::group_search::{GroupSearch, PartialSearch};
use super::quota::ReadQuota;
use super::search::patch_hits;
use super::service::{QueryService, collect_statistics};
use super::shared_round::{RoundTicket, Savings};
use super::speculation::{drive_abandoned_rounds, speculate_read};
use crate::artifacts::Artifacts;
use crate::namespace::Namespace;
use crate::request::{BatchOutcome, ReadRequest, ReadResult};
use crate::versions::LoadedVersion;

/// The index of a search in its batch, and the part of it if it has a group limit.
pub(super) type SearchKey = (usize, Option<PartialSearch>);

/// The record reads of a batch. A repetition on a newer version reuses them.
pub(super) struct BatchReads {
    artifacts: Artifacts,
    pub lookups: ReadSet,
    searches: Mutex<FxHashMap<SearchKey, Arc<ReadSet>>>,
    savings: Savings,
}

impl BatchReads {
    pub fn new(
        service: &QueryService,
        namespace: &Namespace,
        requests: &[ReadRequest],
        quota: &ReadQuota,
    ) -> Self {
        let artifacts = Artifacts::new(&service.store, &namespace.name, Priority::Query);
        let mut lookups = ReadSet::new(artifacts.clone()).with_quota(quota);
        lookups.query_count = requests.len();
        Self { artifacts, lookups, searches: Mutex::default(), savings: Savings::default() }
    }

    fn open_search_reads(&self, key: SearchKey) -> Arc<ReadSet> {
        self.searches.lock().entry(key).or_insert_with(|| self.lookups.create_sibling().into()).clone()
    }

    fn poll_abandoned_rounds(&self, context: &mut Context<'_>) {
        self.lookups.poll_abandoned_rounds(context);
        self.searches.lock().values().for_each(|reads| reads.poll_abandoned_rounds(context));
    }

    /// Returns the number of reads that the searches have sent, and their bytes.
    fn count_search_reads(&self) -> (u64, u64) {
        let (saved_count, saved_bytes) = *self.savings.lock();
        let (count, bytes) = (self.searches.lock().values().map(|reads| reads.count_reads()))
            .fold((0, 0), |total, (count, bytes)| (total.0 + count, total.1 + bytes));
        (count - saved_count, bytes.saturating_add_signed(-saved_bytes))
    }
}

/// Executes reads on exactly the version `snapshot`.
#[derive(Clone, Copy)]
pub(super) struct VersionReader<'a> {
    pub service: &'a QueryService,
    pub namespace: &'a Namespace,
    pub snapshot: &'a LoadedVersion,
    pub reads: &'a BatchReads,
}

impl QueryService {
    /// Answers `requests` from one version that includes every write acknowledged before this call.
    ///
    /// If they read records, they start on the version that the node holds, so that those reads overlap confirming the
    /// head. On a version with other content they are repeated once, and reuse the reads.
    pub async fn read_batch(
        &self,
        name: &str,
        requests: &[ReadRequest],
        quota: &ReadQuota,
    ) -> Result<BatchOutcome> {
        // A lone search also reuses its scans.
        if let [ReadRequest::Search { request, offset, group_limit: None }] = requests {
            return Ok(self.query_page(name, request.clone(), *offset, quota).await?.into());
        }
        let namespace = &self.namespaces.open(name)?;
        let needs_records = requests.iter().any(ReadRequest::needs_records);
        let attempt = |known: Option<_>| async move {
            let reads = &BatchReads::new(self, namespace, requests, quota);
            let known = known.filter(|_| needs_records);
            let read = pin!(self.read_confirmed_version(namespace, known, requests, reads));
            drive_abandoned_rounds(read, |context| reads.poll_abandoned_rounds(context)).await
        };
        self.run_speculative_read(namespace, quota, attempt).boxed().await
    }

    async fn read_confirmed_version(
        &self,
        namespace: &Arc<Namespace>,
        known: Option<Arc<LoadedVersion>>,
        requests: &[ReadRequest],
        reads: &BatchReads,
    ) -> Result<BatchOutcome> {
        let confirmation = pin!(self.confirm_readable_version(namespace));
        let (confirmed, outcome) = match known {
            Some(known) => {
                let reader = VersionReader { service: self, namespace, snapshot: &known, reads };
                speculate_read(confirmation, &known, reader.execute_batch(requests).boxed()).await?
            }
            None => (confirmation.await?, None),
        };
        let reader = VersionReader { service: self, namespace, snapshot: &confirmed, reads };
        let outcome = match outcome {
            Some(outcome) => BatchOutcome { version: confirmed.head.version, ..outcome },
            None => reader.execute_batch(requests).await?,
        };
        if requests.iter().any(|request| matches!(request, ReadRequest::Search { .. })) {
            let read_count = reads.count_search_reads().0 as usize;
            self.indexer_notifier.record_search(namespace, &confirmed.head, read_count);
        }
        Ok(outcome)
    }
}

impl VersionReader<'_> {
    pub async fn execute_batch(self, requests: &[ReadRequest]) -> Result<BatchOutcome> {
        let ticket = RoundTicket::open_round(self.reads.artifacts.clone(), self.reads.savings.clone());
        let mut executions = Vec::new();
        for (index, request) in requests.iter().enumerate() {
            executions.push(self.execute_request(index, request, ticket.clone()).boxed());
        }
        drop(ticket);
        let (results, works): (_, Vec<_>) = try_join_all(executions).await?.into_iter().unzip();
        let read_rounds = works.iter().map(|work| work.read_rounds).max().unwrap_or(0);
        let scanned_code_count = works.iter().map(|work| work.scanned_code_count).sum();
        let mut statistics =
            collect_statistics(self.snapshot, &self.reads.lookups, read_rounds, scanned_code_count);
        let (read_count, read_bytes) = self.reads.count_search_reads();
        statistics.store_reads += read_count;
        statistics.store_read_bytes += read_bytes;
        Ok(BatchOutcome { version: self.snapshot.head.version, results, statistics })
    }

    /// Returns the result, and its work as an output without hits.
    async fn execute_request(
        self,
        index: usize,
        request: &ReadRequest,
        ticket: RoundTicket,
    ) -> Result<(ReadResult, SearchOutput)> {
        let (Self { service, namespace, snapshot, reads }, mut work) = (self, SearchOutput::default());
        let ticket = Some(ticket).filter(|_| matches!(request, ReadRequest::Search { .. }));
        let _guard = if ticket.is_none() { reads.lookups.lock_stage().await } else { None };
        let result = match request {
            ReadRequest::Search { request, offset, group_limit } => {
                work = match group_limit {
                    Some(limit) => {
                        GroupSearch::new(self, index, request, limit)?.find_page(*offset, ticket).await?
                    }
                    None => {
                        let search = service.create_search(snapshot, request.clone(), *offset).await?;
                        self.run_search((index, None), search, ticket).await?
                    }
                };
                ReadResult::Hits(std::mem::take(&mut work.hits))
            }
            ReadRequest::Lookup(lookup) => {
                let outcome = service.lookup_rows(namespace, snapshot, lookup, &reads.lookups).await?;
                work.read_rounds = outcome.statistics.read_rounds;
                ReadResult::Rows(outcome.rows)
            }
            ReadRequest::Count(filter) => {
                let reply =
                    service.select_rows(namespace, snapshot, filter.clone(), SelectMode::Count).await?;
                ReadResult::Count(reply.count)
            }
            ReadRequest::GroupCounts(request) => {
                ReadResult::Groups(service.count_groups(namespace, snapshot, request, &reads.lookups).await?)
            }
        };
        Ok((result, work))
    }

    /// Runs `search`. With a `ticket`, its first reads are part of that round.
    pub async fn run_search(
        self,
        key: SearchKey,
        mut search: Search,
        ticket: Option<RoundTicket>,
    ) -> Result<SearchOutput> {
        let reads = self.reads.open_search_reads(key);
        let _membership = reads.join_round(ticket);
        let output =
            search.run(&self.snapshot.log, &self.service.create_backend(self.snapshot, &reads)).await?;
        Ok(patch_hits(self.snapshot, output))
    }
}
