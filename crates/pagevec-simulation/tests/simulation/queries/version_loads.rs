//! The loads of current and pinned versions.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use pagevec_node::{Node, ReadRequest, Scope};
use pagevec_simulation::{StoreFaults, Topology, run_scenario};
use tokio::time::{sleep, timeout};

use crate::*;

/// Writes five rows that stay in the log, and returns a query node that can get their log objects only from the store.
async fn write_unloaded_log(simulation: &Arc<Simulation>) -> usize {
    INDEXERS.for_each(|index| simulation.kill_node(index));
    let committer = find_committer(simulation).await;
    upsert_rows(simulation, committer, 0..5).await;
    simulation.restart_node(committer);
    simulation.wait_until_ready().await;
    choose_other_query_node(committer)
}

/// Cancels `request` when node `reader` starts to read the last log object. After a second, no data object is readable.
async fn cancel_during_log_read(
    simulation: &Simulation,
    reader: usize,
    request: fn(&Node) -> BoxFuture<'_, ()>,
) {
    let log_key = format_part_key(NAME, simulation.get_head(NAME).log.last().unwrap().id, 0);
    let read = simulation.intercept(move |node, _, key| node == reader && key == log_key);
    let cancellation = simulation.call_node(reader, async move |node| {
        tokio::select! {
            biased;
            _ = read => Ok(()),
            () = request(&node) => panic!("the request has not read the log"),
        }
    });
    cancellation.await.unwrap();
    sleep(Duration::from_secs(1)).await;
    simulation.set_store_faults(StoreFaults {
        failing_requests: Some((|_, _, key| is_data_key(key), Duration::ZERO)),
        ..StoreFaults::default()
    });
}

#[test]
fn load_of_the_current_version_outlasts_its_query() {
    run_scenario(Topology::default(), async |simulation| {
        let reader = write_unloaded_log(&simulation).await;
        cancel_during_log_read(&simulation, reader, |node| node.count(&SCOPE, None).map(drop).boxed()).await;
        assert_eq!(simulation.count_rows(reader, NAME, None).await, Ok(5));
    });
}

#[test]
fn load_of_a_snapshot_outlasts_its_query() {
    run_scenario(Topology::default(), async |simulation| {
        let reader = write_unloaded_log(&simulation).await;
        simulation.create_snapshot(reader, NAME, "hold").await.unwrap();
        cancel_during_log_read(&simulation, reader, |node| {
            node.open_snapshot(&SCOPE, "hold").map(drop).boxed()
        })
        .await;
        simulation
            .call_node(reader, async |node| node.open_snapshot(&SCOPE, "hold").await.map(drop))
            .await
            .unwrap();
    });
}

#[test]
fn subquery_fails_over_from_a_replica_that_cannot_load_the_log() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..300).await;
        let replica = write_unloaded_log(&simulation).await;
        simulation
            .set_store_faults(StoreFaults { disconnected_node: Some(replica), ..StoreFaults::default() });
        for _ in 0..15 {
            assert_eq!(simulation.count_rows(choose_other_query_node(replica), NAME, None).await, Ok(300));
            sleep(Duration::from_secs(1)).await;
        }
    });
}

#[test]
fn description_of_a_cold_namespace_loads_only_evictable_pages() {
    run_scenario(Topology::default(), async |simulation| {
        let reader = write_unloaded_log(&simulation).await;
        let check_descriptions = simulation.call_node(reader, async |node| {
            let cold_description = node.describe_namespace(&SCOPE).await?;
            assert_eq!(node.get_index_memory_bytes(), node.get_transient_memory_bytes());
            node.count(&SCOPE, None).await?;
            assert_eq!(
                format!("{cold_description:?}"),
                format!("{:?}", node.describe_namespace(&SCOPE).await?)
            );
            Ok(())
        });
        check_descriptions.await.unwrap();
    });
}

/// Runs `scenario` with the snapshots `first` and `second`, whose log exceeds the memory of a node and has been flushed.
fn run_with_large_snapshots(scenario: impl AsyncFn(&Simulation) + Sync) {
    run_scenario(Topology { page_cache_bytes: 256 << 10, ..Topology::default() }, async |simulation| {
        index_rows(&simulation, 0, 0..100).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        delete_rows(&simulation, 90..60_000).await;
        for snapshot_name in ["first", "second"] {
            simulation.create_snapshot(0, NAME, snapshot_name).await.unwrap();
        }
        restart_indexers(&simulation).await;
        simulation.wait_until_settled(NAME).await;
        simulation.assert_readable(NAME).await;
        sleep(Duration::from_secs(10)).await;
        scenario(&simulation).await;
    });
}

#[test]
fn log_of_a_snapshot_evicts_no_replica() {
    run_with_large_snapshots(async |simulation| {
        let check_replicas = simulation.call_node(0, async |node| {
            let snapshot = node.open_snapshot(&SCOPE, "first").await?;
            node.read_snapshot(&SCOPE, &snapshot, &[ReadRequest::Count(None)]).await?;
            for health in node.collect_node_health().await {
                assert_eq!(health.missing_segment_count, 0);
            }
            Ok(())
        });
        check_replicas.await.unwrap();
    });
}

#[test]
fn snapshots_that_exceed_the_memory_are_loaded_in_turn() {
    run_with_large_snapshots(async |simulation| {
        let open_snapshots = simulation.call_node(0, async |node| {
            let first_reader = node.open_snapshot(&SCOPE, "first").await?;
            let mut second_reader = node.open_snapshot(&SCOPE, "second").boxed();
            assert!(timeout(Duration::from_secs(5), &mut second_reader).await.is_err());
            drop(first_reader);
            second_reader.await.map(drop)
        });
        open_snapshots.await.unwrap();
    });
}

#[test]
fn readers_of_large_snapshots_block_no_small_snapshot_of_another_namespace() {
    run_with_large_snapshots(async |simulation| {
        simulation.write(0, "other", SHAPE, simulation.generate_upserts(SHAPE, 0..5)).await.unwrap();
        simulation.create_snapshot(0, "other", "hold").await.unwrap();
        let open_snapshots = simulation.call_node(0, async |node| {
            let _first_reader = node.open_snapshot(&SCOPE, "first").await?;
            assert!(timeout(Duration::from_secs(1), node.open_snapshot(&SCOPE, "second")).await.is_err());
            node.open_snapshot(&Scope::anonymous("other"), "hold").await.map(drop)
        });
        open_snapshots.await.unwrap();
    });
}

#[test]
fn log_of_an_exported_snapshot_evicts_no_replica() {
    run_with_large_snapshots(async |simulation| {
        let count_missing_segments = simulation.call_node(0, async |node| {
            node.begin_snapshot_export(&SCOPE, "first".to_owned()).await?;
            Ok(node
                .collect_node_health()
                .await
                .iter()
                .map(|health| health.missing_segment_count)
                .sum::<usize>())
        });
        assert_eq!(count_missing_segments.await.unwrap(), 0, "the export has evicted replicas");
    });
}
