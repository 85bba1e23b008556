//! Writes that the committer fetches from their sender once it has memory for them.
//!
//! A sender includes writes in its calls only up to a small total. It announces any other write, and keeps it until
//! the committer has answered. See `journal/bug-forwarded-writes.md`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use pagevec_catalog::{RequestStatus, WriteIdentity};
use pagevec_cluster::{Cluster, Member, NodeId, Rpc};
use pagevec_error::{Error, ErrorCode, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::committer::Committer;
use super::operation::Operation;
use super::protocol::{Commit, CommitReply, Committed};
use crate::namespace::Namespace;
use crate::state::StoredHead;

/// The time for which a sender that does not respond keeps its reservation.
const SENDER_RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

/// A [`Commit`] of a write, without that write.
#[derive(Serialize, Deserialize)]
pub(super) struct AnnounceWrite {
    namespace: Arc<str>,
    request_id: u64,
    base_version: u64,
    min_version: u64,
    identity: Option<WriteIdentity>,
    sender_id: NodeId,
    memory_bytes: usize,
}

impl Rpc for AnnounceWrite {
    const METHOD: &'static str = "write.announce";
    /// `None` if this attempt took no effect, because the committer could not fetch the write.
    type Reply = Option<CommitReply>;
}

#[derive(Serialize, Deserialize)]
struct FetchWrite {
    request_id: u64,
}

impl Rpc for FetchWrite {
    const METHOD: &'static str = "write.fetch";
    type Reply = Arc<Operation>;
}

/// Sends the operations of one node to committers.
pub struct CommitSender {
    cluster: Arc<Cluster>,
    /// The bytes that further calls may include.
    inline_bytes: Semaphore,
    announced_writes: Mutex<FxHashMap<u64, Arc<Operation>>>,
}

impl CommitSender {
    pub fn new(cluster: Arc<Cluster>, max_inline_bytes: usize) -> Arc<Self> {
        let inline_bytes = Semaphore::new(max_inline_bytes);
        let sender = Arc::new(Self { cluster, inline_bytes, announced_writes: Mutex::default() });
        sender.cluster.register_method(&sender, async |sender, FetchWrite { request_id }| {
            let operation = sender.announced_writes.lock().get(&request_id).cloned();
            operation.ok_or_else(|| {
                Error::new(ErrorCode::Conflict, format!("request {request_id:016x} has ended"))
            })
        });
        sender
    }

    /// Makes one attempt of `request`, with the errors of [`Cluster::call`].
    pub(super) async fn send_commit(
        &self,
        committer: &Member,
        request: Commit,
        timeout: Duration,
    ) -> Result<CommitReply> {
        let memory_bytes = match &*request.operation {
            Operation::Write(write) if !self.cluster.is_local(committer) => write.get_memory_bytes(),
            _ => 0,
        };
        let permit = self.inline_bytes.try_acquire_many(memory_bytes.try_into().unwrap_or(u32::MAX));
        if permit.is_ok() {
            return self.cluster.call(committer, request, timeout).await;
        }
        let Commit { request_id, base_version, min_version, identity, .. } = request;
        self.announced_writes.lock().insert(request_id, request.operation.clone());
        scopeguard::defer! { self.announced_writes.lock().remove(&request_id); }
        let (namespace, sender_id) = (request.namespace.clone(), self.cluster.get_local_member().id);
        let announcement = AnnounceWrite {
            namespace,
            request_id,
            base_version,
            min_version,
            identity,
            sender_id,
            memory_bytes,
        };
        let start_time = tokio::time::Instant::now();
        match self.cluster.call(committer, announcement, timeout).await? {
            Some(reply) => Ok(reply),
            // The committer cannot call a node that has expired, or that accepts no connection from it.
            None => self.cluster.call(committer, request, timeout.saturating_sub(start_time.elapsed())).await,
        }
    }
}

/// The base version of a request that is not queued yet. It advances with each head that lacks the request's receipt,
/// so any number of other requests can commit meanwhile.
pub(super) struct TrackedBase {
    request_id: u64,
    version: AtomicU64,
}

#[derive(Default)]
struct TrackedBases(Mutex<Vec<Weak<TrackedBase>>>);

impl TrackedBase {
    pub fn get_version(&self) -> u64 {
        self.version.load(Ordering::SeqCst)
    }

    fn observe_head(&self, stored: &StoredHead) -> RequestStatus {
        let status = stored.receipts.get_status(self.request_id, self.get_version());
        if status == RequestStatus::Absent {
            self.version.fetch_max(stored.head.version, Ordering::SeqCst);
        }
        status
    }
}

/// Advances the tracked bases of `namespace`. The committer calls it with the base of each swap.
pub(super) fn advance_tracked_bases(namespace: &Namespace, stored: &StoredHead) {
    let mut bases = namespace.get_state::<TrackedBases>().0.lock();
    bases.retain(|base| base.upgrade().map(|base| base.observe_head(stored)).is_some());
}

impl Committer {
    /// Tracks the base of a request until the result is dropped. Returns the reply instead if the newest head that this
    /// node has stored decides the request.
    pub(super) fn track_base(
        &self,
        namespace: &Namespace,
        request_id: u64,
        base_version: u64,
    ) -> Result<Arc<TrackedBase>, Box<CommitReply>> {
        let base = Arc::new(TrackedBase { request_id, version: base_version.into() });
        let mut bases = namespace.get_state::<TrackedBases>().0.lock();
        if let Some(stored) = self.head_reader.get_stored_head(namespace) {
            match base.observe_head(&stored) {
                RequestStatus::Absent => {}
                RequestStatus::Unknown => {
                    return Err(CommitReply::StaleBase { version: stored.head.version }.into());
                }
                RequestStatus::Committed(receipt) => {
                    let committed = Committed::from_record(
                        receipt.version,
                        receipt.matched_count,
                        receipt.applied_counts,
                    );
                    return Err(CommitReply::Committed(committed).into());
                }
            }
        }
        // Refused requests start no swap, which would remove their entries.
        if bases.len() == bases.capacity() {
            bases.retain(|base| base.strong_count() > 0);
        }
        bases.push(Arc::downgrade(&base));
        Ok(base)
    }

    pub(super) async fn handle_announcement(
        self: Arc<Self>,
        announcement: AnnounceWrite,
    ) -> Result<Option<CommitReply>> {
        let AnnounceWrite {
            request_id, base_version, min_version, identity, sender_id, memory_bytes, ..
        } = announcement;
        let namespace = self.namespaces.open(&announcement.namespace)?;
        namespace.observe_published_version(min_version);
        let sender = self.cluster.get_members().iter().find(|member| member.id == sender_id).cloned();
        let Some(sender) = sender else { return Ok(None) };
        let base = match self.track_base(&namespace, request_id, base_version) {
            Ok(base) => base,
            Err(reply) => return Ok(Some(*reply)),
        };
        let memory = self.reserve_write_memory(memory_bytes).await?;
        let (fetch, timeout) = (FetchWrite { request_id }, self.limits.write_timeout);
        let fetch = self.cluster.call_with_response_timeout(&sender, fetch, timeout, SENDER_RESPONSE_TIMEOUT);
        let Ok(operation) = fetch.await else { return Ok(None) };
        let (name, base_version) = (announcement.namespace, base.get_version());
        drop(base);
        let request = Commit { namespace: name, request_id, base_version, min_version, operation, identity };
        self.queue_request(namespace, request, memory).await.map(Some)
    }
}
