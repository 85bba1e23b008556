//! Shares one read among all callers that asked before it began.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::Cluster;
use pagevec_error::{Result, catch_panic};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep_until};

/// Gives each caller the result of a read that started after its call.
///
/// Reads overlap and start at a fixed pace while callers wait. A caller takes whichever eligible read
/// ends first, so under load its delay is well below the latency of a single read.
/// At most `MAX_CONCURRENT_READS` pile up while the store does not answer.
pub struct FreshRead<T, const MAX_CONCURRENT_READS: usize = 16> {
    schedule: Mutex<Schedule>,
    /// The result of the latest-started read that has ended, with its sequence number.
    newest_result: Mutex<Option<(u64, Result<T>)>>,
    read_slots: Semaphore,
}

/// The earliest start of a read.
#[derive(Clone, Copy)]
pub enum ReadDelay {
    AfterPreviousStart(Duration),
    AfterFirstCall(Duration),
}

#[derive(Default)]
struct Schedule {
    next_sequence_number: u64,
    is_next_scheduled: bool,
    last_start: Option<Instant>,
    /// The callers by the first sequence number that is eligible for them, so that no earlier read wakes them.
    /// `Notify` wakes in arrival order. A `watch` channel wakes in random order, which no seed replays.
    callers: BTreeMap<u64, Arc<Notify>>,
}

impl<T, const MAX_CONCURRENT_READS: usize> Default for FreshRead<T, MAX_CONCURRENT_READS> {
    fn default() -> Self {
        Self {
            schedule: Mutex::default(),
            newest_result: Mutex::default(),
            read_slots: Semaphore::new(MAX_CONCURRENT_READS),
        }
    }
}

impl<T: Clone + Send + Sync + 'static, const MAX_CONCURRENT_READS: usize> FreshRead<T, MAX_CONCURRENT_READS> {
    /// Joins the next read. If none is scheduled, `create_read` supplies it, and it is first polled after `delay`.
    pub async fn join<F>(
        self: &Arc<Self>,
        cluster: &Cluster,
        delay: ReadDelay,
        create_read: impl FnOnce() -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let read_ended = {
            let mut schedule = self.schedule.lock();
            if !std::mem::replace(&mut schedule.is_next_scheduled, true) {
                let start = match delay {
                    ReadDelay::AfterPreviousStart(delay) => schedule.last_start.map(|start| start + delay),
                    ReadDelay::AfterFirstCall(delay) => Some(Instant::now() + delay),
                };
                cluster.spawn(self.clone().run_read(start, Box::pin(create_read())));
            }
            let required_number = schedule.next_sequence_number;
            schedule.callers.entry(required_number).or_default().clone().notified_owned()
        };
        read_ended.await;
        self.newest_result.lock().as_ref().expect("an eligible read has ended").1.clone()
    }

    async fn run_read(self: Arc<Self>, start: Option<Instant>, read: impl Future<Output = Result<T>>) {
        if let Some(start) = start.filter(|&start| start > Instant::now()) {
            sleep_until(start).await;
        }
        let _slot = self.read_slots.acquire().await;
        let number = {
            let mut schedule = self.schedule.lock();
            let number = schedule.next_sequence_number;
            schedule.next_sequence_number += 1;
            (schedule.is_next_scheduled, schedule.last_start) = (false, Some(Instant::now()));
            number
        };
        let result = catch_panic("the shared read", read).await.flatten();
        let mut newest = self.newest_result.lock();
        if newest.as_ref().is_none_or(|(newest_number, _)| number > *newest_number) {
            *newest = Some((number, result));
            drop(newest);
            let mut schedule = self.schedule.lock();
            let eligible_callers = schedule.callers.extract_if(..=number, |_, _| true);
            eligible_callers.for_each(|(_, callers)| callers.notify_waiters());
        }
    }
}
