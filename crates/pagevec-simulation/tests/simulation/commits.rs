//! Unknown outcomes, stale writers and the size of the head.

use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, join};
use pagevec_catalog::parse_artifact_id;
use pagevec_node::{ErrorCode, WriteIdentity};
use pagevec_simulation::{StoreFaults, Topology, run_scenario};
use tokio::time::sleep;

use super::*;

/// SlateDB 352: a fenced writer acknowledged a write into a collected log slot.
#[test]
fn paused_committer_cannot_restore_a_deleted_row() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        let other = choose_other_query_node(committer);
        let upload = simulation.intercept(move |node, access, key| {
            node == committer && access == Access::Put && is_data_key(key)
        });
        let pause = async { simulation.pause_node(upload.await.node) };
        join!(pause, upsert_rows(&simulation, other, 7..8));
        simulation.write(other, NAME, SHAPE, Write::from_deletes([7])).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        simulation.resume_node(committer);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(simulation.look_up(committer, NAME, None, 10).await.unwrap(), [0]);
    });
}

/// Lance 3718: a stale writer published a manifest whose files were collected.
#[test]
fn paused_leader_cannot_publish_after_a_takeover() {
    run_scenario(Topology::default(), async |simulation| {
        let run_id = parse_artifact_id(&start_compaction(&simulation).await.key).unwrap();
        // A task's third artifact holds the probes. The leader stores it immediately before the publication.
        let upload = simulation.intercept(move |_, access, key| {
            access == Access::Put && parse_artifact_id(key) == Some(run_id + 2)
        });
        let leader = upload.await.node;
        let job = simulation.get_head(NAME).find_maintenance_job();
        simulation.pause_node(leader);
        simulation
            .wait_until("the job is revoked", || simulation.get_head(NAME).find_maintenance_job() != job)
            .await;
        simulation.wait_until_settled(NAME).await;
        let index = simulation.get_head(NAME).index;
        simulation.resume_node(leader);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(simulation.get_head(NAME).index, index);
        simulation.assert_readable(NAME).await;
    });
}

/// Lance 7722 and 8137: a commit was applied, its reply was lost, and the cleanup deleted live files.
#[test]
fn committer_recognizes_its_own_applied_but_failed_swap() {
    run_scenario(Topology::default(), async |simulation| {
        simulation.set_store_faults(StoreFaults { applied_error_rate: 0.3, ..StoreFaults::default() });
        for id in 0..30 {
            upsert_rows(&simulation, 0, id..id + 1).await;
        }
        simulation.set_store_faults(StoreFaults::default());
        simulation.wait_until_settled(NAME).await;
        assert_eq!(simulation.count_rows(1, NAME, None).await, Ok(30));
    });
}

#[test]
fn swap_that_lands_after_a_failed_request_is_reported_as_unknown() {
    run_scenario(
        Topology { roles: vec![pagevec_node::Role::Query], ..Topology::default() },
        async |simulation| {
            upsert_rows(&simulation, 0, 0..1).await;
            let swap = simulation.intercept(|_, access, _| access == Access::CopySwap);
            let fail_swap = async {
                let mut swap = swap.await;
                simulation
                    .set_store_faults(StoreFaults { disconnected_node: Some(0), ..StoreFaults::default() });
                swap.fail_response();
                swap
            };
            let (swap, result) =
                join!(fail_swap, simulation.write(0, NAME, SHAPE, simulation.generate_upserts(SHAPE, [1])));
            assert_eq!(result.unwrap_err().code, ErrorCode::OutcomeUnknown);
            simulation.set_store_faults(StoreFaults::default());
            swap.resume();
            sleep(Duration::from_secs(1)).await;
            assert_eq!(simulation.look_up(0, NAME, None, 10).await.unwrap(), [0, 1]);
        },
    );
}

#[test]
fn swap_that_lands_after_its_retry_has_no_effect() {
    check_late_swap(|access, _| access == Access::Swap, false);
    check_late_swap(|access, _| access == Access::Swap, true);
    check_late_swap(
        |access, key| access != Access::Get && key == pagevec_catalog::format_head_copy_key(NAME),
        true,
    );
}

fn check_late_swap(is_late: fn(Access, &str) -> bool, has_earlier_version: bool) {
    run_scenario(Topology::default(), async |simulation| {
        if has_earlier_version {
            upsert_rows(&simulation, 0, 1..2).await;
            simulation.wait_until_settled(NAME).await;
        }
        let swap = simulation.intercept(move |_, access, key| is_late(access, key));
        let fail_swap = async {
            let mut swap = swap.await;
            swap.fail_response();
            swap
        };
        let (swap, _) = join!(fail_swap, upsert_rows(&simulation, 0, 0..2));
        delete_rows(&simulation, 0..1).await;
        swap.resume();
        simulation.wait_until_settled(NAME).await;
        assert_eq!(simulation.look_up(1, NAME, None, 10).await.unwrap(), [1]);
    });
}

#[test]
fn no_write_is_acknowledged_before_an_earlier_log_object_is_stored() {
    run_scenario(Topology::default(), async |simulation| {
        // The second interception stops the hedge of the first upload.
        let uploads = [(); 2]
            .map(|()| simulation.intercept(|_, access, key| access == Access::Put && is_data_key(key)));
        let delay_uploads = async {
            let uploads = join_all(uploads).await;
            let resume_later = async {
                sleep(Duration::from_secs(2)).await;
                assert_eq!(simulation.get_head(NAME).version, 0);
                drop(uploads);
            };
            join!(upsert_rows(&simulation, 1, 1..2), resume_later).0
        };
        let (first_version, second_version) = join!(upsert_rows(&simulation, 0, 0..1), delay_uploads);
        assert!(first_version < second_version);
    });
}

/// LanceDB 3086 and Chroma 5050: single-row writes conflicted, and their metadata grew without bound.
#[test]
fn concurrent_single_row_writers_all_succeed_in_bounded_space() {
    run_scenario(Topology::default(), async |simulation| {
        let run_writer = async |writer: u64| {
            for round in 0..40 {
                upsert_rows(&simulation, (writer + round) as usize % QUERY_NODES.end, writer..writer + 1)
                    .await;
                assert!(simulation.get_head_length(NAME) < 64 << 10);
            }
        };
        join_all((0..40).map(run_writer)).await;
        simulation.wait_until_settled(NAME).await;
        assert!(simulation.get_head(NAME).version < 200, "1,600 writes were not grouped");
        assert!(simulation.list_objects(NAME).values().sum::<usize>() < 64 << 10);
    });
}

#[test]
fn clock_skew_costs_no_data() {
    run_scenario(Topology::default(), async |simulation| {
        for (round, direction) in (0..).zip([1, -1, 1]) {
            for index in simulation.list_nodes() {
                simulation.set_clock_skew(index, direction * (index as i64 - 2) * 100 * 24 * 3600 * 1000);
            }
            upsert_rows(&simulation, 0, round * 20..round * 20 + 30).await;
            delete_rows(&simulation, round * 20..round * 20 + 2).await;
            simulation.wait_until_settled(NAME).await;
            simulation.assert_readable(NAME).await;
        }
    });
}

/// Lance 8783: a stored NaN broke every later index build.
#[test]
fn invalid_vector_is_refused_and_indexing_continues() {
    run_scenario(Topology::default(), async |simulation| {
        upsert_rows(&simulation, 0, 0..10).await;
        for value in [f32::NAN, f32::INFINITY, f32::MAX] {
            let mut write = simulation.generate_upserts(SHAPE, 10..12);
            write.upserts.get_mut(&11).unwrap().vector = [value; SHAPE.dimension].into();
            let request = write.create_request(SHAPE);
            let result = simulation.call_node(0, async |node| node.write(&SCOPE, request).await).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::InvalidInput);
        }
        simulation.wait_until_settled(NAME).await;
        assert_eq!(simulation.count_rows(1, NAME, None).await, Ok(10));
    });
}

#[test]
fn committer_refuses_nothing_on_the_basis_of_a_stale_head() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        simulation.delete_namespace(committer, NAME).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        simulation.isolate_node(committer);
        upsert_rows(&simulation, choose_other_query_node(committer), 0..1).await;
        simulation.delete_namespace(committer, NAME).await.unwrap();
    });
}

#[test]
fn write_is_indexed_although_its_committer_is_lost_before_it_notifies_an_indexer() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        simulation.wait_until_settled(NAME).await;
        let swap = simulation.intercept(|_, access, _| access == Access::CopySwap);
        let write = simulation.write(committer, NAME, SHAPE, simulation.generate_upserts(SHAPE, [1]));
        let (result, ()) = join!(write, async { simulation.lose_node(swap.await.node) });
        assert_eq!(result.unwrap_err().code, ErrorCode::OutcomeUnknown);
        simulation.wait_until_settled(NAME).await;
        assert_eq!(simulation.count_rows(choose_other_query_node(committer), NAME, None).await, Ok(2));
    });
}

#[test]
fn swap_that_lands_after_the_indexers_have_scanned_is_indexed() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        // The second scan finds the first swap. Only a request finds the second one.
        for (id, delay_seconds) in [(1, 10), (2, 100)] {
            simulation.wait_until_settled(NAME).await;
            let swap = simulation.intercept(|_, access, _| access == Access::CopySwap);
            let write = simulation.write(committer, NAME, SHAPE, simulation.generate_upserts(SHAPE, [id]));
            let (_, swap) = join!(write, swap.inspect(|swap| simulation.restart_node(swap.node)));
            sleep(Duration::from_secs(delay_seconds)).await;
            swap.resume();
            sleep(Duration::from_secs(1)).await;
            assert_eq!(simulation.get_head(NAME).log.len(), 1);
            if delay_seconds > 30 {
                assert_eq!(simulation.count_rows(0, NAME, None).await, Ok(3));
            }
        }
        simulation.wait_until_settled(NAME).await;
    });
}

#[test]
fn retry_after_a_refusal_is_applied_once_through_any_node() {
    let mut topology = Topology::default();
    topology.limits.max_log_entry_count = 3;
    for refusing_index in QUERY_NODES {
        run_scenario(topology.clone(), async |simulation| {
            INDEXERS.for_each(|index| simulation.kill_node(index));
            // The model ignores this write, which affects no row. Each commit of it adds a log entry.
            let send_attempt = async |index, id, is_retry| {
                let request = Write::from_deletes([id]).create_request(SHAPE);
                let identity = WriteIdentity { fingerprint: id, is_retry, ..WriteIdentity::default() };
                let first_version = simulation.get_head(NAME).version;
                let write = simulation.call_node(index, async move |node| {
                    node.write_with_identity(&SCOPE, request, Some(identity)).await
                });
                let result = write.await.map_err(|error| error.code);
                result
                    .map(|_| simulation.get_head(NAME).log.iter().any(|entry| entry.version > first_version))
            };
            let other_index = choose_other_query_node(refusing_index);
            upsert_rows(&simulation, other_index, 0..1).await;
            assert_eq!(send_attempt(other_index, 999, false).await, Ok(true));
            upsert_rows(&simulation, other_index, 1..2).await;
            for id in [998, 999] {
                assert_eq!(send_attempt(refusing_index, id, false).await, Err(ErrorCode::WriteBacklog));
            }
            restart_indexers(&simulation).await;
            simulation.wait_until_settled(NAME).await;
            assert_eq!(send_attempt(other_index, 998, true).await, Ok(true));
            assert_eq!(send_attempt(refusing_index, 998, true).await, Ok(false));
            // This retry can belong to the committed call, and the refusal to another client.
            assert_eq!(send_attempt(other_index, 999, true).await, Ok(false));
        });
    }
}
