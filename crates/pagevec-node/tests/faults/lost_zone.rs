//! A zone is lost, and the other nodes load its replicas over the link that the queries use.
//!
//! With a whole warming window, these sizes give the p99 of `journal/four-billion-rows.md`.

use futures::future::join_all;
use pagevec_storage::RequestSizes;

use super::*;
use crate::fleet::{Fleet, FleetSettings, read_fleet_seed};
use crate::workload::Traffic;

const NODE_COUNT: usize = 12;
const ZONE_COUNT: usize = 3;
/// 15 per second for each remaining node.
const RATE: usize = 120;
/// About a sixteenth of a segment.
const WINDOW_BYTES: u64 = 1200;
/// The window occupies the link for as long as the reads of this many queries.
const WINDOW_TO_QUERY_RATIO: f64 = 10.0;
const QUERY_SHARE_OF_LINK: f64 = 0.35;
const PERIOD_SECONDS: u64 = 10;
const MAX_PERIOD_COUNT: usize = 9;

async fn limit_shared_link(fleet: &Fleet) {
    fleet.send_queries(RATE, 2).await.await;
    fleet.bucket.shared_link.lock().transferred_bytes = 0;
    let query_count = fleet.send_queries(RATE, 5).await.await.0.len();
    let mut link = fleet.bucket.shared_link.lock();
    let query_bytes = link.transferred_bytes as f64 / query_count as f64;
    link.bytes_per_second = Some(query_bytes * RATE as f64 / QUERY_SHARE_OF_LINK);
    link.segment_size_factor = Some((WINDOW_TO_QUERY_RATIO * query_bytes) as u64 / WINDOW_BYTES);
    link.segment_bytes = 0;
}

#[tokio::test(start_paused = true)]
async fn loads_of_second_replicas_yield_to_queries_after_the_loss_of_a_zone() {
    let request_sizes = RequestSizes { warming_bytes_per_thread: WINDOW_BYTES, ..RequestSizes::default() };
    let settings = FleetSettings { zone_count: Some(ZONE_COUNT), request_sizes };
    let fleet = Fleet::start_with_settings(NODE_COUNT, Traffic::Uniform, read_fleet_seed(), settings).await;
    fleet.freeze_version();
    (0..NODE_COUNT).for_each(|index| fleet.set_cpu_slowdown(index, 0.1));
    limit_shared_link(&fleet).await;
    fleet.send_queries(RATE, 5).await.await;

    (0..NODE_COUNT).step_by(ZONE_COUNT).for_each(|index| fleet.kill_node(index));
    let mut segments = fleet.bucket.list_segments();
    segments.retain(|(_, node_indexes)| node_indexes.iter().any(|index| index % ZONE_COUNT == 0));
    let lost_bytes: u64 = segments.iter().map(|(length, _)| length).sum();
    let mut periods = Vec::new();
    while fleet.bucket.shared_link.lock().segment_bytes < lost_bytes {
        assert!(periods.len() < MAX_PERIOD_COUNT, "the lost replicas have not been restored");
        periods.push(fleet.send_queries(RATE, PERIOD_SECONDS).await);
    }
    assert!(!periods.is_empty());
    for outcomes in join_all(periods).await {
        println!("{outcomes}");
        assert_eq!(outcomes.count_failures(), 0, "{outcomes}");
        assert!(outcomes.compute_percentile_ms(99) <= MAX_NORMAL_P99_MS, "{outcomes}");
    }
}
