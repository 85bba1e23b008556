//! Overload control applies to every form of query.

use pagevec_index::Filter;
use pagevec_node::{GroupLimit, LookupRequest, ReadRequest};

use crate::assert_normal_service;
use crate::client::Client;
use crate::fleet::Fleet;
use crate::workload::Traffic;

/// Sends the requests of `client` at twice the capacity of the link to the store.
async fn saturate_link(client: Client) {
    const RATE: usize = 60;
    const CAPACITY: usize = RATE / 2;
    let fleet = Fleet::start(4, Traffic::Uniform).await;
    fleet.add_attribute("document").await;
    if let Some(snapshot_name) = client.snapshot_name {
        fleet.create_snapshot(snapshot_name).await;
    }
    fleet.freeze_version();
    (0..4).for_each(|index| fleet.set_cpu_slowdown(index, 0.1));
    fleet.send_client_queries(client, RATE, 5).await.await;
    fleet.bucket.shared_link.lock().transferred_bytes = 0;
    let before = fleet.send_client_queries(client, RATE, 5).await.await;
    let bytes_per_query = fleet.bucket.shared_link.lock().transferred_bytes as f64 / before.0.len() as f64;

    fleet.bucket.shared_link.lock().bytes_per_second = Some(bytes_per_query * CAPACITY as f64);
    let outcomes = fleet.send_client_queries(client, RATE, 30).await.await.select_seconds(10..);
    println!("{outcomes}");
    assert!(outcomes.count_failures() > 0, "the link was not saturated: {outcomes}");
    assert!(outcomes.select_successes().0.len() >= 20 * CAPACITY / 2, "{outcomes}");

    fleet.bucket.shared_link.lock().bytes_per_second = None;
    let after = fleet.send_client_queries(client, RATE, 15).await.await;
    assert_normal_service(&after.select_seconds(10..), &before);
}

#[tokio::test(start_paused = true)]
async fn lone_searches_keep_half_of_the_capacity_of_a_saturated_link() {
    saturate_link(Client::DEFAULT).await;
}

#[tokio::test(start_paused = true)]
async fn multi_queries_keep_half_of_the_capacity_of_a_saturated_link() {
    saturate_link(Client::new(|search| vec![search.into(), ReadRequest::Count(None)])).await;
}

#[tokio::test(start_paused = true)]
async fn grouped_searches_keep_half_of_the_capacity_of_a_saturated_link() {
    saturate_link(Client::new(|request| {
        let group_limit = Some(GroupLimit { attributes: vec!["document".into()], max_row_count: 10 });
        vec![ReadRequest::Search { request, offset: 0, group_limit }]
    }))
    .await;
}

#[tokio::test(start_paused = true)]
async fn snapshot_reads_keep_half_of_the_capacity_of_a_saturated_link() {
    saturate_link(Client { snapshot_name: Some("hold"), ..Client::DEFAULT }).await;
}

#[tokio::test(start_paused = true)]
async fn lookups_keep_half_of_the_capacity_of_a_saturated_link() {
    saturate_link(Client::new(|search| {
        let random_ids = search.vector.iter().map(|value| u64::from(value.to_bits() % 4000).into());
        let filter = Some(Filter::id_in(random_ids.collect()));
        vec![ReadRequest::Lookup(LookupRequest {
            filter,
            limit: 10,
            include_vector: true,
            ..Default::default()
        })]
    }))
    .await;
}
