//! A signal from a program that has only the bucket to all nodes: the heads have changed without a node's commit.
//!
//! It is an object beside the heartbeats, so nodes receive it without another request.

use pagevec_storage::{ObjectEntry, ObjectVersion, Priority, Store, StoreError, seal};
use tokio::sync::watch;

use crate::Cluster;
use crate::fleet::{PromotionRecord, format_heartbeat_directory};

const RESCAN_SUFFIX: &str = "/!rescan";

/// Notifies the subscribers of [`Cluster::subscribe_to_rescans`] on every node of the active fleet, at its next heartbeat.
pub async fn request_rescan(store: &Store) -> Result<(), StoreError> {
    let (record, _) = PromotionRecord::read(store).await?;
    let key = format_heartbeat_directory(record.fleet_name.as_deref()) + RESCAN_SUFFIX;
    // An ETag may be a hash of the body.
    store.put(&key, seal(&key, &store.get_environment().draw_u64()), Priority::Head).await
}

/// The version of the object of [`request_rescan`] in the last listing.
#[derive(Default)]
pub struct RescanSignal(watch::Sender<Option<ObjectVersion>>);

impl RescanSignal {
    pub fn notify_subscribers(&self) {
        self.0.send_modify(|_| {});
    }

    pub fn record_listing(&self, objects: &[ObjectEntry]) {
        let version =
            objects.iter().find(|object| object.key.ends_with(RESCAN_SUFFIX)).map(|object| &object.version);
        self.0.send_if_modified(|known| std::mem::replace(known, version.cloned()).as_ref() != version);
    }
}

impl Cluster {
    /// Returns a receiver whose value changes after each [`request_rescan`], and after each promotion of this fleet.
    pub fn subscribe_to_rescans(&self) -> watch::Receiver<Option<ObjectVersion>> {
        self.view.rescan_signal.0.subscribe()
    }
}
