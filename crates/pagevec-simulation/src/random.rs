//! Seeded choices.

use std::ops::RangeInclusive;
use std::time::Duration;

use pagevec_storage::Environment;

/// A seeded generator. Clones share one sequence.
#[derive(Clone)]
pub struct Random(Environment);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Environment::simulated(seed))
    }

    /// Returns the wall-clock time of a node without clock skew.
    pub(crate) fn get_unix_time_ms(&self) -> u64 {
        self.0.get_unix_time_ms()
    }

    pub fn draw_seed(&self) -> u64 {
        self.0.draw_u64()
    }

    pub fn draw_integer(&self, range: RangeInclusive<u64>) -> u64 {
        range.start() + self.0.draw_u64() % (range.end() - range.start() + 1)
    }

    pub fn draw_index(&self, length: usize) -> usize {
        self.draw_integer(0..=length as u64 - 1) as usize
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        self.0.draw_fraction() < probability
    }

    /// Returns a duration whose logarithm is uniform, so that short and long ones are both common.
    pub fn draw_duration(&self, milliseconds: RangeInclusive<u64>) -> Duration {
        let (low, high) = (*milliseconds.start() as f64, *milliseconds.end() as f64);
        Duration::from_millis((low * (high / low).powf(self.0.draw_fraction())) as u64)
    }

    pub fn choose<T: Clone>(&self, options: &[T]) -> T {
        options[self.draw_index(options.len())].clone()
    }
}
