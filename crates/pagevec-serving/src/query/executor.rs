//! The one path of all client reads: admission, latency reporting, restarts and the choice of the version.
//!
//! Reads of records start on the version that the node already holds, while the head is being confirmed. If the
//! confirmed version has other content, they are repeated on it once, and reuse their work. While another index is
//! being published, they start on its announced version, and wait for the outcome of that swap.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::Filter;
use pagevec_storage::Priority;

use super::admission::QueryPermit;
use super::quota::ReadQuota;
use super::service::QueryService;
use super::snapshot::OpenSnapshot;
use super::speculation::{drive_abandoned_rounds, speculate_read};
use super::version_reader::{BatchState, VersionReader};
use crate::artifacts::Artifacts;
use crate::cursor::Cursor;
use crate::namespace::Namespace;
use crate::request::{BatchOutcome, QueryStatistics, ReadRequest};
use crate::scope::Scope;
use crate::state::check_readable_namespace;
use crate::versions::{AnnouncedVersion, LoadedVersion};
use crate::warm_list::record_query;

/// Selects the version that a query reads.
#[derive(Clone, Copy)]
pub enum ReadVersion<'a> {
    /// One that includes every write acknowledged before the query.
    Current,
    /// One that includes every write acknowledged `max_staleness` before the query.
    Recent {
        max_staleness: Duration,
    },
    Snapshot(&'a OpenSnapshot),
}

/// Reads that are answered from one version.
#[derive(Clone, Copy)]
pub struct ReadBatch<'a> {
    pub requests: &'a [ReadRequest],
    /// The cursor of each of `requests` that asks for a later page. It can be shorter than those.
    pub cursors: &'a [Option<Cursor>],
    pub version: ReadVersion<'a>,
}

impl QueryService {
    /// Answers `batch`, if `permit` can be extended to all of its requests and their cost is admitted.
    /// Its records and rows are charged to `quota`.
    pub async fn execute_batch(
        &self,
        scope: &Scope,
        batch: ReadBatch<'_>,
        permit: &mut QueryPermit,
        quota: &ReadQuota,
    ) -> Result<BatchOutcome> {
        permit.grow_to(batch.requests.len())?;
        let row_filter = scope.get_row_filter();
        let has_pattern = batch.requests.iter().filter_map(ReadRequest::get_filter).any(Filter::has_pattern);
        let mut own_requests = match row_filter {
            Some(filter) => {
                Some(batch.requests.iter().map(|request| request.restrict_rows(filter)).collect())
            }
            None => has_pattern.then(|| batch.requests.to_vec()),
        };
        let filters = own_requests.iter_mut().flatten().filter_map(ReadRequest::get_filter_mut);
        let patterns = Vec::from_iter(filters.flat_map(Filter::detach_patterns));
        let batch = ReadBatch { requests: own_requests.as_deref().unwrap_or(batch.requests), ..batch };
        let account = self
            .cost_ledger
            .admit_query(permit.tenant_id, batch.requests)
            .inspect_err(|_| permit.discount_request())?;
        let execution = Execution {
            service: self,
            namespace: self.namespaces.open(scope.get_namespace())?,
            batch,
            row_filter,
            quota,
        };
        record_query(&execution.namespace);
        let read = pin!(async {
            for pattern in patterns {
                quota.charge_request_bytes(
                    self.environment.compute_heavy(move || pattern.compile_pattern()).await,
                )?;
            }
            self.run_retained_read(|| execution.run_attempt(), || execution.is_version_retained()).await
        });
        let result = account.run_query(pin!(permit.run_query(read))).await;
        if row_filter.is_some() { withhold_work_counts(result, quota) } else { result }
    }
}

/// The work and the memory of a query depend on the rows that are stored beside its matches.
fn withhold_work_counts(result: Result<BatchOutcome>, quota: &ReadQuota) -> Result<BatchOutcome> {
    match result {
        Ok(outcome) => Ok(BatchOutcome { statistics: QueryStatistics::default(), ..outcome }),
        Err(error) if quota.is_exceeded() => {
            Err(Error::new(error.code, "the query needs more memory than this node has for it: divide it"))
        }
        Err(error) => Err(error),
    }
}

struct Execution<'a> {
    service: &'a QueryService,
    namespace: Arc<Namespace>,
    batch: ReadBatch<'a>,
    row_filter: Option<&'a Arc<Filter>>,
    quota: &'a ReadQuota,
}

impl Execution<'_> {
    /// Returns whether the version of the last attempt was current or pinned when that began.
    async fn is_version_retained(&self) -> Result<bool> {
        match self.batch.version {
            ReadVersion::Current | ReadVersion::Recent { .. } => Ok(true),
            ReadVersion::Snapshot(OpenSnapshot { job_id, .. }) => {
                let head = self.service.version_cache.head_reader.confirm_head(&self.namespace).await?;
                Ok(head.find_job(*job_id).is_some())
            }
        }
    }

    /// Returns the version to start on, and its announcement if it is not committed yet. Without a read round, too little
    /// would overlap the confirmation.
    fn find_speculative_version(&self) -> (Option<Arc<LoadedVersion>>, Option<AnnouncedVersion>) {
        let needs_records = self.batch.requests.iter().any(ReadRequest::needs_records);
        if !needs_records || matches!(self.batch.version, ReadVersion::Snapshot(_)) {
            return (None, None);
        }
        match self.service.version_cache.find_announced_version(&self.namespace) {
            Some(announced) => (Some(announced.version.clone()), Some(announced)),
            None => (self.service.version_cache.get_loaded_version(&self.namespace), None),
        }
    }

    /// Returns a version that needs no confirmation. A missing namespace is always confirmed.
    fn find_recent_version(&self) -> Option<Arc<LoadedVersion>> {
        let ReadVersion::Recent { max_staleness } = self.batch.version else { return None };
        let version = self.service.version_cache.find_recent_version(&self.namespace, max_staleness)?;
        check_readable_namespace(&self.namespace.name, &version.head).is_ok().then_some(version)
    }

    /// Returns an empty state for the batch, and releases the charges of the previous one.
    fn create_state(&self) -> BatchState {
        self.quota.release_charges();
        let artifacts = Artifacts::new(&self.service.store, &self.namespace.name, Priority::Query);
        let mut state = BatchState::new(artifacts, self.batch.requests, self.quota);
        state.row_filter = self.row_filter.cloned();
        state
    }

    /// An attempt that has exceeded the quota with the records of two versions is repeated without the older one.
    async fn run_attempt(&self) -> Result<BatchOutcome> {
        let Self { namespace, batch, quota, .. } = self;
        if let Some(recent) = self.find_recent_version() {
            match self.read_recent_version(recent).await {
                // The staleness can exceed the grace period of the garbage collection.
                Err(error) if error.code == ErrorCode::VersionRetired => {}
                result => return result,
            }
        }
        let (mut known, mut announced) = self.find_speculative_version();
        loop {
            let mut state = self.create_state();
            let known_head = known.as_ref().map(|known| known.head.clone());
            let result = match batch.version {
                ReadVersion::Current | ReadVersion::Recent { .. } => {
                    let read = pin!(self.read_current_version(known.take(), announced.take(), &state));
                    drive_abandoned_rounds(read, |context| state.poll_abandoned_rounds(context)).await
                }
                ReadVersion::Snapshot(snapshot) => {
                    // The segments may never fit in memory. Concurrent stages would then always exceed the limit on cold bytes.
                    state.lookups.stage_lock = Some(Arc::default());
                    state.is_snapshot = true;
                    self.create_reader(snapshot.get_version(), &state)
                        .execute_batch(batch.requests, batch.cursors)
                        .await
                }
            };
            if result.is_ok()
                || !quota.is_exceeded()
                || known_head.is_none_or(|head| head.has_same_content(&namespace.get_newest_head()))
            {
                return result;
            }
        }
    }

    async fn read_recent_version(&self, version: Arc<LoadedVersion>) -> Result<BatchOutcome> {
        let state = self.create_state();
        let read =
            pin!(self.create_reader(&version, &state).execute_batch(self.batch.requests, self.batch.cursors));
        let outcome = drive_abandoned_rounds(read, |context| state.poll_abandoned_rounds(context)).await?;
        self.record_searches(&version, &state);
        Ok(outcome)
    }

    async fn read_current_version(
        &self,
        known: Option<Arc<LoadedVersion>>,
        announced: Option<AnnouncedVersion>,
        state: &BatchState,
    ) -> Result<BatchOutcome> {
        let Self { service, batch: ReadBatch { requests, cursors, .. }, .. } = self;
        let (confirmed, outcome) = match &known {
            Some(known) => {
                let reader = self.create_reader(known, state);
                let confirmation = pin!(async {
                    let confirmed = self.confirm_version(announced).await?;
                    reader.wait_for_traversals(requests, &confirmed).await;
                    Ok(confirmed)
                });
                speculate_read(confirmation, known, pin!(reader.execute_batch(requests, cursors))).await?
            }
            None => (self.confirm_version(None).await?, None),
        };
        let has_search = requests.iter().any(ReadRequest::is_search);
        let outcome = match outcome {
            Some(outcome) => BatchOutcome { version: confirmed.head.version, ..outcome },
            None => {
                metrics::counter!("pagevec_queries_brought_forward_total").increment(has_search.into());
                service
                    .environment
                    .count_event_if(has_search && known.is_some(), "search that began on other content");
                let is_other_index =
                    known.as_ref().is_some_and(|known| known.head.index != confirmed.head.index);
                service
                    .environment
                    .count_event_if(has_search && is_other_index, "search that began on another index");
                drop(known);
                self.create_reader(&confirmed, state).execute_batch(requests, cursors).await?
            }
        };
        self.record_searches(&confirmed, state);
        Ok(outcome)
    }

    /// Counts the reads of the searches toward a flush of the log.
    fn record_searches(&self, version: &LoadedVersion, state: &BatchState) {
        if self.batch.requests.iter().any(ReadRequest::is_search) {
            let (read_count, _) = state.count_search_reads();
            self.service.indexer_notifier.record_search(&self.namespace, &version.head, read_count as usize);
        }
    }

    async fn confirm_version(&self, announced: Option<AnnouncedVersion>) -> Result<Arc<LoadedVersion>> {
        let version_cache = &self.service.version_cache;
        let mut version = version_cache.confirm_version(&self.namespace).await?;
        if let Some(announced) = announced {
            let wait = version_cache.wait_for_announced_version(&self.namespace, announced, version);
            version = Box::pin(wait).await?;
        }
        check_readable_namespace(&self.namespace.name, &version.head)?;
        Ok(version)
    }

    fn create_reader<'a>(
        &'a self,
        version: &'a Arc<LoadedVersion>,
        state: &'a BatchState,
    ) -> VersionReader<'a> {
        VersionReader { service: self.service, namespace: &self.namespace, version, state }
    }
}
