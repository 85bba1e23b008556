//! Threads for the encoding and decoding of large bodies, which would stall the I/O threads.

use std::sync::Arc;

use tokio::sync::Semaphore;

use super::ApiError;

/// Runs CPU-heavy encoding and decoding on a bounded number of blocking threads.
#[derive(Clone)]
pub struct CodecPool(Arc<Semaphore>);

impl CodecPool {
    /// Creates a pool that runs at most `thread_count` functions at a time.
    pub fn new(thread_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(thread_count.max(1))))
    }

    /// Runs `function` on a pool thread.
    pub async fn run_function<T: Send + 'static>(
        &self,
        function: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let permit = self.0.clone().acquire_owned().await.map_err(ApiError::internal)?;
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            function()
        });
        task.await.map_err(ApiError::internal)?
    }
}
