//! Standby fleets and their promotion.

use std::time::Duration;

use futures::future::join_all;
use futures::join;
use pagevec_catalog::{format_head_copy_key, format_head_key};
use pagevec_node::ErrorCode;
use pagevec_simulation::{Query, StoreFaults, Topology, run_scenario};
use tokio::time::{Instant, sleep};

use super::*;

pub const OLD_NODES: Range<usize> = 0..5;
pub const NEW_NODES: Range<usize> = 5..10;
pub const NEW_QUERY_NODE: usize = NEW_NODES.start;
const RECORD_KEY: &str = "cluster/promotion";

pub fn run_with_standby(scenario: impl AsyncFn(Arc<Simulation>) + Sync) {
    run_scenario(Topology::default().add_standby_fleet(), scenario);
}

pub async fn assert_write_is_refused(simulation: &Simulation, index: usize, name: &'static str) {
    let result = simulation.write(index, name, SHAPE, simulation.generate_upserts(SHAPE, 0..1)).await;
    assert_eq!(result.unwrap_err().code, ErrorCode::Standby, "node {index}, namespace {name}");
}

async fn drain_nodes(simulation: &Simulation, indexes: Range<usize>) {
    for index in indexes {
        let drain = simulation.call_node(index, async |node| {
            node.drain().await;
            Ok(())
        });
        drain.await.unwrap();
        simulation.kill_node(index);
    }
}

#[test]
fn standby_reads_every_acknowledged_write_and_stores_only_its_heartbeats() {
    run_with_standby(async |simulation| {
        simulation.write(0, "deleted", SHAPE, simulation.generate_upserts(SHAPE, 0..1)).await.unwrap();
        simulation.delete_namespace(0, "deleted").await.unwrap();
        index_rows(&simulation, 0, 0..40).await;
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        let import_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        drop(simulation.intercept(|node, access, key| {
            let is_read = matches!(access, Access::Get | Access::List);
            assert!(is_read || OLD_NODES.contains(&node) || key.starts_with("nodes-"), "{access:?} of {key}");
            false
        }));
        simulation.start_standby_fleet().await;
        let count_segments = simulation.call_node(NEW_QUERY_NODE, async |node| {
            let reports = node.collect_node_health().await;
            assert!(reports.iter().all(|report| report.missing_segment_count == 0), "{reports:?}");
            Ok(reports.iter().map(|report| report.assigned_segment_count).sum::<usize>())
        });
        assert!(count_segments.await.unwrap() > 0, "the standby is ready before it is warm");
        for round in 0..12 {
            upsert_rows(&simulation, 0, 40 + 10 * round..50 + 10 * round).await;
            delete_rows(&simulation, round..round + 1).await;
            simulation.assert_readable(NAME).await;
        }
        simulation.query_snapshot(NEW_QUERY_NODE, NAME, "hold", Query::exact(40)).await.unwrap();

        // The head stays behind its copy, which an active node would repair.
        let swap =
            simulation.intercept(|_, access, key| access == Access::Swap && key == format_head_key(NAME));
        let read_pending_version = async {
            let _swap = swap.await;
            OLD_NODES.for_each(|index| simulation.pause_node(index));
            simulation.query(NEW_QUERY_NODE, NAME, Query::exact(10)).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            OLD_NODES.for_each(|index| simulation.resume_node(index));
        };
        join!(upsert_rows(&simulation, 0, 0..1), read_pending_version);

        for index in NEW_NODES {
            assert_write_is_refused(&simulation, index, NAME).await;
            assert_write_is_refused(&simulation, index, "new").await;
        }
        let rows = simulation.generate_upserts(SHAPE, 0..1).upserts;
        for result in [
            simulation.put_import_part(NEW_QUERY_NODE, NAME, (import_id, 0), SHAPE, &rows).await,
            simulation.begin_export(NEW_QUERY_NODE, NAME).await.map(drop),
            simulation.purge_namespace(NEW_QUERY_NODE, NAME).await.map(drop),
            simulation.delete_namespace(NEW_QUERY_NODE, NAME).await.map(drop),
        ] {
            assert_eq!(result.unwrap_err().code, ErrorCode::Standby);
        }
        let listing =
            simulation.call_node(NEW_QUERY_NODE, async |node| node.list_namespaces("", None, 9).await);
        assert_eq!(listing.await.unwrap().names, [NAME]);
        sleep(Duration::from_secs(400)).await;
        drain_nodes(&simulation, NEW_NODES).await;
        assert_eq!(simulation.list_keys("nodes-"), Vec::<String>::new());
        simulation.wait_until_ready().await;
        index_rows(&simulation, 0, 0..5).await;
        assert!(simulation.get_head(NAME).features.is_empty());
    });
}

#[test]
fn idle_standby_follows_the_publications_of_the_active_fleet() {
    run_with_standby(async |simulation| {
        index_rows(&simulation, 0, 0..20).await;
        simulation.start_standby_fleet().await;
        index_rows(&simulation, 0, 20..60).await;
        sleep(Duration::from_secs(15)).await;
        let head = simulation.call_node(NEW_QUERY_NODE, async |node| node.get_cached_head(&SCOPE)).await;
        assert_eq!(head.unwrap().version, simulation.get_head(NAME).version);
    });
}

#[test]
fn promotion_under_load_fails_no_query_and_fences_a_busy_fleet() {
    run_with_standby(async |simulation| {
        simulation.write(0, "idle", SHAPE, simulation.generate_upserts(SHAPE, 0..1)).await.unwrap();
        index_rows(&simulation, 0, 0..40).await;
        simulation.start_standby_fleet().await;
        let response_delay = Duration::from_millis(50);
        simulation.set_store_faults(StoreFaults { response_delay, ..StoreFaults::default() });
        let promotion_time = Instant::now() + Duration::from_secs(2);
        let end = promotion_time + Duration::from_secs(8);
        let write_until_end = async |index| {
            let mut acknowledgement_times = Vec::new();
            while Instant::now() < end {
                match simulation.write(index, NAME, SHAPE, simulation.generate_upserts(SHAPE, 0..2)).await {
                    Ok(_) => acknowledgement_times.push(Instant::now()),
                    Err(_) => sleep(Duration::from_millis(100)).await,
                }
            }
            acknowledgement_times
        };
        let query_until_end = async |index| {
            while Instant::now() < end {
                simulation.query(index, NAME, Query::exact(10)).await.unwrap();
            }
        };
        let promote = async {
            tokio::time::sleep_until(promotion_time).await;
            assert_eq!(simulation.promote_fleet(NEW_QUERY_NODE).await.unwrap(), 2);
            for name in [NAME, "idle", "new"] {
                join_all(OLD_NODES.map(|index| assert_write_is_refused(&simulation, index, name))).await;
            }
        };
        let (old_times, new_times, ..) = join!(
            join_all(QUERY_NODES.map(write_until_end)),
            write_until_end(NEW_QUERY_NODE + 1),
            join_all([0, NEW_QUERY_NODE].map(query_until_end)),
            promote
        );
        assert!(old_times.iter().all(|times| !times.is_empty()));
        let pause = new_times[0].checked_duration_since(promotion_time).unwrap();
        assert!(pause < Duration::from_secs(5), "the first write took {pause:?}");
        simulation.wait_until_settled(NAME).await;
        simulation.assert_readable(NAME).await;
    });
}

#[test]
fn promotion_can_be_repeated_after_a_crash_at_each_of_its_writes() {
    let is_record = |key: &str| key == RECORD_KEY;
    let is_copy = |key: &str| key == format_head_copy_key(NAME);
    let is_head = |key: &str| key == format_head_key(NAME);
    for is_interrupted in [is_record, is_copy, is_head] {
        run_with_standby(async |simulation| {
            index_rows(&simulation, 0, 0..40).await;
            simulation.start_standby_fleet().await;
            let write =
                simulation.intercept(move |_, access, key| access != Access::Get && is_interrupted(key));
            let crash = async {
                let _write = write.await;
                simulation.restart_node(NEW_QUERY_NODE);
            };
            assert!(join!(simulation.promote_fleet(NEW_QUERY_NODE), crash).0.is_err());
            sleep(Duration::from_secs(10)).await;
            upsert_rows(&simulation, NEW_QUERY_NODE + 1, 40..50).await;
            for _ in 0..2 {
                assert_eq!(simulation.promote_fleet(NEW_QUERY_NODE).await.unwrap(), 1);
                assert_eq!(simulation.get_head(NAME).promotion_number, 1);
            }
            assert_write_is_refused(&simulation, 0, NAME).await;
            simulation.assert_readable(NAME).await;
        });
    }
}

#[test]
fn promoted_fleet_restarts_with_or_without_its_name_and_has_a_successor() {
    run_with_standby(async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        simulation.start_standby_fleet().await;
        simulation.promote_fleet(NEW_QUERY_NODE).await.unwrap();
        restart_all_nodes(&simulation).await;
        index_rows(&simulation, 0, 40..50).await;
        index_rows(&simulation, NEW_QUERY_NODE, 50..60).await;

        drain_nodes(&simulation, OLD_NODES).await;
        for index in OLD_NODES {
            simulation.restart_node_with(index, |config| config.cluster.standby_name = Some("third".into()));
        }
        sleep(Duration::from_secs(10)).await;
        assert_write_is_refused(&simulation, 0, NAME).await;
        for (index, other_index) in [(0, NEW_QUERY_NODE), (NEW_QUERY_NODE, 0)] {
            simulation.promote_fleet(index).await.unwrap();
            assert_write_is_refused(&simulation, other_index, NAME).await;
            index_rows(&simulation, index, 60..70).await;
        }
        assert_eq!(simulation.get_head(NAME).promotion_number, 3);

        simulation.replace_object(RECORD_KEY, None);
        NEW_NODES.for_each(|index| simulation.kill_node(index));
        restart_all_nodes(&simulation).await;
        index_rows(&simulation, 0, 70..80).await;
        simulation.assert_readable(NAME).await;
    });
}

#[test]
fn old_committer_indexer_and_collector_that_resume_after_a_promotion_change_nothing() {
    type Matcher = fn(usize, Access, &str) -> bool;
    let matchers: [Matcher; 5] = [
        |node, access, key| QUERY_NODES.contains(&node) && access == Access::Put && is_data_key(key),
        |_, access, _| access == Access::CopySwap,
        |_, access, key| access == Access::Swap && key == format_head_key(NAME),
        |node, access, key| INDEXERS.contains(&node) && access == Access::Put && is_data_key(key),
        |_, access, key| access == Access::Delete && is_data_key(key),
    ];
    for matcher in matchers {
        run_with_standby(async |simulation| {
            index_rows(&simulation, 0, 0..40).await;
            simulation.start_standby_fleet().await;
            let request = simulation.intercept(matcher);
            let replace_fleet = async {
                let _request = request.await;
                OLD_NODES.for_each(|index| simulation.pause_node(index));
                simulation.promote_fleet(NEW_QUERY_NODE).await.unwrap();
                simulation.write(NEW_QUERY_NODE, NAME, SHAPE, Write::from_deletes(30..50)).await.unwrap();
                index_rows(&simulation, NEW_QUERY_NODE, 100..140).await;
                OLD_NODES.for_each(|index| simulation.resume_node(index));
                simulation.get_head(NAME).version
            };
            let write = simulation.write(0, NAME, SHAPE, simulation.generate_upserts(SHAPE, 30..50));
            let (_, version) = join!(write, replace_fleet);
            sleep(Duration::from_secs(60)).await;
            assert_eq!(simulation.get_head(NAME).version, version);
            assert_eq!(simulation.count_rows(NEW_QUERY_NODE, NAME, None).await.unwrap(), 70);
            simulation.assert_readable(NAME).await;
        });
    }
}

#[test]
fn fence_does_not_conceal_a_rollback_of_the_head_and_its_copy() {
    run_with_standby(async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let keys = [format_head_key(NAME), format_head_copy_key(NAME)];
        let objects = keys.clone().map(|key| simulation.get_object(&key));
        delete_rows(&simulation, 0..1).await;
        QUERY_NODES.for_each(|index| simulation.kill_node(index));
        for (key, bytes) in keys.iter().zip(&objects) {
            simulation.replace_object(key, bytes.clone());
        }
        // An indexer does not warm, so it has not read the marker.
        simulation.restart_node(NEW_NODES.end - 1);
        sleep(Duration::from_secs(2)).await;
        assert_eq!(simulation.promote_fleet(NEW_NODES.end - 1).await.unwrap_err().code, ErrorCode::HeadLost);
        assert_eq!(keys.map(|key| simulation.get_object(&key)), objects);
    });
}
