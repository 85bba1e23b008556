//! The timeout and the restarts, which client reads share with the node's own.

use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::Cluster;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_storage::{Environment, Store, StoreError, retry_on_corruption};
use tokio::time::timeout_at;

use super::admission::{Admission, QueryPermit};
use super::backend::ReadSet;
use super::deadline::{compute_deadline, set_query_deadline};
use crate::indexer_notifier::IndexerNotifier;
use crate::memory_pool::MemoryPool;
use crate::namespace::NamespaceRegistry;
use crate::query_costs::CostLedger;
use crate::request::QueryStatistics;
use crate::scope::Scope;
use crate::segments::SegmentClient;
use crate::versions::{LoadedVersion, VersionCache};
use crate::{ReadBatch, ReadRequest, ReadVersion};

/// The times that a query starts again because an object of its version was collected.
const MAX_RESTART_COUNT: usize = 3;

/// Coordinates searches, lookups and counts.
pub struct QueryService {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) store: Store,
    pub(crate) environment: Environment,
    pub(crate) namespaces: Arc<NamespaceRegistry>,
    pub(crate) indexer_notifier: Arc<IndexerNotifier>,
    pub(crate) version_cache: Arc<VersionCache>,
    pub segment_client: Arc<SegmentClient>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) cost_ledger: Arc<CostLedger>,
    pub(crate) memory_pool: Arc<MemoryPool>,
    pub(crate) timeout: Duration,
    pub(crate) min_excess_group_row_count: usize,
}

impl QueryService {
    /// Returns the time after which a read fails.
    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Admits one query, or refuses it because the node or the store is overloaded. An outage of the store refuses it
    /// only in [`QueryPermit::check_store_access`].
    pub fn admit_query(&self, scope: &Scope) -> Result<QueryPermit> {
        let store_outage = match self.store.check_admission() {
            Err(error @ StoreError::Unavailable { .. }) => Some(error.into()),
            result => result.map(|()| None)?,
        };
        if self.store.has_timed_out_reads() {
            self.admission.record_read_timeout();
        }
        let mut permit = self.admission.admit_query(&self.cluster, scope.compute_tenant_id())?;
        permit.store_outage = store_outage;
        Ok(permit)
    }

    /// Fails if `permit` was issued during an outage of the store, and `batch` needs a version check or its records.
    pub fn check_store_access(
        &self,
        scope: &Scope,
        batch: &ReadBatch<'_>,
        permit: &QueryPermit,
    ) -> Result<()> {
        let Err(error) = permit.check_store_access() else { return Ok(()) };
        let ReadVersion::Recent { max_staleness } = batch.version else { return Err(error) };
        let has_records =
            self.store.get_mirror().is_some() || !batch.requests.iter().any(ReadRequest::needs_records);
        let version = self.find_recent_version(scope, max_staleness)?;
        if has_records && version.is_some() { Ok(()) } else { Err(error) }
    }

    /// Returns the version that a query with `max_staleness` reads, if that needs no version check.
    pub fn find_recent_version(
        &self,
        scope: &Scope,
        max_staleness: Duration,
    ) -> Result<Option<Arc<LoadedVersion>>> {
        Ok(self
            .version_cache
            .find_recent_version(&self.namespaces.open(scope.get_namespace())?, max_staleness))
    }

    /// Runs a read within the query timeout. It starts again on the current version if it meets corrupt
    /// bytes or a collected object, so it never combines two versions.
    pub async fn run_read<T, F>(&self, attempt: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.run_retained_read(attempt, || ready(Ok(false))).await
    }

    /// Like [`Self::run_read`]. If the last attempt misses the same object as an earlier one, `is_retained` says whether
    /// its version was current or pinned when it began. That object is then lost, which is a permanent error.
    pub(crate) async fn run_retained_read<T, F, R>(
        &self,
        attempt: impl Fn() -> F,
        is_retained: impl Fn() -> R,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
        R: Future<Output = Result<bool>>,
    {
        let read = async {
            let mut errors = Vec::new();
            loop {
                match retry_on_corruption(Error::is_corrupt, &attempt).await {
                    Err(error)
                        if error.code == ErrorCode::VersionRetired && errors.len() < MAX_RESTART_COUNT =>
                    {
                        metrics::counter!("pagevec_query_restarts_total").increment(1);
                        errors.push(error);
                    }
                    Err(error)
                        if error.code == ErrorCode::VersionRetired
                            && errors.contains(&error)
                            && is_retained().await? =>
                    {
                        let message =
                            format!("the version of the read is retained, but {error}: restore that object");
                        return Err(Error::new(ErrorCode::CorruptData, message));
                    }
                    result => return result,
                }
            }
        };
        self.run_with_deadline(pin!(read)).await
    }

    /// Runs `request` within the query timeout. The reads and the waits inside it share that one deadline.
    pub async fn run_with_deadline<T, E: From<Error>>(
        &self,
        request: impl Future<Output = Result<T, E>> + Unpin,
    ) -> Result<T, E> {
        let timeout = self.timeout;
        let deadline = compute_deadline(timeout);
        timeout_at(deadline, set_query_deadline(deadline, request)).await.unwrap_or_else(|_| {
            let message = format!("the query did not finish within {timeout:?}");
            Err(Error::new(ErrorCode::DeadlineExceeded, message).into())
        })
    }
}

pub fn collect_statistics(
    version: &LoadedVersion,
    reads: &ReadSet,
    read_rounds: u32,
    scanned_code_count: u64,
) -> QueryStatistics {
    let (store_reads, store_read_bytes) = reads.count_reads();
    QueryStatistics {
        store_reads,
        store_read_bytes,
        read_rounds,
        scanned_code_count,
        unindexed_row_count: version.log.get_live_row_count(),
        approximate_row_count: version.get_approximate_row_count(),
    }
}
