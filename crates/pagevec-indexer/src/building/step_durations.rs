//! Predicts when a step is overdue, from the recent steps of its kind. See `journal/step-scheduling.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const SAMPLE_COUNT: usize = 32;
/// A step is overdue after this multiple of its expected duration.
const OVERDUE_FACTOR: f64 = 2.0;
/// Shorter steps vary with the latency of a few store requests, and not with their worker.
pub const MIN_OVERDUE_DELAY: Duration = Duration::from_secs(5);

struct Sample {
    input_bytes: u64,
    duration: Duration,
}

/// The recent successful steps, by method.
#[derive(Default)]
pub struct StepDurations(BTreeMap<&'static str, VecDeque<Sample>>);

impl StepDurations {
    pub fn record_step(&mut self, method: &'static str, input_bytes: u64, duration: Duration) {
        let samples = self.0.entry(method).or_default();
        samples.truncate(SAMPLE_COUNT - 1);
        samples.push_front(Sample { input_bytes, duration });
    }

    /// Returns the duration after which a step is overdue, or `None` before the first sample of `method`.
    pub fn compute_overdue_delay(&self, method: &str, input_bytes: u64) -> Option<Duration> {
        // Part of a step's duration is fixed, so a smaller input is not expected to take less time.
        let predict_seconds = |sample: &Sample| {
            sample.duration.as_secs_f64() * (input_bytes as f64 / sample.input_bytes.max(1) as f64).max(1.0)
        };
        // For the same reason, a much smaller sample predicts far too much.
        let samples = self.0.get(method)?;
        let min_bytes = samples.iter().map(|sample| sample.input_bytes).max()?.min(input_bytes) / 2;
        let similar_samples = samples.iter().filter(|sample| sample.input_bytes >= min_bytes);
        let mut predictions: Vec<_> = similar_samples.map(predict_seconds).collect();
        predictions.sort_by(f64::total_cmp);
        let seconds = OVERDUE_FACTOR * predictions[predictions.len() / 2];
        Duration::try_from_secs_f64(seconds).ok().map(|delay| delay.max(MIN_OVERDUE_DELAY))
    }
}
