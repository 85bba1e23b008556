//! Keeps cancelled and queued requests from multiplying connections.
//!
//! hyper closes the connection of a dropped request. It also completes every connection attempt in a background
//! task if the request gets a pooled connection first, even an attempt that still waits for a handshake permit.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use scopeguard::ScopeGuard;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// Several times the usual latency. A slower connection is closed, which moves reads off a slow address.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_DRAINING_REQUEST_COUNT: usize = 512;

tokio::task_local! {
    /// Present while the caller polls a request. True if that poll left it waiting for a handshake permit.
    static IS_QUEUED: Cell<bool>;
}

/// Completes cancelled requests in the background, so that their connections return to the pool.
#[derive(Debug)]
pub(super) struct Drainer {
    permits: Arc<Semaphore>,
    pub timeout: Duration,
}

impl Default for Drainer {
    fn default() -> Self {
        Self { permits: Arc::new(Semaphore::new(MAX_DRAINING_REQUEST_COUNT)), timeout: DRAIN_TIMEOUT }
    }
}

impl Drainer {
    /// Polls `request` in the calling task. If the caller is dropped, drains the request unless it is queued.
    pub async fn run_request<T>(&self, request: impl Future<Output = T> + Send + 'static) -> T {
        let mut state = scopeguard::guard_on_success((Box::pin(request), true), |(request, is_queued)| {
            if !is_queued
                && let Ok(permit) = self.permits.clone().try_acquire_owned()
                && let Ok(runtime) = Handle::try_current()
            {
                let drain_timeout = self.timeout;
                runtime.spawn(async move {
                    let _ = timeout(drain_timeout, request).await;
                    drop(permit);
                });
            }
        });
        let output = poll_fn(|context| {
            let (request, is_queued) = &mut *state;
            IS_QUEUED.sync_scope(Cell::new(false), || {
                let poll = request.as_mut().poll(context);
                *is_queued = IS_QUEUED.with(Cell::get);
                poll
            })
        })
        .await;
        drop(ScopeGuard::into_inner(state));
        output
    }
}

/// Waits for one of `permits`. Returns `None` as soon as it is polled outside [`Drainer::run_request`], where no
/// caller needs the connection.
pub(super) async fn acquire_handshake_permit(permits: &Semaphore) -> Option<SemaphorePermit<'_>> {
    let mut acquisition = pin!(permits.acquire());
    poll_fn(|context| {
        let poll_acquisition = |is_queued: &Cell<bool>| {
            let poll = acquisition.as_mut().poll(context);
            is_queued.set(poll.is_pending());
            poll.map(Result::ok)
        };
        IS_QUEUED.try_with(poll_acquisition).unwrap_or(Poll::Ready(None))
    })
    .await
}
