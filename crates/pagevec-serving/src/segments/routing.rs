//! Chooses the node for each segment of a query: few nodes, lightly loaded, with the segment resident.

use std::time::Duration;

use pagevec_cluster::{Cluster, Health, NodeId, Role};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::fleet::Owner;
use super::run_set::{Routes, RunSet, SegmentAddress};
use super::subquery::MissPolicy;

/// The latency at which a node costs as much as two idle ones.
const COST_DOUBLING_LATENCY: Duration = Duration::from_millis(4);
const COST_PER_OUTSTANDING_CALL: f32 = 0.25;
/// The cost of a node that has received twice its share of the recent tasks. Segments differ in popularity, which
/// does not average out on a node that holds few. See `journal/placement.md`.
const EXCESS_LOAD_COST: f32 = 1.0;
/// A node with a stalled call gets only the segments that no other node holds.
const STALL_COST: f32 = 1000.0;
/// A local call needs no serialization and no system call.
const LOCAL_COST_RATIO: f32 = 0.5;
/// A segment is hot if all of its owners are slower than this.
const CONGESTION_LATENCY: Duration = Duration::from_millis(10);
/// An extra replica goes only to a node that is this many times faster than the owners, so that an
/// overload of the whole fleet replicates nothing.
const EXTRA_REPLICA_SPEED_RATIO: u32 = 4;
/// How far down a segment's rendezvous order extra replicas go.
const EXTRA_REPLICA_DEPTH: usize = 8;
/// Stand-ins replace unresponsive owners only if those are one node, or at most this fraction of the fleet.
const STALLED_FLEET_DIVISOR: usize = 10;

/// The nodes that earlier attempts at the same segments have ruled out.
#[derive(Clone, Default)]
pub struct Exclusions {
    /// Failed, or already working on them.
    pub failed: Vec<NodeId>,
    /// Reported them as not resident.
    pub missed: Vec<NodeId>,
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
    latency: Duration,
    cost: f32,
}

/// The equally acceptable nodes for one segment, as indexes into `Router::nodes`.
type Choices = SmallVec<[usize; 4]>;

/// Makes the routing decisions of one attempt.
pub struct Router<'a, 'b> {
    cluster: &'a Cluster,
    run_set: &'a RunSet,
    routes: &'a Routes,
    exclusions: &'b Exclusions,
    /// Nodes in this or a worse state are avoided.
    avoided_health: Health,
    is_stall_widespread: Option<bool>,
    now: Instant,
    nodes: Vec<Node<'a>>,
    node_indexes: FxHashMap<NodeId, usize>,
}

impl<'a, 'b> Router<'a, 'b> {
    pub fn new(
        cluster: &'a Cluster,
        run_set: &'a RunSet,
        routes: &'a Routes,
        exclusions: &'b Exclusions,
        avoided_health: Health,
    ) -> Self {
        let (nodes, node_indexes) =
            (Vec::with_capacity(16), FxHashMap::with_capacity_and_hasher(16, Default::default()));
        Self {
            cluster,
            run_set,
            routes,
            exclusions,
            avoided_health,
            is_stall_widespread: None,
            now: Instant::now(),
            nodes,
            node_indexes,
        }
    }

    /// Whether a node that is expected to hold the segment is available.
    pub fn has_replica(&mut self, address: SegmentAddress) -> bool {
        !self.find_replicas(address, self.routes.serving.get_owners(address)).is_empty()
    }

    /// Groups `addresses` by node, the local node last. With `should_pack`, the number of groups is
    /// minimized; without, the work is spread. Returns `None` if some segment has no reachable node.
    pub fn route(
        mut self,
        addresses: impl Iterator<Item = SegmentAddress>,
        should_pack: bool,
    ) -> Option<Vec<Group<'a>>> {
        let (choices, policies): (Vec<Choices>, Vec<MissPolicy>) =
            addresses.map(|address| self.list_choices(address)).collect::<Option<_>>()?;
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

    fn list_choices(&mut self, address: SegmentAddress) -> Option<(Choices, MissPolicy)> {
        let routes = self.routes;
        let replicas = self.find_replicas(address, routes.serving.get_owners(address));
        if let Some(latency) = replicas.iter().map(|&node| self.nodes[node].latency).min() {
            let extra_replicas = if latency > CONGESTION_LATENCY && routes.target.has_spare_memory() {
                self.find_extra_replicas(address, latency)
            } else {
                Choices::new()
            };
            return Some(if extra_replicas.is_empty() {
                (replicas, MissPolicy::Report)
            } else {
                (extra_replicas, MissPolicy::Replicate)
            });
        }
        let other_assignments = [Some(&routes.target), routes.previous.as_ref()].into_iter().flatten();
        let replicas =
            self.find_replicas(address, other_assignments.flat_map(|other| other.get_owners(address)));
        if !replicas.is_empty() {
            return Some((replicas, MissPolicy::Report));
        }
        Some((Choices::from_elem(self.find_loading_node(address)?, 1), MissPolicy::Load))
    }

    /// Those of `owners` that are available and not known to lack the segment.
    fn find_replicas(&mut self, address: SegmentAddress, owners: impl Iterator<Item = &'a Owner>) -> Choices {
        let key = self.run_set.get_page_key(address);
        let mut choices = Choices::new();
        for owner in owners {
            let node = self.observe_node(owner);
            if self.is_available(node, self.avoided_health)
                && !choices.contains(&node)
                && !self.exclusions.missed.contains(&owner.member.id)
                && !owner.observations.lock().is_missing(&key, self.now)
            {
                choices.push(node);
            }
        }
        choices
    }

    /// The first much faster node in rendezvous order. Once that is congested too, the next one follows.
    fn find_extra_replicas(&mut self, address: SegmentAddress, owner_latency: Duration) -> Choices {
        let ranked_owners = self.run_set.rank_owners(self.routes, address).take(EXTRA_REPLICA_DEPTH);
        let is_fast = |owner: &&'a Owner| {
            let node = self.observe_node(owner);
            self.nodes[node].latency * EXTRA_REPLICA_SPEED_RATIO < owner_latency
        };
        let fast_owner = { ranked_owners }.find(is_fast);
        self.find_replicas(address, fast_owner.into_iter())
    }

    /// The node that should load a segment that no available node holds: an owner, else a stand-in.
    fn find_loading_node(&mut self, address: SegmentAddress) -> Option<usize> {
        let (run_set, routes) = (self.run_set, self.routes);
        let avoided_health = if self.is_stall_widespread() { Health::Suspected } else { self.avoided_health };
        let cluster = self.cluster;
        let stand_ins = std::iter::once(())
            .filter(|()| can_use_stand_ins(cluster, run_set))
            .flat_map(|()| run_set.rank_owners(routes, address));
        let owners = routes.target.get_owners(address).chain(routes.serving.get_owners(address));
        owners.chain(stand_ins).find_map(|owner| {
            let node = self.observe_node(owner);
            self.is_available(node, avoided_health).then_some(node)
        })
    }

    /// Whether several nodes are unresponsive at once, or recently were. The cause is then likely to be an
    /// overloaded network or the local node, and stand-ins that load segments would make it worse.
    pub fn is_stall_widespread(&mut self) -> bool {
        *self.is_stall_widespread.get_or_insert_with(|| {
            self.cluster.has_frequent_false_suspicions()
                || self.cluster.count_stalled_peers()
                    > (self.cluster.get_members().len() / STALLED_FLEET_DIVISOR).max(1)
        })
    }

    fn is_available(&self, node: usize, avoided_health: Health) -> bool {
        !self.nodes[node].is_failed && self.nodes[node].health < avoided_health
    }

    fn observe_node(&mut self, owner: &'a Owner) -> usize {
        *self.node_indexes.entry(owner.member.id).or_insert_with(|| {
            let health = self.cluster.get_health(&owner.member);
            let observations = owner.observations.lock();
            let latency = observations.latency.get(self.now);
            let base_cost = if self.cluster.is_local(&owner.member) {
                LOCAL_COST_RATIO
            } else {
                let relative_load = self.routes.serving.fleet.compute_relative_load(owner);
                1.0 + (relative_load - 1.0).max(0.0) * EXCESS_LOAD_COST
            };
            let cost = base_cost
                + latency.div_duration_f32(COST_DOUBLING_LATENCY)
                + observations.outstanding_call_count as f32 * COST_PER_OUTSTANDING_CALL
                + if observations.is_stalled(self.now) { STALL_COST } else { 0.0 };
            let is_failed = self.exclusions.failed.contains(&owner.member.id);
            self.nodes.push(Node { owner, health, is_failed, latency, cost });
            self.nodes.len() - 1
        })
    }
}

/// A node to which most of the fleet is silent is probably cut off or congested itself. It would stand in for every
/// owner, which helps only if all segments fit into its memory.
fn can_use_stand_ins(cluster: &Cluster, run_set: &RunSet) -> bool {
    let members = cluster.get_members();
    let query_nodes = || members.iter().filter(|member| member.role.includes(Role::Query));
    let silent_nodes = query_nodes().filter(|member| cluster.get_health(member) != Health::Responsive);
    2 * silent_nodes.count() <= query_nodes().count()
        || run_set.get_runs().iter().map(|run| run.info.memory_bytes).sum::<u64>()
            <= cluster.get_local_member().memory_bytes
}
