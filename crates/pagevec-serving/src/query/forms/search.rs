//! The nearest rows.
//!
//! A search that is repeated on a newer version reuses its scans and its reads, so a new log entry costs a further read
//! round only if it changes the read plan.

use std::sync::Arc;

use pagevec_error::Result;
use pagevec_index::{ScanFilter, Search, SearchOutput, SearchRequest};
use tokio::sync::Mutex;

use super::{Page, ReadOutput};
use crate::query::shared_round::RoundTicket;
use crate::query::version_reader::VersionReader;
use crate::query::{Backend, QueryService, ReadSet};
use crate::request::ReadRequest;
use crate::versions::LoadedVersion;

/// What a search keeps for its repetition on a newer version.
pub struct SearchState {
    pub reads: ReadSet,
    /// With the version for which it was created.
    search: Mutex<Option<(Search, Arc<LoadedVersion>)>>,
    /// Held until the traversal of the runs has ended.
    traversal_lock: Mutex<()>,
}

impl SearchState {
    pub fn new(reads: ReadSet) -> Self {
        Self { reads, search: Mutex::default(), traversal_lock: Mutex::default() }
    }
}

impl VersionReader<'_> {
    /// Omits the first `page.offset` of the `request.top_k` rows. Pages of one version are disjoint.
    pub(super) async fn execute_search(
        self,
        request_index: usize,
        request: &SearchRequest,
        page: Page<'_>,
        ticket: Option<RoundTicket>,
    ) -> Result<ReadOutput> {
        let Self { service, version, .. } = self;
        let state = self.state.open_search((request_index, None));
        let _membership = state.reads.join_round(ticket);
        let traversal_guard = state.traversal_lock.lock().await;
        let mut retained = state.search.lock().await;
        let (search, _) = match retained.take().filter(|(_, known)| has_same_search(known, version, request))
        {
            Some(earlier) => retained.insert(earlier),
            None => {
                let mut request = conform_search(version, request.clone())?;
                request.filter = page.restrict_filter(request.filter);
                self.charge_rewrite(&request)?;
                let search = service.create_conformed_search(version, request, page.offset).await?;
                retained.insert((search, version.clone()))
            }
        };
        let mut backend = service.create_backend(version, search, &state.reads);
        search.traverse_runs(&version.log, &backend).await?;
        drop(traversal_guard);
        let output = run_search(search, version, &backend).await?;
        // The next large search of the batch takes over the memory of the candidates.
        if self.state.shares_rounds && backend.has_large_candidate_set() {
            *retained = None;
        }
        let continuation = page.continue_search(output.hits.iter().map(|hit| (&hit.id, &[][..])));
        Ok(ReadOutput { continuation, ..output.into() })
    }

    /// Charges the sets of ids that a search for `request` holds if its filter tests a patched attribute.
    pub(super) fn charge_rewrite(self, request: &SearchRequest) -> Result<()> {
        let patches = self.version.log.get_patches();
        let byte_count = request.filter.as_ref().map_or(0, |filter| patches.estimate_rewrite_bytes(filter));
        if byte_count == 0 { Ok(()) } else { self.state.lookups.quota.charge_bytes(byte_count) }
    }

    /// Waits for the running traversals that the searches among `requests` can reuse on `confirmed`. A traversal holds
    /// for any log, but only once it is complete.
    pub async fn wait_for_traversals(self, requests: &[ReadRequest], confirmed: &LoadedVersion) {
        for (index, request) in requests.iter().enumerate() {
            if let ReadRequest::Search { request, group_limit: None, .. } = request
                && has_same_search(self.version, confirmed, request)
            {
                drop(self.state.open_search((index, None)).traversal_lock.lock().await);
            }
        }
    }
}

/// Validates `request` against the schema of `version`.
pub(super) fn conform_search(version: &LoadedVersion, mut request: SearchRequest) -> Result<SearchRequest> {
    let schema = version.get_schema();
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

/// Runs `search`, and returns its hits with their current attributes.
pub(super) async fn run_search(
    search: &mut Search,
    version: &LoadedVersion,
    backend: &Backend<'_>,
) -> Result<SearchOutput> {
    let mut output = search.run(&version.log, backend).await?;
    apply_patches(&mut output, version, backend).await?;
    Ok(output)
}

/// Turns the stored attributes of the hits into those of `version`.
pub(super) async fn apply_patches(
    output: &mut SearchOutput,
    version: &LoadedVersion,
    backend: &Backend<'_>,
) -> Result<()> {
    if output.hits.iter().any(|hit| hit.attributes.is_some()) {
        for (index, patch) in
            backend.segments.find_overlay_patches(&version.index.run_set, &output.locations).await?
        {
            backend.reads.quota.charge_bytes(patch.get_memory_bytes())?;
            output.hits[index].attributes.iter_mut().for_each(|attributes| patch.apply_to(attributes));
        }
    }
    for hit in &mut output.hits {
        if let Some(attributes) = &mut hit.attributes {
            version.log.get_patches().patch_attributes(&hit.id, attributes);
        }
    }
    Ok(())
}

impl QueryService {
    /// The filter of `request` must be derived from a conformed one, and may exceed the size limits.
    pub(super) async fn create_conformed_search(
        &self,
        version: &LoadedVersion,
        request: SearchRequest,
        offset: usize,
    ) -> Result<Search> {
        version.check_filter_indexes(request.filter.as_ref())?;
        let filter = match request.filter.clone() {
            Some(filter)
                if version.log.get_patches().affects_filter(&filter)
                    && version.log.get_patches().is_rewrite_costly(&filter) =>
            {
                let log = version.log.clone();
                Some(self.environment.compute_heavy(move || ScanFilter::new(filter, &log)).await?)
            }
            filter => filter.map(|filter| ScanFilter::new(filter, &version.log)).transpose()?,
        };
        let view = version.index.open_view(&version.select_runs(request.filter.as_ref()));
        Ok(Search::with_boost(view, request, version.get_effort(), version.get_boost())
            .with_filter(filter)
            .with_offset(offset))
    }

    /// Finds the nearest rows in exactly `version`.
    pub async fn search_version(
        &self,
        version: &LoadedVersion,
        request: SearchRequest,
        reads: &ReadSet,
    ) -> Result<SearchOutput> {
        let mut search = self.create_conformed_search(version, conform_search(version, request)?, 0).await?;
        let backend = self.create_backend(version, &search, reads);
        run_search(&mut search, version, &backend).await
    }

    pub(super) fn create_backend<'a>(
        &'a self,
        version: &'a LoadedVersion,
        search: &Search,
        reads: &'a ReadSet,
    ) -> Backend<'a> {
        Backend::new(&self.segment_client, &version.index.run_set, search, reads)
    }
}
