//! A node that reaches its peers but cannot read or cannot write the store.

use std::time::Duration;

use pagevec_simulation::{Query, StoreFaults, Topology, run_scenario};
use tokio::time::{Instant, sleep};

use super::lost_inputs::upload_import;
use super::*;

/// One heartbeat interval with its jitter, and the probes. The node's heartbeat expires after 15 s at the earliest.
const DETECTION_DELAY: Duration = Duration::from_secs(9);

#[test]
fn committer_without_the_store_is_replaced_until_it_reconnects() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        simulation
            .set_store_faults(StoreFaults { disconnected_node: Some(committer), ..StoreFaults::default() });
        sleep(DETECTION_DELAY).await;
        // The writes go through every query node, and continue after the committer's heartbeat has expired.
        for id in 1..60 {
            upsert_rows(&simulation, id as usize % QUERY_NODES.end, id..id + 1).await;
            sleep(Duration::from_secs(1)).await;
        }
        simulation.set_store_faults(StoreFaults::default());
        simulation.wait_until_settled(NAME).await;
        sleep(DETECTION_DELAY).await;
        assert_eq!(find_committer(&simulation).await, committer);
        assert_eq!(simulation.count_rows(committer, NAME, None).await, Ok(60));
    });
}

#[test]
fn no_write_fails_after_the_detection_delay_while_the_requests_of_the_committer_stall() {
    // The stall begins at different times of the heartbeat interval.
    for delay_seconds in [0, 2, 4] {
        run_scenario(Topology::default(), async |simulation| {
            let committer = find_committer(&simulation).await;
            sleep(Duration::from_secs(delay_seconds)).await;
            let _interceptions: Vec<_> =
                (0..1000).map(|_| simulation.intercept(move |node, _, _| node == committer)).collect();
            let start = Instant::now();
            let send_write = async |id: u64| {
                sleep(Duration::from_millis(250 * id)).await;
                let write = simulation.generate_upserts(SHAPE, [id]);
                let result = simulation.write(id as usize % QUERY_NODES.end, NAME, SHAPE, write).await;
                let (end_time, max_end_time) = (start.elapsed(), DETECTION_DELAY + Duration::from_secs(1));
                assert!(end_time <= DETECTION_DELAY || result.is_ok(), "{result:?} after {end_time:?}");
                assert!(end_time <= max_end_time, "write {id} has ended after {end_time:?}");
            };
            futures::future::join_all((1..=36).map(send_write)).await;
        });
    }
}

#[test]
fn publication_does_not_wait_for_a_query_node_without_the_store() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        index_rows(&simulation, committer, 0..20).await;
        // The node's store requests get no response, as if its packets were lost.
        let disconnected_node = choose_other_query_node(committer);
        let _interceptions: Vec<_> =
            (0..1000).map(|_| simulation.intercept(move |node, _, _| node == disconnected_node)).collect();
        sleep(DETECTION_DELAY).await;
        let start = Instant::now();
        upsert_rows(&simulation, committer, 20..40).await;
        simulation.wait_until("the log is indexed", || simulation.get_head(NAME).log.is_empty()).await;
        assert!(start.elapsed() < Duration::from_secs(5), "{:?}", start.elapsed());
    });
}

#[test]
fn publication_stops_waiting_for_a_query_node_that_loses_the_store() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        index_rows(&simulation, committer, 0..20).await;
        let job_id = upload_import(&simulation, 20..200).await;
        let disconnected_node = choose_other_query_node(committer);
        let _interceptions: Vec<_> =
            (0..1000).map(|_| simulation.intercept(move |node, _, _| node == disconnected_node)).collect();
        let start = Instant::now();
        simulation.commit_import(committer, NAME, job_id, 1).await.unwrap();
        let is_published = || simulation.get_head(NAME).find_import_version(job_id).is_some();
        simulation.wait_until("the import is published", is_published).await;
        assert!(start.elapsed() < DETECTION_DELAY + Duration::from_secs(5), "{:?}", start.elapsed());
    });
}

async fn list_unready_nodes(simulation: &Simulation) -> Vec<usize> {
    let mut indexes = Vec::new();
    for index in QUERY_NODES {
        if !simulation.call_node(index, async |node| Ok(node.is_ready())).await.unwrap() {
            indexes.push(index);
        }
    }
    indexes
}

#[test]
fn read_only_committer_is_replaced_and_unready_until_it_can_write() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        simulation
            .set_store_faults(StoreFaults { read_only_nodes: vec![committer], ..StoreFaults::default() });
        sleep(DETECTION_DELAY).await;
        for id in 1..45 {
            assert_eq!(list_unready_nodes(&simulation).await, [committer]);
            upsert_rows(&simulation, id as usize % QUERY_NODES.end, id..id + 1).await;
            sleep(Duration::from_secs(1)).await;
        }
        simulation.set_store_faults(StoreFaults::default());
        simulation.wait_until_settled(NAME).await;
        sleep(DETECTION_DELAY).await;
        assert!(list_unready_nodes(&simulation).await.is_empty());
        assert_eq!(find_committer(&simulation).await, committer);
        assert_eq!(simulation.count_rows(committer, NAME, None).await, Ok(45));
    });
}

#[test]
fn store_that_is_read_only_for_all_nodes_leaves_them_ready_for_queries() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        index_rows(&simulation, committer, 0..12).await;
        simulation.set_store_faults(StoreFaults {
            read_only_nodes: QUERY_NODES.collect(),
            ..StoreFaults::default()
        });
        for _ in 0..5 {
            sleep(DETECTION_DELAY).await;
            assert!(list_unready_nodes(&simulation).await.is_empty());
            assert_eq!(simulation.count_rows(committer, NAME, None).await, Ok(12));
        }
    });
}

#[test]
fn node_whose_heartbeats_work_but_whose_reads_fail_is_unready_unless_all_do() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..12).await;
        type RequestFilter = fn(usize, Access, &str) -> bool;
        let cases: [(RequestFilter, _); 2] =
            [(|node, _, key| node == 1 && is_data_key(key), vec![1]), (|_, _, key| is_data_key(key), vec![])];
        for (is_failing, expected_nodes) in cases {
            simulation.query(1, NAME, Query::exact(5)).await.unwrap();
            let failing_requests = Some((is_failing, Duration::ZERO));
            simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
            simulation.query(1, NAME, Query::exact(5)).await.unwrap_err();
            for _ in 0..4 {
                sleep(DETECTION_DELAY).await;
                assert_eq!(list_unready_nodes(&simulation).await, expected_nodes);
            }
            simulation.set_store_faults(StoreFaults::default());
            sleep(DETECTION_DELAY).await;
            assert!(list_unready_nodes(&simulation).await.is_empty());
        }
    });
}

#[test]
fn committer_that_cannot_read_is_replaced_and_unready_until_it_can() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        simulation
            .set_store_faults(StoreFaults { write_only_node: Some(committer), ..StoreFaults::default() });
        sleep(DETECTION_DELAY).await;
        for id in 1..150 {
            assert_eq!(list_unready_nodes(&simulation).await, [committer]);
            assert_ne!(find_committer(&simulation).await, committer);
            upsert_rows(&simulation, choose_other_query_node(committer), id..id + 1).await;
            sleep(Duration::from_secs(1)).await;
        }
        simulation.set_store_faults(StoreFaults::default());
        sleep(DETECTION_DELAY).await;
        assert!(list_unready_nodes(&simulation).await.is_empty());
        assert_eq!(find_committer(&simulation).await, committer);
    });
}

#[test]
fn leading_indexer_that_cannot_read_is_replaced() {
    run_scenario(Topology::default(), async |simulation| {
        let upload = start_compaction(&simulation).await;
        simulation
            .set_store_faults(StoreFaults { write_only_node: Some(upload.node), ..StoreFaults::default() });
        sleep(DETECTION_DELAY).await;
        let start = Instant::now();
        upsert_rows(&simulation, 0, 40..60).await;
        simulation.wait_until("the log is indexed", || simulation.get_head(NAME).log.is_empty()).await;
        assert!(start.elapsed() < Duration::from_secs(5), "{:?}", start.elapsed());
    });
}

#[test]
fn joining_node_is_unready_until_its_reads_of_the_index_succeed() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..400).await;
        let is_failing: fn(usize, Access, &str) -> bool = |node, _, key| node == 1 && is_data_key(key);
        let failing_requests = Some((is_failing, Duration::ZERO));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        simulation.restart_node(1);
        sleep(Duration::from_secs(120)).await;
        let state = simulation.call_node(1, async |node| Ok(node.get_local_member().state)).await;
        assert_eq!(state, Ok(pagevec_cluster::MemberState::Joining));
        simulation.set_store_faults(StoreFaults::default());
        simulation.wait_until_ready().await;
        let health = simulation.call_node(1, async |node| Ok(node.get_health())).await.unwrap();
        assert!(health.assigned_segment_count > 0 && health.missing_segment_count == 0, "{health:?}");
    });
}

/// Returns the indexer that uploads the next flush.
async fn find_leader(simulation: &Simulation) -> usize {
    simulation
        .intercept(|node, access, key| INDEXERS.contains(&node) && access == Access::Put && is_data_key(key))
        .await
        .node
}

#[test]
fn silent_leader_is_replaced_without_further_writes() {
    run_scenario(Topology::default(), async |simulation| {
        // The scans of all heads that follow the start of an indexer have ended.
        sleep(Duration::from_secs(60)).await;
        let (leader, _upload) = futures::join!(find_leader(&simulation), start_compaction(&simulation));
        sleep(Duration::from_secs(3)).await;
        let get_term = || simulation.get_head(NAME).find_maintenance_job().map(|(_, leader_id)| leader_id);
        let (start, term) = (Instant::now(), get_term());
        simulation.pause_node(leader);
        simulation.wait_until("another indexer leads", || get_term() != term).await;
        assert!(start.elapsed() < Duration::from_secs(13), "{:?}", start.elapsed());
        let list_run_ids = || Vec::from_iter(read_manifest(&simulation).runs.iter().map(|run| run.id));
        let run_ids = list_run_ids();
        simulation.wait_until("the compaction is published", || list_run_ids() != run_ids).await;
        assert!(start.elapsed() < Duration::from_secs(16), "{:?}", start.elapsed());
        simulation.resume_node(leader);
    });
}

#[test]
fn stalled_deletes_expire_no_node() {
    run_scenario(Topology::default(), async |simulation| {
        let is_delete: fn(usize, Access, &str) -> bool = |_, access, _| access == Access::Delete;
        let failing_requests = Some((is_delete, Duration::from_secs(3600)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        simulation.lose_node(4);
        sleep(Duration::from_secs(30)).await;
        for second in 0..120 {
            let member_count = simulation.call_node(second % 4, async |node| Ok(node.list_members().len()));
            assert_eq!(member_count.await, Ok(4), "second {second}");
            sleep(Duration::from_secs(1)).await;
        }
    });
}

#[test]
fn leading_indexer_whose_data_transfers_fail_is_replaced() {
    run_scenario(Topology::default(), async |simulation| {
        let log_read = simulation.intercept(|node, access, key| {
            INDEXERS.contains(&node) && access == Access::Get && is_data_key(key)
        });
        let (leader, ()) = futures::join!(async { log_read.await.node }, index_rows(&simulation, 0, 0..20));
        let is_failing: fn(usize, Access, &str) -> bool = match leader == INDEXERS.start {
            true => |node, _, key| node == INDEXERS.start && is_data_key(key),
            false => |node, _, key| node == INDEXERS.start + 1 && is_data_key(key),
        };
        let failing_requests = Some((is_failing, Duration::ZERO));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        upsert_rows(&simulation, 0, 40..60).await;
        sleep(Duration::from_secs(100)).await;
        assert!(simulation.get_head(NAME).log.is_empty(), "no other indexer has flushed the log");
    });
}

#[test]
fn leading_indexer_whose_large_uploads_fail_is_replaced_and_unready_until_they_succeed() {
    check_replacement_after_failed_uploads(Topology::default(), 100);
}

#[test]
fn leading_indexer_whose_uploads_fail_only_above_the_size_of_a_range_chunk_is_replaced() {
    let mut topology = Topology::default();
    topology.request_sizes.range_chunk_bytes = 500;
    check_replacement_after_failed_uploads(topology, 500);
}

fn check_replacement_after_failed_uploads(topology: Topology, max_upload_bytes: usize) {
    run_scenario(topology, async |simulation| {
        let (leader, ()) = futures::join!(find_leader(&simulation), index_rows(&simulation, 0, 0..20));
        let is_ready = async || simulation.call_node(leader, async |node| Ok(node.is_ready())).await.unwrap();
        // The scans of all heads that follow the start of an indexer have ended.
        sleep(Duration::from_secs(60)).await;
        simulation.set_store_faults(StoreFaults {
            upload_limit: Some((leader, max_upload_bytes)),
            ..StoreFaults::default()
        });
        for start in [40, 60, 80] {
            upsert_rows(&simulation, 0, start..start + 20).await;
            sleep(Duration::from_secs(60)).await;
            assert!(simulation.get_head(NAME).log.is_empty(), "the rows from {start} are not indexed");
            assert!(!is_ready().await);
        }
        simulation.set_store_faults(StoreFaults::default());
        sleep(DETECTION_DELAY).await;
        assert!(is_ready().await);
    });
}

/// Deletes rows through a healthy node while the committer has the faults that `create_faults` returns for its index.
fn check_replacement_of_committer(create_faults: fn(usize) -> StoreFaults) {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        let sender = choose_other_query_node(committer);
        for id in 1..100 {
            upsert_rows(&simulation, sender, id..id + 1).await;
        }
        simulation.set_store_faults(create_faults(committer));
        let start = Instant::now();
        for id in 0..40 {
            let is_due = start.elapsed() > 2 * DETECTION_DELAY;
            let result = simulation.write(sender, NAME, SHAPE, Write::from_deletes(id..id + 1)).await;
            assert!(!is_due || result.is_ok(), "{result:?} after {:?}", start.elapsed());
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(list_unready_nodes(&simulation).await, [committer]);
        simulation.set_store_faults(StoreFaults::default());
        sleep(DETECTION_DELAY).await;
        assert_eq!(list_unready_nodes(&simulation).await, [0; 0]);
    });
}

#[test]
fn committer_that_can_upload_log_objects_but_not_the_larger_head_is_replaced() {
    check_replacement_of_committer(|node| StoreFaults {
        upload_limit: Some((node, 2000)),
        ..StoreFaults::default()
    });
}

#[test]
fn committer_that_is_denied_the_data_or_the_head_is_replaced() {
    check_replacement_of_committer(|node| StoreFaults {
        denied_requests: Some((node, |_, _, key| is_data_key(key))),
        ..StoreFaults::default()
    });
    check_replacement_of_committer(|node| StoreFaults {
        denied_requests: Some((node, |_, _, key| key.starts_with("head"))),
        ..StoreFaults::default()
    });
}

#[test]
fn committer_that_is_denied_only_uploads_of_data_is_replaced() {
    check_replacement_of_committer(|node| StoreFaults {
        denied_requests: Some((node, |_, access, key| access == Access::Put && is_data_key(key))),
        ..StoreFaults::default()
    });
}

#[test]
fn leading_indexer_that_is_denied_only_uploads_of_data_is_replaced() {
    run_scenario(Topology::default(), async |simulation| {
        let (leader, ()) = futures::join!(find_leader(&simulation), index_rows(&simulation, 0, 0..20));
        sleep(Duration::from_secs(60)).await;
        simulation.set_store_faults(StoreFaults {
            denied_requests: Some((leader, |_, access, key| access == Access::Put && is_data_key(key))),
            ..StoreFaults::default()
        });
        upsert_rows(&simulation, 0, 40..60).await;
        sleep(Duration::from_secs(30)).await;
        assert!(simulation.get_head(NAME).log.is_empty(), "no other indexer has flushed the log");
    });
}

#[test]
fn leading_indexer_whose_uploads_of_data_stall_is_replaced_before_their_retries_end() {
    run_scenario(Topology::default(), async |simulation| {
        let (leader, ()) = futures::join!(find_leader(&simulation), index_rows(&simulation, 0, 0..20));
        sleep(Duration::from_secs(60)).await;
        let is_stalled =
            move |node, access, key: &str| node == leader && access == Access::Put && is_data_key(key);
        let _interceptions: Vec<_> = (0..1000).map(|_| simulation.intercept(is_stalled)).collect();
        upsert_rows(&simulation, 0, 40..60).await;
        sleep(Duration::from_secs(45)).await;
        assert!(simulation.get_head(NAME).log.is_empty(), "no other indexer has flushed the log");
    });
}

#[test]
fn committer_whose_uploads_of_the_marker_stall_is_replaced_unless_those_of_all_nodes_do() {
    for is_local_fault in [true, false] {
        run_scenario(Topology::default(), async |simulation| {
            let committer = find_committer(&simulation).await;
            let is_stalled = move |node, access, key: &str| {
                (node == committer || !is_local_fault) && access == Access::Put && key.starts_with("created/")
            };
            let _interceptions: Vec<_> = (0..1000).map(|_| simulation.intercept(is_stalled)).collect();
            let start = Instant::now();
            for id in 1..30 {
                let (write_start, write) = (Instant::now(), simulation.generate_upserts(SHAPE, [id]));
                let result = simulation.write(choose_other_query_node(committer), NAME, SHAPE, write).await;
                if is_local_fault && write_start - start > 2 * DETECTION_DELAY {
                    let latency = write_start.elapsed();
                    assert!(
                        result.is_ok() && latency < Duration::from_secs(1),
                        "{result:?} after {latency:?}"
                    );
                }
                sleep(Duration::from_secs(1)).await;
            }
            assert_eq!(
                list_unready_nodes(&simulation).await,
                Vec::from_iter(is_local_fault.then_some(committer))
            );
        });
    }
}

#[test]
fn leading_indexer_whose_large_downloads_are_damaged_is_replaced() {
    run_scenario(Topology::default(), async |simulation| {
        let (leader, ()) = futures::join!(find_leader(&simulation), index_rows(&simulation, 0, 0..20));
        sleep(Duration::from_secs(60)).await;
        simulation.set_store_faults(StoreFaults {
            intact_download_limit: Some((leader, 100)),
            ..StoreFaults::default()
        });
        upsert_rows(&simulation, 0, 40..60).await;
        sleep(Duration::from_secs(100)).await;
        assert!(simulation.get_head(NAME).log.is_empty(), "no other indexer has flushed the log");
    });
}

#[test]
fn namespace_that_no_node_can_read_keeps_no_node_unready() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..400).await;
        let is_failing: fn(usize, Access, &str) -> bool = |_, _, key| is_data_key(key);
        let failing_requests = Some((is_failing, Duration::ZERO));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        for indexes in [0..INDEXERS.end, 1..2] {
            indexes.for_each(|index| simulation.restart_node(index));
            sleep(Duration::from_secs(120)).await;
            assert_eq!(list_unready_nodes(&simulation).await, [0; 0]);
        }
    });
}

#[test]
fn error_rate_of_the_whole_store_never_makes_all_query_nodes_unready() {
    check_readiness_under_store_errors(QUERY_NODES.len() - 1);
}

#[test]
#[should_panic(expected = "nodes are unready at error_rate")]
fn error_rate_of_the_whole_store_makes_no_query_node_unready() {
    check_readiness_under_store_errors(0);
}

fn check_readiness_under_store_errors(max_unready_count: usize) {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..12).await;
        let send_queries = async |index| {
            loop {
                simulation.query(index, NAME, Query::exact(5)).await.ok();
                sleep(Duration::from_secs(1)).await;
            }
        };
        let check_readiness = async {
            for error_rate in [0.5, 0.6, 0.75] {
                simulation.set_store_faults(StoreFaults { error_rate, ..StoreFaults::default() });
                for _ in 0..120 {
                    sleep(Duration::from_millis(500)).await;
                    let unready_count = list_unready_nodes(&simulation).await.len();
                    assert!(
                        unready_count <= max_unready_count,
                        "{unready_count} nodes are unready at error_rate {error_rate}"
                    );
                }
            }
        };
        tokio::select! {
            biased;
            () = check_readiness => {}
            _ = futures::future::join_all(QUERY_NODES.map(send_queries)) => {}
        }
        simulation.set_store_faults(StoreFaults::default());
    });
}

#[test]
fn committer_with_slow_store_requests_hands_its_role_over_within_15_s() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        let response_delay = Duration::from_millis(500);
        simulation.set_store_faults(StoreFaults { response_delay, ..StoreFaults::default() });
        for _ in 0..6 {
            sleep(Duration::from_secs(5)).await;
            assert_eq!(find_committer(&simulation).await, committer, "the store is slow for all nodes");
        }
        simulation.set_store_faults(StoreFaults {
            slow_node: Some((committer, response_delay)),
            ..StoreFaults::default()
        });
        sleep(Duration::from_secs(15)).await;
        for _ in 0..12 {
            assert_ne!(find_committer(&simulation).await, committer);
            sleep(Duration::from_secs(5)).await;
        }
        assert!(simulation.call_node(committer, async |node| Ok(node.is_ready())).await.unwrap());
        simulation.set_store_faults(StoreFaults::default());
        sleep(Duration::from_secs(25)).await;
        assert_eq!(find_committer(&simulation).await, committer);
    });
}
