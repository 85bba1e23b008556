//! Writes that the committer fetches from their sender once it has memory for them.
//!
//! A sender includes writes in its calls only up to a small total. It announces any other write, and keeps it until
//! the committer has answered. If the committer cannot call it, it leases that memory and then sends the write. See
//! `journal/bugs/forwarded-writes.md`.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use pagevec_catalog::{RequestStatus, WriteIdentity};
use pagevec_cluster::{Cluster, Member, NodeId, Role, Rpc};
use pagevec_error::{Error, ErrorCode, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::committer::Committer;
use super::operation::Operation;
use super::protocol::{Commit, CommitReply, Committed};
use super::queue::WriteSize;
use crate::lease::{LeaseTable, SENDER_RESPONSE_TIMEOUT, call_with_renewals};
use crate::memory_pool::MemoryReservation;
use crate::namespace::Namespace;
use crate::state::StoredHead;

const DISCONNECTION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A [`Commit`] of a write, without that write.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct AnnounceWrite {
    namespace: Arc<str>,
    request_id: u64,
    base_version: u64,
    min_version: u64,
    identity: Option<WriteIdentity>,
    sender_id: NodeId,
    size: WriteSize,
    timeout: Duration,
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

/// Reserves the memory of a write until its [`Commit`] arrives, or for [`SENDER_RESPONSE_TIMEOUT`] after the last renewal.
#[derive(Serialize, Deserialize)]
pub(super) struct AcquireLease(AnnounceWrite);

impl Rpc for AcquireLease {
    const METHOD: &'static str = "write.acquire_lease";
    /// `None` if the memory is reserved.
    type Reply = Option<CommitReply>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct RenewLease {
    namespace: Arc<str>,
    request_id: u64,
}

impl Rpc for RenewLease {
    const METHOD: &'static str = "write.renew_lease";
    type Reply = ();
}

/// What the committer holds for a write that it has not queued yet.
pub(super) struct AdmittedWrite {
    pub base: Arc<TrackedBase>,
    pub memory: MemoryReservation,
}

/// The leases of one namespace, by request id.
pub(super) type WriteLeases = LeaseTable<AdmittedWrite>;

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

    /// Makes one attempt of `request`, with the errors of [`Cluster::call`]. A `committer` that has lost the store and
    /// been replaced counts as unreachable, because it would answer only after its store requests have timed out.
    pub(super) async fn send_commit(&self, committer: &Member, request: Commit) -> Result<CommitReply> {
        let (cluster, name) = (&self.cluster, request.namespace.clone());
        let is_replaced = || {
            cluster.is_disconnected(committer)
                && cluster.elect(&name, Role::Query).is_some_and(|member| !cluster.is_disconnected(&member))
        };
        let mut call = pin!(self.call_committer(committer, request));
        loop {
            match tokio::time::timeout(DISCONNECTION_POLL_INTERVAL, &mut call).await {
                Ok(reply) => return reply,
                Err(_) if is_replaced() => {
                    let message = format!("the committer {} has lost the store", committer.http_address);
                    return Err(Error::new(ErrorCode::NodeUnreachable, message));
                }
                Err(_) => {}
            }
        }
    }

    async fn call_committer(&self, committer: &Member, request: Commit) -> Result<CommitReply> {
        let timeout = request.timeout;
        let memory_bytes = match &*request.operation {
            Operation::Write(write) if !self.cluster.is_local(committer) => write.get_memory_bytes(),
            _ => 0,
        };
        let permit = self.inline_bytes.try_acquire_many(memory_bytes.try_into().unwrap_or(u32::MAX));
        if permit.is_ok() {
            return self.cluster.call(committer, request, timeout).await;
        }
        let Commit { request_id, base_version, min_version, identity, text_build_bytes, .. } = request;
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
            size: WriteSize { memory_bytes, text_build_bytes },
            timeout,
        };
        let deadline = Instant::now() + timeout;
        match self.cluster.call(committer, announcement.clone(), timeout).await? {
            Some(reply) => Ok(reply),
            // The committer cannot call a node that has expired, or that accepts no connection from it.
            None => self.send_under_lease(committer, announcement, request, deadline).await,
        }
    }

    async fn send_under_lease(
        &self,
        committer: &Member,
        announcement: AnnounceWrite,
        request: Commit,
        deadline: Instant,
    ) -> Result<CommitReply> {
        let get_timeout = || deadline.saturating_duration_since(Instant::now());
        match self.cluster.call(committer, AcquireLease(announcement), get_timeout()).await {
            Ok(Some(reply)) => return Ok(reply),
            // If the committer is unreachable, the next call fails too.
            Err(error) if error.code != ErrorCode::NodeUnreachable => return Err(error),
            _ => {}
        }
        let (namespace, request_id) = (request.namespace.clone(), request.request_id);
        let send_renewal = || {
            self.cluster.call(
                committer,
                RenewLease { namespace: namespace.clone(), request_id },
                get_timeout(),
            )
        };
        let request = Commit { timeout: get_timeout(), ..request };
        call_with_renewals(self.cluster.call(committer, request, get_timeout()), send_renewal).await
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
    fn track_base(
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

    /// Reserves the memory for a write of `size`. Returns the reply instead if a stored head decides the request.
    pub(super) async fn admit_write(
        &self,
        namespace: &Namespace,
        request_id: u64,
        base_version: u64,
        size: WriteSize,
    ) -> Result<Result<AdmittedWrite, Box<CommitReply>>> {
        Ok(match self.track_base(namespace, request_id, base_version) {
            Ok(base) => Ok(AdmittedWrite { base, memory: self.reserve_write_memory(size).await? }),
            Err(reply) => Err(reply),
        })
    }

    pub(super) async fn handle_announcement(
        self: Arc<Self>,
        announcement: AnnounceWrite,
    ) -> Result<Option<CommitReply>> {
        let AnnounceWrite { request_id, base_version, min_version, identity, sender_id, size, .. } =
            announcement;
        let deadline = Instant::now() + announcement.timeout;
        let namespace = self.namespaces.open(&announcement.namespace)?;
        namespace.observe_published_version(min_version);
        let sender = self.cluster.get_members().iter().find(|member| member.id == sender_id).cloned();
        let Some(sender) = sender else { return Ok(None) };
        let AdmittedWrite { base, memory } =
            match self.admit_write(&namespace, request_id, base_version, size).await? {
                Ok(write) => write,
                Err(reply) => return Ok(Some(*reply)),
            };
        let (fetch, timeout) = (FetchWrite { request_id }, self.limits.write_timeout);
        let fetch = self.cluster.call_with_response_timeout(&sender, fetch, timeout, SENDER_RESPONSE_TIMEOUT);
        let Ok(operation) = fetch.await else { return Ok(None) };
        let request = Commit {
            namespace: announcement.namespace,
            request_id,
            base_version,
            min_version,
            operation,
            text_build_bytes: size.text_build_bytes,
            identity,
            timeout: announcement.timeout,
        };
        self.queue_request(namespace, request, Some(base), memory, deadline).await.map(Some)
    }

    pub(super) async fn handle_lease_request(
        self: Arc<Self>,
        AcquireLease(announcement): AcquireLease,
    ) -> Result<Option<CommitReply>> {
        let AnnounceWrite { namespace, request_id, base_version, size, .. } = announcement;
        let namespace = self.namespaces.open(&namespace)?;
        let write = match self.admit_write(&namespace, request_id, base_version, size).await? {
            Ok(write) => write,
            Err(reply) => return Ok(Some(*reply)),
        };
        namespace.get_state::<WriteLeases>().insert_lease(&self.cluster, request_id, write);
        Ok(None)
    }

    pub(super) async fn handle_lease_renewal(self: Arc<Self>, renewal: RenewLease) -> Result<()> {
        let namespace = self.namespaces.open(&renewal.namespace)?;
        namespace.get_state::<WriteLeases>().renew_lease(renewal.request_id);
        Ok(())
    }
}
