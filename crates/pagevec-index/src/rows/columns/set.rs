//! Sets that are probed once per row, where most probes miss.

use std::hash::Hash;

use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

use super::{Key, collect_mask, iterate_set_bits};

/// A bitmap is used while it is no larger than this many bits per member, or than `MIN_BITMAP_LIMIT_BITS`.
const MAX_BITMAP_BITS_PER_MEMBER: u64 = 64;
const MIN_BITMAP_LIMIT_BITS: u64 = 1 << 16;
/// With three bits set per member, about 1% of the misses pass the Bloom filter.
const BLOOM_BITS_PER_MEMBER: usize = 16;

/// A set of integers: an exact bitmap if they are dense, otherwise a hash set behind a Bloom filter.
pub enum NumberSet {
    /// Bit `i` stands for `base + i`. The last word is zero and absorbs all probes out of range.
    Bitmap {
        base: u64,
        words: Vec<u64>,
    },
    Hashed(FilteredSet<u64>),
}

impl NumberSet {
    pub fn new(members: &[u64]) -> Self {
        let base = members.iter().copied().min().unwrap_or(0);
        let span = members.iter().map(|member| member - base).max().unwrap_or(0);
        if span > MIN_BITMAP_LIMIT_BITS.max(members.len() as u64 * MAX_BITMAP_BITS_PER_MEMBER) {
            return Self::Hashed(FilteredSet::new(members.iter().copied().collect(), |&member| {
                hash_number(member)
            }));
        }
        let mut words = vec![0; (span / 64) as usize + 2];
        for offset in members.iter().map(|member| member - base) {
            words[(offset / 64) as usize] |= 1 << (offset % 64);
        }
        Self::Bitmap { base, words }
    }

    /// Tests `get_number(0..count)` for membership, for a `count` of at most 64.
    #[inline]
    pub fn match_all(&self, count: usize, get_number: impl Fn(usize) -> u64) -> u64 {
        match self {
            Self::Bitmap { base, words } => collect_mask((0..count).map(|index| {
                let offset = get_number(index).wrapping_sub(*base);
                words[((offset / 64) as usize).min(words.len() - 1)] >> (offset % 64) & 1 == 1
            })),
            Self::Hashed(set) => set.match_all(
                count,
                |index| hash_number(get_number(index)),
                |members, index| members.contains(&get_number(index)),
            ),
        }
    }
}

/// A set of keys of both kinds.
pub struct KeySet {
    pub numbers: NumberSet,
    strings: FilteredSet<Box<[u8]>>,
}

impl KeySet {
    pub fn new<'a>(keys: impl Iterator<Item = Key<'a>> + Clone) -> Self {
        let numbers: Vec<u64> = keys.clone().filter_map(Key::as_number).collect();
        let strings = keys.filter_map(Key::as_bytes).map(Box::from).collect();
        Self {
            numbers: NumberSet::new(&numbers),
            strings: FilteredSet::new(strings, |string| xxh3_64(string)),
        }
    }

    /// Tests `get_string(0..count)` for membership, for a `count` of at most 64.
    pub fn match_strings<'a>(&self, count: usize, get_string: impl Fn(usize) -> &'a [u8]) -> u64 {
        self.strings.match_all(
            count,
            |index| xxh3_64(get_string(index)),
            |members, index| members.contains(get_string(index)),
        )
    }
}

/// A hash set behind a blocked Bloom filter, which is small enough to stay in the CPU cache.
pub struct FilteredSet<T> {
    bloom_words: Vec<u64>,
    members: FxHashSet<T>,
}

impl<T: Hash + Eq> FilteredSet<T> {
    fn new(members: FxHashSet<T>, hash_member: impl Fn(&T) -> u64) -> Self {
        let mut bloom_words = vec![0; members.len() * BLOOM_BITS_PER_MEMBER / 64 + 1];
        for member in &members {
            let (index, bits) = locate_bloom_bits(hash_member(member), bloom_words.len());
            bloom_words[index] |= bits;
        }
        Self { bloom_words, members }
    }

    /// The first pass has no branches, so its cache misses overlap. The second verifies the few survivors.
    #[inline]
    fn match_all(
        &self,
        count: usize,
        get_hash: impl Fn(usize) -> u64,
        is_member: impl Fn(&FxHashSet<T>, usize) -> bool,
    ) -> u64 {
        let candidates = collect_mask((0..count).map(|index| {
            let (word_index, bits) = locate_bloom_bits(get_hash(index), self.bloom_words.len());
            self.bloom_words[word_index] & bits == bits
        }));
        iterate_set_bits(candidates)
            .fold(0, |mask, index| mask | u64::from(is_member(&self.members, index)) << index)
    }
}

/// The high half of the hash chooses a word, and its low 18 bits choose three bits of that word.
#[inline]
fn locate_bloom_bits(hash: u64, word_count: usize) -> (usize, u64) {
    let word_index = ((hash >> 32) * word_count as u64) >> 32;
    (word_index as usize, 1 << (hash & 63) | 1 << (hash >> 6 & 63) | 1 << (hash >> 12 & 63))
}

/// Folds the 128-bit product with the golden ratio, so that every input bit affects both halves.
#[inline]
fn hash_number(number: u64) -> u64 {
    let product = u128::from(number) * 0x9E37_79B9_7F4A_7C15;
    product as u64 ^ (product >> 64) as u64
}
