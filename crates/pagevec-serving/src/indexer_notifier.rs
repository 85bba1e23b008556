//! Tells an indexer that a namespace may have work, so that idle namespaces need no polling.

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::{Cluster, Health, Member, Role, Rpc};
use pagevec_error::catch_panic;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::namespace::Namespace;
use crate::state::Head;

const NOTIFICATION_INTERVAL: Duration = Duration::from_millis(500);
pub const WAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A swap with an unknown outcome is looked for once more after this delay. If it is applied later, the next
/// request to its namespace finds it.
pub const LATE_SWAP_DELAY: Duration = Duration::from_secs(30);

/// Tells an indexer that a namespace may have work.
#[derive(Serialize, Deserialize)]
pub struct Wake(pub Arc<str>);

impl Rpc for Wake {
    const METHOD: &'static str = "indexer.wake";
    type Reply = ();
}

#[derive(Default)]
struct NotificationState {
    /// `None` while no task sends notifications.
    is_pending: Mutex<Option<bool>>,
}

/// Returns the holder of the maintenance job, if it is a member.
pub fn find_job_holder(cluster: &Cluster, head: &Head) -> Option<Member> {
    let (_, leader_id) = head.find_maintenance_job()?;
    cluster.get_members().iter().find(|member| member.id.0 == leader_id).cloned()
}

/// Sends [`Wake`] at a bounded rate per namespace, until an indexer has answered.
pub struct IndexerNotifier {
    pub(crate) cluster: Arc<Cluster>,
}

impl IndexerNotifier {
    /// Makes sure that an indexer reads the head after this call.
    pub fn notify_indexer(self: &Arc<Self>, namespace: &Arc<Namespace>) {
        if namespace.get_state::<NotificationState>().is_pending.lock().replace(true).is_none() {
            self.cluster.spawn(self.clone().send_notifications(namespace.clone()));
        }
    }

    /// Notifies an indexer once a swap with an unknown outcome has had time to be applied.
    pub(crate) fn notify_indexer_of_late_swap(self: &Arc<Self>, namespace: &Arc<Namespace>) {
        let (node, namespace) = (self.clone(), namespace.clone());
        self.cluster.spawn(async move {
            sleep(LATE_SWAP_DELAY).await;
            node.notify_indexer(&namespace);
        });
    }

    async fn send_notifications(self: Arc<Self>, namespace: Arc<Namespace>) {
        let is_pending = &namespace.get_state::<NotificationState>().is_pending;
        loop {
            {
                let mut is_pending = is_pending.lock();
                if is_pending.take() != Some(true) {
                    return;
                }
                *is_pending = Some(false);
            }
            if catch_panic("the notification", self.wake_indexer(&namespace)).await != Ok(true) {
                *is_pending.lock() = Some(true);
            }
            sleep(NOTIFICATION_INTERVAL).await;
        }
    }

    /// Calls the leader of `namespace`, or else the elected indexer. Returns whether it has answered.
    async fn wake_indexer(&self, namespace: &Namespace) -> bool {
        let holder = find_job_holder(&self.cluster, &namespace.get_newest_head());
        let holder = holder.filter(|holder| self.cluster.get_health(holder) != Health::Suspected);
        let Some(indexer) = holder.or_else(|| self.cluster.elect(&namespace.name, Role::Indexer)) else {
            return false;
        };
        self.cluster.call(&indexer, Wake(namespace.name.clone()), WAKE_TIMEOUT).await.is_ok()
    }
}
