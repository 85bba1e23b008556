//! Earlier heads, for the recovery of a bucket that is replicated asynchronously. See `journal/backups.md`.
//!
//! Each publication stores its head and the one that it replaces in one of a few *slots*. Slot `k` is overwritten at most once in
//! 2^k seconds, so the slots have heads of exponentially growing age, and need no garbage collection. They retain no artifact.

use pagevec_storage::{Priority, Store, StoreError, measure_sealed_length, seal};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::head_copy::read_replaceable;
use crate::head_store::decode_head_content;
use crate::upgrade::UpgradeImports;
use crate::{HeadContent, StoredHead};

const HISTORY_DIRECTORY: &str = "head-history";
/// The last slot has a head of up to 18 hours ago.
const SLOT_COUNT: u32 = 17;

fn format_slot_key(namespace: &str, slot: u32) -> String {
    format!("{HISTORY_DIRECTORY}/{namespace}!{slot}")
}

fn list_history_keys(namespace: &str) -> Vec<String> {
    (0..SLOT_COUNT).map(|slot| format_slot_key(namespace, slot)).collect()
}

/// Returns the highest bit in which the seconds of two publications differ.
fn choose_slot(previous_time_ms: u64, time_ms: u64) -> Option<u32> {
    Some(((previous_time_ms / 1000) ^ (time_ms / 1000)).checked_ilog2()?.min(SLOT_COUNT - 1))
}

/// Returns the request that updates the history after `successor` has replaced `base`, if one is needed.
pub fn update_head_history<S: Serialize, I: Serialize>(
    store: &Store,
    namespace: &str,
    base: &StoredHead<S, I>,
    successor: &StoredHead<S, I>,
) -> Option<impl Future<Output = Result<(), StoreError>> + use<S, I>> {
    let store = store.clone();
    let head = &successor.head;
    let is_deletion = head.deleted_at_ms != base.head.deleted_at_ms;
    let deleted_keys = if is_deletion { list_history_keys(namespace) } else { Vec::new() };
    let previous_time_ms = base.head.publications.back().map_or(0, |publication| publication.time_ms);
    let publication = head.publications.back().filter(|publication| publication.version == head.version);
    let object =
        publication.and_then(|publication| choose_slot(previous_time_ms, publication.time_ms)).map(|slot| {
            let key = format_slot_key(namespace, slot);
            // The base has the most rows without the new objects. The successor precedes the writes that follow.
            let envelopes = [base, successor].map(|stored| seal(&key, &(&stored.head, &stored.receipts)));
            (envelopes.concat().into(), key)
        });
    (is_deletion || object.is_some()).then_some(async move {
        match object {
            Some((bytes, key)) => store.put(&key, bytes, Priority::Background).await,
            None => store.delete(deleted_keys).await,
        }
    })
}

/// Returns the heads in the undamaged slots of `namespace`.
pub(crate) async fn read_head_history<S: DeserializeOwned, I: UpgradeImports>(
    store: &Store,
    namespace: &str,
) -> Result<Vec<HeadContent<S, I>>, StoreError> {
    let decode_slot = |key: &str, bytes: &[u8]| {
        let (base, successor) = bytes.split_at(measure_sealed_length(bytes).unwrap_or(0));
        let decode_head = |envelope| decode_head_content(store, namespace, key, envelope);
        Ok([decode_head(base)?, decode_head(successor)?])
    };
    let mut heads = Vec::new();
    for key in list_history_keys(namespace) {
        heads.extend(
            read_replaceable(store, &key, Priority::Head, decode_slot).await?.0.into_iter().flatten(),
        );
    }
    Ok(heads)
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
