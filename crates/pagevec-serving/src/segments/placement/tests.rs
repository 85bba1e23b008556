use std::sync::Arc;

use pagevec_cluster::{MemberState, NodeId, Role};

use super::*;

const MEGABYTE: u64 = 1_000_000;
const SHARD_COUNT: usize = 20;

fn compute_slot(index: usize) -> u64 {
    Member::compute_slot("host:1", &format!("host:{index}"))
}

/// Each run has four segments of 1 MB, which share two shards.
fn create_runs(run_count: usize) -> Vec<RunShape> {
    let create_run = |index: usize| {
        let shards = [index, index + 1 + index / SHARD_COUNT % 7].map(|shard| (shard % SHARD_COUNT) as u16);
        let shards = ShardAssignment {
            shard_count: SHARD_COUNT as u16,
            node_count: SHARD_COUNT as u16,
            segments: Arc::new(vec![shards.into(); 4]),
        };
        RunShape { id: index as u128, top_bytes: 0, segment_bytes: vec![MEGABYTE; 4], shards }
    };
    (0..run_count).map(create_run).collect()
}

/// Returns the hosts of each segment. Host `i` held shard `i` when the manifest was written.
fn place_runs(
    runs: &[RunShape],
    hosts: &[usize],
    megabytes: u64,
    mirror_count: usize,
) -> (Vec<Vec<usize>>, Placement) {
    let create_member = |&host: &usize| Member {
        id: NodeId(host as u64),
        role: Role::Query,
        state: MemberState::Active,
        memory_bytes: megabytes * MEGABYTE,
        rpc_address: "".into(),
        http_address: "".into(),
        slot: compute_slot(host),
        generation: 0,
    };
    let members: Vec<_> = hosts.iter().map(create_member).collect();
    let shard_slots: Vec<_> = (0..SHARD_COUNT).map(compute_slot).collect();
    let placement =
        Placer::new(&members.iter().collect::<Vec<_>>(), 2, mirror_count).place(runs, &shard_slots);
    let list_hosts = |replicas: &Replicas| replicas.iter().map(|&node| hosts[usize::from(node)]).collect();
    (placement.replicas.iter().map(list_hosts).collect(), placement)
}

fn list_replicas(runs: &[RunShape], hosts: impl Iterator<Item = usize>) -> Vec<Vec<usize>> {
    place_runs(runs, &hosts.collect::<Vec<_>>(), 10_000, 0).0
}

fn count_segments(replicas: &[Vec<usize>], host: usize) -> usize {
    replicas.iter().filter(|hosts| hosts.contains(&host)).count()
}

#[test]
fn nodes_hold_their_shards_in_any_member_order() {
    let runs = create_runs(100);
    let expected = runs.iter().flat_map(|run| run.shards.segments.iter());
    let expected: Vec<Vec<usize>> =
        expected.map(|shards| shards.iter().map(|&shard| shard.into()).collect()).collect();
    assert_eq!(list_replicas(&runs, (0..SHARD_COUNT).rev()), expected);
    assert_eq!(list_replicas(&runs[1..], 0..SHARD_COUNT), expected[4..]);
}

#[test]
fn losing_a_node_moves_only_its_replicas_and_spreads_them() {
    let runs = create_runs(1000);
    let (before, after) = (list_replicas(&runs, 0..SHARD_COUNT), list_replicas(&runs, 1..SHARD_COUNT));
    for (old, new) in before.iter().zip(&after) {
        assert!(
            new.len() == 2 && old.iter().all(|host| *host == 0 || new.contains(host)),
            "{old:?}, {new:?}"
        );
    }
    assert!((1..SHARD_COUNT).all(|host| count_segments(&after, host) <= 460));
}

#[test]
fn a_replacement_node_takes_the_shard_of_the_lost_one() {
    let runs = create_runs(100);
    let mut expected = list_replicas(&runs, 0..SHARD_COUNT);
    expected.iter_mut().flatten().filter(|host| **host == 0).for_each(|host| *host = SHARD_COUNT);
    assert_eq!(list_replicas(&runs, 1..=SHARD_COUNT), expected);
}

#[test]
fn added_nodes_take_their_part_while_the_shards_stay_whole() {
    let runs = create_runs(1000);
    let (before, after) = (list_replicas(&runs, 0..SHARD_COUNT), list_replicas(&runs, 0..25));
    assert!(before.iter().zip(&after).all(|(old, new)| old.iter().all(|host| new.contains(host))));
    assert!((SHARD_COUNT..25).all(|host| count_segments(&after, host).abs_diff(320) < 100));
}

#[test]
fn a_run_without_shards_gets_two_replicas_by_hash() {
    let run = RunShape {
        id: 1,
        top_bytes: 0,
        segment_bytes: vec![MEGABYTE; 2000],
        shards: ShardAssignment::default(),
    };
    let replicas = list_replicas(&[run], 0..10);
    assert!(replicas.iter().all(|hosts| hosts.len() == 2 && hosts[0] != hosts[1]));
    assert!((0..10).all(|host| count_segments(&replicas, host).abs_diff(400) < 60));
}

#[test]
fn further_replicas_take_only_the_memory_that_is_left() {
    let hosts: Vec<_> = (0..SHARD_COUNT).collect();
    for (run_count, is_within_memory, has_all_replicas) in
        [(40, true, true), (120, true, false), (200, false, false)]
    {
        let (replicas, placement) = place_runs(&create_runs(run_count), &hosts, 40, 5);
        assert_eq!(
            (placement.is_within_memory, replicas.iter().all(|hosts| hosts.len() >= 2)),
            (is_within_memory, has_all_replicas)
        );
        match is_within_memory {
            true => {
                assert!(hosts.iter().all(|&host| count_segments(&replicas, host) == 34), "{run_count} runs")
            }
            false => assert!(replicas.iter().all(|hosts| hosts.len() == 1)),
        }
    }
}
