//! Indexes that grow, and the work that must not grow with them.

use super::*;

const WARMING_REQUESTS: &str = "pagevec_store_requests_total{operation=\"get\",priority=\"warming\"}";

#[tokio::test(start_paused = true)]
async fn a_growing_index_narrows_its_codes_before_it_loses_a_second_replica() {
    const WIDE_DIMENSION: usize = 384;
    const STEP_ROW_COUNT: u64 = 300;
    let (mut fleet, mut row_count) = (Fleet::new(2000), 12_000);
    fleet.zone_count = 3;
    fleet.indexer_config.max_probe_count = 128;
    fleet.start_nodes(Role::Query, 0..6, 900_000).await;
    fleet.start_indexer().await;
    fleet.import_rows(NAME, row_count, WIDE_DIMENSION).await;
    let node = fleet.list_query_nodes()[0];
    while node.describe_namespace(&SCOPE).await.unwrap().code_bits > Some(1.8) {
        let upserts = generate_rows(row_count..row_count + STEP_ROW_COUNT, WIDE_DIMENSION);
        node.write(&SCOPE, WriteRequest { upserts, ..Default::default() }).await.unwrap();
        row_count += STEP_ROW_COUNT;
        for _ in 0..16 {
            sleep(Duration::from_millis(500)).await;
            let replica_count = node.get_namespace_health(&SCOPE).await.unwrap().min_replica_count;
            assert_eq!(replica_count, Some(2), "at {:.2} of the capacity", get_capacity_ratio(&fleet));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn full_nodes_flush_their_log_long_before_it_refuses_writes() {
    const ROW_COUNT: u64 = 12_000;
    let mut fleet = Fleet::new(4000);
    (fleet.indexer_config.flush_interval, fleet.indexer_config.max_probe_count) = (None, 128);
    let flush_interval = fleet.indexer_config.get_flush_interval();
    fleet.start_nodes(Role::Query, 0..2, 720_000).await;
    fleet.start_indexer().await;
    fleet.import_rows(NAME, ROW_COUNT, DIMENSION).await;
    let node = fleet.list_query_nodes()[0];
    let get_fill_ratio = async || {
        node.count(&SCOPE, None).await.unwrap();
        node.get_namespace_health(&SCOPE).await.unwrap().log_fill_ratio
    };
    assert_eq!(get_fill_ratio().await, 0.0);
    sleep(Duration::from_secs(5)).await;
    let upserts = generate_rows(ROW_COUNT..ROW_COUNT + 150, DIMENSION);
    node.write(&SCOPE, WriteRequest { upserts, ..Default::default() }).await.unwrap();
    let fill_ratio = get_fill_ratio().await;
    assert!((0.2..0.6).contains(&fill_ratio), "{fill_ratio}");
    sleep(flush_interval / 2).await;
    let fill_ratio = get_fill_ratio().await;
    assert!(fill_ratio < 1.0 / 6.0, "a log at {fill_ratio:.2} of its limit waits for the flush interval");
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_reads_no_top_layer_that_the_current_version_has() {
    for row_count in [400, 4000] {
        let mut fleet = start_fleet(1, 64 << 20, row_count, 200).await;
        let node = fleet.list_query_nodes()[0].clone();
        node.get_retention_service().create_snapshot(NAME, "hold", None).await.unwrap();
        fleet.stop_nodes([INDEXER_INDEX]);
        assert_eq!(node.count(&SCOPE, None).await.unwrap().count, row_count);
        sleep(Duration::from_secs(5)).await;
        let initial_count = fleet.sum_counter(WARMING_REQUESTS);
        node.open_snapshot(&SCOPE, "hold").await.unwrap();
        // The pinned head and its manifest.
        let read_count = fleet.sum_counter(WARMING_REQUESTS) - initial_count;
        assert!((1.0..=2.0).contains(&read_count), "{read_count} reads for {row_count} rows");
        fleet.stop_nodes([0]);
    }
}
