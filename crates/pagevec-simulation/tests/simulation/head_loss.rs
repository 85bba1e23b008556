//! Heads that are deleted, corrupted or rolled back outside of pagevec, and then restored.

use std::time::Duration;

use futures::future::join_all;
use pagevec_catalog::{format_head_copy_key, format_head_key, format_part_key};
use pagevec_node::{ErrorCode, Role};
use pagevec_simulation::{Query, StoreFaults, Topology, run_scenario};
use tokio::time::{Instant, sleep};

use super::*;

/// Checks that every query node refuses queries and writes with `code`, and that no object is deleted.
async fn assert_stopped(simulation: &Simulation, code: ErrorCode) {
    let (objects, head) = (simulation.list_objects(NAME), simulation.get_object(&format_head_key(NAME)));
    for index in QUERY_NODES {
        let write = simulation.write(index, NAME, SHAPE, simulation.generate_upserts(SHAPE, [900])).await;
        let query = simulation.query(index, NAME, Query::exact(5)).await;
        for error in [write.unwrap_err(), query.unwrap_err()] {
            assert!(error.code == code && error.message.contains("pagevec recover-head"), "{error:?}");
        }
    }
    sleep(Duration::from_secs(90)).await;
    let remaining = simulation.list_objects(NAME);
    assert!(objects.keys().all(|key| remaining.contains_key(key)), "an object was deleted");
    assert_eq!(simulation.get_object(&format_head_key(NAME)), head);
}

async fn assert_working(simulation: &Simulation, row_count: u64) {
    simulation.assert_readable(NAME).await;
    index_rows(simulation, 1, 500..503).await;
    assert_eq!(simulation.count_rows(2, NAME, None).await, Ok(row_count + 3));
    simulation.assert_no_garbage(NAME);
}

#[test]
fn invalid_head_stops_the_namespace_until_it_is_restored() {
    for fault in ["deleted", "corrupt", "two versions older", "many versions older"] {
        for should_restart in [false, true] {
            let mut topology = Topology::default();
            topology.indexer.gc_grace = Duration::from_secs(8);
            run_scenario(topology, async |simulation| {
                let key = format_head_key(NAME);
                index_rows(&simulation, 0, 0..17).await;
                let old_head = simulation.get_object(&key);
                // This log object is garbage whose grace period ends while the head is invalid.
                upsert_rows(&simulation, 0, 17..19).await;
                simulation
                    .wait_until("the log is indexed", || simulation.get_head(NAME).log.is_empty())
                    .await;
                let previous_head = simulation.get_object(&key);
                upsert_rows(&simulation, 0, 19..21).await;
                upsert_rows(&simulation, 0, 21..23).await;
                let (bytes, code) = match fault {
                    "deleted" => (None, ErrorCode::HeadLost),
                    "corrupt" => (previous_head.map(|bytes| bytes.slice(..40)), ErrorCode::CorruptData),
                    "two versions older" => (previous_head, ErrorCode::HeadLost),
                    _ => (old_head, ErrorCode::HeadLost),
                };
                let head = simulation.replace_object(&key, bytes);
                if should_restart {
                    restart_all_nodes(&simulation).await;
                }
                assert_stopped(&simulation, code).await;
                simulation.replace_object(&key, head);
                simulation.wait_until_settled(NAME).await;
                assert_working(&simulation, 23).await;
            });
        }
    }
}

#[test]
fn head_that_is_one_version_older_is_rolled_forward() {
    for should_restart in [false, true] {
        run_scenario(Topology { roles: vec![Role::Query; 3], ..Topology::default() }, async |simulation| {
            let key = format_head_key(NAME);
            upsert_rows(&simulation, 0, 0..6).await;
            let previous_head = simulation.get_object(&key);
            delete_rows(&simulation, 2..4).await;
            let head = simulation.replace_object(&key, previous_head);
            if should_restart {
                restart_all_nodes(&simulation).await;
            }
            simulation.assert_readable(NAME).await;
            assert_eq!(simulation.get_object(&key), head);
        });
    }
}

#[test]
fn write_takes_two_sequential_store_requests() {
    run_scenario(Topology { roles: vec![Role::Query], ..Topology::default() }, async |simulation| {
        upsert_rows(&simulation, 0, 0..1).await;
        let response_delay = Duration::from_millis(500);
        simulation.set_store_faults(StoreFaults { response_delay, ..StoreFaults::default() });
        let start_time = Instant::now();
        upsert_rows(&simulation, 0, 1..2).await;
        assert_eq!(start_time.elapsed().as_millis() / response_delay.as_millis(), 2);
    });
}

#[test]
fn recovery_keeps_every_write_that_was_acknowledged_while_the_copy_failed() {
    for idle_seconds in [0, 40] {
        run_scenario(Topology::default(), async |simulation| {
            index_rows(&simulation, 0, 0..12).await;
            let failing_requests =
                Some(((|_, access, _: &str| access == Access::CopySwap) as _, Duration::from_millis(30)));
            simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
            delete_rows(&simulation, 3..8).await;
            sleep(Duration::from_secs(idle_seconds)).await;
            let indexes = simulation.list_nodes();
            indexes.clone().for_each(|index| simulation.kill_node(index));
            sleep(Duration::from_secs(1)).await;
            simulation.set_store_faults(StoreFaults::default());
            simulation.replace_object(&format_head_key(NAME), None);
            assert_eq!(simulation.count_rows_after_recovery(NAME).await, 7);
        });
    }
}

#[test]
fn write_that_no_recovery_would_keep_is_not_acknowledged() {
    run_scenario(Topology::default(), async |simulation| {
        upsert_rows(&simulation, 0, 0..3).await;
        let is_copy =
            |_, access, key: &str| access == Access::CopySwap || key.ends_with("ffffffffffffffff-0");
        let failing_requests = Some((is_copy as _, Duration::from_millis(30)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        let result = simulation.write(0, NAME, SHAPE, Write::from_deletes([1])).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::OutcomeUnknown);
    });
}

#[test]
fn rollback_under_concurrent_writes_loses_no_acknowledged_write() {
    run_scenario(Topology::default(), async |simulation| {
        let key = format_head_key(NAME);
        let write_until_refused = async |index: usize| {
            for row_count in 0..100 {
                let write = simulation.generate_upserts(SHAPE, [100 * index as u64 + row_count]);
                if let Err(error) = simulation.write(index, NAME, SHAPE, write).await {
                    assert_eq!(error.code, ErrorCode::HeadLost);
                    return row_count;
                }
            }
            panic!("node {index} has refused no write");
        };
        let roll_back = async {
            sleep(Duration::from_secs(2)).await;
            let old_head = simulation.get_object(&key);
            sleep(Duration::from_millis(700)).await;
            simulation.replace_object(&key, old_head)
        };
        let (row_counts, head) = futures::join!(join_all(QUERY_NODES.map(write_until_refused)), roll_back);
        assert_stopped(&simulation, ErrorCode::HeadLost).await;
        simulation.replace_object(&key, head);
        assert_working(&simulation, row_counts.iter().sum()).await;
    });
}

/// A bucket of format 1 has no copies either.
#[test]
fn artifacts_reveal_a_lost_head_that_has_no_copy() {
    for is_deleted in [false, true] {
        run_scenario(Topology::default(), async |simulation| {
            let key = format_head_key(NAME);
            index_rows(&simulation, 0, 0..12).await;
            let old_head = simulation.get_object(&key).filter(|_| !is_deleted);
            index_rows(&simulation, 0, 12..14).await;
            sleep(Duration::from_secs(1)).await;
            let head = simulation.replace_object(&key, old_head);
            simulation.replace_object(&format_head_copy_key(NAME), None).unwrap();
            restart_all_nodes(&simulation).await;
            assert_stopped(&simulation, ErrorCode::HeadLost).await;
            simulation.replace_object(&key, head);
            assert_working(&simulation, 14).await;
        });
    }
}

#[test]
fn missing_or_corrupt_copy_is_written_again_without_an_error() {
    for bytes in [None, Some("not an envelope".into())] {
        run_scenario(Topology::default(), async |simulation| {
            let key = format_head_copy_key(NAME);
            index_rows(&simulation, 0, 0..9).await;
            sleep(Duration::from_secs(1)).await;
            let copy = simulation.replace_object(&key, bytes.clone());
            restart_all_nodes(&simulation).await;
            simulation.assert_readable(NAME).await;
            simulation.wait_until("the copy is written", || simulation.get_object(&key) == copy).await;
        });
    }
}

#[test]
fn missing_index_object_is_a_permanent_error_until_it_is_restored() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..11).await;
        let metadata_keys: Vec<_> =
            simulation.get_head(NAME).list_artifact_ids().map(|id| format_part_key(NAME, id, 0)).collect();
        let key = simulation.list_objects(NAME).into_keys().find(|key| !metadata_keys.contains(key)).unwrap();
        let run = simulation.replace_object(&key, None);
        restart_all_nodes(&simulation).await;
        let version = upsert_rows(&simulation, 0, 11..12).await;
        let error = simulation.count_rows(0, NAME, None).await.unwrap_err();
        assert!(error.code == ErrorCode::CorruptData && error.message.contains(&key), "{error:?}");
        sleep(Duration::from_secs(120)).await;
        let term_count = simulation.get_head(NAME).version - version;
        assert!((2..20).contains(&term_count), "{term_count} terms have begun");
        simulation.replace_object(&key, run);
        assert_working(&simulation, 12).await;
    });
}
