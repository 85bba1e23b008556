//! Heads that are deleted, corrupted or rolled back outside of pagevec, and then restored.

use std::time::Duration;

use futures::future::join_all;
use pagevec_catalog::{RecoveryError, format_head_copy_key, format_head_key, format_part_key};
use pagevec_node::{ErrorCode, Role};
use pagevec_simulation::{Query, StoreFaults, Topology, run_scenario};
use tokio::time::{Instant, sleep};

use super::*;

pub fn create_query_topology() -> Topology {
    Topology { roles: vec![Role::Query; 3], ..Topology::default() }
}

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
        run_scenario(create_query_topology(), async |simulation| {
            let key = format_head_key(NAME);
            upsert_rows(&simulation, 0, 0..6).await;
            let previous_head = simulation.get_object(&key);
            delete_rows(&simulation, 2..4).await;
            let head = simulation.replace_object(&key, previous_head);
            if should_restart {
                restart_all_nodes(&simulation).await;
            }
            simulation.assert_readable(NAME).await;
            simulation.wait_until("the head is rolled forward", || simulation.get_object(&key) == head).await;
        });
    }
}

#[test]
fn write_takes_three_sequential_store_requests() {
    run_scenario(Topology { roles: vec![Role::Query], ..Topology::default() }, async |simulation| {
        upsert_rows(&simulation, 0, 0..1).await;
        let response_delay = Duration::from_millis(500);
        simulation.set_store_faults(StoreFaults { response_delay, ..StoreFaults::default() });
        let start_time = Instant::now();
        upsert_rows(&simulation, 0, 1..2).await;
        assert_eq!(start_time.elapsed().as_millis() / response_delay.as_millis(), 3);
    });
}

#[test]
fn write_is_acknowledged_only_when_the_head_and_its_copy_have_it() {
    type RequestFilter = fn(usize, Access, &str) -> bool;
    let cases: [(RequestFilter, _); 2] =
        [(|_, access, _| access == Access::CopySwap, 3), (|_, access, _| access == Access::Swap, 2)];
    for (is_failing, expected_row_count) in cases {
        run_scenario(create_query_topology(), async |simulation| {
            upsert_rows(&simulation, 0, 0..3).await;
            let failing_requests = Some((is_failing, Duration::from_millis(30)));
            simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
            let result = simulation.write(0, NAME, SHAPE, Write::from_deletes([1])).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::OutcomeUnknown);
            for index in QUERY_NODES {
                assert_eq!(simulation.count_rows(index, NAME, None).await, Ok(expected_row_count));
            }
        });
    }
}

/// Stops a write at its first request of kind `access`, and pauses its committer while another node commits.
#[test]
fn former_committer_replaces_no_version_after_the_loss_of_the_head() {
    for access in [Access::Put, Access::CopySwap, Access::Swap] {
        for (write_count, is_deleted) in [(1, false), (10, false), (1, true)] {
            run_scenario(create_query_topology(), async |simulation| {
                let (key, committer) = (format_head_key(NAME), find_committer(&simulation).await);
                let (other_node, old_head) =
                    (choose_other_query_node(committer), simulation.get_object(&key));
                let request = simulation.intercept(move |_, kind, key| kind == access && key.contains(NAME));
                let lose_head = async {
                    let request = request.await;
                    simulation.pause_node(committer);
                    sleep(Duration::from_secs(2)).await;
                    for id in 1..=write_count {
                        upsert_rows(&simulation, other_node, id..id + 1).await;
                    }
                    simulation.replace_object(&key, old_head.filter(|_| !is_deleted));
                    request.resume();
                    simulation.resume_node(committer);
                };
                // These deletes change no count, whatever their outcomes.
                let delete_absent_row =
                    || simulation.write(committer, NAME, SHAPE, Write::from_deletes([900]));
                _ = futures::join!(delete_absent_row(), lose_head);
                join_all((0..20).map(|_| delete_absent_row())).await;
                simulation.recover_head(NAME, false).await.unwrap();
                assert_eq!(simulation.count_rows(committer, NAME, None).await, Ok(1 + write_count));
            });
        }
    }
}

#[test]
fn query_includes_a_rolled_back_delete_that_no_running_node_has_seen() {
    run_scenario(create_query_topology(), async |simulation| {
        let (key, committer) = (format_head_key(NAME), find_committer(&simulation).await);
        let old_head = simulation.get_object(&key);
        simulation.assert_readable(NAME).await;
        simulation.write(committer, NAME, SHAPE, Write::from_deletes([0])).await.unwrap();
        simulation.kill_node(committer);
        simulation.replace_object(&key, old_head);
        assert_eq!(simulation.count_rows(choose_other_query_node(committer), NAME, None).await, Ok(0));
    });
}

/// The model fails if a version commits a write that was refused.
#[test]
fn recovery_applies_no_write_that_was_refused_meanwhile() {
    for delay_ms in (0..300).step_by(20) {
        run_scenario(create_query_topology(), async |simulation| {
            upsert_rows(&simulation, 0, 0..2).await;
            simulation.replace_object(&format_head_key(NAME), None);
            let delete_row = async {
                sleep(Duration::from_millis(delay_ms)).await;
                simulation.write(0, NAME, SHAPE, Write::from_deletes([0])).await
            };
            let (result, recovery) = futures::join!(delete_row, simulation.recover_head(NAME, false));
            recovery.unwrap();
            assert_eq!(simulation.count_rows(1, NAME, None).await, Ok(2 - u64::from(result.is_ok())));
        });
    }
}

#[test]
fn write_does_not_create_a_namespace_that_has_only_artifacts() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..12).await;
        sleep(Duration::from_secs(1)).await;
        for key in [format_head_key(NAME), format_head_copy_key(NAME), format!("created/{NAME}!marker")] {
            simulation.replace_object(&key, None).unwrap();
        }
        restart_all_nodes(&simulation).await;
        assert_stopped(&simulation, ErrorCode::HeadLost).await;
    });
}

#[test]
fn recovery_without_a_current_copy_must_be_explicit() {
    run_scenario(create_query_topology(), async |simulation| {
        let (key, copy_key) = (format_head_key(NAME), format_head_copy_key(NAME));
        upsert_rows(&simulation, 0, 0..2).await;
        let old_copy = simulation.get_object(&copy_key);
        delete_rows(&simulation, 0..1).await;
        for copy in [None, Some("not an envelope".into()), old_copy] {
            simulation.replace_object(&copy_key, copy);
            let expected = RecoveryError::UnconfirmedVersion { source_version: 2 };
            assert_eq!(simulation.recover_head(NAME, false).await, Err(expected));
        }
        simulation.replace_object(&key, None);
        let expected = RecoveryError::DataLoss { source_version: 1, proven_version: 2 };
        assert_eq!(simulation.recover_head(NAME, false).await, Err(expected));
    });
}

/// Deletes the row 0 through node `index`, and then restores the earlier content of the head, its copy and `other_keys`.
async fn roll_back_delete(simulation: &Simulation, index: usize, other_keys: &[String]) {
    let keys = [&[format_head_key(NAME), format_head_copy_key(NAME)], other_keys].concat();
    let old_objects = Vec::from_iter(keys.iter().map(|key| (key, simulation.get_object(key))));
    simulation.write(index, NAME, SHAPE, Write::from_deletes([0])).await.unwrap();
    for (key, bytes) in old_objects {
        simulation.replace_object(key, bytes);
    }
}

#[test]
fn rollback_of_the_head_and_its_copy_by_one_version_is_noticed_after_a_restart() {
    for is_copy_deleted in [false, true] {
        run_scenario(create_query_topology(), async move |simulation| {
            upsert_rows(&simulation, 0, 0..2).await;
            roll_back_delete(&simulation, 0, &[]).await;
            if is_copy_deleted {
                simulation.replace_object(&format_head_copy_key(NAME), None);
            }
            restart_all_nodes(&simulation).await;
            assert_eq!(simulation.count_rows(0, NAME, None).await.unwrap_err().code, ErrorCode::HeadLost);
            simulation.disable_model();
            assert_eq!(simulation.recover_head(NAME, true).await.unwrap().source_version, 1);
            let outcome = simulation.call_node(0, async |node| node.count(&SCOPE, None).await).await;
            assert_eq!(outcome.unwrap().count, 2);
        });
    }
}

#[test]
fn write_that_is_acknowledged_from_its_receipt_reaches_the_marker() {
    run_scenario(create_query_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..2).await;
        let swap = simulation.intercept(|_, access, _| access == Access::CopySwap);
        let fail_applied_swap = async {
            let mut swap = swap.await;
            swap.fail_response();
            swap.resume();
        };
        futures::join!(fail_applied_swap, roll_back_delete(&simulation, 0, &[]));
        restart_all_nodes(&simulation).await;
        assert_eq!(simulation.count_rows(0, NAME, None).await.unwrap_err().code, ErrorCode::HeadLost);
    });
}

#[test]
fn garbage_collection_does_not_lower_the_marker() {
    run_scenario(Topology::default(), async |simulation| {
        let key = format!("created/{NAME}!marker");
        let read_version =
            || pagevec_storage::unseal::<u64>(&key, &simulation.get_object(&key).unwrap()).unwrap();
        let update = simulation.intercept(|node, access, key| {
            INDEXERS.contains(&node) && access == Access::Put && key.ends_with("!marker")
        });
        upsert_rows(&simulation, 0, 0..20).await;
        let update = update.await;
        let version = simulation.write(0, NAME, SHAPE, Write::from_deletes([0])).await.unwrap();
        assert_eq!(read_version(), version);
        update.resume();
        sleep(Duration::from_millis(50)).await;
        assert!(read_version() >= version, "the marker is below version {version}");
    });
}

#[test]
fn delayed_put_of_an_earlier_commit_does_not_lower_the_marker() {
    // With 0 earlier writes, the PUT is that of the creation.
    for earlier_write_count in 0..3 {
        run_scenario(create_query_topology(), async move |simulation| {
            for id in 0..earlier_write_count {
                upsert_rows(&simulation, 0, id..id + 1).await;
            }
            let put =
                simulation.intercept(|_, access, key| access == Access::Put && key.ends_with("!marker"));
            let fail_put = async {
                let mut put = put.await;
                put.fail_response();
                put
            };
            let (put, _) = futures::join!(fail_put, upsert_rows(&simulation, 0, 0..2));
            roll_back_delete(&simulation, 0, &[]).await;
            put.resume();
            sleep(Duration::from_secs(1)).await;
            restart_all_nodes(&simulation).await;
            assert_eq!(simulation.count_rows(0, NAME, None).await.unwrap_err().code, ErrorCode::HeadLost);
        });
    }
}

#[test]
fn commit_reaches_the_marker_despite_a_stalled_put_or_a_conflict() {
    for has_conflict in [false, true] {
        run_scenario(create_query_topology(), async move |simulation| {
            let key = format!("created/{NAME}!marker");
            upsert_rows(&simulation, 0, 0..2).await;
            let put =
                simulation.intercept(|_, access, key| access == Access::Put && key.ends_with("!marker"));
            let inject_fault = async {
                let put = put.await;
                if has_conflict {
                    simulation.replace_object(&key, Some("".into()));
                }
                (!has_conflict).then_some(put)
            };
            let start_time = Instant::now();
            let (_stalled_put, version) = futures::join!(inject_fault, delete_rows(&simulation, 0..1));
            assert!(start_time.elapsed() < Duration::from_secs(1), "{:?}", start_time.elapsed());
            assert_eq!(pagevec_storage::unseal(&key, &simulation.get_object(&key).unwrap()), Ok(version));
        });
    }
}

#[test]
fn commit_reaches_the_marker_after_a_burst_of_errors() {
    run_scenario(create_query_topology(), async |simulation| {
        let key = format!("created/{NAME}!marker");
        upsert_rows(&simulation, 0, 0..2).await;
        let is_marker_put = |_, access, key: &str| access == Access::Put && key.ends_with("!marker");
        let failing_requests = Some((is_marker_put as _, Duration::from_millis(1)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        let end_errors = async {
            sleep(Duration::from_secs(1)).await;
            simulation.set_store_faults(StoreFaults::default());
        };
        let ((), version) = futures::join!(end_errors, delete_rows(&simulation, 0..1));
        assert_eq!(pagevec_storage::unseal(&key, &simulation.get_object(&key).unwrap()), Ok(version));
    });
}

#[test]
fn former_committer_notices_the_rollback_of_both_objects_by_a_version_that_it_has_not_seen() {
    for is_query in [false, true] {
        run_scenario(create_query_topology(), async move |simulation| {
            let committer = find_committer(&simulation).await;
            upsert_rows(&simulation, committer, 1..4).await;
            simulation.assert_readable(NAME).await;
            simulation.pause_node(committer);
            // The other nodes stop calling it.
            sleep(Duration::from_secs(10)).await;
            roll_back_delete(&simulation, choose_other_query_node(committer), &[]).await;
            QUERY_NODES.filter(|&index| index != committer).for_each(|index| simulation.kill_node(index));
            simulation.resume_node(committer);
            let result = match is_query {
                true => simulation.count_rows(committer, NAME, None).await,
                false => simulation.write(committer, NAME, SHAPE, Write::from_deletes([1])).await,
            };
            assert_eq!(result.unwrap_err().code, ErrorCode::HeadLost);
        });
    }
}

/// The bucket then equals that after a crash between the upload of a log object and its commit.
#[test]
#[should_panic(expected = "began at version 2 and reported 1")]
fn rollback_of_the_head_its_copy_and_the_marker_is_noticed_after_a_restart() {
    run_scenario(create_query_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..2).await;
        roll_back_delete(&simulation, 0, &[format!("created/{NAME}!marker")]).await;
        restart_all_nodes(&simulation).await;
        assert_eq!(simulation.count_rows(0, NAME, None).await.unwrap_err().code, ErrorCode::HeadLost);
    });
}

/// Rolls back the head and its copy, delays each read of the marker by 900 ms, and checks the query `query_index`.
fn check_rollback_with_slow_marker(query_index: usize) {
    run_scenario(Topology { roles: vec![Role::Query], ..Topology::default() }, async move |simulation| {
        upsert_rows(&simulation, 0, 0..2).await;
        roll_back_delete(&simulation, 0, &[]).await;
        let delay_marker = async {
            let mut delays = tokio::task::JoinSet::new();
            loop {
                let request = simulation.intercept(|_, _, key| key.ends_with("!marker")).await;
                delays.spawn(async move {
                    sleep(Duration::from_millis(900)).await;
                    request.resume();
                });
            }
        };
        let run_queries = async {
            restart_all_nodes(&simulation).await;
            let count_rows = || simulation.call_node(0, async |node| node.count(&SCOPE, None).await);
            for _ in 0..query_index {
                _ = count_rows().await;
                sleep(Duration::from_secs(3)).await;
            }
            count_rows().await.err().map(|error| error.code)
        };
        let code = tokio::select! { biased; code = delay_marker => code, code = run_queries => code };
        assert_eq!(code, Some(ErrorCode::HeadLost), "a query serves the rolled-back head");
    });
}

#[test]
fn slow_marker_reveals_a_rollback_once_it_has_answered() {
    check_rollback_with_slow_marker(1);
}

#[test]
fn slow_marker_reveals_a_rollback_to_the_first_query() {
    check_rollback_with_slow_marker(0);
}

/// MinIO blocks the reads of an object while it waits for the body of a conditional PUT.
fn check_queries_without_object(is_blocked: fn(usize, Access, &str) -> bool) {
    for is_idle in [false, true] {
        run_scenario(create_query_topology(), async |simulation| {
            upsert_rows(&simulation, 0, 0..4).await;
            if is_idle {
                // The next read includes the marker.
                sleep(Duration::from_secs(2)).await;
            }
            let failing_requests = Some((is_blocked, Duration::from_secs(30)));
            simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
            for index in QUERY_NODES {
                assert_eq!(
                    simulation.count_rows(index, NAME, None).await,
                    Ok(4),
                    "a blocked object fails a query"
                );
            }
        });
    }
}

#[test]
fn queries_succeed_while_the_store_blocks_the_head() {
    check_queries_without_object(|_, _, key| key == format_head_key(NAME));
}

#[test]
fn queries_succeed_while_the_store_blocks_the_marker() {
    check_queries_without_object(|_, _, key| key.starts_with("created/"));
}

#[test]
#[should_panic(expected = "a blocked marker fails a write")]
fn writes_succeed_while_the_store_blocks_the_marker() {
    run_scenario(create_query_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..4).await;
        let is_marker = |_, _, key: &str| key.ends_with("!marker");
        let failing_requests = Some((is_marker as _, Duration::from_secs(30)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        let result = simulation.write(0, NAME, SHAPE, Write::from_deletes([0])).await;
        if let Err(error) = result {
            let is_timeout = error.code == ErrorCode::OutcomeUnknown && error.message.contains("within 30s");
            assert!(is_timeout, "{error}");
            panic!("a blocked marker fails a write: {error}");
        }
    });
}

#[test]
fn queries_succeed_while_the_store_blocks_the_copy() {
    check_queries_without_object(|_, _, key| key == format_head_copy_key(NAME));
}

#[test]
fn head_that_is_behind_its_blocked_copy_is_not_served() {
    run_scenario(create_query_topology(), async |simulation| {
        let key = format_head_key(NAME);
        upsert_rows(&simulation, 0, 0..4).await;
        let old_head = simulation.get_object(&key);
        delete_rows(&simulation, 0..1).await;
        simulation.replace_object(&key, old_head);
        let is_copy = |_, _, key: &str| key == format_head_copy_key(NAME);
        let failing_requests = Some((is_copy as _, Duration::from_secs(30)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        restart_all_nodes(&simulation).await;
        assert_eq!(simulation.count_rows(0, NAME, None).await.unwrap_err().code, ErrorCode::StoreUnavailable);
    });
}

fn block_head_requests(simulation: &Simulation) {
    let is_head = |_, _, key: &str| key == format_head_key(NAME);
    let failing_requests = Some((is_head as _, Duration::from_secs(30)));
    simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
}

#[test]
fn copy_that_is_behind_its_blocked_head_is_not_served() {
    for has_log_object in [true, false] {
        run_scenario(create_query_topology(), async move |simulation| {
            let copy_key = format_head_copy_key(NAME);
            upsert_rows(&simulation, 0, 0..4).await;
            let old_copy = simulation.get_object(&copy_key);
            match has_log_object {
                true => delete_rows(&simulation, 0..1).await,
                false => simulation.delete_namespace(0, NAME).await.map(|_| 0).unwrap(),
            };
            simulation.replace_object(&copy_key, old_copy);
            block_head_requests(&simulation);
            restart_all_nodes(&simulation).await;
            let result = simulation.count_rows(0, NAME, None).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::StoreUnavailable);
        });
    }
}

#[test]
fn queries_succeed_while_the_store_blocks_the_head_during_a_commit() {
    // The head is blocked before the swap of the copy, or by its own swap.
    for (access, expected_count) in [(Access::Put, 4), (Access::Swap, 5)] {
        run_scenario(create_query_topology(), async move |simulation| {
            upsert_rows(&simulation, 0, 0..4).await;
            let request =
                simulation.intercept(move |_, other, key| other == access && !key.starts_with("nodes"));
            let request = tokio::select! {
                biased;
                request = request => request,
                _ = upsert_rows(&simulation, 0, 4..5) => unreachable!("the commit is stopped"),
            };
            // The log object is stored, but a swap of the head stays in transit.
            let _swap = (access == Access::Swap).then_some(request);
            block_head_requests(&simulation);
            restart_all_nodes(&simulation).await;
            for index in QUERY_NODES {
                assert_eq!(simulation.count_rows(index, NAME, None).await, Ok(expected_count));
            }
        });
    }
}

#[test]
fn rollback_under_concurrent_writes_loses_no_acknowledged_write() {
    run_scenario(Topology::default(), async |simulation| {
        let key = format_head_key(NAME);
        let write_until_refused = async |index: usize| {
            for row_count in 0..100 {
                let write = simulation.generate_upserts(SHAPE, [100 * index as u64 + row_count]);
                if let Err(error) = simulation.write(index, NAME, SHAPE, write).await {
                    // The rollback can fall between the check of the head and its swap. The copy then has the write.
                    assert!(
                        matches!(error.code, ErrorCode::HeadLost | ErrorCode::OutcomeUnknown),
                        "{error:?}"
                    );
                    assert!(error.message.contains("pagevec recover-head"), "{error:?}");
                    return row_count + u64::from(error.code == ErrorCode::OutcomeUnknown);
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

/// The writes of one term leave only artifacts with the epoch at which it began.
#[test]
fn marker_reveals_an_older_head_after_the_later_log_objects_are_collected() {
    for has_older_copy in [false, true] {
        run_scenario(Topology::default(), async |simulation| {
            let (key, copy_key) = (format_head_key(NAME), format_head_copy_key(NAME));
            index_rows(&simulation, 0, 0..12).await;
            let old_copy = simulation.get_object(&copy_key).filter(|_| has_older_copy);
            upsert_rows(&simulation, 0, 12..13).await;
            simulation
                .wait_until("a term begins", || simulation.get_head(NAME).find_maintenance_job().is_some())
                .await;
            sleep(Duration::from_millis(100)).await;
            let (old_head, old_objects) = (simulation.get_object(&key), simulation.list_objects(NAME));
            delete_rows(&simulation, 0..5).await;
            simulation.wait_until_settled(NAME).await;
            sleep(Duration::from_secs(1)).await;
            assert!(old_objects != simulation.list_objects(NAME));
            let head = simulation.replace_object(&key, old_head);
            simulation.replace_object(&copy_key, old_copy);
            restart_all_nodes(&simulation).await;
            assert_stopped(&simulation, ErrorCode::HeadLost).await;
            let result = simulation.recover_head(NAME, false).await;
            assert!(matches!(result, Err(RecoveryError::DataLoss { .. })), "{result:?}");
            simulation.replace_object(&key, head);
            assert_working(&simulation, 8).await;
        });
    }
}

/// Every node takes its turn as the former committer, so that the store's conditions act as on S3 and as on MinIO.
#[test]
fn former_committer_notices_an_older_head_without_a_copy() {
    for committer in QUERY_NODES {
        run_scenario(create_query_topology(), async |simulation| {
            let (key, copy_key) = (format_head_key(NAME), format_head_copy_key(NAME));
            let other_nodes = || QUERY_NODES.filter(|&index| index != committer);
            other_nodes().for_each(|index| simulation.kill_node(index));
            upsert_rows(&simulation, committer, 0..1).await;
            let old_head = simulation.get_object(&key);
            sleep(Duration::from_secs(2)).await;
            simulation.pause_node(committer);
            let other_node = choose_other_query_node(committer);
            simulation.restart_node(other_node);
            sleep(Duration::from_secs(10)).await;
            for id in 1..10 {
                upsert_rows(&simulation, other_node, id..id + 1).await;
            }
            sleep(Duration::from_secs(1)).await;
            simulation.kill_node(other_node);
            simulation.replace_object(&key, old_head);
            simulation.replace_object(&copy_key, None);
            simulation.resume_node(committer);
            let result = simulation.write(committer, NAME, SHAPE, Write::from_deletes([900])).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::HeadLost);
        });
    }
}

#[test]
fn new_committer_respects_the_version_that_the_receiving_node_has_seen() {
    run_scenario(create_query_topology(), async |simulation| {
        let committer = find_committer(&simulation).await;
        let receiver = choose_other_query_node(committer);
        let old_objects =
            [format_head_key(NAME), format_head_copy_key(NAME)].map(|key| (simulation.get_object(&key), key));
        upsert_rows(&simulation, receiver, 1..2).await;
        simulation.kill_node(committer);
        for (bytes, key) in old_objects {
            simulation.replace_object(&key, bytes);
        }
        simulation.restart_node(committer);
        sleep(Duration::from_secs(10)).await;
        let result = simulation.write(receiver, NAME, SHAPE, Write::from_deletes([900])).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::HeadLost);
    });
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

#[test]
fn recovery_of_a_settled_namespace_is_followed_by_maintenance_without_a_request() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..2).await;
        sleep(Duration::from_secs(60)).await;
        simulation.replace_object(&format_head_key(NAME), None);
        simulation.recover_head(NAME, false).await.unwrap();
        let is_settled = || simulation.get_head(NAME).maintenance_due_ms != Some(0);
        simulation.wait_until("maintenance follows the recovery", is_settled).await;
    });
}
