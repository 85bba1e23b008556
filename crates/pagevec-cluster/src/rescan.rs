//! A signal from a program that has only the bucket to all nodes: the heads have changed without a node's commit.
//!
//! It is an object beside the heartbeats, so nodes receive it without another request.

use pagevec_storage::{ObjectEntry, ObjectVersion, Priority, Store, StoreError, seal};
use tokio::sync::watch;

use crate::Cluster;

const RESCAN_KEY: &str = "nodes/!rescan";

/// Notifies the subscribers of [`Cluster::subscribe_to_rescans`] on every node, at its next heartbeat.
pub async fn request_rescan(store: &Store) -> Result<(), StoreError> {
    // An ETag may be a hash of the body.
    store.put(RESCAN_KEY, seal(RESCAN_KEY, &store.get_environment().draw_u64()), Priority::Head).await
}

/// The version of the object at [`RESCAN_KEY`] in the last listing.
#[derive(Default)]
pub struct RescanSignal(watch::Sender<Option<ObjectVersion>>);

impl RescanSignal {
    pub fn record_listing(&self, objects: &[ObjectEntry]) {
        let version = objects.iter().find(|object| object.key == RESCAN_KEY).map(|object| &object.version);
        self.0.send_if_modified(|known| std::mem::replace(known, version.cloned()).as_ref() != version);
    }
}

impl Cluster {
    /// Returns a receiver whose value changes after each [`request_rescan`].
    pub fn subscribe_to_rescans(&self) -> watch::Receiver<Option<ObjectVersion>> {
        self.view.rescan_signal.0.subscribe()
    }
}
