//! Earlier heads, for the recovery of a bucket that is replicated asynchronously. See `journal/backups.md`.
//!
//! Each publication stores the head that it replaces in one of a few *slots*. Slot `k` is overwritten at most once in
//! 2^k seconds, so the slots have heads of exponentially growing age, and need no garbage collection. They retain no artifact.

use pagevec_storage::{Priority, Store, StoreError, seal};
use serde::Serialize;

use crate::{Head, StoredHead};

const HISTORY_DIRECTORY: &str = "head-history";
/// The last slot has a head of up to 18 hours ago.
const SLOT_COUNT: u32 = 17;

fn format_slot_key(namespace: &str, slot: u32) -> String {
    format!("{HISTORY_DIRECTORY}/{namespace}!{slot}")
}

pub(crate) fn list_history_keys(namespace: &str) -> Vec<String> {
    (0..SLOT_COUNT).map(|slot| format_slot_key(namespace, slot)).collect()
}

/// Returns the highest bit in which the seconds of two publications differ.
fn choose_slot(previous_time_ms: u64, time_ms: u64) -> Option<u32> {
    Some(((previous_time_ms / 1000) ^ (time_ms / 1000)).checked_ilog2()?.min(SLOT_COUNT - 1))
}

/// Returns the request that updates the history after `head` has replaced `base`, if one is needed.
pub fn update_head_history<S: Serialize, I: Serialize>(
    store: &Store,
    namespace: &str,
    base: &StoredHead<S, I>,
    head: &Head<S, I>,
) -> Option<impl Future<Output = Result<(), StoreError>> + use<S, I>> {
    let store = store.clone();
    let is_deletion = head.deleted_at_ms != base.head.deleted_at_ms;
    let deleted_keys = if is_deletion { list_history_keys(namespace) } else { Vec::new() };
    let previous_time_ms = base.head.publications.back().map_or(0, |publication| publication.time_ms);
    let publication = head.publications.back().filter(|publication| publication.version == head.version);
    let object =
        publication.and_then(|publication| choose_slot(previous_time_ms, publication.time_ms)).map(|slot| {
            let key = format_slot_key(namespace, slot);
            (seal(&key, &(&base.head, &base.receipts)), key)
        });
    (is_deletion || object.is_some()).then_some(async move {
        match object {
            Some((bytes, key)) => store.put(&key, bytes, Priority::Background).await,
            None => store.delete(deleted_keys).await,
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn for_each_age_a_slot_has_a_head_of_at_most_four_times_that_age() {
        let mut slot_times = [None; SLOT_COUNT as usize];
        let start_seconds = 1_800_000_123;
        for seconds in start_seconds..start_seconds + 200_000 {
            slot_times[choose_slot((seconds - 1) * 1000, seconds * 1000).unwrap() as usize] = Some(seconds);
            for min_age in
                [1, 10, 100, 1000, 10_000].into_iter().filter(|_| seconds > start_seconds + 100_000)
            {
                let mut ages = slot_times.iter().flatten().map(|time| seconds - time);
                assert!(ages.any(|age| (min_age..=4 * min_age).contains(&age)), "{min_age} at {seconds}");
            }
        }
    }
}
