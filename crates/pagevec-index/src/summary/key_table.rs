//! One shard of the key indexes of many runs, merged in memory.

use super::key_index::BLOCK_MASK;
use super::{KeyPage, KeyShard};

/// A bucket has from this many entries to twice as many, on average.
const MIN_BUCKET_ENTRY_COUNT: usize = 16;

/// An immutable hash table from a value's hash to the key blocks that may have the value.
///
/// The bits of a hash after those of the shard choose a bucket, and the next ones are a fingerprint. An entry has
/// 32 bits: the index of a key block among those of all runs, and as much of the fingerprint as fits.
pub struct KeyTable {
    pages: Vec<KeyPage>,
    /// The index of the first key block of each page.
    first_blocks: Vec<u32>,
    shard_bits: u32,
    bucket_bits: u32,
    block_mask: u32,
    /// Buckets as ranges of `entries`.
    bucket_offsets: Vec<u32>,
    entries: Vec<u32>,
}

impl KeyTable {
    /// Merges the [`KeyPage::decode_entries`] of `shard` from distinct runs.
    pub fn build(shard: KeyShard, pages: &[(KeyPage, Vec<u64>)]) -> Self {
        let entry_count: usize = pages.iter().map(|(_, entries)| entries.len()).sum();
        let (mut first_blocks, mut block_count) = (Vec::with_capacity(pages.len()), 0u32);
        for (page, _) in pages {
            first_blocks.push(block_count);
            block_count += page.block_count;
        }
        let bucket_bits = (entry_count / MIN_BUCKET_ENTRY_COUNT).max(1).ilog2();
        let mut table = Self {
            pages: pages.iter().map(|(page, _)| *page).collect(),
            first_blocks,
            shard_bits: shard.bit_count,
            bucket_bits,
            block_mask: block_count.next_power_of_two() - 1,
            bucket_offsets: vec![0; (1 << bucket_bits) + 1],
            entries: vec![0; entry_count],
        };
        // A counting sort: each offset first becomes the end of its bucket, and then decreases to the start.
        for &entry in pages.iter().flat_map(|(_, entries)| entries) {
            let (bucket, _) = table.split_hash(entry);
            table.bucket_offsets[bucket] += 1;
        }
        for bucket in 1..table.bucket_offsets.len() {
            table.bucket_offsets[bucket] += table.bucket_offsets[bucket - 1];
        }
        for (page_index, (_, entries)) in pages.iter().enumerate() {
            for &entry in entries {
                let (bucket, fingerprint) = table.split_hash(entry);
                table.bucket_offsets[bucket] -= 1;
                table.entries[table.bucket_offsets[bucket] as usize] =
                    fingerprint | (table.first_blocks[page_index] + (entry & BLOCK_MASK) as u32);
            }
        }
        table
    }

    /// Returns the bucket and the fingerprint of `hash`.
    fn split_hash(&self, hash: u64) -> (usize, u32) {
        let bits = (hash & !BLOCK_MASK) << self.shard_bits;
        let fingerprint = (bits << self.bucket_bits >> u32::BITS) as u32 & !self.block_mask;
        (bits.unbounded_shr(u64::BITS - self.bucket_bits) as usize, fingerprint)
    }

    /// Returns the run id and the key block of every entry with `hash`, and of a few others.
    pub fn find_blocks(&self, hash: u64) -> impl Iterator<Item = (u128, u32)> {
        let (bucket, fingerprint) = self.split_hash(hash);
        let entries = &self.entries[crate::format::get_offset_range(&self.bucket_offsets, bucket)];
        entries.iter().filter(move |&entry| entry & !self.block_mask == fingerprint).map(|entry| {
            let block = entry & self.block_mask;
            let page_index = self.first_blocks.partition_point(|&first_block| first_block <= block) - 1;
            (self.pages[page_index].extent.artifact_id, block - self.first_blocks[page_index])
        })
    }

    pub fn get_pages(&self) -> &[KeyPage] {
        &self.pages
    }

    /// Returns the expected memory that `page` takes in a table.
    pub fn estimate_memory_bytes(page: &KeyPage) -> u64 {
        let word_count =
            page.estimated_entry_count + page.estimated_entry_count / MIN_BUCKET_ENTRY_COUNT as u64;
        (word_count + 1) * size_of::<u32>() as u64 + size_of::<KeyPage>() as u64
    }

    pub fn get_memory_bytes(&self) -> u64 {
        let word_count = self.entries.len() + self.bucket_offsets.len() + self.first_blocks.len();
        (word_count * size_of::<u32>() + size_of_val(self.pages.as_slice())) as u64
    }
}
