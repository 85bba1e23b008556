//! The bucket-wide view of demand, and the splitting of overloaded partitions.
//!
//! Every shard reports its request rates to the first shard and receives a [`PartitionPlan`] back. A single
//! process reports to itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::settings::{Access, Settings};

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// Each report costs the first shard a pass over all reports, on the thread that also serves reads.
const MAX_REPORTS_PER_SECOND: u32 = 50;
/// After this many intervals without a report, a shard's share of the limits is released.
const REPORT_LIFETIME_INTERVALS: u32 = 5;
/// An overload ends after this long without excess demand. Clients that back off ask for only slightly more than
/// the limit, so single reports fall below it by chance.
const OVERLOAD_LIFETIME: Duration = Duration::from_secs(1);

/// Returns the time between the reports of one shard.
pub(crate) fn compute_report_interval(shard_count: usize) -> Duration {
    (Duration::from_secs(shard_count as u64) / MAX_REPORTS_PER_SECOND).max(MIN_REPORT_INTERVAL)
}

/// Offered requests per second, indexed by [`Access`].
pub(crate) type Rates = [f64; 2];
/// Rates by prefix or by partition.
pub(crate) type Demand = BTreeMap<String, Rates>;

pub(crate) fn add_demand(demand: &mut Demand, name: &str, rates: Rates) {
    match demand.get_mut(name) {
        Some(total) => *total = std::array::from_fn(|index| total[index] + rates[index]),
        None => drop(demand.insert(name.to_owned(), rates)),
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DemandReport {
    pub shard_index: usize,
    pub prefix_demand: Demand,
}

/// The first prefix of every partition except the first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SplitPoints(BTreeSet<String>);

impl SplitPoints {
    /// Returns the name of the partition whose limit `prefix` counts against.
    pub(crate) fn find_partition<'a>(&'a self, settings: &Settings, prefix: &'a str) -> &'a str {
        if settings.split_interval_ms.is_none() {
            return prefix;
        }
        self.0
            .range::<str, _>((Bound::Unbounded, Bound::Included(prefix)))
            .next_back()
            .map_or("", |start| start)
    }

    fn sum_by_partition(&self, settings: &Settings, prefix_demand: &Demand) -> Demand {
        let mut partition_demand = Demand::new();
        for (prefix, rates) in prefix_demand {
            add_demand(&mut partition_demand, self.find_partition(settings, prefix), *rates);
        }
        partition_demand
    }
}

/// What one shard needs to compute its share of each partition's limit.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PartitionPlan {
    pub split_points: SplitPoints,
    /// By partition, on the reporting shard.
    pub local_demand: Demand,
    /// By partition, on all shards.
    pub total_demand: Demand,
}

#[derive(Default)]
pub(crate) struct Partitioner {
    /// By shard, with their expiry.
    reports: BTreeMap<usize, (Instant, Demand)>,
    split_points: SplitPoints,
    /// By partition, the first and the last report of excess demand.
    overloads: BTreeMap<String, Range<Instant>>,
}

impl Partitioner {
    pub(crate) fn accept_report(
        &mut self,
        report: DemandReport,
        shard_count: usize,
        settings: &Settings,
        now: Instant,
    ) -> PartitionPlan {
        self.reports.retain(|_, (expiry, _)| now < *expiry);
        let expiry = now + compute_report_interval(shard_count) * REPORT_LIFETIME_INTERVALS;
        self.reports.insert(report.shard_index, (expiry, report.prefix_demand.clone()));
        let mut prefix_demand = Demand::new();
        for (prefix, rates) in self.reports.values().flat_map(|(_, demand)| demand) {
            add_demand(&mut prefix_demand, prefix, *rates);
        }
        if let Some(interval_ms) = settings.split_interval_ms {
            self.split_partitions(settings, &prefix_demand, Duration::from_millis(interval_ms), now);
        }
        PartitionPlan {
            split_points: self.split_points.clone(),
            local_demand: self.split_points.sum_by_partition(settings, &report.prefix_demand),
            total_demand: self.split_points.sum_by_partition(settings, &prefix_demand),
        }
    }

    /// Splits each partition that has been overloaded for `interval` at the median of its demand.
    fn split_partitions(
        &mut self,
        settings: &Settings,
        prefix_demand: &Demand,
        interval: Duration,
        now: Instant,
    ) {
        self.overloads.retain(|_, overload| now.duration_since(overload.end) < OVERLOAD_LIFETIME);
        for (partition, rates) in self.split_points.sum_by_partition(settings, prefix_demand) {
            let is_overloaded = |access: &Access| {
                settings.get_limit(*access).is_some_and(|limit| rates[*access as usize] > limit)
            };
            let Some(access) = Access::ALL.into_iter().find(is_overloaded) else { continue };
            let since = self.overloads.remove(&partition).map_or(now, |overload| overload.start);
            if now.duration_since(since) < interval {
                self.overloads.insert(partition, since..now);
                continue;
            }
            let mut excess_on_right = rates[access as usize];
            let split_point = prefix_demand
                .iter()
                .filter(|(prefix, _)| self.split_points.find_partition(settings, prefix) == partition)
                .map(|(prefix, prefix_rates)| {
                    let imbalance = excess_on_right.abs();
                    excess_on_right -= 2.0 * prefix_rates[access as usize];
                    (prefix, imbalance)
                })
                .skip(1)
                .min_by(|left, right| left.1.total_cmp(&right.1));
            if let Some((prefix, _)) = split_point {
                self.split_points.0.insert(prefix.clone());
            }
        }
    }
}
