//! The store requests and the concurrency of namespaces that are small, rarely written or deleted.

use std::time::Duration;

use futures::future::join_all;
use md5::{Digest, Md5};
use pagevec_catalog::{format_head_copy_key, format_head_key, format_part_key, make_artifact_id};
use pagevec_node::{ErrorCode, IndexerConfig};
use pagevec_serving::state::Head;
use pagevec_simulation::{Query, Topology, run_scenario};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_128;

use super::*;

const WRITE_INTERVAL: Duration = Duration::from_secs(30);
const ERASURE_DEADLINE: Duration = Duration::from_secs(1200);

fn create_production_topology() -> Topology {
    Topology { indexer: IndexerConfig::default(), ..Topology::default() }
}

fn is_artifact_listing(access: Access, key: &str) -> bool {
    access == Access::List && key != "heads"
}

async fn write_rows(simulation: &Simulation, name: &'static str, ids: Range<u64>) {
    simulation.write(0, name, SHAPE, simulation.generate_upserts(SHAPE, ids)).await.unwrap();
}

async fn flush_log(simulation: &Simulation) {
    let request = simulation
        .call_node(1, async |node| node.describe_namespace(&SCOPE).await.and(node.request_flush(&SCOPE)));
    request.await.unwrap();
    simulation.wait_until_settled(NAME).await;
}

async fn list_names(simulation: &Simulation, prefix: &'static str, page_size: usize) -> Vec<String> {
    let (mut names, mut cursor) = (Vec::new(), None::<String>);
    loop {
        let request = simulation
            .call_node(2, async move |node| node.list_namespaces(prefix, cursor.as_deref(), page_size).await);
        let page = request.await.unwrap();
        assert!(page.names.len() == page_size || page.next_cursor.is_none());
        names.extend(page.names);
        cursor = page.next_cursor;
        if cursor.is_none() {
            return names;
        }
    }
}

#[test]
fn a_write_every_30_s_costs_at_most_17_requests() {
    check_requests_per_sparse_write(17);
}

#[test]
#[should_panic(expected = "requests exceed 15 per write")]
fn a_write_every_30_s_costs_at_most_15_requests() {
    check_requests_per_sparse_write(15);
}

fn check_requests_per_sparse_write(max_request_count: u64) {
    const WRITE_COUNT: u64 = 105;
    run_scenario(create_production_topology(), async move |simulation| {
        let count_requests = create_request_counter(&simulation, |_, _| true);
        for id in 0..WRITE_COUNT {
            upsert_rows(&simulation, id as usize % 3, id..id + 1).await;
            sleep(WRITE_INTERVAL).await;
        }
        let request_count = count_requests();
        println!("{request_count} requests for {WRITE_COUNT} writes");
        assert!(
            request_count <= max_request_count * WRITE_COUNT,
            "{request_count} requests exceed {max_request_count} per write"
        );
        assert_eq!(count_publications(&simulation, PublicationKind::Flush), 3);
        simulation.assert_no_garbage(NAME);
        simulation.assert_readable(NAME).await;
    });
}

#[test]
fn isolated_writes_and_their_flushes_list_no_artifacts() {
    run_scenario(create_production_topology(), async |simulation| {
        let count_listings = create_request_counter(&simulation, is_artifact_listing);
        let count_requests = create_request_counter(&simulation, |_, _| true);
        write_rows(&simulation, "first", 0..1).await;
        assert_eq!(
            count_listings(),
            1 + 32,
            "the backfill of an empty bucket, and the directories of a new namespace"
        );
        for ids in [0..9, 9..11, 4..6] {
            upsert_rows(&simulation, 2, ids).await;
            sleep(2 * WRITE_INTERVAL).await;
            count_requests();
            sleep(10 * WRITE_INTERVAL).await;
            assert_eq!((count_requests(), simulation.get_head(NAME).log.len()), (0, 1));
            flush_log(&simulation).await;
            simulation.assert_no_garbage(NAME);
        }
        assert_eq!(count_listings(), 32, "the directories of a new namespace");
    });
}

#[test]
fn a_log_above_the_byte_threshold_is_indexed_without_a_request() {
    let mut topology = create_production_topology();
    topology.indexer.max_small_log_bytes = 10_000;
    run_scenario(topology, async |simulation| index_rows(&simulation, 0, 0..400).await);
}

#[test]
fn searches_have_a_small_log_indexed_once_they_cost_as_much() {
    run_scenario(create_production_topology(), async |simulation| {
        for id in 0..8 {
            upsert_rows(&simulation, 0, id..id + 1).await;
        }
        for (query_count, expected_entry_count) in [(20, 8), (20, 0)] {
            for _ in 0..query_count {
                simulation.query(1, NAME, Query::exact(10)).await.unwrap();
            }
            sleep(WRITE_INTERVAL).await;
            assert_eq!(simulation.get_head(NAME).log.len(), expected_entry_count);
        }
    });
}

#[test]
fn a_long_log_is_indexed_before_the_flush_interval_only_if_it_is_searched() {
    for (max_bytes, query_count, expected_entry_count) in [(2000, 64, 0), (2000, 0, 8), (1 << 20, 64, 8)] {
        let mut topology = create_production_topology();
        (topology.indexer.max_small_log_bytes, topology.indexer.max_searched_log_bytes) = (0, max_bytes);
        run_scenario(topology, async |simulation| {
            let start = tokio::time::Instant::now();
            for first_id in (0..80).step_by(10) {
                upsert_rows(&simulation, 0, first_id..first_id + 10).await;
            }
            let queries = (0..query_count).map(|_| simulation.query(1, NAME, Query::exact(80)));
            assert!(join_all(queries).await.iter().all(Result::is_ok));
            tokio::time::sleep_until(start + Duration::from_secs(14)).await;
            assert_eq!(simulation.get_head(NAME).log.len(), expected_entry_count);
        });
    }
}

#[test]
fn an_explicit_flush_interval_applies_to_a_small_log() {
    let mut topology = create_production_topology();
    topology.indexer.flush_interval = Some(Duration::from_secs(50));
    run_scenario(topology, async |simulation| {
        upsert_rows(&simulation, 0, 0..1).await;
        for expected_entry_count in [1, 0] {
            sleep(WRITE_INTERVAL).await;
            assert_eq!(simulation.get_head(NAME).log.len(), expected_entry_count);
        }
    });
}

#[test]
fn deferred_deletes_meet_the_erasure_deadline() {
    let mut topology = create_production_topology();
    topology.indexer.erasure_deadline = ERASURE_DEADLINE;
    for location in ["run", "log", "uncommitted upload"] {
        for should_restart in [false, true] {
            run_scenario(topology.clone(), async |simulation| {
                let vector = [811.5f32, -722.25, 633.75, 544.125];
                let needle = vector.map(f32::to_le_bytes).concat();
                let mut write = simulation.generate_upserts(SHAPE, 0..60);
                if location == "uncommitted upload" {
                    write.upserts.remove(&13);
                } else {
                    write.upserts.get_mut(&13).unwrap().vector = vector.into();
                }
                simulation.write(0, NAME, SHAPE, write).await.unwrap();
                if location != "log" {
                    flush_log(&simulation).await;
                }
                if location == "uncommitted upload" {
                    let key = format_part_key(NAME, make_artifact_id(1, 77), 0);
                    simulation.replace_object(&key, Some(needle.clone().into()));
                }
                delete_rows(&simulation, 13..14).await;
                let deadline = sleep(ERASURE_DEADLINE);
                sleep(ERASURE_DEADLINE / 6).await;
                assert!(simulation.contains_bytes(&needle) && !simulation.get_head(NAME).log.is_empty());
                for _ in (0..4).filter(|_| should_restart) {
                    restart_all_nodes(&simulation).await;
                    sleep(ERASURE_DEADLINE / 6).await;
                }
                deadline.await;
                assert!(!simulation.contains_bytes(&needle), "the row is still in its {location}");
                simulation.assert_no_garbage(NAME);
            });
        }
    }
}

#[test]
fn a_small_log_after_a_restart_reveals_a_rollback_of_the_head_and_its_copy() {
    run_scenario(create_production_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..1).await;
        let old_objects =
            [format_head_key(NAME), format_head_copy_key(NAME)].map(|key| (simulation.get_object(&key), key));
        for id in 1..12 {
            upsert_rows(&simulation, 0, id..id + 1).await;
        }
        let objects = simulation.list_objects(NAME);
        for (bytes, key) in old_objects {
            simulation.replace_object(&key, bytes);
        }
        restart_all_nodes(&simulation).await;
        sleep(4 * WRITE_INTERVAL).await;
        assert_eq!(simulation.list_objects(NAME), objects);
        assert_eq!(simulation.count_rows(0, NAME, None).await.unwrap_err().code, ErrorCode::HeadLost);
    });
}

/// A bucket of format 1 has neither copies nor markers.
#[test]
fn the_backfill_marks_a_namespace_that_has_only_artifacts() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..15).await;
        sleep(Duration::from_secs(1)).await;
        // These precede the namespace's artifacts, and fill more than one page.
        for nonce in 0..1500 {
            simulation.replace_object(&format!("00/n-a/{nonce:032x}-0"), Some("other".into()));
        }
        for key in [
            format_head_key(NAME),
            format_head_copy_key(NAME),
            format!("created/{NAME}!marker"),
            "created/!complete".into(),
        ] {
            simulation.replace_object(&key, None).unwrap();
        }
        restart_all_nodes(&simulation).await;
        write_rows(&simulation, "new", 0..1).await;
        assert!(simulation.get_object("created/!complete").is_some());
        let write = simulation.write(0, NAME, SHAPE, simulation.generate_upserts(SHAPE, [40])).await;
        assert_eq!(write.unwrap_err().code, ErrorCode::HeadLost);
    });
}

#[test]
fn a_listing_reads_no_head_of_a_deleted_namespace() {
    run_scenario(Topology::default(), async |simulation| {
        let names = Vec::from_iter((0..24).map(|index| &*format!("matter{}", "-x".repeat(index)).leak()));
        join_all(names.iter().map(|name| write_rows(&simulation, name, 0..1))).await;
        for name in names.iter().filter(|&name| ![&names[0], &names[9]].contains(&name)) {
            simulation.delete_namespace(0, name).await.unwrap();
        }
        sleep(2 * WRITE_INTERVAL).await;
        // One tombstone outlives the re-creation of its namespace, and another is never stored.
        let _deletions = [(); 8].map(|()| {
            simulation.intercept(|_, access, key| access == Access::Delete && key.starts_with("tombstones/"))
        });
        write_rows(&simulation, names[20], 0..1).await;
        let count_reads = create_request_counter(&simulation, |access, _| access == Access::Get);
        let head = simulation.get_object(&format_head_key(names[3])).unwrap();
        let hash = xxh3_128(format!("{:032x}", u128::from_be_bytes(Md5::digest(&head).into())).as_bytes());
        simulation.replace_object(&format!("tombstones/{}!{hash:032x}", names[3]), None).unwrap();
        for (prefix, page_size, expected_read_count) in [("", 100, 4), ("matter", 2, 3), ("", 1, 3)] {
            sleep(WRITE_INTERVAL).await;
            count_reads();
            let first_hedge_count = simulation.count_hedged_reads();
            assert_eq!(
                list_names(&simulation, prefix, page_size).await,
                [0, 9, 20].map(|index| names[index])
            );
            let hedge_count = simulation.count_hedged_reads() - first_hedge_count;
            assert_eq!(count_reads(), 2 * expected_read_count + hedge_count);
        }
    });
}

#[test]
fn many_small_logs_are_indexed_a_few_at_a_time_and_delay_no_larger_log() {
    let mut topology = Topology::default();
    topology.roles.pop();
    (topology.indexer.max_small_log_bytes, topology.indexer.max_run_row_count) = (5000, 1000);
    run_scenario(topology, async |simulation| {
        let names = Vec::from_iter((0..120).map(|index| &*format!("matter-{index}").leak()));
        let count_heads = |is_counted: fn(&Head) -> bool| {
            names.iter().filter(|name| is_counted(&simulation.get_head(name))).count()
        };
        let count_waiting = || {
            let flush_count = count_heads(|head| !head.log.is_empty() && !head.jobs.is_empty());
            assert!(flush_count <= 4, "{flush_count} namespaces are being indexed at once");
            count_heads(|head| !head.log.is_empty())
        };
        join_all(names.iter().map(|name| write_rows(&simulation, name, 0..2))).await;
        sleep(Duration::from_secs(1)).await;
        upsert_rows(&simulation, 0, 0..200).await;
        simulation.wait_until("the larger log is indexed", || simulation.get_head(NAME).log.is_empty()).await;
        assert!(count_waiting() > names.len() / 2);
        simulation.wait_until("every log is indexed", || count_waiting() == 0).await;
    });
}
