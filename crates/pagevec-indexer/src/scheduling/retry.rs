//! Bounded retries of maintenance steps and jobs.

use std::time::Duration;

use pagevec_error::{ErrorCode, Result};
use pagevec_storage::Environment;
use tokio::time::Instant;

const MAX_ATTEMPT_COUNT: u32 = 6;
const MIN_JOB_DELAY: Duration = Duration::from_secs(1);
const MAX_JOB_DELAY: Duration = Duration::from_secs(300);

/// Repeats `attempt` a bounded number of times while it fails with a transient or corruption error.
pub async fn retry_transient<T, F>(
    environment: &Environment,
    delay: Duration,
    attempt: impl Fn() -> F,
) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    for attempt_count in 1..MAX_ATTEMPT_COUNT {
        match attempt().await {
            Err(error) if error.is_transient() || error.is_corrupt() => {
                tracing::debug!(%error, attempt_count, "retrying a maintenance step");
                tokio::time::sleep(environment.add_jitter(delay * attempt_count)).await;
            }
            result => return result,
        }
    }
    attempt().await
}

/// Delays the jobs of one kind after a failure.
pub struct JobBackoff {
    /// No job starts before this time.
    pub end: Instant,
    /// The failures with [`ErrorCode::Internal`] since the last success.
    lasting_failure_count: u32,
}

impl JobBackoff {
    pub fn new() -> Self {
        Self { end: Instant::now(), lasting_failure_count: 0 }
    }

    pub fn record_success(&mut self) {
        self.lasting_failure_count = 0;
    }

    /// A refusal by the recall check or a defect is likely to recur, so its delay starts at `job_duration` and doubles.
    pub fn record_failure(&mut self, code: ErrorCode, job_duration: Duration) {
        let mut delay = MIN_JOB_DELAY;
        if code == ErrorCode::Internal {
            delay = delay.max(job_duration).saturating_mul(2u32.saturating_pow(self.lasting_failure_count));
            self.lasting_failure_count += 1;
        }
        self.end = self.end.max(Instant::now() + delay.min(MAX_JOB_DELAY));
    }
}
