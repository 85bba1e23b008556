//! Nearest-neighbor queries.
//!
//! The search starts on the version that the node already holds, while the head is being confirmed. If
//! the confirmed version has other content, the search is repeated on it once. That repetition reuses the
//! scans and the reads, so a new log entry costs a further read round only if it changes the read plan.

use std::pin::pin;
use std::sync::Arc;

use pagevec_error::Result;
use pagevec_index::{ScanFilter, Search, SearchOutput, SearchRequest, Strategy};
use pagevec_storage::Priority;
use tokio::sync::oneshot;

use super::backend::{Backend, ReadSet};
use super::quota::ReadQuota;
use super::service::{QueryService, collect_statistics};
use super::speculation::{drive_abandoned_rounds, speculate_read};
use crate::artifacts::Artifacts;
use crate::namespace::Namespace;
use crate::request::QueryOutcome;
use crate::versions::LoadedVersion;

/// Validates `request` against the schema of `snapshot`.
pub(super) fn conform_search(snapshot: &LoadedVersion, mut request: SearchRequest) -> Result<SearchRequest> {
    let schema = snapshot.get_schema();
    schema.check_query_vector(&request.vector)?;
    if let Some(filter) = &mut request.filter {
        schema.conform_filter(filter)?;
    }
    Ok(request)
}

/// Returns whether a search for `request` that has run on `known` can continue on `confirmed`: both give
/// the same search, and the log has only grown, as [`Search::run`] requires. A restore can shorten or replace it.
fn has_same_search(known: &LoadedVersion, confirmed: &LoadedVersion, request: &SearchRequest) -> bool {
    let patches = [known.log.get_patches(), confirmed.log.get_patches()];
    let is_rewritten = |filter| patches.iter().any(|patches| patches.affects_filter(filter));
    known.head.index == confirmed.head.index
        && known.head.schema == confirmed.head.schema
        && confirmed.head.log.starts_with(&known.head.log)
        && (Arc::ptr_eq(patches[0], patches[1]) || !request.filter.as_ref().is_some_and(is_rewritten))
}

/// Turns the stored attributes of the hits into those of `snapshot`.
pub(super) fn patch_hits(snapshot: &LoadedVersion, mut output: SearchOutput) -> SearchOutput {
    for hit in &mut output.hits {
        if let Some(attributes) = &mut hit.attributes {
            snapshot.log.get_patches().patch_attributes(&hit.id, attributes);
        }
    }
    output
}

impl QueryService {
    pub(super) async fn create_search(
        &self,
        snapshot: &LoadedVersion,
        request: SearchRequest,
        offset: usize,
    ) -> Result<Search> {
        self.create_conformed_search(snapshot, conform_search(snapshot, request)?, offset).await
    }

    /// The filter of `request` must be derived from a conformed one, and may exceed the size limits.
    pub(super) async fn create_conformed_search(
        &self,
        snapshot: &LoadedVersion,
        request: SearchRequest,
        offset: usize,
    ) -> Result<Search> {
        let filter = match request.filter.clone() {
            Some(filter) if snapshot.log.get_patches().affects_filter(&filter) && filter.is_costly() => {
                let log = snapshot.log.clone();
                Some(self.environment.compute_heavy(move || ScanFilter::new(filter, &log)).await?)
            }
            filter => filter.map(|filter| ScanFilter::new(filter, &snapshot.log)).transpose()?,
        };
        let (view, effort, boost) = (&snapshot.index.view, snapshot.get_effort(), snapshot.get_boost());
        Ok(Search::with_boost(view.clone(), request, effort, boost).with_filter(filter).with_offset(offset))
    }

    /// Finds the nearest rows in a version that includes every write acknowledged before this call, and omits the
    /// first `offset` of the `request.top_k` rows. Pages of one version are disjoint.
    pub async fn query_page(
        &self,
        name: &str,
        request: SearchRequest,
        offset: usize,
        quota: &ReadQuota,
    ) -> Result<QueryOutcome> {
        let namespace = self.namespaces.open(name)?;
        let attempt = |known| self.attempt_query(&namespace, known, &request, offset, quota);
        let search = pin!(self.run_speculative_read(&namespace, quota, attempt));
        if request.strategy == Strategy::LookAhead {
            self.admission.run_search(search).await
        } else {
            search.await
        }
    }

    async fn attempt_query(
        &self,
        namespace: &Arc<Namespace>,
        known: Option<Arc<LoadedVersion>>,
        request: &SearchRequest,
        offset: usize,
        quota: &ReadQuota,
    ) -> Result<QueryOutcome> {
        let reads =
            ReadSet::new(Artifacts::new(&self.store, &namespace.name, Priority::Query)).with_quota(quota);
        let search = pin!(self.search_confirmed_version(namespace, known, request, offset, &reads));
        let (snapshot, output) =
            drive_abandoned_rounds(search, |context| reads.poll_abandoned_rounds(context)).await?;
        let statistics = collect_statistics(&snapshot, &reads, output.read_rounds, output.scanned_code_count);
        self.indexer_notifier.record_search(namespace, &snapshot.head, statistics.store_reads as usize);
        Ok(QueryOutcome {
            version: snapshot.head.version,
            hits: patch_hits(&snapshot, output).hits,
            statistics,
        })
    }

    async fn search_confirmed_version(
        &self,
        namespace: &Arc<Namespace>,
        known: Option<Arc<LoadedVersion>>,
        request: &SearchRequest,
        offset: usize,
        reads: &ReadSet,
    ) -> Result<(Arc<LoadedVersion>, SearchOutput)> {
        let confirmation = self.confirm_readable_version(namespace);
        // A request that the known schema refuses may still be valid at the confirmed version.
        let mut speculation = match known {
            Some(known) => self.create_search(&known, request.clone(), offset).await.ok().zip(Some(known)),
            None => None,
        };
        let confirmed = match &mut speculation {
            None => confirmation.await?,
            Some((search, known)) => {
                let (traversal_guard, traversal_end) = oneshot::channel::<()>();
                let backend = self.create_backend(known, reads);
                let output = pin!(async {
                    search.traverse_runs(&known.log, &backend).await?;
                    drop(traversal_guard);
                    search.run(&known.log, &backend).await
                });
                // A traversal holds for any log, but is reused only once it is complete.
                let confirmation = pin!(async {
                    let confirmed = confirmation.await?;
                    if has_same_search(known, &confirmed, request) {
                        _ = traversal_end.await;
                    }
                    Result::<_>::Ok(confirmed)
                });
                match speculate_read(confirmation, known, output).await? {
                    (confirmed, Some(output)) => return Ok((confirmed, output)),
                    (confirmed, None) => confirmed,
                }
            }
        };
        metrics::counter!("pagevec_queries_brought_forward_total").increment(1);
        self.environment.count_event_if(speculation.is_some(), "search that began on other content");
        let mut search = match speculation {
            Some((search, known)) if has_same_search(&known, &confirmed, request) => search,
            _ => self.create_search(&confirmed, request.clone(), offset).await?,
        };
        let output = search.run(&confirmed.log, &self.create_backend(&confirmed, reads)).await?;
        Ok((confirmed, output))
    }

    /// Finds the nearest rows in exactly the version `snapshot`.
    pub async fn search_version(
        &self,
        snapshot: &LoadedVersion,
        request: SearchRequest,
        reads: &ReadSet,
    ) -> Result<SearchOutput> {
        let backend = self.create_backend(snapshot, reads);
        let mut search = self.create_search(snapshot, request, 0).await?;
        Ok(patch_hits(snapshot, search.run(&snapshot.log, &backend).await?))
    }

    pub(super) fn create_backend<'a>(
        &'a self,
        snapshot: &'a LoadedVersion,
        reads: &'a ReadSet,
    ) -> Backend<'a> {
        Backend::new(&self.segment_client, &snapshot.index.run_set, reads)
    }
}
