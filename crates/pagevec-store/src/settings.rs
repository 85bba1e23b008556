//! Settings that can change at run time: the latency profile, rate limits and faults.

use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

use rand_distr::{Distribution, LogNormal};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

const LATENCY: Range<Duration> = Duration::from_millis(20)..Duration::from_millis(80);
const TAIL_LATENCY: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(1_000);
const TAIL_PROBABILITY: f64 = 0.01;
/// The median and the 99th percentile in milliseconds, by [`Access`]. `docs/internals/test-store.md` has the sources.
const S3_LATENCY_MS: [(f64, f64); 2] = [(26.0, 100.0), (30.0, 200.0)];
/// Likewise for S3 Express One Zone.
const EXPRESS_LATENCY_MS: [(f64, f64); 2] = [(4.0, 9.0), (6.0, 15.0)];
/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326;
const TRANSFER_BYTES_PER_SECOND: f64 = 90e6;
/// Requests per second, by [`Access`].
const PREFIX_LIMITS: [u32; 2] = [5_500, 3_500];
const DIRECTORY_BUCKET_LIMITS: [u32; 2] = [200_000, 100_000];

/// The latency distribution and the default rate limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Profile {
    /// 20 to 80 ms per request plus transfer at 90 MB/s; 5,500 reads/s and 3,500 writes/s per prefix
    Brief,
    /// As `brief`, and 1% of requests take a further 200 to 1,000 ms
    Tail,
    /// As `brief`, with log-normal latency: median and p99 of 26 and 100 ms for reads, 30 and 200 ms for writes
    S3,
    /// S3 Express One Zone: median and p99 of 4 and 9 ms for reads, 200,000 reads/s per bucket, unordered listings
    Express,
    /// No delay and no limit
    Instant,
}

impl Profile {
    /// Draws the latency of one request, excluding transfer time.
    pub(crate) fn draw_latency(self, access: Access) -> Duration {
        match self {
            Self::Instant => Duration::ZERO,
            Self::Tail if rand::random_bool(TAIL_PROBABILITY) => {
                rand::random_range(LATENCY) + rand::random_range(TAIL_LATENCY)
            }
            Self::Brief | Self::Tail => rand::random_range(LATENCY),
            Self::S3 | Self::Express => {
                let percentiles = if self == Self::S3 { S3_LATENCY_MS } else { EXPRESS_LATENCY_MS };
                let (median_ms, p99_ms) = percentiles[access as usize];
                let distribution = LogNormal::new(median_ms.ln(), (p99_ms / median_ms).ln() / NORMAL_P99)
                    .expect("the percentiles are finite");
                Duration::from_secs_f64(distribution.sample(&mut rand::rng()) / 1000.0)
            }
        }
    }

    pub(crate) fn compute_transfer_time(self, byte_count: u64) -> Duration {
        match self {
            Self::Instant => Duration::ZERO,
            Self::Brief | Self::Tail | Self::S3 | Self::Express => {
                Duration::from_secs_f64(byte_count as f64 / TRANSFER_BYTES_PER_SECOND)
            }
        }
    }
}

/// What S3 requests receive during an outage. `/_admin` keeps working.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outage {
    /// No outage.
    Off,
    /// 503 ServiceUnavailable.
    Error,
    /// No response until the outage ends; then 503 ServiceUnavailable.
    Hang,
}

/// The rate limit that a request counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    Write,
}

impl Access {
    /// In discriminant order, which indexes per-access arrays.
    pub(crate) const ALL: [Self; 2] = [Self::Read, Self::Write];
}

/// The document behind `/_admin/config`. Each `*_rate` is a probability per request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// Latency and default limits.
    pub profile: Profile,
    /// Added to the latency of every request.
    pub added_latency_ms: u32,
    /// The bandwidth that the object GETs of one access key id share.
    pub client_bytes_per_second: Option<NonZeroU64>,
    /// Reads per second and prefix. `None` selects the profile's limit.
    pub prefix_read_limit: Option<u32>,
    /// Writes and deletes per second and prefix. `None` selects the profile's limit.
    pub prefix_write_limit: Option<u32>,
    /// If set, all prefixes start in one partition with one limit, and a partition splits in two after
    /// it has been overloaded for this long.
    pub split_interval_ms: Option<u64>,
    /// Any request gets 500 and has no effect.
    pub error_rate: f64,
    /// A PUT or multipart completion takes effect and gets 500.
    pub applied_error_rate: f64,
    /// A PUT or multipart completion gets 500 and takes effect later, if its condition holds then.
    pub late_put_rate: f64,
    /// The time between that 500 and the effect.
    pub late_put_delay_ms: u64,
    /// A conditional write gets 409 and has no effect.
    pub conflict_rate: f64,
    /// A write or delete gets 403 and has no effect.
    pub denied_write_rate: f64,
    /// The connection closes within the body of an object GET.
    pub cut_body_rate: f64,
    /// One bit in the body of an object GET is inverted. The stored object is unchanged.
    pub corrupt_rate: f64,
    /// Every request fails or hangs.
    pub outage: Outage,
    /// Faults apply only to keys, and listing prefixes, that contain this string.
    pub fault_key_substring: String,
    /// Connections whose first request names this access key id carry no bytes in either direction. They stay open,
    /// and continue when the value changes.
    pub stalled_client: Option<String>,
}

impl Settings {
    /// Returns the settings of `profile` with every fault disabled.
    pub fn new(profile: Profile) -> Self {
        Self {
            profile,
            added_latency_ms: 0,
            client_bytes_per_second: None,
            prefix_read_limit: None,
            prefix_write_limit: None,
            split_interval_ms: None,
            error_rate: 0.0,
            applied_error_rate: 0.0,
            late_put_rate: 0.0,
            late_put_delay_ms: 1_000,
            conflict_rate: 0.0,
            denied_write_rate: 0.0,
            cut_body_rate: 0.0,
            corrupt_rate: 0.0,
            outage: Outage::Off,
            fault_key_substring: String::new(),
            stalled_client: None,
        }
    }

    /// Returns these settings with the fields in `patch` replaced.
    pub(crate) fn apply_patch(&self, patch: &Map<String, Value>) -> anyhow::Result<Self> {
        let mut document = serde_json::to_value(self)?;
        for (name, value) in patch {
            let is_probability = value.as_f64().is_some_and(|rate| (0.0..=1.0).contains(&rate));
            anyhow::ensure!(
                !name.ends_with("_rate") || is_probability,
                "{name} must be in 0..=1, got {value}"
            );
            document[name] = value.clone();
        }
        Ok(serde_json::from_value(document)?)
    }

    /// Returns the requests per second that one partition allows, or `None` if unlimited.
    pub(crate) fn get_limit(&self, access: Access) -> Option<f64> {
        let configured_limit = [self.prefix_read_limit, self.prefix_write_limit][access as usize];
        let profile_limits = match self.profile {
            Profile::Instant => None,
            Profile::Express => Some(DIRECTORY_BUCKET_LIMITS),
            Profile::Brief | Profile::Tail | Profile::S3 => Some(PREFIX_LIMITS),
        };
        configured_limit.or(profile_limits.map(|limits| limits[access as usize])).map(f64::from)
    }

    pub(crate) fn get_outage(&self, key: &str) -> Outage {
        if key.contains(&self.fault_key_substring) { self.outage } else { Outage::Off }
    }

    /// Returns true with probability `rate` if faults apply to `key`.
    pub(crate) fn draw_fault(&self, rate: f64, key: &str) -> bool {
        rate > 0.0 && key.contains(&self.fault_key_substring) && rand::random::<f64>() < rate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tolerance is ten standard errors of the 99th percentile.
    #[test]
    fn the_s3_profile_has_the_documented_percentiles() {
        for (access, expected_ms) in [(Access::Read, [26.0, 100.0]), (Access::Write, [30.0, 200.0])] {
            let mut latencies: Vec<_> = (0..100_000).map(|_| Profile::S3.draw_latency(access)).collect();
            latencies.sort_unstable();
            for (rank, expected_ms) in [50_000, 99_000].into_iter().zip(expected_ms) {
                let ratio = latencies[rank].as_secs_f64() * 1000.0 / expected_ms;
                assert!((0.9..1.1).contains(&ratio), "rank {rank} of {access:?} is {:?}", latencies[rank]);
            }
        }
    }
}
