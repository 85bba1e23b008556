//! A set of integers that is probed once per row, where most probes miss.

use rustc_hash::FxHashSet;

use super::retain_set_bits;

/// With three bits set per member, about 1% of the misses pass the Bloom filter.
const BLOOM_BITS_PER_MEMBER: u64 = 16;
/// A bitmap up to this size is used even if a Bloom filter would be smaller.
const SMALL_BITMAP_BITS: u64 = 1 << 17;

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

    /// Returns the mask of the members among the up to 64 numbers `base + difference`.
    #[inline(always)]
    pub fn match_numbers<T: Copy + Into<u64>>(&self, base: u64, differences: &[T]) -> u64 {
        match self {
            Self::Bitmap { base: first_member, words } => {
                let Some(last_index) = words.len().checked_sub(1) else { return 0 };
                collect_bits(differences, |difference| {
                    let offset = base.wrapping_sub(*first_member).wrapping_add(difference);
                    words[((offset / 64) as usize).min(last_index)] >> (offset % 64) & 1 == 1
                })
            }
            Self::Hashed { bloom_words, members } => {
                let Some(last_index) = bloom_words.len().checked_sub(1) else { return 0 };
                let candidates = collect_bits(differences, |difference| {
                    let (index, bits) = locate_bloom_bits(base.wrapping_add(difference), bloom_words.len());
                    bloom_words[index.min(last_index)] & bits == bits
                });
                retain_set_bits(candidates, |index| {
                    members.contains(&base.wrapping_add(differences[index].into()))
                })
            }
        }
    }
}

/// Returns a mask of the outcomes of `test` for up to 64 `values`. It has no branches, so its cache misses overlap.
#[inline(always)]
fn collect_bits<T: Copy + Into<u64>>(values: &[T], test: impl Fn(u64) -> bool) -> u64 {
    values.iter().rev().fold(0, |mask, &value| mask << 1 | u64::from(test(value.into())))
}

/// The high half of a multiplicative hash chooses a word, and 18 lower bits choose three bits of that word.
#[inline(always)]
fn locate_bloom_bits(number: u64, word_count: usize) -> (usize, u64) {
    let hash = (number ^ number >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let word_index = ((hash >> 32) * u64::from(word_count as u32)) >> 32;
    (word_index as usize, 1 << (hash >> 14 & 63) | 1 << (hash >> 20 & 63) | 1 << (hash >> 26 & 63))
}
