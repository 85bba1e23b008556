//! Costs that must not grow with the number of namespaces.

use std::time::Duration;

use futures::future::join_all;
use pagevec_node::{IndexerConfig, Role};
use pagevec_simulation::{Query, Topology, run_scenario};
use tokio::time::{Instant, sleep};

use super::*;

const FLUSH_INTERVAL: Duration = Duration::from_secs(15);
const ERASURE_DEADLINE: Duration = Duration::from_secs(8000);
const INDEXER: usize = 2;

/// Two query nodes and one indexer, for which a log of two entries is no longer small.
fn create_topology() -> Topology {
    let indexer = IndexerConfig {
        max_small_log_entry_count: 1,
        erasure_deadline: ERASURE_DEADLINE,
        ..IndexerConfig::default()
    };
    Topology { roles: vec![Role::Query, Role::Query, Role::Indexer], indexer, ..Topology::default() }
}

fn create_names(count: usize) -> Vec<&'static str> {
    (0..count).map(|index| &*format!("matter-{index:03}").leak()).collect()
}

async fn write_row(simulation: &Simulation, names: &[&'static str], id: u64) {
    let writes =
        names.iter().map(|name| simulation.write(0, name, SHAPE, simulation.generate_upserts(SHAPE, [id])));
    futures::future::try_join_all(writes).await.unwrap();
}

async fn request_flush(simulation: &Simulation, name: &'static str) {
    let request = simulation.call_node(0, async move |node| {
        let scope = Scope::anonymous(name);
        node.describe_namespace(&scope).await.and(node.request_flush(&scope))
    });
    request.await.unwrap();
}

fn count_flushes(simulation: &Simulation, name: &str) -> usize {
    let publications = simulation.get_head(name).publications;
    publications.iter().filter(|publication| publication.kind == PublicationKind::Flush).count()
}

fn count_unflushed_logs(simulation: &Simulation, names: &[&str]) -> usize {
    names.iter().filter(|name| !simulation.get_head(name).log.is_empty()).count()
}

#[test]
fn written_namespaces_share_the_flushes_of_one_and_each_gets_some() {
    for namespace_count in [1, 8] {
        run_scenario(create_topology(), async move |simulation| {
            let names = create_names(namespace_count);
            let end = Instant::now() + 18 * FLUSH_INTERVAL;
            for id in (0..).take_while(|_| Instant::now() < end) {
                write_row(&simulation, &names, id).await;
                sleep(Duration::from_secs(3)).await;
            }
            let flush_counts = Vec::from_iter(names.iter().map(|name| count_flushes(&simulation, name)));
            assert!((14..=18).contains(&flush_counts.iter().sum::<usize>()), "{flush_counts:?}");
            assert!(flush_counts.iter().all(|&count| count >= 1), "{flush_counts:?}");
        });
    }
}

#[test]
fn requested_flush_overtakes_the_queue_which_then_empties() {
    run_scenario(create_topology(), async |simulation| {
        let names = create_names(10);
        for id in 0..2 {
            write_row(&simulation, &names, id).await;
        }
        sleep(2 * FLUSH_INTERVAL).await;
        assert!(count_unflushed_logs(&simulation, &names) >= 8);
        join_all(names[..5].iter().map(|name| request_flush(&simulation, name))).await;
        sleep(FLUSH_INTERVAL).await;
        assert_eq!(count_unflushed_logs(&simulation, &names[..5]), 0);
        sleep(5 * FLUSH_INTERVAL).await;
        assert_eq!(count_unflushed_logs(&simulation, &names), 0);
    });
}

#[test]
fn restart_reads_only_changed_heads_and_keeps_the_schedule_of_the_others() {
    run_scenario(create_topology(), async |simulation| {
        let names = create_names(150);
        write_row(&simulation, &names, 0).await;
        let flush_deadline = sleep(ERASURE_DEADLINE / 4 + Duration::from_secs(200));
        sleep(Duration::from_secs(1000)).await;
        let count_reads = create_request_counter(&simulation, |access, key| {
            access == Access::Get && key.contains("matter-")
        });
        for index in simulation.list_nodes() {
            simulation.restart_node(index);
            simulation.wait_until_ready().await;
            sleep(Duration::from_secs(100)).await;
            let read_count = count_reads();
            // A query node opens eight recent namespaces if its peer has none.
            assert!(read_count <= 60, "the restart of node {index} has caused {read_count} reads");
        }

        // No indexer is notified of this write.
        simulation.kill_node(INDEXER);
        write_row(&simulation, &names[70..71], 1).await;
        (0..=INDEXER).for_each(|index| simulation.restart_node(index));
        simulation.wait_until_ready().await;
        sleep(4 * FLUSH_INTERVAL).await;
        assert_eq!(count_flushes(&simulation, names[70]), 1);
        assert_eq!(count_unflushed_logs(&simulation, &names), names.len() - 1);

        flush_deadline.await;
        assert_eq!(count_unflushed_logs(&simulation, &names), 0);
    });
}

#[test]
fn damaged_scan_cache_and_another_erasure_deadline_hide_no_work() {
    for is_damaged in [false, true] {
        run_scenario(create_topology(), async move |simulation| {
            let names = create_names(64);
            write_row(&simulation, &names, 0).await;
            sleep(Duration::from_secs(1000)).await;
            assert!(simulation.get_object("cluster/head-scan").is_some());
            if is_damaged {
                simulation.replace_object("cluster/head-scan", Some("damaged".into()));
            }
            simulation
                .restart_node_with(INDEXER, |config| config.indexer.erasure_deadline = ERASURE_DEADLINE / 4);
            sleep(Duration::from_secs(120)).await;
            assert_eq!(count_unflushed_logs(&simulation, &names), 0);
        });
    }
}

#[test]
fn restart_of_all_nodes_warms_a_queried_namespace_that_was_not_written_recently() {
    run_scenario(create_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..40).await;
        request_flush(&simulation, NAME).await;
        simulation.wait_until_settled(NAME).await;
        for index in 0..INDEXER {
            simulation.query(index, NAME, Query::exact(3)).await.unwrap();
        }
        sleep(Duration::from_secs(400)).await;
        write_row(&simulation, &create_names(10), 0).await;
        restart_all_nodes(&simulation).await;
        for index in 0..INDEXER {
            let head = simulation.call_node(index, async |node| node.get_cached_head(&SCOPE)).await.unwrap();
            assert!(head.index.is_some(), "node {index} is ready without the queried namespace");
        }
    });
}

#[test]
fn bulk_load_keeps_its_upload_job_while_other_namespaces_wait_for_a_flush() {
    let mut topology = create_topology();
    topology.limits.min_upload_bytes = 0;
    topology.limits.min_bulk_write_count = 2;
    run_scenario(topology, async |simulation| {
        let names = create_names(10);
        for id in 0..2 {
            write_row(&simulation, &names, id).await;
        }
        sleep(FLUSH_INTERVAL + Duration::from_secs(1)).await;
        for id in 0..2 {
            write_row(&simulation, &["bulk"], id).await;
        }
        join_all((2..14).map(|id| write_row(&simulation, &["bulk"], id))).await;
        sleep(FLUSH_INTERVAL / 2).await;
        assert!(count_unflushed_logs(&simulation, &names) > 5);
        assert!(simulation.get_head("bulk").find_newest_upload_job().is_some());
    });
}
