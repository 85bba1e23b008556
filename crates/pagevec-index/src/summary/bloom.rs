//! Bloom filters on slices of words, so that those of all segments share one array. The bit positions are stored.

/// With these, 0.06% of absent values pass.
const BITS_PER_VALUE: usize = 16;
const PROBE_COUNT: u32 = 8;

pub fn count_words(value_count: usize) -> usize {
    (value_count * BITS_PER_VALUE).div_ceil(64)
}

fn list_bit_indexes(hash: u64, word_count: usize) -> impl Iterator<Item = usize> {
    (0..PROBE_COUNT).scan(hash, move |state, _| {
        *state = state.wrapping_mul(0x9E37_79B9_7F4A_7C15);
        Some(((u128::from(*state) * (word_count * 64) as u128) >> 64) as usize)
    })
}

pub fn build_filter(hashes: &[u64]) -> Vec<u64> {
    let word_count = count_words(hashes.len());
    let mut words = vec![0; word_count];
    for index in hashes.iter().flat_map(|&hash| list_bit_indexes(hash, word_count)) {
        words[index / 64] |= 1 << (index % 64);
    }
    words
}

/// Empty `words` admit every hash.
pub fn may_contain_hash(words: &[u64], hash: u64) -> bool {
    words.is_empty()
        || list_bit_indexes(hash, words.len()).all(|index| words[index / 64] >> (index % 64) & 1 == 1)
}
