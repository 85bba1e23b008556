//! Suspends the loads of objects that do not respond, so that they hold nothing for which other loads wait.
//!
//! A load cannot tell a stalled object from a slow link or from a queue. So while any request of a load is overdue, every
//! load reads one byte of its object, outside all of those queues. See `journal/bugs/stalled-loads-block-other-namespaces.md`.

use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::{Either, select};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::StoreError;
use crate::scheduler::Scheduler;

const OVERDUE_DELAY: Duration = Duration::from_secs(2);
/// It doubles with each suspension of a load, so that the load of a slow object ends.
const INITIAL_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval between the probes of a load doubles from the first to the second.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(4);
const OVERTAKING_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct StallMonitor {
    overdue_count: AtomicUsize,
    request_overdue: Notify,
}

/// Returns after `timeout`, once a read that began in its second half or later has succeeded. That does not happen while
/// the whole store is stalled or slow.
async fn wait_until_overtaken(scheduler: &Scheduler, timeout: Duration) {
    let min_start = Instant::now() + timeout / 2;
    sleep(timeout).await;
    while !scheduler.has_successful_read_since(min_start) {
        sleep(OVERTAKING_CHECK_INTERVAL).await;
    }
}

impl StallMonitor {
    /// Awaits one `request` of a load that has left all queues, and counts it while it is overdue.
    pub async fn watch_request<T>(&self, scheduler: &Scheduler, request: impl Future<Output = T>) -> T {
        match select(pin!(request), pin!(wait_until_overtaken(scheduler, OVERDUE_DELAY))).await {
            Either::Left((output, _)) => output,
            Either::Right(((), request)) => {
                self.overdue_count.fetch_add(1, Ordering::SeqCst);
                scopeguard::defer! { self.overdue_count.fetch_sub(1, Ordering::SeqCst); }
                self.request_overdue.notify_waiters();
                request.await
            }
        }
    }

    /// Runs `start_load`. If a `start_probe` of its object is late, drops the load, and starts it again after that probe.
    pub async fn run_load<T, L, P>(
        &self,
        scheduler: &Scheduler,
        mut start_load: impl FnMut() -> L,
        start_probe: impl Fn() -> P,
    ) -> Result<T, StoreError>
    where
        L: Future<Output = Result<T, StoreError>>,
        P: Future<Output = Result<(), StoreError>>,
    {
        let mut probe_timeout = INITIAL_PROBE_TIMEOUT;
        loop {
            let late_probe = tokio::select! {
                biased;
                result = start_load() => return result,
                probe = self.find_late_probe(scheduler, &start_probe, probe_timeout) => probe,
            };
            metrics::counter!("pagevec_store_suspended_loads_total").increment(1);
            late_probe.await?;
            probe_timeout *= 2;
        }
    }

    /// Sends probes while a request is overdue, and returns the first that is overtaken after `timeout`.
    async fn find_late_probe<P: Future>(
        &self,
        scheduler: &Scheduler,
        start_probe: impl Fn() -> P,
        timeout: Duration,
    ) -> Pin<Box<P>> {
        let mut interval = MIN_PROBE_INTERVAL;
        loop {
            let request_overdue = self.request_overdue.notified();
            if self.overdue_count.load(Ordering::SeqCst) == 0 {
                request_overdue.await;
            }
            let timer = pin!(wait_until_overtaken(scheduler, timeout));
            if let Either::Right(((), probe)) = select(Box::pin(start_probe()), timer).await {
                return probe;
            }
            sleep(interval).await;
            interval = MAX_PROBE_INTERVAL.min(2 * interval);
        }
    }
}
