//! Caches the bytes that queries have read, and answers any range that earlier reads cover together.
//!
//! Searches of one topic read overlapping ranges, but hardly ever equal ones. See `journal/hot-prefixes.md`.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use quick_cache::sync::Cache;
use rustc_hash::FxBuildHasher;

/// The unit of eviction.
const BLOCK_BYTES: u64 = 64 << 10;
/// The memory of a fragment beyond its bytes, including its share of the cache entry.
const FRAGMENT_OVERHEAD_BYTES: usize = 128;

#[derive(Clone, PartialEq, Eq, Hash)]
struct BlockKey {
    object_key: Arc<str>,
    block_index: u64,
}

/// Consecutive bytes within one block.
#[derive(Clone)]
struct Fragment {
    /// The offset in the object.
    start: u64,
    bytes: Bytes,
}

impl Fragment {
    fn get_end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }
}

/// The known bytes of a block, in fragments that neither overlap nor touch.
type Block = Arc<[Fragment]>;

#[derive(Clone)]
struct BlockWeighter;

impl quick_cache::Weighter<BlockKey, Block> for BlockWeighter {
    fn weight(&self, key: &BlockKey, block: &Block) -> u64 {
        let fragment_sizes = block.iter().map(|fragment| fragment.bytes.len() + FRAGMENT_OVERHEAD_BYTES);
        (key.object_key.len() + fragment_sizes.sum::<usize>()) as u64
    }
}

pub(crate) struct BlockCache {
    blocks: Cache<BlockKey, Block, BlockWeighter, FxBuildHasher>,
}

/// Divides the nonempty `range` at the boundaries of blocks.
fn split_range(object_key: &Arc<str>, range: &Range<u64>) -> impl Iterator<Item = (BlockKey, Range<u64>)> {
    (range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES)).map(|block_index| {
        let block_start = block_index * BLOCK_BYTES;
        let part = range.start.max(block_start)..range.end.min(block_start.saturating_add(BLOCK_BYTES));
        (BlockKey { object_key: object_key.clone(), block_index }, part)
    })
}

impl BlockCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let block_count = capacity_bytes.div_ceil(BLOCK_BYTES) as usize;
        let blocks =
            Cache::with(block_count, capacity_bytes, BlockWeighter, FxBuildHasher, Default::default());
        Self { blocks }
    }

    /// Returns the consecutive slices of `range`, if all of its bytes are cached.
    pub fn find_slices(&self, object_key: &Arc<str>, range: &Range<u64>) -> Option<Vec<Bytes>> {
        let find_slice = |(key, part): (BlockKey, Range<u64>)| {
            let block = self.blocks.get(&key)?;
            let fragment = block
                .iter()
                .find(|fragment| fragment.start <= part.start && part.end <= fragment.get_end())?;
            Some(
                fragment
                    .bytes
                    .slice((part.start - fragment.start) as usize..(part.end - fragment.start) as usize),
            )
        };
        split_range(object_key, range).map(find_slice).collect()
    }

    /// Stores a copy of the `bytes` of `range`, which replace any cached ones. A response can be a slice of a larger
    /// receive buffer, which the cache must not retain.
    pub fn insert_range(&self, object_key: &Arc<str>, range: &Range<u64>, bytes: &[u8]) {
        for (key, part) in split_range(object_key, range) {
            let block = self.blocks.peek(&key).unwrap_or_default();
            let (touching, mut fragments): (Vec<_>, Vec<_>) = (block.iter().cloned())
                .partition(|fragment| fragment.start <= part.end && part.start <= fragment.get_end());
            let start = touching.iter().map(|fragment| fragment.start).fold(part.start, u64::min);
            let end = touching.iter().map(Fragment::get_end).fold(part.end, u64::max);
            let mut merged = BytesMut::zeroed((end - start) as usize);
            let mut copy_bytes = |offset: u64, source: &[u8]| {
                merged[(offset - start) as usize..][..source.len()].copy_from_slice(source);
            };
            touching.iter().for_each(|fragment| copy_bytes(fragment.start, &fragment.bytes));
            copy_bytes(
                part.start,
                &bytes[(part.start - range.start) as usize..(part.end - range.start) as usize],
            );
            fragments.push(Fragment { start, bytes: merged.freeze() });
            self.blocks.insert(key, fragments.into());
        }
    }

    /// Removes the blocks that overlap `range`.
    pub fn remove_range(&self, object_key: &Arc<str>, range: &Range<u64>) {
        split_range(object_key, range).for_each(|(key, _)| _ = self.blocks.remove(&key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Environment;

    #[test]
    fn range_is_found_exactly_if_inserted_ranges_cover_it() {
        const UNIT_BYTES: u64 = BLOCK_BYTES / 7;
        const UNIT_COUNT: u64 = 100;
        let random = Environment::simulated(1);
        let object = Vec::from_iter((0..UNIT_COUNT * UNIT_BYTES).map(|offset| (offset % 251) as u8));
        let key = Arc::from("run");
        for _ in 0..20 {
            let cache = BlockCache::new(1 << 30);
            let mut is_covered = [false; UNIT_COUNT as usize];
            for _ in 0..60 {
                let first_unit = random.draw_u64() % UNIT_COUNT;
                let end_unit = UNIT_COUNT.min(first_unit + 1 + random.draw_u64() % 12);
                let range = first_unit * UNIT_BYTES..end_unit * UNIT_BYTES;
                let bytes = &object[range.start as usize..range.end as usize];
                let covered_units = &mut is_covered[first_unit as usize..end_unit as usize];
                let found = cache.find_slices(&key, &range).map(|slices| slices.concat());
                assert!(found.as_deref() == (!covered_units.contains(&false)).then_some(bytes), "{range:?}");
                assert!(cache.find_slices(&"other".into(), &range).is_none());
                cache.insert_range(&key, &range, bytes);
                covered_units.fill(true);
            }
        }
    }
}
