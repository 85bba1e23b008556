//! Chooses few nodes whose removal leaves no broken link: a greedy vertex cover.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::{Report, shorten_id};
use crate::{Member, MemberState, NodeId, Role};

/// The result does not depend on the order of `nodes` or `reports`. A link is broken if either end reports it.
pub fn choose_excluded_nodes(nodes: &[Member], reports: &[Report]) -> BTreeSet<NodeId> {
    let excluded_ids = cover_broken_links(nodes.iter().collect(), reports, false);
    let is_serving = |node: &&Member| node.role.includes(Role::Query) && !is_joining(node);
    if nodes.iter().filter(is_serving).any(|node| !excluded_ids.contains(&node.id)) {
        return excluded_ids;
    }
    // No remaining node would serve a segment, so the links of joining nodes count against no other node.
    let mut excluded_ids =
        cover_broken_links(nodes.iter().filter(|node| !is_joining(node)).collect(), reports, false);
    let remaining_nodes = nodes.iter().filter(|node| !excluded_ids.contains(&node.id)).collect();
    excluded_ids.extend(cover_broken_links(remaining_nodes, reports, true));
    excluded_ids
}

fn is_joining(node: &Member) -> bool {
    node.state == MemberState::Joining
}

fn cover_broken_links(
    nodes: Vec<&Member>,
    reports: &[Report],
    excludes_joining_first: bool,
) -> BTreeSet<NodeId> {
    let indexes: FxHashMap<_, _> =
        nodes.iter().enumerate().map(|(index, node)| (shorten_id(node.id), index)).collect();
    let (mut broken_links, mut report_counts) = (vec![BTreeSet::new(); nodes.len()], vec![0; nodes.len()]);
    for report in reports {
        let Some(&reporter) = indexes.get(&shorten_id(report.reporter_id)) else { continue };
        for &peer in report.short_ids.iter().filter_map(|id| indexes.get(id)) {
            broken_links[reporter].insert(peer);
            broken_links[peer].insert(reporter);
            report_counts[peer] += 1;
        }
    }
    let is_query_node = |index: &usize| nodes[*index].role.includes(Role::Query);
    let query_node_count = (0..nodes.len()).filter(is_query_node).count();
    let affected_count =
        (0..nodes.len()).filter(is_query_node).filter(|&index| !broken_links[index].is_empty()).count();
    let mut excluded_ids = BTreeSet::new();
    loop {
        // However many indexers there are, they do not displace the majority of the query nodes.
        let is_protected = |index: usize| {
            is_query_node(&index)
                && 2 * affected_count > query_node_count
                && !broken_links[index].iter().any(is_query_node)
        };
        let candidates =
            (0..nodes.len()).filter(|&index| !broken_links[index].is_empty() && !is_protected(index));
        let joining_index = (0..nodes.len()).find(|&index| {
            excludes_joining_first
                && is_joining(nodes[index])
                && broken_links[index].iter().any(|&peer| !is_joining(nodes[peer]))
        });
        let compute_rank = |&index: &usize| {
            let role_size =
                if is_query_node(&index) { query_node_count } else { nodes.len() - query_node_count };
            let query_link_count = broken_links[index]
                .iter()
                .filter(|peer| is_query_node(&index) && is_query_node(peer))
                .count();
            (query_link_count, broken_links[index].len(), role_size, report_counts[index], nodes[index].slot)
        };
        let Some(index) = joining_index.or_else(|| candidates.max_by_key(compute_rank)) else {
            return excluded_ids;
        };
        for peer in std::mem::take(&mut broken_links[index]) {
            broken_links[peer].remove(&index);
        }
        excluded_ids.insert(nodes[index].id);
    }
}
