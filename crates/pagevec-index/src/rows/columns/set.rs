//! A set of integers that is probed once per row, where most probes miss.

use rustc_hash::FxHashSet;

use super::{collect_mask, retain_set_bits};

/// With three bits set per member, about 1% of the misses pass the Bloom filter.
const BLOOM_BITS_PER_MEMBER: u64 = 16;
/// A bitmap up to this size is used even if a Bloom filter would be smaller.
const SMALL_BITMAP_BITS: u64 = 1 << 16;

/// An exact bitmap if the members are dense, otherwise a hash set behind a Bloom filter that fits the CPU cache.
pub enum NumberSet {
    /// Bit `i` stands for `base + i`. The last word is zero and absorbs all probes out of range.
    Bitmap {
        base: u64,
        words: Vec<u64>,
    },
    Hashed {
        bloom_words: Vec<u64>,
        members: FxHashSet<u64>,
    },
}

impl NumberSet {
    pub fn new(members: &[u64]) -> Self {
        let base = members.iter().copied().min().unwrap_or(0);
        let span = members.iter().map(|member| member - base).max().unwrap_or(0);
        let bloom_bit_count = members.len() as u64 * BLOOM_BITS_PER_MEMBER;
        if span > bloom_bit_count.max(SMALL_BITMAP_BITS) {
            let mut bloom_words = vec![0; bloom_bit_count.div_ceil(64) as usize];
            for &member in members {
                let (index, bits) = locate_bloom_bits(member, bloom_words.len());
                bloom_words[index] |= bits;
            }
            return Self::Hashed { bloom_words, members: members.iter().copied().collect() };
        }
        let mut words = vec![0; (span / 64) as usize + 2];
        for offset in members.iter().map(|member| member - base) {
            words[(offset / 64) as usize] |= 1 << (offset % 64);
        }
        Self::Bitmap { base, words }
    }

    pub fn contains(&self, number: u64) -> bool {
        match self {
            Self::Bitmap { base, words } => {
                let offset = number.wrapping_sub(*base);
                words.get((offset / 64) as usize).is_some_and(|word| word >> (offset % 64) & 1 == 1)
            }
            Self::Hashed { members, .. } => members.contains(&number),
        }
    }

    /// Returns a mask that includes every member among `numbers`. It has no branches, so its cache misses overlap.
    #[inline(always)]
    pub fn find_candidates(&self, numbers: &[u64; 64]) -> u64 {
        let (Self::Bitmap { words, .. } | Self::Hashed { bloom_words: words, .. }) = self;
        let Some(last_index) = words.len().checked_sub(1) else { return 0 };
        match self {
            Self::Bitmap { base, .. } => collect_mask(numbers.iter().map(|number| {
                let offset = number.wrapping_sub(*base);
                words[((offset / 64) as usize).min(last_index)] >> (offset % 64) & 1 == 1
            })),
            Self::Hashed { .. } => collect_mask(numbers.iter().map(|&number| {
                let (index, bits) = locate_bloom_bits(number, words.len());
                words[index.min(last_index)] & bits == bits
            })),
        }
    }

    /// Removes the false positives from the result of [`Self::find_candidates`].
    pub fn verify_candidates(&self, numbers: &[u64; 64], candidates: u64) -> u64 {
        match self {
            Self::Bitmap { .. } => candidates,
            Self::Hashed { members, .. } => {
                retain_set_bits(candidates, |index| members.contains(&numbers[index]))
            }
        }
    }
}

/// The high half of a multiplicative hash chooses a word, and 18 lower bits choose three bits of that word.
#[inline(always)]
fn locate_bloom_bits(number: u64, word_count: usize) -> (usize, u64) {
    let hash = (number ^ number >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let word_index = ((hash >> 32) * u64::from(word_count as u32)) >> 32;
    (word_index as usize, 1 << (hash >> 14 & 63) | 1 << (hash >> 20 & 63) | 1 << (hash >> 26 & 63))
}
