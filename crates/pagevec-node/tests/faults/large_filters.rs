//! Filters that coordinators send to the owners of segments.

use std::time::Duration;

use futures::future::{join, join_all};
use pagevec_index::{Filter, SearchRequest};
use pagevec_node::{MemoryClass, Role, Scope};
use tokio::time::sleep;

use crate::full_logs::{Deployment, MEMORY_BYTES};

const ROW_COUNT: u64 = 10_000;
const DIMENSION: usize = 768;
const EXCLUDED_ID_COUNT: u64 = 100_000;

#[tokio::test(start_paused = true)]
async fn owner_receives_no_large_filter_before_it_has_the_memory() {
    check_filters_wait_for_memory(MemoryClass::Filter).await;
}

#[tokio::test(start_paused = true)]
async fn coordinator_sends_no_large_filter_before_it_has_the_memory() {
    check_filters_wait_for_memory(MemoryClass::SentFilter).await;
}

/// Requires that no large filter is sent while reservations of `class` fill every node's pool.
async fn check_filters_wait_for_memory(class: MemoryClass) {
    let deployment = Deployment::new();
    let nodes =
        join_all([1, 3, 4, 5].map(|seed| deployment.start_node(seed, Role::Query, MEMORY_BYTES))).await;
    sleep(Duration::from_secs(10)).await;
    deployment.build_index(&nodes[0], ROW_COUNT, DIMENSION).await;
    let filter = Some(!Filter::id_in((0..EXCLUDED_ID_COUNT).map(|index| (2 * index).into()).collect()));
    let scope = Scope::anonymous("indexed");
    let send_queries = async || {
        let queries = nodes.iter().map(|node| {
            let search = SearchRequest {
                filter: filter.clone(),
                vector: vec![1.0; DIMENSION],
                ..SearchRequest::default()
            };
            join(node.count(&scope, filter.clone()), node.query(&scope, search))
        });
        for (count, search) in join_all(queries).await {
            assert_eq!(count.unwrap().count, ROW_COUNT / 2);
            search.unwrap();
        }
    };
    send_queries().await;

    let pools = Vec::from_iter(nodes.iter().map(|node| node.get_memory_pool()));
    let reservations = join_all(pools.iter().map(|pool| async {
        // Only the express region can grant a reservation beside the largest one.
        let mut reservations = vec![pool.wait_for_bytes(class, usize::MAX).await];
        while pool.get_capacity_bytes() - pool.get_used_bytes() >= 8 << 20 {
            reservations.push(pool.wait_for_bytes(class, 1 << 20).await);
        }
        reservations
    }))
    .await;
    let get_delivered_bytes = || deployment.network.get_delivered_bytes();
    let initial_bytes = get_delivered_bytes();
    let release_memory = async {
        sleep(Duration::from_secs(3)).await;
        let sent_bytes = get_delivered_bytes() - initial_bytes;
        assert!(sent_bytes < EXCLUDED_ID_COUNT, "{sent_bytes} bytes were sent");
        drop(reservations);
    };
    join(send_queries(), release_memory).await;
    assert!(
        get_delivered_bytes() - initial_bytes > EXCLUDED_ID_COUNT,
        "no subquery has left its coordinator"
    );
    sleep(Duration::from_millis(100)).await;
    assert!(pools.iter().all(|pool| pool.get_used_bytes() == 0), "a lease has outlived its subquery");
}
