//! The division of a region by the hash of the partition key. See `journal/partition-key.md`.
//!
//! The path element of such a child describes the keys that it holds, so a query needs no [`Region`](super::Region).
//! The elements and the hash are the stored format: see `docs/internals/format.md`.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Layout;

/// The high bits of a path element. The low bits of a bucket are its index plus the number of buckets.
const BUCKET_TAG: u16 = 0x8000;
const ISOLATED_TAG: u16 = 0xA000;
const REMAINDER_TAG: u16 = 0xC000;
const TAG_MASK: u16 = 0xE000;
const MAX_BUCKET_COUNT: u16 = 256;

/// How the keys of a region are divided among its children.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeySplit {
    /// Evenly. `bucket_count` is a power of two.
    Buckets { bucket_count: u16 },
    /// One child has the keys with the 13-bit `fingerprint`, and the other child has the remainder.
    Isolation { fingerprint: u16 },
}

/// Returns a hash of `key_hash` for the children of the region `path`. It is independent of those at other depths.
fn rehash_key(path: &[u16], key_hash: u64) -> u16 {
    xxh3_64_with_seed(&key_hash.to_le_bytes(), path.len() as u64) as u16 & !TAG_MASK
}

impl KeySplit {
    /// Returns a division into at least `min_count` buckets, or into as many as `max_count` allows.
    pub fn from_bucket_range(min_count: u16, max_count: u16) -> Self {
        let max_count = 1 << max_count.clamp(2, MAX_BUCKET_COUNT).ilog2();
        Self::Buckets { bucket_count: min_count.clamp(2, max_count).next_power_of_two() }
    }

    /// Returns the division of the region `path` that separates `key_hash` from nearly all other keys.
    pub fn isolate_key(path: &[u16], key_hash: u64) -> Self {
        Self::Isolation { fingerprint: rehash_key(path, key_hash) }
    }

    fn from_child(child: u16) -> Option<Self> {
        let low_bits = child & !TAG_MASK;
        match child & TAG_MASK {
            BUCKET_TAG => Some(Self::Buckets { bucket_count: 1 << low_bits.checked_ilog2()? }),
            ISOLATED_TAG | REMAINDER_TAG => Some(Self::Isolation { fingerprint: low_bits }),
            _ => None,
        }
    }

    /// Returns the path elements of the children.
    pub fn list_children(self) -> Vec<u16> {
        match self {
            Self::Buckets { bucket_count } => {
                (bucket_count..2 * bucket_count).map(|bits| BUCKET_TAG | bits).collect()
            }
            Self::Isolation { fingerprint } => vec![ISOLATED_TAG | fingerprint, REMAINDER_TAG | fingerprint],
        }
    }

    /// Returns the path element of the child that holds `key_hash`, if this divides the region `path`.
    pub fn assign_key(self, path: &[u16], key_hash: u64) -> u16 {
        let hash = rehash_key(path, key_hash);
        match self {
            Self::Buckets { bucket_count } => BUCKET_TAG | bucket_count | (hash % bucket_count),
            Self::Isolation { fingerprint } if hash == fingerprint => ISOLATED_TAG | fingerprint,
            Self::Isolation { fingerprint } => REMAINDER_TAG | fingerprint,
        }
    }
}

/// Returns whether a run of `region` can hold a row whose partition key has the hash `key_hash`.
pub fn can_region_hold_key(region: &[u16], key_hash: u64) -> bool {
    Layout::from_region(region) != Some(Layout::Partitioned)
        || (1..region.len()).all(|depth| {
            KeySplit::from_child(region[depth])
                .is_none_or(|split| split.assign_key(&region[..depth], key_hash) == region[depth])
        })
}

/// Returns whether `region` is in or below the isolated child of a [`KeySplit::Isolation`].
pub fn is_isolated_region(region: &[u16]) -> bool {
    region.iter().any(|child| child & TAG_MASK == ISOLATED_TAG)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATH: &[u16] = &[Layout::PARTITIONED_CHILD_INDEX, 3];

    #[test]
    fn exactly_the_assigned_child_can_hold_a_key() {
        let splits = [2, 3, 256, 1000].map(|count| KeySplit::from_bucket_range(count, 1000));
        for split in splits.into_iter().chain([KeySplit::isolate_key(PATH, 7)]) {
            for key_hash in 0..200 {
                let mut children = split.list_children();
                children.retain(|&child| can_region_hold_key(&[PATH, &[child, 5]].concat(), key_hash));
                assert_eq!(children, [split.assign_key(PATH, key_hash)]);
            }
        }
    }

    #[test]
    fn an_isolated_key_shares_its_region_with_few_others() {
        let split = KeySplit::isolate_key(PATH, 7);
        let is_isolated = |key_hash: &u64| is_isolated_region(&[split.assign_key(PATH, *key_hash)]);
        assert!(is_isolated(&7));
        assert!((0..10_000).filter(is_isolated).count() < 6);
    }

    #[test]
    fn bucket_count_is_a_power_of_two_within_the_limit() {
        for (min_count, max_count, bucket_count) in [(1, 4, 2), (5, 256, 8), (100, 100, 64), (999, 999, 256)]
        {
            assert_eq!(KeySplit::from_bucket_range(min_count, max_count), KeySplit::Buckets { bucket_count });
        }
    }
}
