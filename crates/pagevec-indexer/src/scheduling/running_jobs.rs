//! The tasks of the jobs that run in one term.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use pagevec_error::Result;
use pagevec_storage::Environment;
use tokio::task::{JoinError, JoinSet};
use tokio::time::Instant;

pub struct JobOutcome {
    pub number: u32,
    pub kind_index: usize,
    pub duration: Duration,
    pub result: Result<()>,
}

/// Dropping it cancels the jobs.
pub struct RunningJobs {
    environment: Environment,
    /// By job number.
    kind_indexes: BTreeMap<u32, usize>,
    /// Shared with the garbage collection pass.
    next_number: Arc<AtomicU32>,
    tasks: JoinSet<JobOutcome>,
}

impl RunningJobs {
    pub fn new(environment: Environment) -> Self {
        Self {
            environment,
            kind_indexes: BTreeMap::new(),
            next_number: Arc::default(),
            tasks: JoinSet::new(),
        }
    }

    pub fn count_jobs(&self) -> usize {
        self.kind_indexes.len()
    }

    pub fn count_jobs_of_kind(&self, kind_index: usize) -> usize {
        self.kind_indexes.values().filter(|&&index| index == kind_index).count()
    }

    pub fn get_oldest_number(&self) -> Option<u32> {
        self.kind_indexes.keys().next().copied()
    }

    pub fn get_next_number(&self) -> u32 {
        self.next_number.load(Ordering::SeqCst)
    }

    /// Returns a predicate for the numbers of the jobs that run now, or have started by the time of its call.
    pub fn track_numbers(&self) -> impl Fn(u32) -> bool + use<> {
        let next_number = self.next_number.clone();
        let first_future_number = self.get_next_number();
        let running_numbers: Vec<_> = self.kind_indexes.keys().copied().collect();
        move |number| {
            // A larger number is the nonce of a log object whose swap lost to the registration of this term.
            let new_numbers = first_future_number..next_number.load(Ordering::SeqCst);
            new_numbers.contains(&number) || running_numbers.contains(&number)
        }
    }

    /// `create_task` receives the number of the new job.
    pub fn spawn_job(
        &mut self,
        kind_index: usize,
        create_task: impl FnOnce(u32) -> BoxFuture<'static, Result<()>>,
    ) {
        let number = self.next_number.fetch_add(1, Ordering::SeqCst);
        let start = Instant::now();
        let task = create_task(number).map(move |result| JobOutcome {
            number,
            kind_index,
            duration: start.elapsed(),
            result,
        });
        self.tasks.spawn(self.environment.bind_task(task));
        self.kind_indexes.insert(number, kind_index);
    }

    /// Waits for the end of any job, which counts as running until then. Returns `None` if there is no job.
    pub async fn join_next(&mut self) -> Option<Result<JobOutcome, JoinError>> {
        let joined = self.tasks.join_next().await?;
        if let Ok(outcome) = &joined {
            self.kind_indexes.remove(&outcome.number);
        }
        Some(joined)
    }
}
