//! A sparse accumulator over a dense range of keys.

use std::ops::AddAssign;

/// Sums values per key, and resets in time proportional to the number of keys used.
pub struct Votes<T> {
    sums: Vec<T>,
    /// The keys whose sum has left zero, in `keys[..key_count]`.
    keys: Vec<u32>,
    key_count: usize,
}

impl<T: Copy + Default + PartialEq + AddAssign> Votes<T> {
    /// Creates an accumulator for the keys `0..key_limit`.
    pub fn new(key_limit: usize) -> Self {
        Self { sums: vec![T::default(); key_limit], keys: vec![0; key_limit + 1], key_count: 0 }
    }

    /// Adds the positive `value` to the sum of `key`.
    #[inline(always)]
    pub fn add(&mut self, key: u32, value: T) {
        let sum = &mut self.sums[key as usize];
        // Whether a key is new is unpredictable, so this avoids a branch.
        self.keys[self.key_count] = key;
        self.key_count += usize::from(*sum == T::default());
        *sum += value;
    }

    /// Excludes `key` from the next [`Self::drain`]. It must not be added to before then.
    #[inline(always)]
    pub fn remove(&mut self, key: u32) {
        self.sums[key as usize] = T::default();
    }

    /// Visits each key with its sum, in order of first use, and resets it.
    #[inline(always)]
    pub fn drain(&mut self, mut visit: impl FnMut(u32, T)) {
        for &key in &self.keys[..std::mem::take(&mut self.key_count)] {
            let sum = std::mem::take(&mut self.sums[key as usize]);
            if sum != T::default() {
                visit(key, sum);
            }
        }
    }
}
