//! A query that begins on an outdated version gives the answer of a node that holds the current one.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use pagevec_catalog::format_head_key;
use pagevec_index::{Filter, Operator, RowId, SearchRequest, Strategy};
use pagevec_node::{
    GroupLimit, LookupRequest, MemoryClass, MemoryPoolConfig, ReadQuota, ReadRequest, ReadResult, SortKey,
};
use pagevec_simulation::{Patch, Random, StoreFaults, Topology, run_scenario};
use tokio::time::sleep;

use crate::*;

const SHAPE: Shape = Shape { dimension: 32, metric: Metric::EuclideanSquared };
/// The work on the outdated version finishes within this time.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(600);
const READER: usize = 1;
/// The filter of all queries excludes this group.
const HIDDEN_GROUP: u64 = 0;

/// The reads of one request.
type Request = Vec<ReadRequest>;

fn create_filter() -> Option<Filter> {
    Some(Filter::compare("group", Operator::NotEq, HIDDEN_GROUP as i64))
}

fn create_search(seed: u64, strategy: Strategy, group_limit: Option<GroupLimit>) -> ReadRequest {
    let (random, defaults) = (Random::new(seed), SearchRequest::default());
    let vector = (0..SHAPE.dimension).map(|_| random.draw_integer(0..=12) as f32 - 6.0).collect();
    let request =
        SearchRequest { vector, filter: create_filter(), strategy, include_attributes: true, ..defaults };
    ReadRequest::Search { request, offset: 0, group_limit }
}

/// Returns approximate searches, each alone and in a multi-query.
fn create_searches(vector_count: u64) -> Vec<Request> {
    let searches = (0..vector_count).map(|seed| create_search(seed, Strategy::LookAhead, None));
    searches
        .flat_map(|search| [vec![search.clone()], vec![search, ReadRequest::Count(create_filter())]])
        .collect()
}

fn create_all_query_forms() -> Vec<Request> {
    let mut requests = create_searches(3);
    for seed in 0..3 {
        let group_limit = GroupLimit { attributes: vec!["group".to_owned()], max_row_count: 4 };
        requests.push(vec![create_search(seed, Strategy::LookAhead, Some(group_limit))]);
        requests.push(vec![create_search(seed, Strategy::Exhaustive, None)]);
    }
    for sort_keys in [Vec::new(), vec![SortKey { attribute: "group".to_owned(), is_descending: false }]] {
        let (filter, defaults) = (create_filter(), LookupRequest::default());
        let lookup = LookupRequest { filter, sort_keys, limit: 200, include_attributes: true, ..defaults };
        requests.push(vec![ReadRequest::Lookup(lookup)]);
    }
    requests
}

/// Returns the ids of the hits at the positions `ranks` of each search.
fn list_hit_ids(results: &[ReadResult], ranks: Range<usize>) -> BTreeSet<u64> {
    let mut ids = BTreeSet::new();
    for result in results {
        let ReadResult::Hits(hits) = result else { continue };
        for hit in &hits[ranks.clone()] {
            let RowId::Integer(id) = hit.id else { unreachable!("all ids are integers") };
            ids.insert(id);
        }
    }
    ids
}

fn create_patch(ids: &BTreeSet<u64>, group: u64) -> Write {
    let patches = ids.iter().map(|&id| (id, Patch { group: Some(group), serial: None })).collect();
    Write { patches, ..Write::default() }
}

/// The absent ids make the delete large enough for the owners of segments to apply it.
fn create_bulk_delete(results: &[ReadResult]) -> Write {
    Write::from_deletes(list_hit_ids(results, 5..10).into_iter().chain(5000..5300))
}

async fn send_requests(simulation: &Simulation, requests: &[Request]) -> Vec<ReadResult> {
    let send_request = |reads: Vec<_>| {
        simulation
            .call_node(READER, async move |node| node.read_batch(&SCOPE, &reads, &ReadQuota::default()).await)
    };
    let outcomes = join_all(requests.iter().cloned().map(send_request)).await;
    outcomes.into_iter().flat_map(|outcome| outcome.unwrap().results).collect()
}

/// Runs `queries`, whose reads of the head fail until `delay` has passed.
async fn delay_confirmation<T>(
    simulation: &Simulation,
    delay: Duration,
    queries: impl Future<Output = T>,
) -> T {
    simulation.set_store_faults(StoreFaults {
        failing_requests: Some((|_, _, key| key == format_head_key(NAME), delay)),
        ..StoreFaults::default()
    });
    let end_delay = async {
        sleep(delay).await;
        simulation.set_store_faults(StoreFaults::default());
    };
    futures::join!(queries, end_delay).0
}

/// Returns the first answers after `change`, and compares them with their repetitions.
async fn check_first_answers(
    simulation: &Simulation,
    requests: &[Request],
    delay: Duration,
    change: &str,
) -> Vec<ReadResult> {
    let get_repetition_count = || simulation.get_event_count("search that began on other content");
    let initial_count = get_repetition_count();
    let results = delay_confirmation(simulation, delay, send_requests(simulation, requests)).await;
    assert!(get_repetition_count() > initial_count, "the node already held the version of the {change}");
    for (actual, expected) in results.iter().zip(send_requests(simulation, requests).await) {
        assert_eq!(*actual, expected, "after the {change}");
    }
    results
}

fn create_write_check(
    simulation: &Simulation,
    requests: Vec<Request>,
    delay: Duration,
) -> impl AsyncFn(&str, Write) -> Vec<ReadResult> {
    async move |change, write| {
        simulation.write(0, NAME, SHAPE, write).await.unwrap();
        check_first_answers(simulation, &requests, delay, change).await
    }
}

/// Indexes the rows, and keeps all later writes in the log.
fn run_with_index(has_deletes: bool, scenario: impl AsyncFn(&Simulation) + Sync) {
    let mut topology = Topology::default();
    (topology.indexer.max_run_row_count, topology.indexer.min_segment_row_count) = (5000, 500);
    topology.limits.max_exact_bytes = 0;
    run_scenario(topology, async |simulation| {
        simulation.write(0, NAME, SHAPE, simulation.generate_upserts(SHAPE, 0..3000)).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        if has_deletes {
            // The owners then confirm the rows that were read without being candidates.
            simulation.write(0, NAME, SHAPE, Write::from_deletes([0])).await.unwrap();
            simulation.wait_until_settled(NAME).await;
        }
        INDEXERS.for_each(|index| simulation.kill_node(index));
        scenario(&simulation).await;
    });
}

#[test]
fn first_answers_after_each_kind_of_write_equal_their_repetitions() {
    run_with_index(true, async |simulation| {
        // Without a delay, the reads of the outdated version are still in flight.
        for delay in [CONFIRMATION_DELAY, Duration::ZERO] {
            let check_write = create_write_check(simulation, create_all_query_forms(), delay);
            let results = check_write("insert", simulation.generate_upserts(SHAPE, 3000..3200)).await;
            let ids = list_hit_ids(&results, 7..10);
            check_write("excluding patch", create_patch(&ids, HIDDEN_GROUP)).await;
            check_write("including patch", create_patch(&ids, HIDDEN_GROUP + 1)).await;
            let results = check_write("overwrite", simulation.generate_upserts(SHAPE, ids)).await;
            let results = check_write("delete", Write::from_deletes(list_hit_ids(&results, 7..10))).await;
            check_write("bulk delete", create_bulk_delete(&results)).await;
        }
    });
}

#[test]
fn searches_repeat_no_scan_after_an_insert() {
    run_with_index(false, async |simulation| {
        for search_count in [1, 4] {
            let searches = (0..search_count).map(|seed| create_search(seed, Strategy::LookAhead, None));
            let requests = [searches.collect()];
            let count_scans = async || {
                let initial_count = simulation.get_event_count("approximate search");
                delay_confirmation(simulation, CONFIRMATION_DELAY, send_requests(simulation, &requests))
                    .await;
                simulation.get_event_count("approximate search") - initial_count
            };
            assert!(count_scans().await >= search_count);
            let insert = simulation.generate_upserts(SHAPE, [3000 + search_count]);
            simulation.write(0, NAME, SHAPE, insert).await.unwrap();
            assert_eq!(count_scans().await, count_scans().await);
        }
    });
}

/// A patch of a hit that was no candidate leaves the read plan unchanged.
#[test]
fn first_answers_after_a_patch_of_one_hit_equal_their_repetitions() {
    run_with_index(false, async |simulation| {
        let check_write = create_write_check(simulation, create_searches(24), CONFIRMATION_DELAY);
        let results = check_write("insert", simulation.generate_upserts(SHAPE, [3000])).await;
        for rank in 0..10 {
            let ids = list_hit_ids(&results, rank..rank + 1);
            check_write("excluding patch", create_patch(&ids, HIDDEN_GROUP)).await;
            check_write("including patch", create_patch(&ids, HIDDEN_GROUP + 1)).await;
        }
    });
}

#[test]
fn first_answers_after_a_restore_equal_their_repetitions() {
    run_with_index(true, async |simulation| {
        let check_write = create_write_check(simulation, create_searches(48), CONFIRMATION_DELAY);
        let results = check_write("insert", simulation.generate_upserts(SHAPE, [3000])).await;
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        check_write("bulk delete", create_bulk_delete(&results)).await;
        simulation.restore_snapshot(0, NAME, "hold").await.unwrap();
        check_first_answers(simulation, &create_searches(48), CONFIRMATION_DELAY, "restore").await;
    });
}

#[test]
fn result_that_fits_is_not_refused_for_the_records_of_an_outdated_version() {
    let (mut topology, shape) = (Topology::default(), Shape { dimension: 1024, ..SHAPE });
    topology.segments.memory_pool = MemoryPoolConfig { min_bytes: 4 << 20, max_bytes: 4 << 20 };
    run_scenario(topology, async |simulation| {
        INDEXERS.for_each(|index| simulation.kill_node(index));
        for _ in 0..2 {
            // The records and the rows take about two thirds of the largest reservation.
            for ids in [0..125, 125..250] {
                simulation.write(0, NAME, shape, simulation.generate_upserts(shape, ids)).await.unwrap();
            }
            let lookup = simulation.call_node(READER, async |node| {
                let request = LookupRequest { limit: 250, include_vector: true, ..LookupRequest::default() };
                let quota = ReadQuota::new(node.get_memory_pool().create_reservation(MemoryClass::Result));
                node.read_batch(&SCOPE, &[ReadRequest::Lookup(request)], &quota).await
            });
            delay_confirmation(&simulation, CONFIRMATION_DELAY, lookup).await.unwrap();
        }
    });
}
