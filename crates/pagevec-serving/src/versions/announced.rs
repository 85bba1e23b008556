//! The version whose swap a committer has announced. Searches start on it, and use it only after its commit.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use pagevec_error::Result;
use pagevec_storage::SharedLoad;
use parking_lot::Mutex;

use super::cache::VersionCache;
use super::loaded::LoadedVersion;
use crate::head::{AnnounceSwap, ReportSwap, is_ambiguous_head, observe_committed_head};
use crate::namespace::Namespace;
use crate::query::{Stage, enter_stage};
use crate::state::Head;

/// Without an outcome this long after the announcement, searches use the version that they have confirmed.
const OUTCOME_TIMEOUT: Duration = Duration::from_millis(200);

/// A loaded version that may never be committed. No answer may come from it before that.
#[derive(Clone)]
pub struct AnnouncedVersion {
    pub version: Arc<LoadedVersion>,
    /// Yields whether the node has learned of the commit within [`OUTCOME_TIMEOUT`].
    outcome: SharedLoad<bool>,
}

#[derive(Default)]
struct AnnouncementState {
    /// The last announced head, until its outcome is reported.
    pending_swap: Mutex<Option<(Arc<Head>, oneshot::Sender<()>)>>,
    announced: Mutex<Option<AnnouncedVersion>>,
}

impl VersionCache {
    pub(crate) fn register_announcement_handlers(self: &Arc<Self>) {
        self.cluster.register_method(self, Self::handle_announcement);
        self.cluster.register_method(self, Self::handle_report);
    }

    async fn handle_announcement(self: Arc<Self>, request: AnnounceSwap) -> Result<()> {
        let (namespace, head) = (self.namespaces.open(&request.namespace)?, request.head);
        let Some(loaded) = self.get_loaded_version(&namespace) else { return Ok(()) };
        // The load of another index would outlast the swap.
        let is_prepared = head.schema.as_ref().is_some_and(|schema| {
            let indexes = self.list_loaded_indexes(&namespace, schema, None);
            indexes.iter().any(|index| index.manifest_id == head.get_manifest_id())
        });
        if !is_prepared || head.version <= namespace.get_min_version() {
            return Ok(());
        }
        let (sender, receiver) = oneshot::channel();
        *namespace.get_state::<AnnouncementState>().pending_swap.lock() = Some((head.clone(), sender));
        let outcome = tokio::time::timeout(OUTCOME_TIMEOUT, receiver).map(|result| result == Ok(Ok(())));
        let outcome = SharedLoad::new(outcome);
        self.cluster.spawn(self.clone().hold_announced_version(namespace, head, loaded, outcome));
        Ok(())
    }

    /// Loads `head`, and offers it to searches until it has replaced `loaded` or its `outcome` is false.
    async fn hold_announced_version(
        self: Arc<Self>,
        namespace: Arc<Namespace>,
        head: Arc<Head>,
        loaded: Arc<LoadedVersion>,
        outcome: SharedLoad<bool>,
    ) {
        let admission = self.admit_log_load(&namespace, &head.log).await;
        let Ok(version) = self.build_version(&namespace, head.clone(), Some(loaded)).await else { return };
        drop(admission);
        let (version, announced) = (Arc::new(version), &namespace.get_state::<AnnouncementState>().announced);
        *announced.lock() = Some(AnnouncedVersion { version: version.clone(), outcome: outcome.clone() });
        if outcome.await {
            _ = self.wait_for_version(&namespace, version.head.version).await;
        }
        announced.lock().take_if(|other| Arc::ptr_eq(&other.version, &version));
    }

    async fn handle_report(self: Arc<Self>, report: ReportSwap) -> Result<()> {
        let namespace = self.namespaces.open(&report.namespace)?;
        let pending_swap = (namespace.get_state::<AnnouncementState>().pending_swap.lock())
            .take_if(|(head, _)| (head.version, head.swap_id) == (report.version, report.swap_id));
        if let Some((head, sender)) = pending_swap.filter(|_| report.is_committed)
            && !is_ambiguous_head(&namespace, &observe_committed_head(&namespace, head))
        {
            _ = sender.send(());
        }
        Ok(())
    }

    /// Returns the announced version, if it is newer than the loaded one.
    pub fn find_announced_version(&self, namespace: &Namespace) -> Option<AnnouncedVersion> {
        let announced = namespace.get_state::<AnnouncementState>().announced.lock().clone()?;
        let loaded = self.get_loaded_version(namespace)?;
        (announced.version.head.version > loaded.head.version).then_some(announced)
    }

    /// Returns the version whose log the load of `head` reuses.
    pub(super) fn find_base_version(&self, namespace: &Namespace, head: &Head) -> Option<Arc<LoadedVersion>> {
        (self.find_announced_version(namespace).map(|announced| announced.version))
            .filter(|announced| announced.head.index == head.index)
            .or_else(|| self.get_loaded_version(namespace))
    }

    /// Returns a committed version at least as new as `confirmed`: at least that of `announced`, if its swap succeeds in time.
    pub async fn wait_for_announced_version(
        &self,
        namespace: &Arc<Namespace>,
        announced: AnnouncedVersion,
        confirmed: Arc<LoadedVersion>,
    ) -> Result<Arc<LoadedVersion>> {
        let _stage = enter_stage(Stage::VersionCheck);
        let version = announced.version.head.version;
        if confirmed.head.version < version && announced.outcome.await {
            return self.wait_for_version(namespace, version).await;
        }
        Ok(confirmed)
    }
}
