//! Committing a version: a swap of the copy, and then of the head. See `pagevec_catalog::HeadPair`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pagevec_catalog::{HeadCopy, Receipts, StoredMarker, find_artifact_version, format_part_key};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_storage::{Priority, StoreError, SwapError};

use super::ambiguity::observe_committed_head;
use super::reader::HeadReader;
use crate::namespace::Namespace;
use crate::state::{Head, HeadContent, HeadPair, JobKind, StoredHead};

/// An attempt to write a proposed head, which may have been published or may be later. Only the receipts of a newer
/// head tell.
pub(crate) struct SwapFailure {
    pub error: Error,
    /// Whether the store will refuse every attempt until its settings or permissions change.
    pub is_permanent: bool,
}

impl From<SwapError> for SwapFailure {
    /// A refusal can be that of a gateway's repetition, while its first request is applied or still in transit.
    fn from(SwapError { cause, .. }: SwapError) -> Self {
        Self { is_permanent: matches!(cause, StoreError::Configuration { .. }), error: cause.into() }
    }
}

impl From<Error> for SwapFailure {
    fn from(error: Error) -> Self {
        Self { error, is_permanent: false }
    }
}

/// Whether a listing by this node has ruled out an earlier rollback of both the head and its copy.
#[derive(Default)]
struct RollbackCheck(AtomicBool);

/// Returns whether `head` has a client's change to `base`.
pub(super) fn needs_marker_update(base: &Head, head: &Head) -> bool {
    let [base_jobs, jobs] = [base, head].map(|head| {
        head.jobs
            .iter()
            .map(|job| &job.kind)
            .filter(|kind| !matches!(kind, JobKind::Maintenance { .. } | JobKind::LogUpload { .. }))
    });
    base.version > 0
        && (!head.list_new_log_entries().is_empty()
            || base.schema != head.schema
            || base.updated_at_ms != head.updated_at_ms
            || base.purge.requested_version != head.purge.requested_version
            || base_jobs.ne(jobs))
}

impl HeadReader {
    /// Returns the marker if both objects still hold `base`, and the marker has no later version. For version 0 and for this
    /// node's first commit, no artifact may prove one either.
    /// The swap of the copy cannot notice a lost head, nor on MinIO a deleted copy, and would commit a write that
    /// must be refused.
    pub(crate) async fn verify_base(
        &self,
        namespace: &Namespace,
        base: &Head,
    ) -> Result<Option<StoredMarker>> {
        let check_artifacts = async {
            let is_checked = &namespace.get_state::<RollbackCheck>().0;
            if base.version > 0 && is_checked.load(Ordering::SeqCst) {
                let marker = self.observe_marker(namespace).await?;
                return Ok((marker.get_version() <= base.version).then_some(marker));
            }
            let artifact_version = find_artifact_version(&self.store, &namespace.name, base.version).await?;
            let marker = StoredMarker::read(&self.store, &namespace.name).await?;
            let proven_version = artifact_version.max(marker.get_version());
            namespace.observe_published_version(proven_version);
            is_checked.store(true, Ordering::SeqCst);
            Ok((proven_version == base.version).then_some(marker))
        };
        let check_pair = async {
            if base.version == 0 {
                // No head can show that another fleet has been promoted.
                return self.cluster.confirm_promotion_number().await.map(|_| true);
            }
            let pair = match HeadPair::read(&self.store, &namespace.name, Priority::Head).await {
                Err(error) if error.is_corrupt() => return Ok(false),
                result => result?,
            };
            Ok(pair.is_synchronized() && pair.stored.head.is_same_swap(base) && self.is_fenced(base))
        };
        let (marker, is_current) = futures::try_join!(check_artifacts, check_pair)?;
        Ok(marker.filter(|_| is_current))
    }

    /// Deletes the object that the committer has stored for `proposed`, in the background. No version may reference it.
    /// An uploaded log object remains, because another swap can still commit it.
    pub(crate) fn discard_log_object(&self, namespace: &Namespace, proposed: &Head) {
        let Some(id) = proposed.find_commit_artifact_id() else { return };
        let (store, key) = (self.store.clone(), format_part_key(&namespace.name, id, 0));
        self.cluster.spawn(async move {
            if let Err(error) = store.delete_own_upload(key).await {
                tracing::warn!(%error, "cannot delete an unreferenced log object");
            }
        });
    }

    /// Tries once to replace `base` with its successor `head`. `Ok(None)` means that `head` is never published.
    /// `marker` is the result of [`Self::verify_base`].
    pub(crate) async fn swap_head(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        base: &StoredHead,
        marker: &StoredMarker,
        mut head: Head,
        receipts: Receipts,
    ) -> Result<Option<StoredHead>, SwapFailure> {
        let Ok(promotion_number) = self.cluster.get_promotion_number() else {
            self.discard_log_object(namespace, &head);
            return Ok(None);
        };
        head.set_promotion_number(promotion_number);
        let proposal = base.propose_successor(&self.store, head, receipts);
        let announcement = self.announce_swap(namespace, &base.head, &proposal.0).await;
        let result = self.commit_proposal(namespace, base, &proposal).await;
        if let Some(announcement) = announcement.filter(|_| matches!(result, Ok(Some(_)))) {
            announcement.report_commit();
        }
        // A node that was paused through a purge has just stored its rows again. The proof shows that neither the
        // head nor a pin references a log object of that version, and no listing is due that would find it.
        let newest_head = namespace.get_newest_head();
        let erased_version = newest_head.purge.proof.erased_through_version;
        // The indexers of the active fleet are not told of the objects of a superseded one.
        let is_superseded =
            newest_head.promotion_number > proposal.0.promotion_number && matches!(result, Ok(None));
        if is_superseded || (proposal.0.version <= erased_version && !matches!(result, Ok(Some(_)))) {
            self.discard_log_object(namespace, &proposal.0);
        }
        let Some(pair) = result? else { return Ok(None) };
        namespace.observe_published_version(proposal.0.version);
        let update_marker = async {
            if needs_marker_update(&base.head, &proposal.0)
                && let Err(error) =
                    marker.raise_version(&self.store, &namespace.name, proposal.0.version).await
            {
                tracing::warn!(%error, namespace = %namespace.name, "cannot store the version in the marker");
            }
        };
        // No fence can precede a creation, so only the record can stop the next commit.
        let check_promotion = async {
            if base.head.version == 0
                && let Err(error) = self.cluster.refresh_promotion().await
            {
                tracing::warn!(%error, "cannot read the promotion record");
            }
        };
        let synchronization = pair.synchronize_objects(&self.store, &namespace.name);
        match futures::join!(synchronization, update_marker, check_promotion).0 {
            Ok(Some(pair)) => Ok(Some(pair.get_swap_base().expect("both objects hold the proposal"))),
            // Another request has completed the commit, or the head has been lost.
            Ok(None) => match self.read_stored_head(namespace).await? {
                current if current.head.is_same_swap(&proposal.0) => Ok(Some(StoredHead::clone(&current))),
                _ => Err(create_replacement_failure(namespace, base)),
            },
            Err(error) => Err(error.into()),
        }
    }

    /// Swaps the object that decides the next version. Returns the pair with `proposal` in that object.
    async fn commit_proposal(
        &self,
        namespace: &Namespace,
        base: &StoredHead,
        proposal: &HeadContent,
    ) -> Result<Option<HeadPair>, SwapFailure> {
        let (store, name, is_creation) = (&self.store, &*namespace.name, base.head.version == 0);
        let mut pair = base.clone().into_pair();
        let outcome = match is_creation {
            true => {
                base.swap(store, name, proposal).await.map(|stored| stored.map(|stored| pair.stored = stored))
            }
            false => {
                base.swap_copy(store, name, proposal).await.map(|copy| copy.map(|copy| pair.copy = copy))
            }
        };
        let refusal = match outcome {
            Ok(Some(())) => return Ok(Some(pair)),
            Err(error) if error.may_take_effect => return Err(error.into()),
            outcome => outcome.err(),
        };
        // A gateway can have repeated an applied request, and relayed the conflict or the refusal of the repetition.
        let read_result = match is_creation {
            true => StoredHead::read(store, name, Priority::Head).await.map(|stored| pair.stored = stored),
            false => HeadCopy::read(store, name, Priority::Head).await.map(|copy| pair.copy = copy),
        };
        let (current, proposed) =
            (if is_creation { &pair.stored.head } else { &pair.copy.head }, &proposal.0);
        if current.is_same_swap(proposed) {
            return Ok(Some(pair));
        }
        refusal.map_or(Ok(()), Err)?;
        read_result.map_err(Error::from)?;
        if current.commits_in_copy && current.recovered_version.is_none() {
            observe_committed_head(namespace, current.clone());
        }
        let is_rejected = current.version == proposed.version
            || (current.version == proposed.version + 1 && !current.is_successor_of(proposed));
        is_rejected.then_some(None).ok_or_else(|| create_replacement_failure(namespace, base))
    }
}

fn create_replacement_failure(namespace: &Namespace, base: &StoredHead) -> SwapFailure {
    let message =
        format!("another node replaced version {} of namespace {:?}", base.head.version, namespace.name);
    Error::new(ErrorCode::Overloaded, message).into()
}
