//! Evaluates the filters and conditions of a swap concurrently, at its base version.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use pagevec_error::Error;
use pagevec_index::{Filter, IdSet, Patch, RowId, SelectMode, WriteRequest};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::committer::Committer;
use super::delete_matcher::DeleteMatches;
use super::operation::Operation;
use super::target_resolver::{ResolvedTargets, WriteTargets};
use crate::namespace::Namespace;
use crate::state::Head;

const FILTER_CONCURRENCY: usize = 32;
/// After this time, a swap starts to evaluate no further filter.
const MAX_FILTER_START_DELAY: Duration = Duration::from_millis(500);

/// The rows that one operation changes.
#[derive(Default)]
pub struct Evaluation {
    pub delete_matches: DeleteMatches,
    /// Set if the write has a patch or a condition.
    pub targets: Option<WriteTargets>,
    /// See [`ResolvedTargets::max_patched_row_bytes`].
    pub max_patched_row_bytes: usize,
    pub stable_delete_matches: Option<StableMatches>,
    pub stable_patch_matches: Option<StableMatches>,
}

impl Evaluation {
    pub fn get_filter_patched_ids(&self) -> &[RowId] {
        self.targets.as_ref().map_or(&[], |targets| targets.filter_patched_ids.get_ids())
    }

    fn get_match_bytes(&self) -> usize {
        self.delete_matches.ids.get_memory_bytes()
            + self.get_filter_patched_ids().iter().map(RowId::get_memory_bytes).sum::<usize>()
    }
}

/// The rows of the base that match the *stable* conjuncts of a filter, whose results no patch of the swap changes.
pub struct StableMatches {
    pub ids: IdSet,
    /// The attributes that the swap patches.
    pub patched_names: Arc<BTreeSet<String>>,
}

pub fn is_stable(conjunct: &Filter, patched_names: &BTreeSet<String>) -> bool {
    conjunct.list_attribute_names().into_iter().all(|name| !patched_names.contains(name))
}

pub fn list_conjuncts(filter: &Filter) -> Vec<&Filter> {
    match filter {
        Filter::And(children) => children.iter().flat_map(list_conjuncts).collect(),
        other => vec![other],
    }
}

/// Why an operation has no effect in a swap. The first operation of a swap can only be refused.
pub enum Exclusion {
    Refused(Error),
    /// It needs a later swap.
    Deferred,
    /// A filter matches so many rows that the write must be the first of a swap.
    TooManyMatches,
}

impl From<Error> for Exclusion {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

/// Evaluates each of `operations` as if it alone followed `base`.
pub async fn evaluate_operations(
    committer: &Committer,
    namespace: &Namespace,
    base: &Arc<Head>,
    operations: &[Arc<Operation>],
) -> Vec<Result<Evaluation, Exclusion>> {
    let evaluator = Evaluator {
        committer,
        namespace,
        base,
        patched_names: list_patched_names(operations).into(),
        filter_permits: Semaphore::new(FILTER_CONCURRENCY),
        start_time: Instant::now(),
        match_bytes: AtomicUsize::new(0),
    };
    let mut evaluations = Vec::new();
    for (index, operation) in operations.iter().enumerate() {
        evaluations.push(evaluator.evaluate_operation(operation, index == 0));
    }
    join_all(evaluations).await
}

fn list_patched_names(operations: &[Arc<Operation>]) -> BTreeSet<String> {
    let patches =
        operations.iter().filter_map(|operation| operation.get_write()).flat_map(WriteRequest::list_patches);
    let names: BTreeSet<_> = patches.flat_map(Patch::list_changes).map(|(name, _)| name).collect();
    names.into_iter().map(str::to_owned).collect()
}

struct Evaluator<'a> {
    committer: &'a Committer,
    namespace: &'a Namespace,
    base: &'a Arc<Head>,
    patched_names: Arc<BTreeSet<String>>,
    filter_permits: Semaphore,
    start_time: Instant,
    /// The memory of the ids that the filters after the first operation have matched.
    match_bytes: AtomicUsize,
}

impl Evaluator<'_> {
    async fn evaluate_operation(
        &self,
        operation: &Operation,
        is_first: bool,
    ) -> Result<Evaluation, Exclusion> {
        let Some(write) = operation.get_write().filter(|write| write.has_filter() && !is_first) else {
            return self.find_changed_rows(operation, None).await;
        };
        let limits = &self.committer.limits;
        let _permit = self.filter_permits.acquire().await;
        if self.start_time.elapsed() > MAX_FILTER_START_DELAY
            || self.match_bytes.load(Ordering::Relaxed) >= limits.max_group_bytes
        {
            return Err(Exclusion::Deferred);
        }
        let mut evaluation = self.find_changed_rows(operation, Some(limits.max_shared_match_count)).await?;
        self.match_bytes.fetch_add(evaluation.get_match_bytes(), Ordering::Relaxed);
        if let Some(filter) = &write.delete_filter {
            evaluation.stable_delete_matches = self.match_stable_conjuncts(filter).await;
        }
        if let Some(filter_patch) = &write.filter_patch {
            evaluation.stable_patch_matches = self.match_stable_conjuncts(&filter_patch.filter).await;
        }
        Ok(evaluation)
    }

    /// Fails with [`Exclusion::TooManyMatches`] if a filter matches more than `max_shared_count` rows.
    async fn find_changed_rows(
        &self,
        operation: &Operation,
        max_shared_count: Option<usize>,
    ) -> Result<Evaluation, Exclusion> {
        let Committer { delete_matcher, target_resolver, .. } = self.committer;
        let delete_matches = delete_matcher
            .match_delete_filter(self.namespace, self.base, operation, max_shared_count)
            .await?;
        if max_shared_count.is_some() && delete_matches.count as usize > delete_matches.ids.len() {
            return Err(Exclusion::TooManyMatches);
        }
        let ResolvedTargets { targets, max_patched_row_bytes } = target_resolver
            .resolve_targets(self.namespace, self.base, operation, &delete_matches.ids, max_shared_count)
            .await?;
        if max_shared_count.is_some() && targets.as_ref().is_some_and(|targets| targets.has_remaining_rows) {
            return Err(Exclusion::TooManyMatches);
        }
        Ok(Evaluation { delete_matches, targets, max_patched_row_bytes, ..Evaluation::default() })
    }

    /// Returns `None` if all or none of the conjuncts of `filter` are stable, if the matches are too many, or after an
    /// error. That can only defer the write.
    async fn match_stable_conjuncts(&self, filter: &Filter) -> Option<StableMatches> {
        let (stable, unstable): (Vec<_>, Vec<_>) =
            list_conjuncts(filter).into_iter().partition(|conjunct| is_stable(conjunct, &self.patched_names));
        if stable.is_empty() || unstable.is_empty() {
            return None;
        }
        let resolver = &self.committer.target_resolver;
        let version = resolver.version_cache.load_version(self.namespace, self.base.clone()).await.ok()?;
        let filter = Filter::And(stable.into_iter().cloned().collect());
        let mode =
            SelectMode::Ids { limit: self.committer.limits.max_shared_match_count, uses_digests: false };
        let reply =
            resolver.query_service.select_rows(self.namespace, &version, Some(filter), mode).await.ok()?;
        if reply.count > reply.ids.len() as u64 {
            return None;
        }
        self.match_bytes.fetch_add(reply.ids.get_memory_bytes(), Ordering::Relaxed);
        Some(StableMatches {
            ids: IdSet::new(reply.ids.iter().collect()),
            patched_names: self.patched_names.clone(),
        })
    }
}
