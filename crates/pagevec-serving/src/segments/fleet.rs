//! The query nodes of one membership, and the load that this coordinator observes on each.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use pagevec_cluster::{Health, Member, MemberState, Role};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::pages::PageKey;
use super::placement::Placer;

/// The weight of a new sample in a moving average of latency.
const LATENCY_SAMPLE_WEIGHT: f32 = 0.1;
/// A latency estimate halves in this time without a sample, so that an avoided node is tried again.
const LATENCY_HALF_LIFE: Duration = Duration::from_millis(500);
/// A sample counts as at most this multiple of the average latency, or as the minimum bound if that is more.
const MAX_SAMPLE_RATIO: u32 = 4;
const MIN_SAMPLE_BOUND: Duration = Duration::from_millis(15);
/// How long a node is assumed to lack a page after it has said so.
const MISS_LIFETIME: Duration = Duration::from_millis(500);
/// A node that has been suspected for this long is *silent*: other nodes load the segments without another replica.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// When a coordinator has counted this many tasks, it halves the count of each node.
const MAX_RECENT_TASK_COUNT: u32 = 65_536;

/// An exponential moving average of latency that decays while no sample arrives.
#[derive(Default)]
pub struct LatencyAverage {
    seconds: f32,
    updated_at: Option<Instant>,
}

impl LatencyAverage {
    pub fn get(&self, now: Instant) -> Duration {
        let age = self.updated_at.map_or(Duration::ZERO, |updated_at| now - updated_at);
        Duration::from_secs_f32(self.seconds * (-age.div_duration_f32(LATENCY_HALF_LIFE)).exp2())
    }

    /// A sample is bounded, so that only sustained slowness raises the average much.
    pub fn record(&mut self, latency: Duration, now: Instant) {
        let latency = latency.min(MIN_SAMPLE_BOUND.max(self.get(now) * MAX_SAMPLE_RATIO));
        let average = self.get(now).as_secs_f32();
        self.seconds = average + LATENCY_SAMPLE_WEIGHT * (latency.as_secs_f32() - average);
        self.updated_at = Some(now);
    }
}

/// A node that can serve segments.
pub struct Owner {
    pub member: Member,
    pub observations: Mutex<Observations>,
    /// The tasks that the local coordinator has sent to it, and as many as their scans are worth. Older ones count less.
    recent_task_count: AtomicU32,
}

/// What the local coordinator has seen of an [`Owner`].
#[derive(Default)]
pub struct Observations {
    pub latency: LatencyAverage,
    pub outstanding_call_count: u32,
    last_miss_at: Option<Instant>,
    suspected_since: Option<Instant>,
    /// The pages that the node has reported as not resident, with the time of the report.
    misses: FxHashMap<PageKey, Instant>,
}

impl Observations {
    pub fn record_health(&mut self, health: Health, now: Instant) {
        self.suspected_since = (health == Health::Suspected).then(|| self.suspected_since.unwrap_or(now));
    }

    /// Whether the node has been suspected at each observation for [`SILENCE_TIMEOUT`].
    pub fn is_silent(&self, now: Instant) -> bool {
        self.suspected_since.is_some_and(|start| now - start >= SILENCE_TIMEOUT)
    }

    /// Whether [`Self::is_missing`] can be true for any page.
    pub fn has_recent_miss(&self, now: Instant) -> bool {
        self.last_miss_at.is_some_and(|reported_at| now - reported_at < MISS_LIFETIME)
    }

    pub fn record_miss(&mut self, page: PageKey, now: Instant) {
        self.last_miss_at = Some(now);
        if self.misses.len() == self.misses.capacity() {
            self.misses.retain(|_, reported_at| now - *reported_at < MISS_LIFETIME);
        }
        self.misses.insert(page, now);
    }

    pub fn record_hit(&mut self, page: &PageKey) {
        self.misses.remove(page);
    }

    pub fn is_missing(&self, page: &PageKey, now: Instant) -> bool {
        self.misses.get(page).is_some_and(|&reported_at| now - reported_at < MISS_LIFETIME)
    }
}

/// A non-empty list of nodes over which segments are placed.
pub struct Fleet {
    pub owners: Vec<Arc<Owner>>,
    pub placer: Placer,
    /// The index of the local node in `owners`.
    pub local_index: Option<usize>,
    pub created_at: Instant,
    memory_bytes: u64,
    /// The sum over `owners`. Concurrent updates make it approximate, until it is next halved.
    recent_task_count: AtomicU32,
}

impl Fleet {
    fn new(owners: Vec<Arc<Owner>>, placer: Placer, local: &Member) -> Self {
        let local_index = owners.iter().position(|owner| owner.member.id == local.id);
        let memory_bytes = owners.iter().map(|owner| owner.member.memory_bytes.max(1)).sum();
        let task_count: u32 =
            owners.iter().map(|owner| owner.recent_task_count.load(Ordering::Relaxed)).sum();
        Self {
            owners,
            placer,
            local_index,
            created_at: Instant::now(),
            memory_bytes,
            recent_task_count: task_count.into(),
        }
    }

    pub fn record_tasks(&self, owner: &Owner, task_count: u32) {
        owner.recent_task_count.fetch_add(task_count, Ordering::Relaxed);
        if self.recent_task_count.fetch_add(task_count, Ordering::Relaxed) > MAX_RECENT_TASK_COUNT {
            let halve = |owner: &Arc<Owner>| {
                let count = owner.recent_task_count.load(Ordering::Relaxed) / 2;
                owner.recent_task_count.store(count, Ordering::Relaxed);
                count
            };
            self.recent_task_count.store(self.owners.iter().map(halve).sum(), Ordering::Relaxed);
        }
    }

    pub fn count_silent_owners(&self, now: Instant) -> usize {
        self.owners.iter().filter(|owner| owner.observations.lock().is_silent(now)).count()
    }

    pub fn reset_task_counts(&self) {
        self.owners.iter().for_each(|owner| owner.recent_task_count.store(0, Ordering::Relaxed));
        self.recent_task_count.store(0, Ordering::Relaxed);
    }

    /// Returns the share of the recent tasks that went to `owner`, divided by its share of the memory.
    pub fn compute_relative_load(&self, owner: &Owner) -> f32 {
        let memory_share = owner.member.memory_bytes.max(1) as f32 / self.memory_bytes as f32;
        let expected_count = memory_share * self.recent_task_count.load(Ordering::Relaxed) as f32;
        owner.recent_task_count.load(Ordering::Relaxed) as f32 / expected_count.max(1.0)
    }
}

/// The fleets of one membership. They are the same unless a node is joining or leaving.
pub struct Fleets {
    pub members: Arc<Vec<Member>>,
    /// All nodes but the joining ones. They take the traffic.
    pub serving: Arc<Fleet>,
    /// All nodes but the leaving ones. They load their shares before they become `serving`.
    pub target: Arc<Fleet>,
}

impl Fleets {
    /// Reuses what is unchanged from `previous`. Without any query node, `local` serves everything.
    pub fn new(
        members: Arc<Vec<Member>>,
        local: Member,
        replica_count: usize,
        previous: Option<&Self>,
    ) -> Self {
        let mut known_fleets: Vec<Arc<Fleet>> =
            previous.into_iter().flat_map(|fleets| [fleets.serving.clone(), fleets.target.clone()]).collect();
        let mut owners_by_id: FxHashMap<_, _> = known_fleets
            .iter()
            .flat_map(|fleet| &fleet.owners)
            .map(|owner| (owner.member.id, owner.clone()))
            .collect();
        let mut create_fleet = |excluded_state: MemberState| {
            let query_nodes = || members.iter().filter(|member| member.role.includes(Role::Query));
            let candidate_lists = [
                query_nodes().filter(|member| member.state != excluded_state).collect(),
                query_nodes().collect(),
            ];
            let nodes: Vec<&Member> = candidate_lists
                .into_iter()
                .find(|nodes: &Vec<_>| !nodes.is_empty())
                .unwrap_or_else(|| vec![&local]);
            let has_same_nodes = |fleet: &&Arc<Fleet>| {
                fleet.owners.iter().map(|owner| owner.member.id).eq(nodes.iter().map(|member| member.id))
            };
            if let Some(fleet) = known_fleets.iter().find(has_same_nodes) {
                return fleet.clone();
            }
            let owners = nodes.iter().map(|&member| {
                let create_owner = || {
                    Arc::new(Owner {
                        member: member.clone(),
                        observations: Mutex::default(),
                        recent_task_count: 0.into(),
                    })
                };
                owners_by_id.entry(member.id).or_insert_with(create_owner).clone()
            });
            let fleet = Arc::new(Fleet::new(owners.collect(), Placer::new(&nodes, replica_count), &local));
            known_fleets.push(fleet.clone());
            fleet
        };
        let (serving, target) = (create_fleet(MemberState::Joining), create_fleet(MemberState::Leaving));
        Self { members, serving, target }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_sustained_slowness_raises_the_latency_average() {
        let (mut average, now) = (LatencyAverage::default(), Instant::now());
        let mut record = |latency_ms, sample_count| {
            (0..sample_count).for_each(|_| average.record(Duration::from_millis(latency_ms), now));
            average.get(now).as_millis()
        };
        record(2, 100);
        assert!(record(300, 2) < 5);
        assert!(record(300, 50) > 250);
    }
}
