//! Bounds the number of incomplete requests whose bytes have no reservation in the memory pool.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// A request that makes too little progress for this long loses its memory as soon as another request lacks it.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const CONTENTION_SIGNAL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(super) struct ReceiveLimit {
    permits: Arc<Semaphore>,
    contention: Arc<Notify>,
}

impl ReceiveLimit {
    pub fn new(permit_count: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(permit_count)), contention: Arc::default() }
    }

    /// Grants permits in the order of the calls.
    pub async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        if let Ok(permit) = self.permits.clone().try_acquire_owned() {
            return permit;
        }
        let mut acquisition = std::pin::pin!(self.permits.clone().acquire_owned());
        loop {
            self.contention.notify_waiters();
            if let Ok(permit) = timeout(CONTENTION_SIGNAL_INTERVAL, &mut acquisition).await {
                return permit.expect("the semaphore is never closed");
            }
        }
    }

    /// Returns when a request waits for a permit.
    pub async fn wait_for_contention(&self) {
        self.contention.notified().await;
    }
}
