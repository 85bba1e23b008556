//! Completing a commit of which only the head or only its copy is stored.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join;
use pagevec_catalog::raise_marker_version;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_storage::SwapError;
use tokio::time::sleep;

use super::ambiguity::is_ambiguous_head;
use super::reader::HeadReader;
use super::stored::observe_stored_head;
use super::swap::needs_marker_update;
use crate::namespace::Namespace;
use crate::state::{Head, HeadPair, StoredHead};

/// The time that a committer gets to complete its own commit.
const REPAIR_DELAY: Duration = Duration::from_millis(500);
const MAX_ATTEMPT_COUNT: u32 = 8;
const RETRY_DELAY: Duration = Duration::from_millis(25);

#[derive(Default)]
struct RepairState {
    is_scheduled: AtomicBool,
    /// The newest version that this node has found in only one object.
    incomplete_version: AtomicU64,
}

impl HeadReader {
    /// Reads the head from the store, as the base of a swap. Both objects have held it, so it may be acknowledged.
    /// It is fenced against other fleets first.
    pub async fn read_stored_head(self: &Arc<Self>, namespace: &Arc<Namespace>) -> Result<Arc<StoredHead>> {
        let message = format!("other nodes keep replacing the head of namespace {:?}", namespace.name);
        let mut last_error = Error::new(ErrorCode::Overloaded, message);
        let mut has_listed = false;
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            let (pair, promotion_number) = self.read_pair_for_swap(namespace, &mut has_listed).await?;
            match self.prepare_swap_base(namespace, pair, promotion_number).await {
                Ok(Some(base)) => return Ok(observe_stored_head(namespace, base)),
                Ok(None) => continue,
                Err(SwapError { cause, may_take_effect: false }) => return Err(cause.into()),
                Err(SwapError { cause, .. }) => last_error = cause.into(),
            }
            sleep(self.store.get_environment().add_jitter(RETRY_DELAY * attempt_index)).await;
        }
        Err(last_error)
    }

    /// Stores the version that only the copy of `pair` holds in the marker. Its committer may have stopped, or may
    /// have received an error for its swap. Await it before a receipt acknowledges that version.
    async fn repair_marker(&self, namespace: &Namespace, pair: &HeadPair) {
        let head = &pair.copy.head;
        // Only the swap of the head commits a recovery, or a proposal of formats 2 to 4.
        if pair.is_copy_ahead()
            && head.commits_in_copy
            && head.recovered_version.is_none()
            && needs_marker_update(&pair.stored.head, head)
            && let Err(error) = raise_marker_version(&self.store, &namespace.name, head.version).await
        {
            tracing::warn!(%error, namespace = %namespace.name, "cannot store the version in the marker");
        }
    }

    /// Returns `None` if `pair` has been replaced, and must be read again.
    async fn prepare_swap_base(
        &self,
        namespace: &Arc<Namespace>,
        pair: HeadPair,
        promotion_number: u64,
    ) -> Result<Option<StoredHead>, SwapError> {
        let preparation = pair.clone().prepare_swap(&self.store, &namespace.name);
        let Some(pair) = join(preparation, self.repair_marker(namespace, &pair)).await.0? else {
            return Ok(None);
        };
        let base = pair.get_swap_base().expect("both objects are prepared");
        let needs_fence = base.head.version > 0 && base.head.promotion_number != promotion_number;
        if !needs_fence && !is_ambiguous_head(namespace, &base.head) {
            return Ok(Some(base));
        }
        let mut head = Head { version: base.head.version + 1, ..Head::clone(&base.head) };
        head.set_promotion_number(promotion_number);
        let proposal = base.propose_successor(&self.store, head, base.receipts.clone());
        let outcome = base.swap_copy(&self.store, &namespace.name, &proposal).await;
        if needs_fence {
            // The other fleet has told only its own indexers of its changes.
            self.indexer_notifier.notify_indexer(namespace);
        }
        outcome.map(|_| None)
    }

    /// Returns `head`, or a later version if that of `head` is ambiguous.
    pub(super) async fn replace_ambiguous_head(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        head: Arc<Head>,
    ) -> Result<Arc<Head>> {
        if !is_ambiguous_head(namespace, &head) {
            return Ok(head);
        }
        Ok(Box::pin(self.read_stored_head(namespace)).await?.head.clone())
    }

    /// Synchronizes the head and its copy in the background, unless a commit follows `version`. Reads do not
    /// depend on that, and the next one schedules another attempt after a failure.
    pub(super) fn schedule_repair(self: &Arc<Self>, namespace: &Arc<Namespace>, version: u64) {
        let state = namespace.get_state::<RepairState>();
        state.incomplete_version.fetch_max(version, Ordering::SeqCst);
        if state.is_scheduled.swap(true, Ordering::SeqCst) {
            return;
        }
        let (reader, namespace) = (self.clone(), namespace.clone());
        self.cluster.spawn(async move {
            let (state, mut version) = (namespace.get_state::<RepairState>(), 0);
            while version < state.incomplete_version.load(Ordering::SeqCst) {
                version = state.incomplete_version.load(Ordering::SeqCst);
                sleep(REPAIR_DELAY).await;
            }
            if namespace.get_min_version() <= version && let Err(error) = reader.repair_pair(&namespace).await {
                tracing::warn!(%error, namespace = %namespace.name, "cannot synchronize the head and its copy");
            }
            state.is_scheduled.store(false, Ordering::SeqCst);
        });
    }

    async fn repair_pair(self: &Arc<Self>, namespace: &Arc<Namespace>) -> Result<()> {
        if self.cluster.is_standby() {
            return Ok(());
        }
        let pair = self.read_head_pair(namespace).await?;
        let is_copy_ahead = pair.is_copy_ahead();
        let synchronization = pair.clone().synchronize_objects(&self.store, &namespace.name);
        let repaired = join(synchronization, self.repair_marker(namespace, &pair))
            .await
            .0
            .map_err(|error| error.cause)?;
        if let Some(HeadPair { stored, .. }) = repaired.filter(|_| is_copy_ahead) {
            let version = stored.head.version;
            tracing::warn!(namespace = %namespace.name, version, "the head was one version behind its copy, and is rolled forward");
        }
        Ok(())
    }
}
