//! Elects the nodes that work for a whole namespace: its committer, the reader of its head, and the relays of its log.
//!
//! In a small fleet the committer has all three roles. In a large one, every query would then wait for one saturated
//! node, so the other two roles rotate among all nodes. Any node can perform any role, so nodes that disagree
//! about an election only cause more store reads. See `journal/relays.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use pagevec_catalog::ArtifactId;
use pagevec_cluster::{Cluster, Health, Member, MemberState, Role, compute_rendezvous_score};
use pagevec_storage::Environment;
use xxhash_rust::xxh3::xxh3_64;

use crate::namespace::Namespace;

/// The time for which one node of a large fleet reads the head. It bounds the calls that queue on that node.
const READER_PERIOD_MS: u64 = 16;

/// Computes the elections from the local view of the membership.
pub struct Election {
    pub cluster: Arc<Cluster>,
    pub environment: Environment,
    pub max_direct_node_count: usize,
    /// How far the fleet's time is ahead of the local wall clock.
    pub clock_offset_ms: AtomicU64,
}

impl Election {
    /// Returns the node that should swap the head of `namespace`.
    pub fn elect_committer(&self, namespace: &Namespace) -> Member {
        self.elect_by_key(&namespace.name)
    }

    /// Returns the node, possibly the local one, that reads the head of `namespace` for all nodes at this time.
    pub fn elect_head_reader(&self, namespace: &Namespace) -> Member {
        self.elect_by_key(&self.format_reader_key(namespace))
    }

    /// Returns the node that reads the head of `namespace` in place of `slow_reader`.
    pub fn elect_backup_reader(&self, namespace: &Namespace, slow_reader: &Member) -> Member {
        let members = self.cluster.rank(&self.format_reader_key(namespace), Role::Query);
        members.into_iter().find(|member| member.id != slow_reader.id).unwrap_or_else(|| slow_reader.clone())
    }

    /// Returns the node, possibly the local one, that fetches the log object `id` from the committer for the local
    /// node. The nodes form about as many groups as each group has members, and each group has one relay per object.
    pub fn elect_log_relay(&self, id: ArtifactId) -> Option<Member> {
        let members = self.cluster.get_members();
        let group_count = self.count_large_fleet(&members)?.isqrt();
        self.environment.count_event_if(true, "relay election");
        let local_index = list_query_nodes(&members).position(|member| self.cluster.is_local(member))?;
        let group = list_query_nodes(&members).skip(local_index % group_count).step_by(group_count);
        let candidates = group.filter(|member| {
            member.state == MemberState::Active
                && self.cluster.get_health(member) == Health::Responsive
                && !self.cluster.is_starved(member)
        });
        let key_hash = xxh3_64(&id.to_le_bytes());
        candidates.max_by_key(|member| compute_rendezvous_score(member.slot, key_hash)).cloned()
    }

    pub fn is_reader_rotating(&self) -> bool {
        self.count_large_fleet(&self.cluster.get_members()).is_some()
    }

    /// Returns the time by which the head reader rotates. It follows the most advanced clock that this node has heard of.
    pub fn get_fleet_time_ms(&self) -> u64 {
        self.environment.get_unix_time_ms() + self.clock_offset_ms.load(Ordering::Relaxed)
    }

    /// Records a value of [`Self::get_fleet_time_ms`] from another node.
    pub fn observe_fleet_time(&self, time_ms: u64) {
        let offset_ms = time_ms.saturating_sub(self.environment.get_unix_time_ms());
        self.clock_offset_ms.fetch_max(offset_ms, Ordering::Relaxed);
    }

    fn elect_by_key(&self, key: &str) -> Member {
        self.cluster.elect(key, Role::Query).unwrap_or_else(|| self.cluster.get_local_member())
    }

    fn format_reader_key(&self, namespace: &Namespace) -> Arc<str> {
        if !self.is_reader_rotating() {
            return namespace.name.clone();
        }
        format!("{}/{}", namespace.name, self.get_fleet_time_ms() / READER_PERIOD_MS).into()
    }

    /// Returns the number of query nodes if it exceeds `max_direct_node_count`.
    fn count_large_fleet(&self, members: &[Member]) -> Option<usize> {
        Some(list_query_nodes(members).count()).filter(|&count| count > self.max_direct_node_count)
    }
}

fn list_query_nodes(members: &[Member]) -> impl Iterator<Item = &Member> {
    members.iter().filter(|member| member.role.includes(Role::Query))
}
