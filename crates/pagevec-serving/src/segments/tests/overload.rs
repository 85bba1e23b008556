//! Which searches are refused while replicas are slow, saturated or lost.

use super::*;
use crate::query::Admission;
use crate::scope::TenantId;

async fn measure_search(node: &TestNode, seed: u64, start_delay: Duration) -> (Result<Vec<RowId>>, Duration) {
    sleep(start_delay).await;
    let start = Instant::now();
    let permit = Admission::new(1).admit_query(&node.cluster, TenantId::default()).unwrap();
    (permit.run_query(Box::pin(node.search(seed, Strategy::LookAhead))).await, start.elapsed())
}

#[tokio::test(start_paused = true)]
async fn a_stalled_replica_causes_no_refusal() {
    for replica_count in [1, 2] {
        let fixture = Fixture::new(1.0, replica_count).await;
        let nodes = fixture.start_warm_nodes(4).await;
        let resident_segments = list_resident_segments(&nodes);
        let expected = nodes[0].search(3, Strategy::LookAhead).await;
        fixture.network.isolate("peer2:1");
        let heal = async {
            sleep(Duration::from_millis(450)).await;
            fixture.network.heal();
        };
        let ((first, _), (second, _), ()) = tokio::join!(
            measure_search(&nodes[0], 3, Duration::ZERO),
            measure_search(&nodes[0], 3, READ_LATENCY),
            heal
        );
        assert_eq!(first, expected);
        assert_eq!(second, expected);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(nodes[0].search(3, Strategy::LookAhead).await, expected);
        assert_eq!(list_resident_segments(&nodes), resident_segments);
    }
}

#[tokio::test(start_paused = true)]
async fn no_query_waits_for_a_slow_reload_after_a_tenth_of_the_nodes_is_lost() {
    let fixture = Fixture::new(0.4, 2).await;
    let nodes = fixture.start_warm_nodes(20).await;
    let (expected, _) = nodes[0].run_searches().await;
    let TestNode { locator, run_set, .. } = &nodes[0];
    let routes = locator.get_routes(run_set);
    let owners = || routes.serving.get_owners(run_set.list_segments().next().unwrap());
    let (lost_nodes, remaining_nodes): (Vec<_>, Vec<_>) =
        nodes.iter().partition(|node| owners().any(|owner| node.cluster.is_local(&owner.member)));
    fixture.bucket.config_mut(|config| config.wait_get_per_call = Duration::from_millis(1900));
    for node in lost_nodes {
        fixture.network.unbind(&node.cluster.get_local_member().rpc_address);
        node.cluster.stop();
    }
    let search =
        |index: u64| measure_search(remaining_nodes[0], index % 20, Duration::from_millis(100 * index));
    let mut refused_indexes = Vec::new();
    for (index, (result, latency)) in join_all((0..100).map(search)).await.into_iter().enumerate() {
        assert!(latency < Duration::from_secs(1), "search {index} took {latency:?}");
        match result {
            Ok(ids) => assert_eq!(ids, expected[index % 20]),
            Err(error) => {
                assert_eq!(error.code, ErrorCode::Overloaded, "{error}");
                refused_indexes.push(index);
            }
        }
    }
    assert!(refused_indexes.last().is_some_and(|&index| index < 40), "{refused_indexes:?}");
}

#[tokio::test(start_paused = true)]
async fn background_loads_do_not_count_against_the_cold_bytes_of_a_search() {
    let node = Fixture::new(0.05, 1).await.start_node(0, Role::Query).await;
    let candidate = create_run_set(1);
    for address in candidate.list_segments().take(4) {
        let (page, cause) = (candidate.get_segment(address).into(), pages::LoadCause::Publication);
        drop(
            node.loader.start_segment_load(&candidate.namespace, page, Retention::Transient, cause).unwrap(),
        );
    }
    assert!(node.loader.get_loading_bytes() > node.loader.max_cold_bytes);
    node.search(0, Strategy::LookAhead).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn concurrent_selects_share_the_loads_of_segments_that_are_not_resident() {
    let node = Fixture::new(0.01, 1).await.start_node(0, Role::Query).await;
    let runs = node.run_set.select_all_runs();
    let measure_selects = async |select_count: u64| {
        let (start, create_ids) =
            (Instant::now(), |first| (first..ROW_COUNT).step_by(10).map(RowId::Integer));
        let selects = (0..select_count).map(|first_id| {
            let filter = Some(Filter::id_in(create_ids(first_id).collect()));
            node.client.select(&runs, SelectQuery { filter, mode: SelectMode::Positions })
        });
        for reply in join_all(selects).await {
            assert_eq!(reply.unwrap().matches.len() as u64, ROW_COUNT / 10);
        }
        start.elapsed().div_duration_f64(READ_LATENCY)
    };
    let round_counts = [measure_selects(1).await, measure_selects(8).await];
    assert!(round_counts[0] >= 8.0 && round_counts[1] <= 2.0 * round_counts[0], "{round_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn one_subquery_beyond_the_cold_bytes_is_not_refused() {
    let node = Fixture::new(0.05, 1).await.start_node(0, Role::Query).await;
    let other = create_run_set(1);
    let start_load = |address| {
        let page = other.get_segment(address).into();
        node.loader.start_segment_load(&other.namespace, page, Retention::Transient, pages::LoadCause::Demand)
    };
    assert!(other.list_segments().any(|address| start_load(address).is_err()));
    node.search(0, Strategy::LookAhead).await.unwrap();
}
