//! Makes a subquery with a large filter wait for memory on its owner, which every coordinator can send one at once.

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::{Cluster, Member, Rpc};
use pagevec_error::Result;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::subquery::{SegmentOperation, Subquery, SubqueryReply};
use crate::lease::{LeaseTable, SENDER_RESPONSE_TIMEOUT, call_with_renewals};
use crate::memory_pool::{MemoryClass, MemoryPool, MemoryReservation};

/// The transfer of a larger filter takes longer than the round trip for its lease.
pub(super) const MAX_UNRESERVED_FILTER_BYTES: usize = 1 << 20;
/// A filter exists in its message, decoded, and in its lookup tables.
const FILTER_COPY_COUNT: usize = 3;

#[derive(Serialize, Deserialize)]
struct AcquireLease {
    lease_id: u64,
    filter_bytes: usize,
    /// A long operation can belong to a flush, so it waits without the pool's timeout.
    is_long: bool,
}

impl Rpc for AcquireLease {
    const METHOD: &'static str = "segments.acquire_lease";
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
enum UpdateLease {
    Renew { lease_id: u64 },
    Release { lease_id: u64 },
}

impl Rpc for UpdateLease {
    const METHOD: &'static str = "segments.update_lease";
    type Reply = ();
}

/// The memory of the filters that other nodes send to this one.
pub(super) struct FilterLeases {
    cluster: Arc<Cluster>,
    memory_pool: Arc<MemoryPool>,
    table: LeaseTable<MemoryReservation>,
}

impl FilterLeases {
    pub fn register_handlers(cluster: &Arc<Cluster>, memory_pool: Arc<MemoryPool>) {
        let leases = Arc::new(Self { cluster: cluster.clone(), memory_pool, table: LeaseTable::default() });
        cluster.register_method(&leases, Self::handle_acquisition);
        cluster.register_method(&leases, async |leases, update| {
            match update {
                UpdateLease::Renew { lease_id } => leases.table.renew_lease(lease_id),
                UpdateLease::Release { lease_id } => drop(leases.table.take_lease(lease_id)),
            }
            Ok(())
        });
    }

    async fn handle_acquisition(self: Arc<Self>, request: AcquireLease) -> Result<()> {
        let byte_count = request.filter_bytes.saturating_mul(FILTER_COPY_COUNT);
        let memory = if request.is_long {
            self.memory_pool.wait_for_bytes(MemoryClass::Filter, byte_count).await
        } else {
            self.memory_pool.reserve_bytes(MemoryClass::Filter, byte_count).await?
        };
        self.table.insert_lease(&self.cluster, request.lease_id, memory);
        Ok(())
    }
}

/// Like [`Cluster::call_with_response_timeout`], but `owner` first reserves memory for `filter_bytes` under `lease_id`.
pub(super) async fn call_under_lease<O: SegmentOperation>(
    cluster: &Arc<Cluster>,
    owner: &Member,
    subquery: Subquery<O>,
    lease_id: u64,
    filter_bytes: usize,
    timeout: Duration,
    response_timeout: Duration,
) -> Result<SubqueryReply<O::Output>> {
    let deadline = Instant::now() + timeout;
    scopeguard::defer! {
        let (caller, owner, release) = (cluster.clone(), owner.clone(), UpdateLease::Release { lease_id });
        cluster.spawn(async move { drop(caller.call(&owner, release, SENDER_RESPONSE_TIMEOUT).await) });
    }
    let acquisition = AcquireLease { lease_id, filter_bytes, is_long: subquery.operation.is_long() };
    cluster.call_with_response_timeout(owner, acquisition, timeout, response_timeout).await?;
    let timeout = deadline.saturating_duration_since(Instant::now());
    let call = cluster.call_with_response_timeout(owner, subquery, timeout, response_timeout);
    call_with_renewals(call, || cluster.call(owner, UpdateLease::Renew { lease_id }, timeout)).await
}
