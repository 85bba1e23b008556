//! Compute threads that sleep as soon as they have no job.
//!
//! A rayon thread yields the CPU about 32 times before it sleeps, which takes as long as a short subquery. See
//! `journal/query-overhead.md`.

use tokio::runtime::{Builder, Runtime};

/// The blocking threads of a runtime that has no tasks. They run jobs in the order of arrival, and end after an idle period.
pub(super) struct SequentialPool(Option<Runtime>);

impl SequentialPool {
    pub fn new(thread_count: usize) -> Self {
        let runtime = Builder::new_current_thread()
            .max_blocking_threads(thread_count)
            .thread_name("sequential")
            .build();
        Self(Some(runtime.unwrap_or_else(|error| panic!("cannot start the sequential thread pool: {error}"))))
    }

    pub fn spawn_job(&self, job: impl FnOnce() + Send + 'static) {
        self.0.as_ref().expect("only the drop takes the runtime").spawn_blocking(job);
    }
}

impl Drop for SequentialPool {
    /// The default drop waits for the threads, which panics in a task.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
