//! Replacing a head and its copy in one round of requests. See `journal/head-loss.md`.

use std::sync::Arc;

use pagevec_catalog::{Receipts, format_part_key, get_epoch};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_storage::{StoreError, SwapError};

use super::copy::HeadCopyState;
use super::reader::HeadReader;
use crate::namespace::Namespace;
use crate::state::{Head, HeadContent, StoredHead};

/// A failed attempt to write a proposed head.
pub(crate) struct SwapFailure {
    pub error: Error,
    /// Whether the proposal may have been published, or may be later. Only the receipts of a newer head tell.
    pub may_take_effect: bool,
    /// Whether the store will refuse every attempt until its settings or permissions change.
    pub is_permanent: bool,
}

impl From<SwapError> for SwapFailure {
    fn from(SwapError { cause, may_take_effect }: SwapError) -> Self {
        let is_permanent = matches!(cause, StoreError::Configuration { .. });
        Self { error: cause.into(), may_take_effect, is_permanent }
    }
}

impl From<Error> for SwapFailure {
    fn from(error: Error) -> Self {
        Self { error, may_take_effect: true, is_permanent: false }
    }
}

impl HeadReader {
    /// Tries once to replace `base` with its successor `head`. `Ok(None)` means that `head` is never published.
    pub(crate) async fn swap_head(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        base: &StoredHead,
        head: Head,
        receipts: Receipts,
    ) -> Result<Option<StoredHead>, SwapFailure> {
        let proposal = base.propose_successor(&self.copier.store, head, receipts);
        let result = self.swap_proposal(namespace, base, &proposal).await;
        // A node that was paused through a purge has just stored its rows again. The proof shows that neither the
        // head nor a pin references a log object of that version, and no listing is due that would find it.
        let erased_version = namespace.get_newest_head().purge.proof.erased_through_version;
        if let Some(entry) = proposal.0.log.last()
            && get_epoch(entry.id) == proposal.0.version
            && proposal.0.version <= erased_version
            && !matches!(result, Ok(Some(_)))
        {
            let (store, key) = (self.copier.store.clone(), format_part_key(&namespace.name, entry.id, 0));
            self.copier.cluster.spawn(async move {
                if let Err(error) = store.delete(vec![key]).await {
                    tracing::warn!(%error, "cannot delete a log object that was stored after a purge");
                }
            });
        }
        result
    }

    async fn swap_proposal(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        base: &StoredHead,
        proposal: &HeadContent,
    ) -> Result<Option<StoredHead>, SwapFailure> {
        let (mut outcome, copy) = self.copier.swap_and_copy(namespace, base, proposal).await;
        if let Err(failure) = &mut outcome {
            // Any node that reads the proposal in the copy can publish it.
            failure.may_take_effect |= !matches!(copy, Ok(None));
            // A gateway can have repeated an applied request on a route that refuses it.
            if !failure.may_take_effect {
                let current = self.read_stored_head(namespace).await;
                failure.may_take_effect =
                    !current.is_ok_and(|current| current.head.version == base.head.version);
            }
        }
        if let Some(stored) = outcome? {
            return Ok(Some(stored));
        }
        // The conflict can be with the proposal itself: a gateway has repeated the request, or another node has
        // rolled the copy forward. A recovery would also publish that copy.
        let (copy, proposed) = (copy?, &proposal.0);
        let is_rejected = match self.read_stored_head(namespace).await {
            Ok(current)
                if (current.head.version, current.head.swap_id) == (proposed.version, proposed.swap_id) =>
            {
                return Ok(Some(StoredHead::clone(&current)));
            }
            Ok(current) => {
                let Head { version, base_swap_id, .. } = *current.head;
                if copy.is_some() {
                    self.copier.make_recoverable(namespace, version).await?;
                }
                version == proposed.version
                    || (version == proposed.version + 1 && base_swap_id != proposed.swap_id)
            }
            Err(error) if matches!(error.code, ErrorCode::HeadLost | ErrorCode::CorruptData) => match copy {
                Some(copy) => self.copier.withdraw_proposal(namespace, copy, base).await?,
                None => true,
            },
            Err(error) => return Err(error.into()),
        };
        is_rejected.then_some(None).ok_or_else(|| {
            let (name, version) = (&namespace.name, base.head.version);
            Error::new(
                ErrorCode::Overloaded,
                format!("another node replaced version {version} of namespace {name:?}"),
            )
            .into()
        })
    }

    /// Waits until a recovery would keep `version`, which this node has swapped in or read. Later swaps do not wait.
    pub async fn wait_for_head_copy(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        version: u64,
    ) -> Result<()> {
        self.copier.make_recoverable(namespace, version).await.map_err(|error| {
            let message = format!("version {version} is committed, but its head cannot be copied: {error}");
            Error::new(ErrorCode::OutcomeUnknown, message)
        })?;
        // A swap from a cached head also succeeds if the head object has been rolled back to that very version.
        let (copy, head) = (namespace.get_state::<HeadCopyState>().get_copy(), namespace.get_newest_head());
        if copy.version > head.version
            && !copy.is_successor_of(&head)
            && let Err(error) = self.read_stored_head(namespace).await
            && error.code == ErrorCode::HeadLost
        {
            return Err(Error::new(ErrorCode::OutcomeUnknown, error.message));
        }
        Ok(())
    }
}
