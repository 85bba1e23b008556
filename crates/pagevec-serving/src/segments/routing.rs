//! Chooses the node for each segment of a query: few nodes, lightly loaded, with the segment resident.
//!
//! Only a node that placement assigns a segment to is asked to load it, unless all of those are silent.

use std::time::Duration;

use pagevec_cluster::{Cluster, Health, Member, NodeId, compute_rendezvous_score};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::fleet::Owner;
use super::run_set::{Routes, RunSet, SegmentAddress};
use super::subquery::MissPolicy;

/// The latency at which a node costs as much as two idle ones.
const COST_DOUBLING_LATENCY: Duration = Duration::from_millis(4);
const COST_PER_OUTSTANDING_CALL: f32 = 0.25;
/// Beyond its share of the recent work, the cost of a node grows with this power of its work. Otherwise the node with
/// most of the hot segments would win every set cover. See `journal/placement-table.md`.
const LOAD_COST_EXPONENT: i32 = 3;
/// Beyond this multiple of its share, the exponent is higher by [`OVERLOAD_COST_EXPONENT`].
const OVERLOAD_RATIO: f32 = 1.25;
const OVERLOAD_COST_EXPONENT: i32 = 12;
/// Bounds the base of that power, which must not overflow.
const MAX_OVERLOAD: f32 = 32.0;
/// Beyond this multiple of the median latency of all calls, and at least the next constant, the work of a node counts
/// in proportion to its latency. Otherwise the powers above would keep a slow replica of a hot segment at its full share.
const SLOW_LATENCY_RATIO: u32 = 4;
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(30);
/// A local call needs no serialization and no system call.
const LOCAL_COST_RATIO: f32 = 0.5;
/// For a segment with more replicas, only the nodes of [`ReplicaRouter::mark_preferred_nodes`] are compared.
const MAX_COMPARED_REPLICA_COUNT: usize = 32;
/// The number of nodes, from the local one on, that are always preferred.
const PREFERRED_NEIGHBOR_COUNT: usize = 4;
/// The replicas that replace those of a lost node are assumed to be loading for this long, and are called last.
const RELOAD_DURATION: Duration = Duration::from_secs(20);
/// After this many nodes have reported a segment as not resident, one is asked to load it.
const MAX_MISS_COUNT: usize = 4;

/// [`RoutingGoal::Stable`] leaves a node whose cost exceeds twice that of another replica by this much. Queries that one
/// head read releases together make dozens of calls at once.
const STABLE_COST_MARGIN: f32 = 16.0;

/// What the choice among the acceptable replicas of each segment optimizes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RoutingGoal {
    FewCalls,
    EvenLoad,
    /// Equal lists of segments get the same even division on all coordinators, so their postings are loaded and cached once.
    Stable,
}

/// A node that has lost the store answers pings, but can load no page, so it is called last.
pub fn get_replica_health(cluster: &Cluster, member: &Member) -> Health {
    if cluster.is_disconnected(member) { Health::Suspected } else { cluster.get_health(member) }
}

/// Returns the cost of a remote node with `relative_load` times its share of the work, and with the average `latency`.
fn compute_load_cost(relative_load: f32, latency: Duration, median_latency: Option<Duration>) -> f32 {
    let slow_latency = median_latency.map(|median| MIN_SLOW_LATENCY.max(median * SLOW_LATENCY_RATIO));
    let load = relative_load * slow_latency.map_or(1.0, |bound| latency.div_duration_f32(bound).max(1.0));
    load.max(1.0).powi(LOAD_COST_EXPONENT)
        * (load / OVERLOAD_RATIO).clamp(1.0, MAX_OVERLOAD).powi(OVERLOAD_COST_EXPONENT)
}

/// The nodes that earlier attempts at the same segments have ruled out.
#[derive(Clone, Default)]
pub struct Exclusions {
    /// Failed, or already working on them.
    pub failed: Vec<NodeId>,
    /// Reported them as not resident.
    pub missed: Vec<NodeId>,
    /// Whether another call for them is running. That rules out loads and unresponsive nodes.
    pub is_hedge: bool,
}

/// The segments that go to one node, as indexes into the routed list.
pub struct Group<'a> {
    pub owner: &'a Owner,
    pub items: Vec<(usize, MissPolicy)>,
}

/// A snapshot of one candidate node.
struct Node<'a> {
    owner: &'a Owner,
    health: Health,
    is_failed: bool,
    has_recent_miss: bool,
    cost: f32,
}

/// The equally acceptable nodes for one segment, as indexes into `ReplicaRouter::nodes`.
type Choices = SmallVec<[usize; 4]>;

/// Makes the routing decisions of one attempt.
pub struct ReplicaRouter<'a, 'b> {
    cluster: &'a Cluster,
    run_set: &'a RunSet,
    routes: &'a Routes,
    exclusions: &'b Exclusions,
    /// Nodes in this or a worse state are avoided.
    avoided_health: Health,
    /// That of all recent calls.
    median_latency: Option<Duration>,
    now: Instant,
    nodes: Vec<Node<'a>>,
    node_indexes: FxHashMap<NodeId, usize>,
}

impl<'a, 'b> ReplicaRouter<'a, 'b> {
    pub fn new(
        cluster: &'a Cluster,
        run_set: &'a RunSet,
        routes: &'a Routes,
        exclusions: &'b Exclusions,
        avoided_health: Health,
        median_latency: Option<Duration>,
    ) -> Self {
        let (nodes, node_indexes) =
            (Vec::with_capacity(16), FxHashMap::with_capacity_and_hasher(16, Default::default()));
        Self {
            cluster,
            run_set,
            routes,
            exclusions,
            avoided_health,
            median_latency,
            now: Instant::now(),
            nodes,
            node_indexes,
        }
    }

    /// Whether a node that is expected to hold the segment is available.
    pub fn has_replica(&mut self, address: SegmentAddress) -> bool {
        !self.find_replicas(address, self.routes.serving.get_owners(address), self.avoided_health).is_empty()
    }

    /// Groups `addresses` by node, the local node last. Returns `None` if some segment has no available replica.
    pub fn route(
        mut self,
        addresses: impl Iterator<Item = SegmentAddress> + Clone,
        goal: RoutingGoal,
    ) -> Option<Vec<Group<'a>>> {
        let should_pack = goal == RoutingGoal::FewCalls;
        let is_preferred = should_pack.then(|| self.mark_preferred_nodes(addresses.clone())).flatten();
        let (mut choices, policies): (Vec<Choices>, Vec<MissPolicy>) = addresses
            .map(|address| self.list_choices(address, is_preferred.as_deref()))
            .collect::<Option<_>>()?;
        if goal == RoutingGoal::Stable {
            self.retain_stable_choices(&mut choices);
        }
        let is_selected =
            if should_pack { self.select_cover(&choices) } else { vec![true; self.nodes.len()] };
        let mut groups: Vec<_> =
            self.nodes.iter().map(|node| Group { owner: node.owner, items: Vec::new() }).collect();
        for (index, (choices, policy)) in choices.into_iter().zip(policies).enumerate() {
            let compute_load = |node: usize| self.nodes[node].cost * (groups[node].items.len() + 1) as f32;
            let selected_choices = choices.into_iter().filter(|&node| is_selected[node]);
            let node = selected_choices
                .min_by(|&left, &right| compute_load(left).total_cmp(&compute_load(right)))?;
            groups[node].items.push((index, policy));
        }
        groups.retain(|group| !group.items.is_empty());
        if should_pack {
            let fleet = &self.routes.serving.fleet;
            groups.iter().for_each(|group| fleet.record_tasks(group.owner, group.items.len() as u32));
        }
        // The local scan runs inline, so it must start after the remote requests have been sent.
        groups.sort_by_key(|group| self.cluster.is_local(&group.owner.member));
        Some(groups)
    }

    /// Keeps the node that an idle fleet would choose for each segment, unless that node is much busier than another.
    fn retain_stable_choices(&self, all_choices: &mut [Choices]) {
        let mut segment_counts = vec![0; self.nodes.len()];
        for choices in all_choices {
            let Some(&node) = choices.iter().min_by_key(|&&node| segment_counts[node]) else { continue };
            segment_counts[node] += 1;
            let cost = self.nodes[node].cost;
            if choices.iter().all(|&other| cost <= 2.0 * self.nodes[other].cost + STABLE_COST_MARGIN) {
                *choices = Choices::from_elem(node, 1);
            }
        }
    }

    /// Greedy weighted set cover, after taking the nodes that are some segment's only choice.
    fn select_cover(&self, choices: &[Choices]) -> Vec<bool> {
        let mut is_selected = vec![false; self.nodes.len()];
        choices
            .iter()
            .filter(|choices| choices.len() == 1)
            .for_each(|choices| is_selected[choices[0]] = true);
        let mut uncovered: Vec<&Choices> = choices.iter().collect();
        let mut gains = vec![0.0; self.nodes.len()];
        loop {
            uncovered.retain(|choices| !choices.iter().any(|&node| is_selected[node]));
            gains.fill(0.0);
            uncovered
                .iter()
                .copied()
                .flatten()
                .for_each(|&node| gains[node] += self.nodes[node].cost.recip());
            let candidates = (0..gains.len()).filter(|&node| gains[node] > 0.0);
            match candidates.max_by(|&left, &right| gains[left].total_cmp(&gains[right])) {
                Some(node) => is_selected[node] = true,
                None => return is_selected,
            }
        }
    }

    fn has_many_replicas(&self, address: SegmentAddress) -> bool {
        self.routes.serving.get_owner_indexes(address).len() > MAX_COMPARED_REPLICA_COUNT
    }

    /// Marks the local node, its neighbors and the nodes that are compared for other segments anyway. Returns `None`
    /// if no segment has many replicas.
    fn mark_preferred_nodes(
        &self,
        addresses: impl Iterator<Item = SegmentAddress> + Clone,
    ) -> Option<Vec<bool>> {
        addresses.clone().find(|&address| self.has_many_replicas(address))?;
        let serving = &self.routes.serving;
        let node_count = serving.fleet.owners.len();
        let neighbors =
            serving.fleet.local_index.into_iter().flat_map(|index| index..index + PREFERRED_NEIGHBOR_COUNT);
        let other_addresses = addresses.filter(|&address| !self.has_many_replicas(address));
        let mut is_preferred = vec![false; node_count];
        for index in neighbors.chain(other_addresses.flat_map(|address| serving.get_owner_indexes(address))) {
            is_preferred[index % node_count] = true;
        }
        Some(is_preferred)
    }

    fn list_choices(
        &mut self,
        address: SegmentAddress,
        is_preferred: Option<&[bool]>,
    ) -> Option<(Choices, MissPolicy)> {
        let Routes { serving, target, previous, .. } = self.routes;
        if !self.exclusions.is_hedge && !self.run_set.get_runs()[address.run_index].is_resident() {
            return Some((
                Choices::from_elem(self.find_transient_replica(address)?, 1),
                MissPolicy::LoadTransient,
            ));
        }
        // A cold segment may have too many replicas to ask each of them before it is loaded.
        if self.exclusions.missed.len() >= MAX_MISS_COUNT
            && !self.exclusions.is_hedge
            && let Some(choice) = self.find_loading_replica(address, false)
        {
            return Some(choice);
        }
        if self.now - serving.fleet.created_at < RELOAD_DURATION
            && let Some(count) = serving.count_surviving_replicas(address)
        {
            let survivors =
                self.find_replicas(address, serving.get_owners(address).take(count), self.avoided_health);
            if !survivors.is_empty() {
                return Some((survivors, MissPolicy::Report));
            }
        }
        if let Some(is_preferred) = is_preferred.filter(|_| self.has_many_replicas(address)) {
            let indexes = serving.get_owner_indexes(address).filter(|&index| is_preferred[index]);
            let owners = indexes.map(|index| &*serving.fleet.owners[index]);
            let replicas = self.find_replicas(address, owners, self.avoided_health);
            if replicas.len() > 1 {
                return Some((replicas, MissPolicy::Report));
            }
        }
        let mut replicas = self.find_replicas(address, serving.get_owners(address), self.avoided_health);
        // Around a membership change, the next or the previous replicas may hold the segment.
        for other in [target].into_iter().chain(previous) {
            if replicas.is_empty() {
                replicas = self.find_replicas(address, other.get_owners(address), self.avoided_health);
            }
        }
        if replicas.is_empty() {
            if self.exclusions.is_hedge {
                return None;
            }
            replicas = self.find_replicas(address, serving.get_owners(address), Health::Suspected);
        }
        if replicas.is_empty() {
            // If all replicas are suspected, the call waits for a stalled one, and fails at once for a lost one.
            self.find_loading_replica(address, false)
                .or_else(|| self.find_substitute(address))
                .or_else(|| self.find_loading_replica(address, true))
        } else {
            Some((replicas, MissPolicy::Report))
        }
    }

    /// Returns the node for a segment that is in memory only by traffic. That is the first replica while it is
    /// available, so the others are evicted first when memory is short.
    fn find_transient_replica(&mut self, address: SegmentAddress) -> Option<usize> {
        let owners = self.routes.serving.get_owners(address);
        let nodes = Choices::from_iter(owners.map(|owner| self.observe_node(owner)));
        let find_available =
            |router: &Self, health| nodes.iter().copied().find(|&node| router.is_available(node, health));
        find_available(self, self.avoided_health).or_else(|| find_available(self, Health::Suspected)).or_else(
            || {
                let (choices, _) =
                    self.find_substitute(address).or_else(|| self.find_loading_replica(address, true))?;
                Some(choices[0])
            },
        )
    }

    /// Those of `owners` that are in a better state than `avoided_health`, and not known to lack the segment.
    fn find_replicas(
        &mut self,
        address: SegmentAddress,
        owners: impl Iterator<Item = &'a Owner>,
        avoided_health: Health,
    ) -> Choices {
        let key = self.run_set.get_page_key(address);
        let check_replica = |owner: &'a Owner| {
            let node = self.observe_node(owner);
            let is_missing = self.exclusions.missed.contains(&owner.member.id)
                || self.nodes[node].has_recent_miss && owner.observations.lock().is_missing(&key, self.now);
            (self.is_available(node, avoided_health) && !is_missing).then_some(node)
        };
        owners.filter_map(check_replica).collect()
    }

    /// The first assigned replica that has not failed, and whose health matches `is_suspected`.
    fn find_loading_replica(
        &mut self,
        address: SegmentAddress,
        is_suspected: bool,
    ) -> Option<(Choices, MissPolicy)> {
        let assignments = [&self.routes.target, &self.routes.serving];
        let mut owners =
            assignments.into_iter().flat_map(|assignment| assignment.get_owners(address).enumerate());
        owners.find_map(|(rank, owner)| {
            let node = self.observe_node(owner);
            let policy = if rank == 0 { MissPolicy::Load } else { MissPolicy::LoadWithoutEviction };
            let Node { is_failed, health, .. } = self.nodes[node];
            (!is_failed && (health == Health::Suspected) == is_suspected)
                .then(|| (Choices::from_elem(node, 1), policy))
        })
    }

    /// If all replicas of the segment are silent, returns the node that loads it into free memory. All coordinators
    /// rank the nodes alike. One that finds most nodes silent is probably cut off itself, and causes no load.
    fn find_substitute(&mut self, address: SegmentAddress) -> Option<(Choices, MissPolicy)> {
        let serving = &self.routes.serving;
        if !serving.get_owners(address).all(|owner| owner.observations.lock().is_silent(self.now))
            || 2 * serving.fleet.count_silent_owners(self.now) > serving.fleet.owners.len()
        {
            return None;
        }
        let hash = self.run_set.hash_segment(address);
        let mut owners: Vec<&'a Owner> = serving.fleet.owners.iter().map(AsRef::as_ref).collect();
        owners.sort_by_cached_key(|owner| compute_rendezvous_score(owner.member.slot, hash));
        owners.into_iter().find_map(|owner| {
            let node = self.observe_node(owner);
            self.is_available(node, Health::Suspected)
                .then(|| (Choices::from_elem(node, 1), MissPolicy::LoadWithoutEviction))
        })
    }

    fn is_available(&self, node: usize, avoided_health: Health) -> bool {
        !self.nodes[node].is_failed && self.nodes[node].health < avoided_health
    }

    fn observe_node(&mut self, owner: &'a Owner) -> usize {
        *self.node_indexes.entry(owner.member.id).or_insert_with(|| {
            let health = get_replica_health(self.cluster, &owner.member);
            let mut observations = owner.observations.lock();
            observations.record_health(health, self.now);
            let latency = observations.latency.get(self.now);
            let base_cost = if self.cluster.is_local(&owner.member) {
                LOCAL_COST_RATIO
            } else {
                let relative_load = self.routes.serving.fleet.compute_relative_load(owner);
                compute_load_cost(relative_load, latency, self.median_latency)
            };
            let cost = base_cost
                + latency.div_duration_f32(COST_DOUBLING_LATENCY)
                + observations.outstanding_call_count as f32 * COST_PER_OUTSTANDING_CALL;
            let has_recent_miss = observations.has_recent_miss(self.now);
            let is_failed = self.exclusions.failed.contains(&owner.member.id);
            self.nodes.push(Node { owner, health, is_failed, has_recent_miss, cost });
            self.nodes.len() - 1
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_replica_of_a_hot_segment_costs_more_than_one_with_twice_its_load() {
        let [fast_latency, slow_latency] = [2, 100].map(Duration::from_millis);
        let compute_costs = |median_latency| {
            [(2.0, slow_latency), (4.0, fast_latency)]
                .map(|(load, latency)| compute_load_cost(load, latency, Some(median_latency)))
        };
        let [slow_cost, fast_cost] = compute_costs(fast_latency);
        assert!(slow_cost > fast_cost);
        // While all nodes have a queue, their latencies vary at random.
        let [slow_cost, fast_cost] = compute_costs(slow_latency / 2);
        assert!(slow_cost < fast_cost);
    }
}
