//! Cumulative request counters.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(crate) const LATENESS_THRESHOLDS: [Duration; 3] =
    [Duration::from_millis(10), Duration::from_millis(50), Duration::from_millis(200)];

/// Request counters since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// GET, HEAD and LIST requests that were not throttled.
    pub read_count: u64,
    /// Bytes in the ranges that object GETs requested.
    pub read_bytes: u64,
    /// The LIST requests within `read_count`.
    pub list_count: u64,
    /// PUT and multipart requests and deleted keys that were not throttled.
    pub write_count: u64,
    /// Object bytes received.
    pub write_bytes: u64,
    /// Requests that got 503 SlowDown.
    pub throttled_count: u64,
    /// Injected faults.
    pub fault_count: u64,
    /// Object GETs whose response began more than 10, 50 and 200 ms after the time that the profile drew.
    pub late_read_counts: [u64; LATENESS_THRESHOLDS.len()],
}

impl Counters {
    fn add(&mut self, other: &Self) {
        self.read_count += other.read_count;
        self.read_bytes += other.read_bytes;
        self.list_count += other.list_count;
        self.write_count += other.write_count;
        self.write_bytes += other.write_bytes;
        self.throttled_count += other.throttled_count;
        self.fault_count += other.fault_count;
        for (count, other_count) in self.late_read_counts.iter_mut().zip(other.late_read_counts) {
            *count += other_count;
        }
    }
}

/// The document behind `/_admin/stats`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    /// The sum over all prefixes.
    #[serde(flatten)]
    pub total: Counters,
    /// Counters by the key's directory, including its trailing slash.
    pub prefixes: BTreeMap<String, Counters>,
    /// Counters by the access key id that the request names.
    pub clients: BTreeMap<String, Counters>,
    /// Counters by shard address. Empty without `--shards`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub shards: BTreeMap<String, Counters>,
    /// Shards that did not respond; their counters are missing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreachable_shards: Vec<String>,
}

impl Stats {
    /// Adds `counters` to the total, to the prefix of `key` and to `client`.
    pub(crate) fn add(&mut self, key: &str, client: &str, counters: &Counters) {
        self.total.add(counters);
        add_counters(&mut self.prefixes, get_prefix(key), counters);
        add_counters(&mut self.clients, client, counters);
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.total.add(&other.total);
        other.prefixes.iter().for_each(|(name, counters)| add_counters(&mut self.prefixes, name, counters));
        other.clients.iter().for_each(|(name, counters)| add_counters(&mut self.clients, name, counters));
    }
}

fn add_counters(table: &mut BTreeMap<String, Counters>, name: &str, counters: &Counters) {
    match table.get_mut(name) {
        Some(existing) => existing.add(counters),
        None => drop(table.insert(name.to_owned(), *counters)),
    }
}

/// Returns `key` up to and including its last slash.
pub(crate) fn get_prefix(key: &str) -> &str {
    &key[..key.rfind('/').map_or(0, |index| index + 1)]
}
