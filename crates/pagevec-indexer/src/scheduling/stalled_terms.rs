//! Bounds the terms that only wait: for the record mirror, for a failing deletion, or for a superseded fleet or a paused node.
//!
//! Each holds its validation set, and the cause usually affects all namespaces. So only a term with a permit stays open. The
//! others end without settling, which leaves their work in the head, and begin again with a permit or after a change.

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::Cluster;
use pagevec_serving::state::Head;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::collection::purge::is_proof_due;

/// A term yields its permit after this time if none is free, because the cause may have ended for another namespace.
const PERMIT_TIME_SLICE: Duration = Duration::from_secs(60);

/// Returns whether a node of another fleet or a paused one can store rows after a listing.
pub fn has_unfenced_writers(cluster: &Cluster) -> bool {
    !cluster.has_exclusive_write_access() || !cluster.list_paused_nodes().is_empty()
}

/// Returns whether a purge of `head` gets no proof because of [`has_unfenced_writers`].
pub fn is_waiting_for_writers(cluster: &Cluster, head: &Head) -> bool {
    is_proof_due(head) && has_unfenced_writers(cluster)
}

/// One term's claim to stay open while it is stalled.
pub struct StallAdmission {
    queue: Arc<Semaphore>,
    permit: Option<(OwnedSemaphorePermit, Instant)>,
}

impl StallAdmission {
    pub fn new(queue: Arc<Semaphore>, permit: Option<OwnedSemaphorePermit>) -> Self {
        Self { queue, permit: permit.map(|permit| (permit, Instant::now())) }
    }

    /// Releases the permit of a term that does not wait now. While `is_failure_recorded`, the term keeps it for its time slice,
    /// because its next attempt can fail.
    pub fn release_unused_permit(&mut self, is_failure_recorded: bool) {
        self.permit.take_if(|(_, start)| !is_failure_recorded || start.elapsed() >= PERMIT_TIME_SLICE);
    }

    /// Returns whether the term, which is stalled, may stay open.
    pub fn try_admit(&mut self) -> bool {
        if self.permit.is_none() {
            self.permit = self.queue.clone().try_acquire_owned().ok().map(|permit| (permit, Instant::now()));
        }
        self.permit.as_ref().is_some_and(|(_, start)| {
            start.elapsed() < PERMIT_TIME_SLICE || self.queue.available_permits() > 0
        })
    }
}
