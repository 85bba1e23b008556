//! Lasting partitions between nodes that still reach the store.

use futures::future::join_all;

use super::*;

const RECOVERY_DELAY: Duration = Duration::from_secs(55);

fn list_ids(members: &[Member]) -> BTreeSet<NodeId> {
    members.iter().map(|member| member.id).collect()
}

/// Blocks the links that satisfy `is_blocked`, of which only one call learns. Asserts that exactly the nodes with
/// `expected_indexes` are excluded, and that they return when the partition ends.
async fn assert_exclusion(
    roles: &[Role],
    is_blocked: fn(usize, usize) -> bool,
    expected_indexes: Range<usize>,
) {
    let (mut fixture, mut nodes) = (Fixture::new(), Vec::new());
    for (index, &role) in roles.iter().enumerate() {
        fixture.role = role;
        nodes.push(fixture.start_node(&format!("peer{index}")).await);
        sleep(Duration::from_millis(700)).await;
    }
    let links =
        (0..nodes.len()).flat_map(|source| (0..roles.len()).map(move |destination| (source, destination)));
    let links: Vec<_> = links
        .filter(|&(source, destination)| source != destination && is_blocked(source, destination))
        .collect();
    for (source, destination) in &links {
        fixture.network.block_link(&format!("peer{source}:1"), &format!("peer{destination}:1"));
    }
    call_echo(&nodes[links[0].0], &nodes[links[0].1]).await.unwrap_err();
    sleep(Duration::from_secs(14)).await;
    assert!(nodes.iter().all(|node| node.get_members().len() == nodes.len()));

    sleep(RECOVERY_DELAY - Duration::from_secs(14)).await;
    let mut remaining_nodes = nodes.clone();
    let excluded_nodes: Vec<_> = remaining_nodes.drain(expected_indexes).collect();
    assert_one_cluster(&remaining_nodes).await;
    assert!(excluded_nodes.iter().all(|node| node.is_excluded() && node.get_members().len() == nodes.len()));
    let members = remaining_nodes[0].get_members();
    let change =
        tokio::time::timeout(2 * EXPIRY_DELAY, remaining_nodes[0].wait_for_membership_change(&members));
    assert!(change.await.is_err() && !remaining_nodes.iter().any(|node| node.is_excluded()));

    fixture.network.heal();
    sleep(Duration::from_secs(15)).await;
    assert_one_cluster(&nodes).await;
    assert!(!nodes.iter().any(|node| node.is_excluded()));
    assert_eq!(fixture.count_heartbeats().await, nodes.len());
}

#[tokio::test(start_paused = true)]
async fn the_smaller_side_of_a_partition_is_excluded() {
    let roles = [Role::All; 7];
    assert_exclusion(&roles, |source, destination| (source < 4) != (destination < 4), 4..7).await;
    assert_exclusion(&roles, |source, destination| source < 3 && destination >= 3, 0..3).await;
    assert_exclusion(&roles, |_, destination| destination >= 5, 5..7).await;
    assert_exclusion(&roles, |source, _| source == 0, 0..1).await;
    // The sides have three, two and two nodes.
    assert_exclusion(
        &roles,
        |source, destination| source.max(1).div_ceil(2) != destination.max(1).div_ceil(2),
        3..7,
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn reports_of_a_large_partition_take_several_keys() {
    assert_exclusion(&[Role::Query; 51], |source, destination| source < 26 && destination >= 26, 26..51)
        .await;
}

#[tokio::test(start_paused = true)]
async fn exclusion_spares_the_only_indexer_and_the_majority_of_the_query_nodes() {
    use Role::{Indexer, Query};
    assert_exclusion(
        &[Query, Query, Query, Indexer],
        |source, destination| (source, destination) == (2, 3),
        2..3,
    )
    .await;
    assert_exclusion(
        &[Query, Query, Indexer, Indexer, Indexer],
        |source, destination| source < 2 && destination >= 2,
        2..5,
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn indexers_beside_one_query_node_do_not_displace_the_others() {
    let roles = [[Role::Query; 5].as_slice(), &[Role::Indexer; 4]].concat();
    assert_exclusion(&roles, |source, destination| (source < 4) != (destination < 4), 4..9).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_connections_are_refused_stays_excluded_despite_its_heartbeats() {
    let fixture = Fixture::new();
    let nodes = fixture.start_nodes(3).await;
    let transport = fixture.network.bind("refusing:1");
    fixture.network.unbind("refusing:1");
    let refusing_node = fixture.start_node_with("refusing", &fixture.store, transport).await;
    sleep(RECOVERY_DELAY).await;
    for _ in 0..600 {
        assert!(
            refusing_node.is_excluded()
                && !list_ids(&nodes[0].get_members()).contains(&refusing_node.local_id)
        );
        sleep(Duration::from_millis(100)).await;
    }
    assert_one_cluster(&nodes).await;
}

#[tokio::test(start_paused = true)]
async fn an_expired_node_is_never_called_and_its_reports_are_deleted() {
    let fixture = Fixture::new();
    let nodes = fixture.start_nodes(3).await;
    fixture.network.isolate("peer2:1");
    call_echo(&nodes[2], &nodes[0]).await.unwrap_err();
    sleep(RECOVERY_DELAY).await;
    nodes[2].stop();
    sleep(2 * EXPIRY_DELAY).await;
    assert_eq!(fixture.count_heartbeats().await, 2);
    let (start, connection_count) = (Instant::now(), fixture.network.get_connection_count());
    assert_eq!(nodes[0].get_health(&nodes[2].get_local_member()), Health::Suspected);
    assert_eq!(call_echo(&nodes[0], &nodes[2]).await.unwrap_err().code, ErrorCode::NodeUnreachable);
    assert_eq!((start.elapsed(), fixture.network.get_connection_count()), (Duration::ZERO, connection_count));
}

/// The start times vary the order of the listings and the reports.
#[tokio::test(start_paused = true)]
async fn crashed_nodes_cause_no_exclusion_of_their_successors() {
    for delay_ms in (0..5000).step_by(250) {
        let fixture = Fixture::new();
        for (index, node) in fixture.start_nodes(5).await.iter().enumerate() {
            node.stop();
            fixture.network.unbind(&format!("peer{index}:1"));
        }
        let mut nodes = Vec::new();
        for index in 0..3 {
            nodes.push(fixture.start_node(&format!("successor{index}")).await);
            sleep(Duration::from_millis(delay_ms / 4)).await;
        }
        for _ in 0..300 {
            assert!(!nodes.iter().any(|node| node.is_excluded()), "delay_ms is {delay_ms}");
            sleep(Duration::from_millis(100)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn joining_nodes_do_not_displace_fewer_active_ones() {
    let mut fixture = Fixture::new();
    let mut nodes = fixture.start_nodes(2).await;
    fixture.state = MemberState::Joining;
    for index in 2..5 {
        nodes.push(fixture.start_node(&format!("peer{index}")).await);
        for active_index in 0..2 {
            fixture.network.block_link(&format!("peer{index}:1"), &format!("peer{active_index}:1"));
        }
    }
    call_echo(&nodes[2], &nodes[0]).await.unwrap_err();
    for second in 0..RECOVERY_DELAY.as_secs() {
        assert!(
            !nodes[..2].iter().any(|node| node.is_excluded()),
            "an active node is excluded after {second} s"
        );
        sleep(Duration::from_secs(1)).await;
    }
    assert!(nodes[2..].iter().all(|node| node.is_excluded()));
    assert_one_cluster(&nodes[..2]).await;
    fixture.network.heal();
    sleep(Duration::from_secs(15)).await;
    assert_one_cluster(&nodes).await;
}

#[tokio::test(start_paused = true)]
async fn a_joining_node_counts_for_the_side_of_an_active_one() {
    for isolated_index in 0..2 {
        let mut fixture = Fixture::new();
        let mut nodes = fixture.start_nodes(2).await;
        fixture.state = MemberState::Joining;
        nodes.push(fixture.start_node("peer2").await);
        fixture.network.isolate(&format!("peer{isolated_index}:1"));
        let isolated_node = nodes.remove(isolated_index);
        call_echo(&nodes[0], &isolated_node).await.unwrap_err();
        sleep(RECOVERY_DELAY).await;
        assert!(isolated_node.is_excluded(), "isolated_index is {isolated_index}");
        assert_one_cluster(&nodes).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stalls_with_the_period_of_the_probes_is_not_excluded() {
    let (fixture, mut nodes) = (Fixture::new(), Vec::new());
    for index in 0..5 {
        nodes.push(fixture.start_node(&format!("peer{index}")).await);
        sleep(Duration::from_millis(800)).await;
    }
    let (stalling_node, healthy_nodes) = nodes.split_last().unwrap();
    for _ in 0..20 {
        fixture.network.isolate("peer4:1");
        let calls = join_all(healthy_nodes.iter().map(|node| call_echo(node, stalling_node)));
        tokio::join!(calls, sleep(Duration::from_millis(4000)));
        fixture.network.heal();
        sleep(Duration::from_millis(1000)).await;
        assert!(nodes.iter().all(|node| node.get_members().len() == nodes.len() && !node.is_excluded()));
    }
}
