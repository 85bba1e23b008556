//! Shares one read among all callers that asked before it began.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep_until};

use crate::cluster::Cluster;
use crate::error::Result;

/// Bounds the reads that pile up while the store does not answer.
const MAX_CONCURRENT_READS: usize = 16;

/// Gives each caller the result of a read that started after its call.
///
/// Reads overlap and start at a fixed pace while callers wait. A caller takes whichever eligible read
/// ends first, so under load its delay is well below the latency of a single read.
pub struct FreshRead<T> {
    schedule: Mutex<Schedule>,
    /// The result of the latest-started read that has ended, with its sequence number.
    newest_result: watch::Sender<Option<(u64, Result<T>)>>,
    read_slots: Semaphore,
}

#[derive(Default)]
struct Schedule {
    next_sequence_number: u64,
    is_next_scheduled: bool,
    last_start: Option<Instant>,
}

impl<T> Default for FreshRead<T> {
    fn default() -> Self {
        Self {
            schedule: Mutex::default(),
            newest_result: watch::Sender::new(None),
            read_slots: Semaphore::new(MAX_CONCURRENT_READS),
        }
    }
}

impl<T: Clone + Send + Sync + 'static> FreshRead<T> {
    /// Joins the next read. If none is scheduled, `create_read` supplies it, and it is first polled no
    /// sooner than `interval` after the start of the previous one.
    pub async fn join<F>(
        self: &Arc<Self>,
        cluster: &Cluster,
        interval: Duration,
        create_read: impl FnOnce() -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let required_number = {
            let mut schedule = self.schedule.lock();
            if !std::mem::replace(&mut schedule.is_next_scheduled, true) {
                let start = schedule.last_start.map(|last_start| last_start + interval);
                cluster.spawn(self.clone().run_read(start, create_read()));
            }
            schedule.next_sequence_number
        };
        let mut receiver = self.newest_result.subscribe();
        let newest = receiver
            .wait_for(|newest| newest.as_ref().is_some_and(|(number, _)| *number >= required_number))
            .await
            .expect("`self` holds the sender");
        newest.as_ref().expect("the condition requires a result").1.clone()
    }

    async fn run_read(self: Arc<Self>, start: Option<Instant>, read: impl Future<Output = Result<T>>) {
        if let Some(start) = start.filter(|&start| start > Instant::now()) {
            sleep_until(start).await;
        }
        let _slot = self.read_slots.acquire().await;
        let number = {
            let mut schedule = self.schedule.lock();
            let number = schedule.next_sequence_number;
            *schedule = Schedule {
                next_sequence_number: number + 1,
                is_next_scheduled: false,
                last_start: Some(Instant::now()),
            };
            number
        };
        let result = read.await;
        self.newest_result.send_if_modified(|newest| {
            let is_newer = newest.as_ref().is_none_or(|(newest_number, _)| number > *newest_number);
            if is_newer {
                *newest = Some((number, result));
            }
            is_newer
        });
    }
}
