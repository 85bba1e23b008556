//! The nodes of other fleets that can still store objects. See `journal/superseded-fleets.md`.
//!
//! A fence stops their commits, but not their uploads, which would make an erasure proof false. A node counts until its
//! heartbeat confirms that it has stopped writing, or expires. Releases up to 0.3.0 never confirm that. A paused process
//! does not expire.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::join_all;
use pagevec_error::Result;
use pagevec_storage::{ObjectEntry, ObjectVersion, Priority};
use tokio::time::{sleep, timeout};

use crate::directory::{EXPIRY_LISTING_COUNT, Heartbeat};
use crate::fleet::format_heartbeat_directory;
use crate::{Cluster, Member, NodeId, ProbeResult};

/// The result of the last listing of the other fleets.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct ForeignWriters {
    /// The promotion that had made the local fleet active at that time.
    promotion_number: u64,
    http_addresses: Vec<Arc<str>>,
}

struct TrackedNode {
    member: Member,
    heartbeats: Vec<(String, ObjectVersion)>,
    unchanged_listing_count: u32,
    /// The result of the probe at its expiry.
    probe_result: Option<ProbeResult>,
}

/// Tells live nodes from those that have only left a heartbeat behind.
#[derive(Default)]
struct LivenessTracker {
    nodes: BTreeMap<NodeId, TrackedNode>,
    expired_nodes: BTreeMap<NodeId, TrackedNode>,
}

impl LivenessTracker {
    /// Tracks the nodes of `objects` until a heartbeat satisfies `is_exempt`. Returns the keys of the expired nodes.
    ///
    /// A node that has deleted its heartbeat is tracked until it expires, because it still completes its requests. One
    /// that returns after its expiry is tracked for at least one listing, because it may have written meanwhile.
    fn record_listing(
        &mut self,
        objects: Vec<ObjectEntry>,
        is_exempt: impl Fn(&Heartbeat) -> bool,
    ) -> Vec<String> {
        self.nodes.values_mut().for_each(|node| node.unchanged_listing_count += 1);
        let (mut exempt_ids, mut expired_keys) = (BTreeSet::new(), Vec::new());
        for object in objects {
            let Some(heartbeat) = Heartbeat::parse_key(&object.key) else { continue };
            let (id, entry) = (heartbeat.member.id, (object.key, object.version));
            if self.expired_nodes.get(&id).is_some_and(|node| node.heartbeats.contains(&entry)) {
                expired_keys.push(entry.0);
                continue;
            }
            exempt_ids.extend(is_exempt(&heartbeat).then_some(id));
            let node = self.nodes.entry(id).or_insert(TrackedNode {
                member: heartbeat.member,
                heartbeats: Vec::new(),
                unchanged_listing_count: 0,
                probe_result: None,
            });
            if !node.heartbeats.contains(&entry) {
                node.heartbeats.retain(|(key, _)| *key != entry.0);
                node.heartbeats.push(entry);
                node.unchanged_listing_count = 0;
            }
        }
        self.nodes.retain(|id, _| self.expired_nodes.remove(id).is_some() || !exempt_ids.contains(id));
        expired_keys
    }

    /// Returns the nodes that are due to expire, and the expired ones whose processes may still exist.
    fn list_silent_nodes(&self) -> impl Iterator<Item = &Member> {
        let due_nodes =
            self.nodes.values().filter(|node| node.unchanged_listing_count >= EXPIRY_LISTING_COUNT);
        let expired_nodes =
            self.expired_nodes.values().filter(|node| node.probe_result != Some(ProbeResult::Stopped));
        due_nodes.chain(expired_nodes).map(|node| &node.member)
    }

    /// Records the probe of one of [`Self::list_silent_nodes`]. Returns its keys if it expires.
    ///
    /// An expired node whose result changes may have run since the last probe, also if no listing has shown a heartbeat.
    fn record_probe(&mut self, id: NodeId, result: ProbeResult) -> Vec<String> {
        let last_result = self.expired_nodes.get(&id).and_then(|node| node.probe_result);
        let node = self.nodes.remove(&id).or_else(|| self.expired_nodes.remove(&id));
        let mut node = node.expect("a probed node is tracked or expired");
        if matches!(result, ProbeResult::Paused | ProbeResult::Inconclusive)
            || last_result.is_some_and(|last_result| last_result != result)
        {
            node.unchanged_listing_count = 0;
            self.nodes.insert(id, node);
            return Vec::new();
        }
        let keys =
            node.heartbeats.iter().filter(|_| last_result.is_none()).map(|(key, _)| key.clone()).collect();
        self.expired_nodes.insert(id, TrackedNode { probe_result: Some(result), ..node });
        keys
    }

    fn list_http_addresses(&self) -> Vec<Arc<str>> {
        self.nodes.values().map(|node| node.member.http_address.clone()).collect()
    }
}

impl Cluster {
    /// Returns whether this fleet is active, and no node of another one can store an object. After a promotion, only
    /// a node that runs [`Self::watch_other_fleets`] learns that.
    pub fn has_exclusive_write_access(&self) -> bool {
        let writers = self.foreign_writers.borrow();
        self.get_promotion_number() == Ok(writers.promotion_number) && writers.http_addresses.is_empty()
    }

    /// Returns the HTTP addresses of the nodes of other fleets that prevent [`Self::has_exclusive_write_access`].
    pub fn list_foreign_writers(&self) -> Vec<Arc<str>> {
        self.foreign_writers.borrow().http_addresses.clone()
    }

    /// Waits until [`Self::has_exclusive_write_access`].
    pub async fn wait_for_exclusive_write_access(&self) {
        let mut writers = self.foreign_writers.subscribe();
        while !self.has_exclusive_write_access() {
            writers.changed().await.expect("the cluster owns the sender");
        }
    }

    /// Waits until [`Self::list_foreign_writers`] is not empty.
    pub async fn wait_for_foreign_writers(&self) {
        let has_writers = |writers: &ForeignWriters| !writers.http_addresses.is_empty();
        self.foreign_writers.subscribe().wait_for(has_writers).await.expect("the cluster owns the sender");
    }

    /// Keeps [`Self::has_exclusive_write_access`] current. It sends no request in a bucket's first fleet until that is
    /// superseded.
    pub async fn watch_other_fleets(self: Arc<Self>) {
        let (mut tracker, mut records) = (LivenessTracker::default(), self.fleet.subscribe());
        loop {
            records.mark_unchanged();
            // A standby watches too, because the active fleet deletes the heartbeats of its paused nodes.
            let promotion_number = self.get_promotion_number().ok();
            if promotion_number.is_none_or(|number| number == 0) {
                self.foreign_writers.send_replace(ForeignWriters::default());
            }
            if promotion_number == Some(0) {
                records.changed().await.expect("the cluster owns the sender");
                continue;
            }
            if let Err(error) = self.update_foreign_writers(&mut tracker, promotion_number).await {
                tracing::warn!(%error, "cannot list the nodes of other fleets");
            }
            if promotion_number.is_none() || self.has_exclusive_write_access() {
                // An expired node may only be cut off.
                timeout(self.heartbeat_interval * EXPIRY_LISTING_COUNT, records.changed()).await.ok();
            } else {
                sleep(self.heartbeat_interval).await;
            }
        }
    }

    /// `promotion_number` is `None` on a standby.
    async fn update_foreign_writers(
        self: &Arc<Self>,
        tracker: &mut LivenessTracker,
        promotion_number: Option<u64>,
    ) -> Result<()> {
        let is_read_only = |heartbeat: &Heartbeat| {
            promotion_number.is_some() && heartbeat.read_only_promotion_number >= promotion_number
        };
        let mut expired_keys = tracker.record_listing(self.list_other_fleets().await?, is_read_only);
        let probe_node = async |member: &Member| (member.id, self.probe_process(member).await);
        let probes = Vec::from_iter(tracker.list_silent_nodes().map(probe_node));
        for (id, result) in join_all(probes).await {
            expired_keys.extend(tracker.record_probe(id, result));
        }
        let Some(promotion_number) = promotion_number else { return Ok(()) };
        let writers = ForeignWriters { promotion_number, http_addresses: tracker.list_http_addresses() };
        self.foreign_writers.send_replace(writers);
        // A stopped fleet has no node that would delete them.
        self.view.delete_keys(expired_keys).await
    }

    /// Lists the heartbeat directories of all other fleets. They share a prefix, but no parent directory.
    async fn list_other_fleets(&self) -> Result<Vec<ObjectEntry>> {
        let (prefix, local_prefix) =
            (format_heartbeat_directory(None), format!("{}/", self.view.heartbeat_directory));
        let mut pages = pin!(self.store.list_pages("".into(), Some(prefix.clone()), None, Priority::Head));
        let mut objects = Vec::new();
        while let Some(page) = pages.try_next().await? {
            for object in page {
                if !object.key.starts_with(&prefix) {
                    return Ok(objects);
                }
                objects.extend(Some(object).filter(|object| !object.key.starts_with(&local_prefix)));
            }
        }
        Ok(objects)
    }
}
