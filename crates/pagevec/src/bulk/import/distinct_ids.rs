//! Counts the distinct ids of an import, whose ids may not fit in memory.

use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufWriter, Read, Seek, Write};

use pagevec_index::RowId;
use tempfile::SpooledTempFile;

const SHARD_COUNT: usize = 128;
/// The hashes of 8 million ids.
pub const DEFAULT_ID_MEMORY_BYTES: usize = 64 << 20;

/// Keeps a 64-bit hash of each id. Among a billion ids, two have the same hash with a probability of 3%.
pub struct DistinctIdCounter {
    hasher: RandomState,
    shards: Vec<BufWriter<SpooledTempFile>>,
}

impl DistinctIdCounter {
    /// Hashes beyond `memory_bytes` go to temporary files.
    pub fn new(memory_bytes: usize) -> Self {
        let create_shard = |_| BufWriter::new(SpooledTempFile::new(memory_bytes / SHARD_COUNT));
        Self { hasher: RandomState::new(), shards: (0..SHARD_COUNT).map(create_shard).collect() }
    }

    pub fn add_ids(&mut self, ids: &[RowId]) -> io::Result<()> {
        ids.iter().try_for_each(|id| {
            let hash = self.hasher.hash_one(id);
            self.shards[hash as usize % SHARD_COUNT].write_all(&hash.to_le_bytes())
        })
    }

    pub fn count_ids(self) -> io::Result<usize> {
        let counts = self.shards.into_iter().map(|shard| {
            let (mut file, mut bytes) = (shard.into_inner()?, Vec::new());
            file.rewind()?;
            file.read_to_end(&mut bytes)?;
            let hashes = bytes.as_chunks_mut().0;
            hashes.sort_unstable_by_key(|hash| u64::from_le_bytes(*hash));
            Ok(hashes.chunk_by(PartialEq::eq).count())
        });
        counts.sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_count_is_the_same_in_memory_and_in_files() {
        let ids: Vec<_> = (0..5000).map(|number| RowId::Text(format!("chunk-{}", number % 3100))).collect();
        for memory_bytes in [0, DEFAULT_ID_MEMORY_BYTES] {
            let mut counter = DistinctIdCounter::new(memory_bytes);
            ids.chunks(700).for_each(|ids| counter.add_ids(ids).unwrap());
            assert_eq!(counter.count_ids().unwrap(), 3100);
        }
    }
}
