//! The only serial step of maintenance: a job rebases its result on the current index and commits it.

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::ArtifactId;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_serving::{Control, IndexChange, IndexVersion};
use tokio::sync::{Mutex, MutexGuard, Semaphore, watch};
use tokio::time::Instant;
use tracing::Instrument;

use crate::publication::base::{Base, HistoryCursor, VersionPin};
use crate::publication::candidate::{CandidateBuilder, CandidateIndex, ResolvedEdit};
use crate::publication::trial::Trial;
use crate::scheduling::retry::retry_transient;
use crate::scheduling::run_locks::RunLocks;
use crate::scheduling::term::Term;
use crate::validation::ValidationSet;

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Trials beside that of the flush. Each makes every query node hold one more manifest.
const MAX_BACKGROUND_TRIAL_COUNT: usize = 4;
/// A job whose rebase has taken this long releases the lock for a flush.
const PREEMPTION_DELAY: Duration = Duration::from_millis(500);
/// Each preemption of a job doubles its delay up to this, so that frequent flushes cannot starve a slow rebase.
const MAX_PREEMPTION_DELAY: Duration = Duration::from_secs(8);

/// Identifies a job to the publisher.
#[derive(Clone, Copy)]
pub struct JobTicket {
    pub number: u32,
    pub start: Instant,
    pub is_flush: bool,
    /// The segments that its publication retires, as a fraction of the memory that the query nodes have for those.
    pub replaced_fraction: f64,
}

/// What belongs to the last published index.
struct PublishedState {
    manifest_id: Option<ArtifactId>,
    validation_set: Arc<ValidationSet>,
    cursor: Arc<HistoryCursor>,
}

enum SwapOutcome {
    Published,
    /// A flush has taken the lock.
    Preempted,
    /// See [`Trial::is_outdated`] and [`Trial::rebase_edit`].
    Outdated,
}

pub struct Publisher {
    term: Arc<Term>,
    /// A publication changes it while it holds `published`.
    locks: watch::Sender<RunLocks>,
    published: parking_lot::Mutex<PublishedState>,
    trial_permits: Semaphore,
    publication_mutex: Mutex<()>,
    /// All jobs but flushes take this first. Both mutexes are fair, so a flush waits for at most one publication.
    background_mutex: Mutex<()>,
    /// Held from the start of a commit until its publication is recorded.
    commit_mutex: Mutex<()>,
    is_flush_waiting: watch::Sender<bool>,
}

impl Publisher {
    pub fn new(term: Arc<Term>, locks: watch::Sender<RunLocks>, validation_set: ValidationSet) -> Self {
        let manifest_id = locks.borrow().get_manifest_id();
        let published =
            PublishedState { manifest_id, validation_set: validation_set.into(), cursor: Arc::default() };
        Self {
            term,
            locks,
            published: published.into(),
            trial_permits: Semaphore::new(MAX_BACKGROUND_TRIAL_COUNT),
            publication_mutex: Mutex::new(()),
            background_mutex: Mutex::new(()),
            commit_mutex: Mutex::new(()),
            is_flush_waiting: watch::Sender::new(false),
        }
    }

    pub fn get_validation_set(&self) -> Arc<ValidationSet> {
        self.published.lock().validation_set.clone()
    }

    /// Returns [`HistoryCursor::import_count`] if `manifest_id` is the last published manifest.
    pub fn find_import_count(&self, manifest_id: Option<ArtifactId>) -> Option<u32> {
        let published = self.published.lock();
        (published.manifest_id == manifest_id).then(|| published.cursor.import_count)
    }

    /// Returns whether a job other than a flush holds the lock or waits for it.
    pub fn is_background_job_publishing(&self) -> bool {
        self.background_mutex.try_lock().is_err()
    }

    /// Returns whether a further job other than a flush would have to wait before its trial.
    pub fn is_saturated(&self) -> bool {
        self.trial_permits.available_permits() == 0
    }

    /// Returns once the indexed rows keep their positions, until [`RunLocks::release_import_locks`].
    pub async fn freeze_runs(&self) {
        let guards = self.exclude_publications(false).await;
        self.locks.send_modify(RunLocks::freeze_runs);
        drop(guards);
        self.locks.subscribe().wait_for(|locks| !locks.is_compacting_frozen_runs()).await.ok();
    }

    /// Returns a version with the last published index.
    pub async fn pin_base(&self, ticket: JobTicket) -> Result<Base> {
        if let Some(loaded) = self.term.get_loaded_version()
            && let Ok(base) = self.create_base(ticket, loaded.to_index_version().into())
        {
            return Ok(base);
        }
        if let Ok(base) = self.create_base(ticket, self.term.confirm_version().await?) {
            return Ok(base);
        }
        let _guards = self.exclude_publications(ticket.is_flush).await;
        self.create_base(ticket, self.term.confirm_version().await?)
    }

    /// Measures the edit that `resolve_edit` returns for a version, and then publishes it. If other jobs publish
    /// first, `resolve_edit` is called again, last inside the lock. It should then process only what has changed
    /// since its previous call, and it can be cancelled.
    ///
    /// After `OutcomeUnknown` the term must end: only that keeps the compare-and-swap from being applied later.
    pub async fn publish_edit<'a, F: Future<Output = Result<ResolvedEdit<'a>>>>(
        &self,
        ticket: JobTicket,
        builder: &CandidateBuilder,
        resolve_edit: impl Fn(Base) -> F,
    ) -> Result<()> {
        // Concurrent trials still search the retired segments. Without memory for those, each search would load them.
        let max_count = MAX_BACKGROUND_TRIAL_COUNT as f64;
        let permit_count = (ticket.replaced_fraction * max_count).ceil().clamp(1.0, max_count) as u32;
        let _permit =
            if ticket.is_flush { None } else { Some(self.trial_permits.acquire_many(permit_count).await) };
        let environment = self.term.catalog.store.get_environment();
        let mut preemption_delay = PREEMPTION_DELAY;
        let record_error = |error: &Error| self.term.get_read_failures().record_error(error);
        loop {
            let run_trial = || async {
                // An edit of the index that is being replaced would have to be resolved again.
                drop(self.commit_mutex.lock().await);
                let base = self.pin_base(ticket).await?;
                let trial = Box::pin(Trial::measure_edit(builder, &base, resolve_edit(base.clone()).await?));
                trial.await.inspect_err(record_error)
            };
            let trial = retry_transient(environment, RETRY_DELAY, run_trial).await?;
            let (trial, resolve_edit) = (&trial, &resolve_edit);
            let publish_trial = |preemption_delay| async move {
                if self.published.lock().manifest_id != trial.base_manifest_id {
                    resolve_edit(self.pin_base(ticket).await?).await?;
                }
                let _guards = self.exclude_publications(ticket.is_flush).await;
                let span = tracing::debug_span!("publication_lock");
                Box::pin(self.swap_index(ticket, trial, resolve_edit, preemption_delay))
                    .instrument(span)
                    .await
                    .inspect_err(record_error)
            };
            loop {
                match retry_transient(environment, RETRY_DELAY, || publish_trial(preemption_delay)).await? {
                    SwapOutcome::Published => return Ok(()),
                    SwapOutcome::Preempted => environment.count_event_if(true, "preempted publication"),
                    SwapOutcome::Outdated => break environment.count_event_if(true, "repeated trial"),
                }
                preemption_delay = MAX_PREEMPTION_DELAY.min(2 * preemption_delay);
            }
        }
    }

    /// All work inside the lock.
    async fn swap_index<'a, F: Future<Output = Result<ResolvedEdit<'a>>>>(
        &self,
        ticket: JobTicket,
        trial: &Trial<'_>,
        resolve_edit: impl Fn(Base) -> F,
        preemption_delay: Duration,
    ) -> Result<SwapOutcome> {
        let serial_start = Instant::now();
        let base = self.create_base(ticket, self.term.confirm_version().await?)?;
        if trial.is_outdated(&base) {
            return Ok(SwapOutcome::Outdated);
        }
        let rebase_edit = async { trial.rebase_edit(&base, resolve_edit(base.clone()).await?).await };
        // The work of an import grows with the writes since its last attempt, so only delaying those guarantees its end.
        let is_preemptible = !trial.is_import || preemption_delay < MAX_PREEMPTION_DELAY;
        let candidate = match trial.take_candidate(&base) {
            None => tokio::select! {
                biased;
                candidate = rebase_edit => candidate?,
                () = self.wait_for_preemption(preemption_delay), if is_preemptible => return Ok(SwapOutcome::Preempted),
            },
            candidate => candidate,
        };
        let Some(candidate) = candidate else { return Ok(SwapOutcome::Outdated) };
        self.term.catalog.version_cache.set_candidate(&self.term.namespace, candidate.index.clone());
        let _commit_guard = self.commit_mutex.lock().await;
        let version = self.commit_change(&candidate.change).await?;
        let publication = candidate.change.publication;
        self.record_publication(ticket.number, candidate);
        let [warm_ms, ground_truth_ms, recall_check_ms] =
            trial.phase_durations.map(|duration| duration.as_millis());
        tracing::info!(
            namespace = %self.term.namespace.name, version, kind = ?publication.kind, recall = publication.recall,
            effort = publication.effort, run_count = publication.run_count, row_count = publication.row_count,
            total_ms = ticket.start.elapsed().as_millis(), serial_ms = serial_start.elapsed().as_millis(),
            warm_ms, ground_truth_ms, recall_check_ms, "published an index"
        );
        Ok(SwapOutcome::Published)
    }

    async fn wait_for_preemption(&self, delay: Duration) {
        tokio::time::sleep(delay).await;
        self.is_flush_waiting.subscribe().wait_for(|&is_waiting| is_waiting).await.ok();
    }

    async fn exclude_publications(&self, is_flush: bool) -> (MutexGuard<'_, ()>, Option<MutexGuard<'_, ()>>) {
        let background_guard = if is_flush { None } else { Some(self.background_mutex.lock().await) };
        self.is_flush_waiting.send_modify(|is_waiting| *is_waiting |= is_flush);
        let guard = self.publication_mutex.lock().await;
        self.is_flush_waiting.send_modify(|is_waiting| *is_waiting &= !is_flush);
        (guard, background_guard)
    }

    /// Fails unless `snapshot` has the index that was recorded last.
    fn create_base(&self, ticket: JobTicket, snapshot: Arc<IndexVersion>) -> Result<Base> {
        let published = self.published.lock();
        if snapshot.index.manifest_id != published.manifest_id {
            let message = format!(
                "version {} has a manifest whose publication was not confirmed",
                snapshot.head.version
            );
            return Err(Error::new(ErrorCode::OutcomeUnknown, message));
        }
        let pin = Arc::new(VersionPin(snapshot.clone()));
        self.locks.send_modify(|locks| locks.register_pin(&pin));
        Ok(Base {
            snapshot,
            pin,
            validation_set: published.validation_set.clone(),
            cursor: published.cursor.clone(),
            late_delete_count: self.locks.borrow().get_late_deletes(ticket.number).len(),
        })
    }

    /// Returns the version that published `change`. An attempt with an unknown outcome is repeated until one
    /// is applied. At most one can be, since each requires the same base manifest.
    async fn commit_change(&self, change: &IndexChange) -> Result<u64> {
        let commit = || self.term.commit_control(Control::Publish(change.clone().into()));
        let mut error = match commit().await {
            Err(error) if error.code == ErrorCode::OutcomeUnknown => error,
            // New delete filters match more imported rows than one version may delete. The next base has them.
            Err(error) if error.code == ErrorCode::InvalidInput && change.import_id.is_some() => {
                return Err(Error::new(ErrorCode::VersionRetired, error.message));
            }
            result => return result,
        };
        self.term.catalog.store.get_environment().count_event_if(true, "undecided publication");
        loop {
            tokio::time::sleep(RETRY_DELAY).await;
            match self.term.confirm_head().await {
                Ok(head) if head.get_manifest_id() == Some(change.index.manifest_id) => {
                    return Ok(head.publications.back().map_or(head.version, |last| last.version));
                }
                // These last until a flush or for this base, and the caller holds the lock.
                Ok(_) if matches!(error.code, ErrorCode::WriteBacklog | ErrorCode::VersionRetired) => {
                    return Err(Error::new(ErrorCode::OutcomeUnknown, error.message));
                }
                Ok(_) if error.is_transient() || error.code == ErrorCode::OutcomeUnknown => {}
                Err(read_error) if read_error.is_transient() => {}
                _ => return Err(Error::new(ErrorCode::OutcomeUnknown, error.message)),
            }
            match commit().await {
                Ok(version) => return Ok(version),
                Err(next_error) => error = next_error,
            }
        }
    }

    fn record_publication(&self, job_number: u32, candidate: CandidateIndex) {
        let CandidateIndex { change, index, validation_set, deleted_rows, patches } = candidate;
        metrics::counter!("pagevec_publications_total").increment(1);
        self.term.catalog.version_cache.spawn_refresh(&self.term.namespace);
        let mut published = self.published.lock();
        self.locks.send_modify(|locks| {
            let added_ids = index.manifest.runs[change.first_added_run_index..].iter().map(|run| run.id);
            locks.record_publication(
                job_number,
                change.index.manifest_id,
                added_ids,
                deleted_rows.list_rows(),
            );
            locks.record_patches(&patches);
        });
        let cursor =
            published.cursor.append_publication(deleted_rows.list_id_hashes(), change.import_id.is_some());
        *published = PublishedState { manifest_id: index.manifest_id, validation_set, cursor };
    }
}
