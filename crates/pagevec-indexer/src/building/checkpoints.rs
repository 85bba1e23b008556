//! The stored state of an import: one immutable object for each finished step.
//!
//! The input of a step follows from the results of earlier steps alone, and the first stored result of a step is
//! final. So any leader that replays the steps reaches the same state, even while its predecessor still runs.
//! The step names are the stored format: see `docs/internals/format.md`.

use pagevec_catalog::make_artifact_id;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_serving::Artifacts;
use pagevec_storage::{SwapOutcome, seal, unseal};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::time::Duration;
use tokio::sync::Semaphore;

use crate::scheduling::retry::retry_transient;

/// The other 62 bits of a checkpoint's nonce are a hash of the step name.
const FIRST_CHECKPOINT_NONCE: u64 = 1 << 62;
const REQUEST_CONCURRENCY: usize = 64;
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct Checkpoints {
    artifacts: Artifacts,
    import_id: u64,
    recovery_version: u64,
    request_permits: Semaphore,
}

impl Checkpoints {
    pub fn new(artifacts: Artifacts, import_id: u64) -> Self {
        Self {
            artifacts,
            import_id,
            recovery_version: 0,
            request_permits: Semaphore::new(REQUEST_CONCURRENCY),
        }
    }

    /// Selects the checkpoints since a recovery. The others survive it, so they may derive only from the versions up to
    /// the import's commit.
    pub fn with_recovery_version(self, recovery_version: u64) -> Self {
        Self { recovery_version, ..self }
    }

    fn format_key(&self, step_name: &str) -> String {
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(step_name.as_bytes(), self.recovery_version);
        let nonce = FIRST_CHECKPOINT_NONCE | (hash >> 2);
        self.artifacts.format_key(make_artifact_id(self.import_id, nonce), 0)
    }

    pub async fn has_result(&self, step_name: &str) -> Result<bool> {
        let _permit = self.request_permits.acquire().await;
        Ok(self.artifacts.store.get(&self.format_key(step_name), self.artifacts.priority).await?.is_some())
    }

    /// Returns the stored result of `step_name`. If there is none, runs `step` and stores its result.
    pub async fn run_once<T: Serialize + DeserializeOwned>(
        &self,
        step_name: &str,
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let key = &self.format_key(step_name);
        // The checksum covers the name, so a hash collision cannot return the result of another step.
        let (store, context) = (&self.artifacts.store, &format!("{key}#{step_name}"));
        let read_result = || async {
            let _permit = self.request_permits.acquire().await;
            let object = store.get(key, self.artifacts.priority).await?;
            Ok(object.map(|(bytes, _)| unseal::<T>(context, &bytes)).transpose()?)
        };
        if let Some(result) = retry_transient(store.get_environment(), RETRY_DELAY, read_result).await? {
            return Ok(result);
        }
        let result = step.await?;
        let bytes = seal(context, &result);
        let store_result = || async {
            match store.swap(key, bytes.clone(), None).await {
                SwapOutcome::Applied(_) => Ok(None),
                SwapOutcome::Conflict => read_result().await?.map(Some).ok_or_else(|| {
                    Error::new(ErrorCode::StoreUnavailable, format!("another write of {key} is in progress"))
                }),
                SwapOutcome::Refused(error) | SwapOutcome::Unknown(error) => Err(error.into()),
            }
        };
        let earlier_result = retry_transient(store.get_environment(), RETRY_DELAY, store_result).await?;
        Ok(earlier_result.unwrap_or(result))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use pagevec_storage::{Environment, Priority, Store};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn concurrent_leaders_agree_on_the_first_stored_result() {
        let store = Store::new(Arc::new(InMemory::new()), Environment::simulated(3));
        let open_import =
            |id| Checkpoints::new(Artifacts::new(&store, &"name".into(), Priority::Background), id);
        let (predecessor, successor) = (open_import(7), open_import(7));
        let failure = async { Err(Error::new(ErrorCode::NodeUnreachable, "the worker failed")) };
        assert!(predecessor.run_once::<u32>("build", failure).await.is_err());
        let slow_step = async { Ok(successor.run_once("build", async { Ok(1) }).await? + 10) };
        assert_eq!(predecessor.run_once("build", slow_step).await, Ok(1));
        assert_eq!(successor.run_once("build", async { panic!("the step ran twice") }).await, Ok(1));
        assert_eq!(successor.run_once("plan", async { Ok(2) }).await, Ok(2));
        assert_eq!(open_import(8).run_once("build", async { Ok(3) }).await, Ok(3));
    }
}
