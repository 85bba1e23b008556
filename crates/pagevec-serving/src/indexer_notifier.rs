//! Tells an indexer that a namespace may have work, so that idle namespaces need no polling.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use pagevec_catalog::ArtifactId;
use pagevec_cluster::{Cluster, Health, Member, MemberState, Role, Rpc};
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
/// A node requests a flush after about this many reads of one log. At S3's prices, they cost as much as a flush.
const LOG_READS_PER_FLUSH: usize = 256;

/// Tells an indexer that a namespace may have work.
#[derive(Serialize, Deserialize)]
pub struct Wake {
    pub namespace: Arc<str>,
    /// The log entries up to this version are to be indexed even if the log is small.
    pub flush_version: u64,
}

impl Rpc for Wake {
    const METHOD: &'static str = "indexer.wake";
    type Reply = ();
}

#[derive(Default)]
struct NotificationState {
    /// `None` while no task sends notifications.
    is_pending: Mutex<Option<bool>>,
    /// The newest version that was known when a notification was sent. One that fails is sent again.
    notified_version: AtomicU64,
    /// See [`Wake::flush_version`].
    flush_version: AtomicU64,
    /// The first entry of a log, and the estimated number of reads that searches have spent on that log.
    log_reads: Mutex<(ArtifactId, usize)>,
}

/// Returns the holder of the maintenance job, if it is a member that has not lost the store. In place of a starved one, it
/// returns the indexer that should take `name` over. Two that are starved by their builds would take turns forever, so
/// one that was recently starved does not.
pub fn find_job_holder(cluster: &Cluster, name: &str, head: &Head) -> Option<Member> {
    let (_, leader_id) = head.find_maintenance_job()?;
    let members = cluster.get_members();
    let holder =
        members.iter().find(|member| member.id.0 == leader_id && !cluster.is_disconnected(member))?;
    let candidates = if cluster.is_starved(holder) { cluster.rank(name, Role::Indexer) } else { Vec::new() };
    let replacement = candidates.into_iter().find(|member| {
        member.state == MemberState::Active
            && cluster.get_health(member) != Health::Suspected
            && !cluster.is_disconnected(member)
            && !cluster.was_recently_starved(member)
    });
    replacement.or_else(|| Some(holder.clone()))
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

    /// Notifies an indexer if `head` has work that none may know of: a swap with an unknown outcome can be applied
    /// after the indexers have looked for work.
    pub(crate) fn observe_head(self: &Arc<Self>, namespace: &Arc<Namespace>, head: &Head) {
        if head.maintenance_due_ms != Some(0) || head.find_maintenance_job().is_some() {
            return;
        }
        // Work can wait without a leader, and each notification causes another read of the head.
        let notified_version =
            namespace.get_state::<NotificationState>().notified_version.load(Ordering::SeqCst);
        if head.version > notified_version {
            self.notify_indexer(namespace);
        }
    }

    /// Has the log of the newest known version indexed, even if it is small.
    pub(crate) fn request_flush(self: &Arc<Self>, namespace: &Arc<Namespace>) {
        let head = namespace.get_newest_head();
        if !head.log.is_empty() {
            namespace
                .get_state::<NotificationState>()
                .flush_version
                .fetch_max(head.version, Ordering::SeqCst);
            self.notify_indexer(namespace);
        }
    }

    /// Charges the log of `head` for a search with `read_count` store reads, and requests a flush once that is
    /// cheaper. Each log object is assumed to cost one of the reads.
    pub(crate) fn record_search(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        head: &Head,
        read_count: usize,
    ) {
        let Some(first) = head.log.first() else { return };
        let mut log_reads = namespace.get_state::<NotificationState>().log_reads.lock();
        let previous_count = if log_reads.0 == first.id { log_reads.1 } else { 0 };
        let total_count = previous_count + read_count.clamp(1, head.log.len());
        *log_reads = (first.id, total_count % LOG_READS_PER_FLUSH);
        drop(log_reads);
        if total_count >= LOG_READS_PER_FLUSH {
            self.request_flush(namespace);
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

    /// Returns the leader of `namespace`, or else the elected indexer.
    pub(crate) fn find_indexer(&self, namespace: &Namespace) -> Option<Member> {
        let holder = find_job_holder(&self.cluster, &namespace.name, &namespace.get_newest_head());
        let holder = holder.filter(|holder| self.cluster.get_health(holder) != Health::Suspected);
        holder.or_else(|| self.cluster.elect(&namespace.name, Role::Indexer))
    }

    /// Returns whether the indexer of `namespace` has answered.
    async fn wake_indexer(&self, namespace: &Namespace) -> bool {
        let Some(indexer) = self.find_indexer(namespace) else { return false };
        let state = namespace.get_state::<NotificationState>();
        state.notified_version.fetch_max(namespace.get_newest_head().version, Ordering::SeqCst);
        let request = Wake {
            namespace: namespace.name.clone(),
            flush_version: state.flush_version.load(Ordering::SeqCst),
        };
        self.cluster.call(&indexer, request, WAKE_TIMEOUT).await.is_ok()
    }
}
