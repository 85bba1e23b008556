//! A query that begins on an outdated version gives the answer of a node that holds the current one.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use pagevec_catalog::format_head_key;
use pagevec_index::{Filter, Operator, RowId, SearchRequest, Strategy};
use pagevec_node::{GroupLimit, LookupRequest, ReadQuota, ReadRequest, ReadResult, SortKey};
use pagevec_simulation::{Patch, Random, StoreFaults, Topology, run_scenario};
use tokio::time::sleep;

use crate::*;

const SHAPE: Shape = Shape { dimension: 32, metric: Metric::EuclideanSquared };
const READER: usize = 1;
/// The filter of all queries excludes this group.
const HIDDEN_GROUP: u64 = 0;

/// Returns the reads of one request per element.
fn create_requests() -> Vec<Vec<ReadRequest>> {
    let (random, mut requests) = (Random::new(1), Vec::new());
    let filter = Some(Filter::compare("group", Operator::NotEq, HIDDEN_GROUP as i64));
    for _ in 0..24 {
        let vector = Vec::from_iter((0..SHAPE.dimension).map(|_| random.draw_integer(0..=12) as f32 - 6.0));
        let create_search = |strategy, group_limit| {
            let (vector, filter, defaults) = (vector.clone(), filter.clone(), SearchRequest::default());
            let request = SearchRequest { vector, filter, strategy, include_attributes: true, ..defaults };
            ReadRequest::Search { request, offset: 0, group_limit }
        };
        let group_limit = GroupLimit { attributes: vec!["group".to_owned()], max_row_count: 4 };
        requests.extend([
            vec![create_search(Strategy::LookAhead, None)],
            vec![create_search(Strategy::Exhaustive, None)],
            vec![create_search(Strategy::LookAhead, Some(group_limit))],
            vec![create_search(Strategy::LookAhead, None), ReadRequest::Count(filter.clone())],
        ]);
    }
    for sort_keys in [Vec::new(), vec![SortKey { attribute: "group".to_owned(), is_descending: false }]] {
        let (filter, defaults) = (filter.clone(), LookupRequest::default());
        let lookup = LookupRequest { filter, sort_keys, limit: 200, include_attributes: true, ..defaults };
        requests.push(vec![ReadRequest::Lookup(lookup)]);
    }
    requests
}

async fn send_requests(simulation: &Simulation) -> Vec<ReadResult> {
    let send_request = |reads: Vec<_>| {
        simulation
            .call_node(READER, async move |node| node.read_batch(NAME, &reads, &ReadQuota::default()).await)
    };
    let outcomes = join_all(create_requests().into_iter().map(send_request)).await;
    outcomes.into_iter().flat_map(|outcome| outcome.unwrap().results).collect()
}

/// Compares the first answers after `change`, whose confirmation of the head is delayed by `delay`, with their
/// repetitions. Returns the ids of the last three hits of each search.
async fn check_first_answers(simulation: &Simulation, delay: Duration, change: &str) -> BTreeSet<u64> {
    let get_repetition_count = || simulation.get_event_count("search that began on other content");
    let initial_count = get_repetition_count();
    simulation.set_store_faults(StoreFaults {
        failing_requests: Some((|_, _, key| key == format_head_key(NAME), delay)),
        ..StoreFaults::default()
    });
    let end_delay = async {
        sleep(delay).await;
        simulation.set_store_faults(StoreFaults::default());
    };
    let (first_results, ()) = futures::join!(send_requests(simulation), end_delay);
    assert!(get_repetition_count() > initial_count, "the node already held the version of the {change}");
    let mut ids = BTreeSet::new();
    for (actual, expected) in first_results.into_iter().zip(send_requests(simulation).await) {
        assert_eq!(actual, expected, "after the {change}");
        let ReadResult::Hits(hits) = actual else { continue };
        for hit in hits.iter().rev().take(3) {
            let RowId::Integer(id) = hit.id else { unreachable!("all ids are integers") };
            ids.insert(id);
        }
    }
    ids
}

/// Indexes the rows, and keeps all later writes in the log.
fn run_with_index(scenario: impl AsyncFn(&Simulation, Duration) + Sync) {
    let mut topology = Topology::default();
    (topology.indexer.max_run_row_count, topology.indexer.min_segment_row_count) = (5000, 500);
    topology.limits.max_exact_bytes = 0;
    run_scenario(topology, async |simulation| {
        simulation.write(0, NAME, SHAPE, simulation.generate_upserts(SHAPE, 0..3000)).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        // The owners then confirm the rows that were read without being candidates.
        simulation.write(0, NAME, SHAPE, Write::from_deletes([0])).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        // The work on the outdated version has finished, or its reads are in flight.
        for delay in [Duration::from_millis(600), Duration::ZERO] {
            scenario(&simulation, delay).await;
        }
    });
}

#[test]
fn first_answers_after_each_kind_of_write_equal_their_repetitions() {
    run_with_index(async |simulation, delay| {
        let check_write = async |change, write| {
            simulation.write(0, NAME, SHAPE, write).await.unwrap();
            check_first_answers(simulation, delay, change).await
        };
        let ids = check_write("insert", simulation.generate_upserts(SHAPE, 3000..3200)).await;
        for (change, group) in [("excluding patch", HIDDEN_GROUP), ("including patch", HIDDEN_GROUP + 1)] {
            let patches = ids.iter().map(|&id| (id, Patch { group: Some(group), serial: None })).collect();
            check_write(change, Write { patches, ..Write::default() }).await;
        }
        let ids = check_write("overwrite", simulation.generate_upserts(SHAPE, ids)).await;
        let ids = check_write("delete", Write::from_deletes(ids)).await;
        check_write("bulk delete", Write::from_deletes(ids.into_iter().chain(5000..5300))).await;
    });
}

#[test]
fn first_answers_after_a_restore_equal_their_repetitions() {
    run_with_index(async |simulation, delay| {
        simulation.write(0, NAME, SHAPE, simulation.generate_upserts(SHAPE, 3000..3010)).await.unwrap();
        let ids = check_first_answers(simulation, delay, "insert").await;
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        simulation
            .write(0, NAME, SHAPE, Write::from_deletes(ids.into_iter().chain(5000..5300)))
            .await
            .unwrap();
        check_first_answers(simulation, delay, "bulk delete").await;
        simulation.restore_snapshot(0, NAME, "hold").await.unwrap();
        check_first_answers(simulation, delay, "restore").await;
        simulation.release_snapshot(0, NAME, "hold").await.unwrap();
    });
}
