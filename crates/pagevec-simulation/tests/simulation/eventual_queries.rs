//! Queries that reuse a version check. The model checks their bound.

use std::time::Duration;

use pagevec_node::ErrorCode;
use pagevec_simulation::{Query, StoreFaults, Topology, run_scenario};
use tokio::time::{Instant, sleep};

use super::*;

const BOUND: Duration = Duration::from_secs(10);

/// Without an indexer, no publication makes a node check the version.
fn create_query_topology() -> Topology {
    Topology { roles: vec![pagevec_node::Role::Query; 3], ..Topology::default() }
}

async fn query_version(simulation: &Simulation, index: usize) -> u64 {
    simulation.query_recent_version(index, NAME, Query::exact(5), BOUND).await.unwrap()
}

#[test]
fn eventual_query_is_stale_only_within_its_bound() {
    run_scenario(create_query_topology(), async |simulation| {
        let index = choose_other_query_node(find_committer(&simulation).await);
        let writer_index = choose_other_query_node(index);
        let first_version = query_version(&simulation, index).await;
        let second_version = upsert_rows(&simulation, writer_index, 1..3).await;
        sleep(BOUND / 2).await;
        assert_eq!(query_version(&simulation, index).await, first_version);
        let short_read = simulation.query_recent_version(index, NAME, Query::exact(5), BOUND / 4);
        assert_eq!(short_read.await.unwrap(), second_version);

        let third_version = upsert_rows(&simulation, writer_index, 3..4).await;
        assert_eq!(query_version(&simulation, index).await, second_version);
        sleep(BOUND).await;
        assert_eq!(query_version(&simulation, index).await, third_version);
    });
}

#[test]
fn steady_eventual_queries_share_one_check_per_bound_and_never_wait_for_it() {
    run_scenario(create_query_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..3).await;
        query_version(&simulation, 1).await;
        let count_head_reads = create_request_counter(&simulation, |access, key| {
            access == Access::Get && key.starts_with("heads/")
        });
        simulation.set_store_faults(StoreFaults {
            response_delay: Duration::from_millis(15),
            ..StoreFaults::default()
        });
        for _ in 0..200 {
            let start = Instant::now();
            let read = simulation.call_node(1, async |node| {
                let requests = [pagevec_node::ReadRequest::Count(None)];
                node.read_recent_version(&SCOPE, &requests, BOUND).await
            });
            read.await.unwrap();
            assert!(start.elapsed() < Duration::from_millis(15), "a count has waited for the store");
            sleep(Duration::from_millis(300)).await;
        }
        let read_count = count_head_reads();
        assert!((6..=16).contains(&read_count), "{read_count} head reads in 60 s");
    });
}

#[test]
fn clock_changes_and_slow_checks_do_not_extend_the_bound() {
    run_scenario(create_query_topology(), async |simulation| {
        let index = choose_other_query_node(find_committer(&simulation).await);
        let writer_index = choose_other_query_node(index);
        query_version(&simulation, index).await;
        let version = upsert_rows(&simulation, writer_index, 1..2).await;
        simulation.set_clock_skew(index, -60_000);
        sleep(BOUND).await;
        assert_eq!(query_version(&simulation, index).await, version);

        // A suspension advances only the wall clock.
        let version = upsert_rows(&simulation, writer_index, 2..3).await;
        simulation.set_clock_skew(index, 0);
        assert_eq!(query_version(&simulation, index).await, version);

        // This check ends with a slow load of the log. Its age counts from its start.
        upsert_rows(&simulation, writer_index, 3..4).await;
        sleep(BOUND).await;
        let slow_check = simulation.count_rows(index, NAME, None);
        let later_write = async {
            sleep(Duration::from_micros(100)).await;
            simulation.pause_node(index);
            sleep(Duration::from_secs(1)).await;
            let version = upsert_rows(&simulation, writer_index, 4..5).await;
            sleep(Duration::from_secs(3)).await;
            simulation.resume_node(index);
            version
        };
        let (_, version) = futures::join!(slow_check, later_write);
        sleep(BOUND - Duration::from_millis(2900)).await;
        assert_eq!(query_version(&simulation, index).await, version);
    });
}

#[test]
fn eventual_query_sees_the_deletion_and_the_creation_of_its_namespace() {
    run_scenario(create_query_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..3).await;
        query_version(&simulation, 1).await;
        simulation.delete_namespace(0, NAME).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let error = simulation.query_recent_version(1, NAME, Query::exact(5), BOUND).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::NamespaceNotFound);
        let version = upsert_rows(&simulation, 0, 5..6).await;
        assert_eq!(query_version(&simulation, 1).await, version);
    });
}

#[test]
fn eventual_query_on_a_collected_version_reads_the_current_one() {
    run_scenario(Topology::default(), async |simulation| {
        let max_staleness = Duration::from_secs(60);
        let index = choose_other_query_node(find_committer(&simulation).await);
        let query_version =
            async || simulation.query_recent_version(index, NAME, Query::exact(5), max_staleness).await;
        let first_version = query_version().await.unwrap();
        // The node misses the announcement of the flush, after which its log object is collected.
        simulation.isolate_node(index);
        index_rows(&simulation, choose_other_query_node(index), 1..3).await;
        simulation.heal_network();
        simulation.wait_until_ready().await;
        assert!(query_version().await.unwrap() > first_version);
    });
}

#[test]
fn store_outage_refuses_only_the_queries_that_need_the_store() {
    run_scenario(create_query_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..3).await;
        query_version(&simulation, 1).await;
        simulation.set_store_faults(StoreFaults::outage(Duration::from_millis(5)));
        sleep(Duration::from_secs(30)).await;
        let count_rows = |max_staleness| {
            simulation.call_node(1, async move |node| {
                node.read_recent_version(&SCOPE, &[pagevec_node::ReadRequest::Count(None)], max_staleness)
                    .await
            })
        };
        for _ in 0..20 {
            count_rows(6 * BOUND).await.unwrap();
        }
        let error = count_rows(BOUND).await.err().unwrap();
        assert!(error.code == ErrorCode::StoreUnavailable && error.message.contains("the last"), "{error}");
        simulation.call_node(1, async |node| node.get_schema(&SCOPE, Some(6 * BOUND)).await).await.unwrap();
    });
}
