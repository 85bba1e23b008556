//! Elects the committer of a namespace, and the relays that keep its load from growing with a large cluster.
//!
//! The query nodes form about as many groups as each group has members. One member calls the committer for its
//! whole group. A relay never calls another relay, so nodes need not agree on the groups. See `journal/relays.md`.

use std::sync::Arc;

use pagevec_cluster::{Cluster, Health, Member, MemberState, Role, compute_rendezvous_score};
use pagevec_storage::Environment;
use xxhash_rust::xxh3::xxh3_64;

use crate::namespace::Namespace;

/// Computes the elections from the local view of the membership.
pub struct Election {
    pub cluster: Arc<Cluster>,
    pub environment: Environment,
    pub max_direct_node_count: usize,
}

impl Election {
    /// Returns the node that should swap the head of `namespace`.
    pub fn elect_committer(&self, namespace: &Namespace) -> Member {
        self.cluster.elect(&namespace.name, Role::Query).unwrap_or_else(|| self.cluster.get_local_member())
    }

    /// Returns the number of groups, which is 0 in a fleet without relays.
    pub fn count_relay_groups(&self) -> usize {
        let node_count = list_query_nodes(&self.cluster.get_members()).count();
        if node_count > self.max_direct_node_count { node_count.isqrt() } else { 0 }
    }

    /// Returns the node, possibly the local one, that calls the committer of `namespace` for the local node.
    pub fn elect_relay(&self, namespace: &Namespace) -> Option<Member> {
        let group_count = self.count_relay_groups();
        if group_count == 0 || self.cluster.is_local(&self.elect_committer(namespace)) {
            return None;
        }
        self.environment.count_event_if(true, "relay election");
        let members = self.cluster.get_members();
        let local_index = list_query_nodes(&members).position(|member| self.cluster.is_local(member))?;
        let group = list_query_nodes(&members).skip(local_index % group_count).step_by(group_count);
        let candidates = group.filter(|member| {
            member.state == MemberState::Active && self.cluster.get_health(member) == Health::Responsive
        });
        // The committer and its backup have the lowest scores.
        let key_hash = xxh3_64(namespace.name.as_bytes());
        candidates.max_by_key(|member| compute_rendezvous_score(member.slot, key_hash)).cloned()
    }
}

fn list_query_nodes(members: &[Member]) -> impl Iterator<Item = &Member> {
    members.iter().filter(|member| member.role.includes(Role::Query))
}
