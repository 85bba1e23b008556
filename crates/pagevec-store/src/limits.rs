//! Token buckets that enforce this shard's share of each partition's rate limit.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use crate::partitions::{Demand, PartitionPlan, add_demand};
use crate::settings::{Access, Profile, Settings};
use crate::stats::get_prefix;

/// An idle partition admits a burst of this duration's worth of requests.
const BURST_DURATION: Duration = Duration::from_millis(500);
/// Buckets idle for this long are dropped, which refills them.
const BUCKET_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct TokenBucket {
    token_count: f64,
    refilled_at: Instant,
}

impl TokenBucket {
    fn take_token(&mut self, rate: f64, now: Instant) -> bool {
        // One token more than the burst, so that a rate below two per second still admits requests.
        let capacity = if rate > 0.0 { rate * BURST_DURATION.as_secs_f64() + 1.0 } else { 0.0 };
        let new_token_count = rate * now.duration_since(self.refilled_at).as_secs_f64();
        self.token_count = (self.token_count + new_token_count).min(capacity);
        self.refilled_at = now;
        let is_available = self.token_count >= 1.0;
        self.token_count -= f64::from(is_available);
        is_available
    }
}

pub(crate) struct Limiter {
    /// By partition, indexed by [`Access`].
    buckets: HashMap<String, [TokenBucket; 2]>,
    /// Offered requests by prefix since `counting_since`.
    request_counts: Demand,
    counting_since: Instant,
    pub plan: PartitionPlan,
}

impl Limiter {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            buckets: HashMap::new(),
            request_counts: Demand::new(),
            counting_since: now,
            plan: PartitionPlan::default(),
        }
    }

    /// Returns false if the request exceeds the limit of its partition.
    pub(crate) fn admit_request(
        &mut self,
        settings: &Settings,
        key: &str,
        access: Access,
        now: Instant,
    ) -> bool {
        let Some(limit) = settings.get_limit(access) else { return true };
        // The limits of a directory bucket apply to all of its keys together.
        let prefix = if settings.profile == Profile::Express { "" } else { get_prefix(key) };
        add_demand(&mut self.request_counts, prefix, Access::ALL.map(|other| f64::from(other == access)));

        let partition = self.plan.split_points.find_partition(settings, prefix);
        let get_rate = |demand: &Demand| demand.get(partition).map_or(0.0, |rates| rates[access as usize]);
        let (local_rate, total_rate) = (get_rate(&self.plan.local_demand), get_rate(&self.plan.total_demand));
        // Under overload the limit is shared in proportion to demand. Otherwise a shard may use whatever
        // the others leave, so one hot key can have the whole limit.
        let rate = if total_rate > limit {
            limit * local_rate / total_rate
        } else {
            limit - total_rate + local_rate
        };

        let full_bucket = TokenBucket { token_count: f64::MAX, refilled_at: now };
        let buckets = self.buckets.entry(partition.to_owned()).or_insert([full_bucket; 2]);
        buckets[access as usize].take_token(rate, now)
    }

    /// Returns the offered rates by prefix since the previous call.
    pub(crate) fn take_demand(&mut self, now: Instant) -> Demand {
        self.buckets.retain(|_, buckets| {
            buckets.iter().any(|bucket| now.duration_since(bucket.refilled_at) < BUCKET_LIFETIME)
        });
        let seconds = now.duration_since(std::mem::replace(&mut self.counting_since, now)).as_secs_f64();
        let request_counts = std::mem::take(&mut self.request_counts);
        request_counts
            .into_iter()
            .map(|(prefix, counts)| (prefix, counts.map(|count| count / seconds)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::partitions::{DemandReport, Partitioner, compute_report_interval};

    /// Offers each `(shard_index, key, reads per millisecond)` on a simulated clock and returns the admitted
    /// reads in each second.
    fn simulate_reads(
        settings: &Settings,
        load: &[(usize, String, usize)],
        second_count: usize,
    ) -> Vec<usize> {
        let start = Instant::now();
        let shard_count = load.iter().map(|(shard_index, ..)| shard_index + 1).max().unwrap();
        let mut limiters: Vec<_> = (0..shard_count).map(|_| Limiter::new(start)).collect();
        let mut partitioner = Partitioner::default();
        let mut admitted_counts = vec![0; second_count];
        for millisecond in 0..second_count * 1_000 {
            let now = start + Duration::from_millis(millisecond as u64 + 1);
            for (shard_index, key, read_count) in load {
                admitted_counts[millisecond / 1_000] += (0..*read_count)
                    .filter(|_| limiters[*shard_index].admit_request(settings, key, Access::Read, now))
                    .count();
            }
            if (millisecond as u128 + 1).is_multiple_of(compute_report_interval(shard_count).as_millis()) {
                for (shard_index, limiter) in limiters.iter_mut().enumerate() {
                    let report = DemandReport { shard_index, prefix_demand: limiter.take_demand(now) };
                    limiter.plan = partitioner.accept_report(report, shard_count, settings, now);
                }
            }
        }
        admitted_counts
    }

    #[test]
    fn each_prefix_has_its_own_limit() {
        let load = [(0, "a/1".into(), 10), (0, "a/2".into(), 10), (0, "b/1".into(), 2)];
        let admitted_counts = simulate_reads(&Settings::new(Profile::Brief), &load, 2);
        assert!(admitted_counts[1].abs_diff(5_500 + 2_000) <= 2, "{admitted_counts:?}");
    }

    #[test]
    fn all_prefixes_share_the_limit_of_the_express_profile() {
        let load = [(0, "a/1".into(), 200), (0, "b/1".into(), 200)];
        let admitted_counts = simulate_reads(&Settings::new(Profile::Express), &load, 2);
        assert!(admitted_counts[1].abs_diff(200_000) <= 2, "{admitted_counts:?}");
    }

    #[test]
    fn shards_share_the_limit_of_a_prefix() {
        let load: Vec<_> = (0..10).map(|shard_index| (shard_index, "a/1".into(), 1 + shard_index)).collect();
        let admitted_counts = simulate_reads(&Settings::new(Profile::Brief), &load, 3);
        assert!(admitted_counts[2].abs_diff(5_500) <= 20, "{admitted_counts:?}");
    }

    #[test]
    fn one_shard_can_use_most_of_a_shared_limit() {
        let load = [(0, "a/hot".into(), 4), (9, "a/cold".into(), 1)];
        assert_eq!(simulate_reads(&Settings::new(Profile::Brief), &load, 3), [5_000; 3]);
    }

    #[test]
    fn overloaded_partitions_split_once_per_interval() {
        let settings = Settings { split_interval_ms: Some(4_000), ..Settings::new(Profile::Brief) };
        let load: Vec<_> = (0..8).map(|index| (index % 2, format!("{index}/key"), 4)).collect();
        let admitted_counts = simulate_reads(&settings, &load, 16);
        for (second, expected_count) in [(3, 5_500), (7, 11_000), (11, 22_000), (15, 32_000)] {
            assert!(admitted_counts[second].abs_diff(expected_count) <= 50, "{admitted_counts:?}");
        }
    }
}
