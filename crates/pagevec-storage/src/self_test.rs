//! The startup test of the store's conditional writes and listings, on which commits and erasure depend.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join};

use crate::{ObjectVersion, Priority, Store, StoreError, SwapOutcome};

pub(crate) const DIRECTORY: &str = "self-test";
const WRITER_COUNT: usize = 4;
/// A race is repeated if transient errors leave it without a winner.
const MAX_RACE_COUNT: usize = 8;
const RACE_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Some stores allow only one write of an object per second.
const SAME_KEY_RETRY_DELAY: Duration = Duration::from_millis(1100);
/// A store that lists in another order passes with a probability of 1 in 8 factorial.
const LISTED_KEY_COUNT: usize = 8;

impl Store {
    /// Races conditional creates and then conditional updates of a temporary object, and fails if two writers
    /// win, or if a later write with the same condition gets no conflict.
    /// Passing does not prove that the store stays atomic under its own faults.
    pub async fn verify_conditional_writes(&self) -> Result<(), StoreError> {
        let mut keys = Vec::new();
        let result = loop {
            let key = format!("{DIRECTORY}/{:032x}", self.get_environment().draw_u128());
            let result = self.race_creates_and_updates(&key).await;
            keys.push(key);
            if keys.len() == MAX_RACE_COUNT || !result.as_ref().is_err_and(StoreError::is_transient) {
                break result;
            }
            tokio::time::sleep(self.get_environment().add_jitter(RACE_RETRY_DELAY)).await;
        };
        if result.as_ref().is_err_and(StoreError::is_transient) {
            return result;
        }
        let deletion = self.delete(keys).await;
        result.and(deletion)
    }

    async fn race_creates_and_updates(&self, key: &str) -> Result<(), StoreError> {
        self.race_swaps(key, "If-None-Match", None).await?;
        // Readers take their expected version from a GET, so the second race does too.
        let Some((_, version)) = self.get(key, Priority::Head).await? else {
            return Err(StoreError::Configuration { message: format!("{key} is missing after a write") });
        };
        let race_updates = || self.race_swaps(key, "If-Match", Some(&version));
        match race_updates().await {
            Err(StoreError::Throttled { .. }) => {
                tokio::time::sleep(SAME_KEY_RETRY_DELAY).await;
                race_updates().await
            }
            result => result,
        }
    }

    async fn race_swaps(
        &self,
        key: &str,
        header: &str,
        expected: Option<&ObjectVersion>,
    ) -> Result<(), StoreError> {
        let swaps = (0..WRITER_COUNT)
            .map(|writer| self.swap(key, Bytes::from(format!("{header} {writer}")), expected));
        let (mut winner_count, mut last_error) = (0, None);
        for outcome in join_all(swaps).await {
            match outcome {
                SwapOutcome::Applied(_) => winner_count += 1,
                SwapOutcome::Conflict => {}
                SwapOutcome::Refused(error) | SwapOutcome::Unknown(error) => last_error = Some(error),
            }
        }
        match (winner_count, last_error) {
            (1, _) => self.verify_conflict(key, header, expected).await,
            // A gateway that repeats the winner's request makes it a conflict too.
            (0, error) => Err(error.unwrap_or_else(|| StoreError::Unavailable {
                message: format!("all {WRITER_COUNT} PUTs of {key} with a valid {header} got a conflict"),
            })),
            _ => Err(StoreError::Configuration {
                message: format!(
                    "the store lacks atomic conditional writes: {winner_count} of {WRITER_COUNT} concurrent PUTs \
                     of {key} with {header} succeeded, expected 1"
                ),
            }),
        }
    }

    /// Fails unless a write with the outdated `expected` conflicts. The losers of a race may only have been throttled.
    async fn verify_conflict(
        &self,
        key: &str,
        header: &str,
        expected: Option<&ObjectVersion>,
    ) -> Result<(), StoreError> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            match self.swap(key, Bytes::from(format!("outdated {header}")), expected).await {
                SwapOutcome::Conflict => return Ok(()),
                SwapOutcome::Applied(_) => {
                    let message = format!(
                        "the store lacks atomic conditional writes: a PUT of {key} with an outdated {header} succeeded"
                    );
                    return Err(StoreError::Configuration { message });
                }
                SwapOutcome::Unknown(_) | SwapOutcome::Refused(StoreError::Throttled { .. })
                    if attempt_count < MAX_RACE_COUNT =>
                {
                    tokio::time::sleep(SAME_KEY_RETRY_DELAY).await;
                }
                SwapOutcome::Refused(error) | SwapOutcome::Unknown(error) => return Err(error),
            }
        }
    }

    /// Lists temporary objects, and fails unless the result is complete and in key order, also with `start_after`.
    /// Returns whether the store removes the trailing dots of path segments.
    pub(crate) async fn verify_listings(&self) -> Result<bool, StoreError> {
        let directory = format!("{DIRECTORY}/{:032x}", self.get_environment().draw_u128());
        let mut keys = Vec::from_iter((1..LISTED_KEY_COUNT).map(|index| format!("{directory}/{index}")));
        keys.push(format!("{directory}/a./b"));
        self.put_empty_objects(keys.iter().rev().cloned().collect(), Priority::Head).await?;
        let list_keys = async |start_after| {
            let entries = self.list(&directory, start_after, None, Priority::Head).await?;
            Ok::<_, StoreError>(Vec::from_iter(entries.into_iter().map(|entry| entry.key)))
        };
        let listings = try_join(list_keys(None), list_keys(Some(keys[0].as_str()))).await;
        self.delete(keys.clone()).await?;
        let ((all_keys, later_keys), shortened_key) = (listings?, format!("{directory}/a/b"));
        let removes_trailing_dots = all_keys.contains(&shortened_key);
        if removes_trailing_dots {
            keys[LISTED_KEY_COUNT - 1] = shortened_key;
        }
        for (actual, expected) in [(all_keys, &keys[..]), (later_keys, &keys[1..])] {
            if actual != expected {
                let message = format!(
                    "the store lacks complete listings in key order: one returned {actual:?}, expected {expected:?}"
                );
                return Err(StoreError::Configuration {
                    message: message.replace(&format!("{directory}/"), ""),
                });
            }
        }
        Ok(removes_trailing_dots)
    }
}
