//! Freshness, completeness and reproducibility of answers.

mod announced_swaps;
mod restored_cursors;
mod speculation;
mod version_loads;

use std::time::Duration;

use pagevec_index::{Filter, Operator, RowId, SearchRequest, Strategy, Value};
use pagevec_node::{MemoryClass, QueryOutcome};
use pagevec_simulation::{Query, StoreFaults, Topology, run_scenario};
use tokio::time::{Instant, sleep};

use super::*;

/// Runs of up to 5,000 rows, and a default search that is approximate at any size.
fn create_large_topology() -> Topology {
    let mut topology = Topology::default();
    (topology.indexer.max_run_row_count, topology.indexer.min_segment_row_count) = (5000, 500);
    topology.limits.max_exact_bytes = 0;
    topology.indexer.max_probe_count = 64;
    topology
}

/// Sends `query` with the default strategy, and panics unless its search is approximate.
async fn query_approximately(simulation: &Simulation, index: usize, query: Query) -> QueryOutcome {
    let initial_count = simulation.get_event_count("approximate search");
    let outcome =
        simulation.query(index, NAME, Query { strategy: Strategy::LookAhead, ..query }).await.unwrap();
    assert!(simulation.get_event_count("approximate search") > initial_count, "{query:?} was exhaustive");
    outcome
}

/// Returns the recall@10 of the default search over the five query vectors.
async fn measure_recall(simulation: &Simulation, group: Option<u64>) -> f64 {
    let (mut found_count, mut expected_count) = (0, 0);
    for vector_index in 0..5 {
        let exact = Query { vector_index, group, ..Query::exact(10) };
        let expected = simulation.query(0, NAME, exact.clone()).await.unwrap().hits;
        let hits = query_approximately(simulation, 1, exact).await.hits;
        found_count += hits.iter().filter(|hit| hit.distance <= expected.last().unwrap().distance).count();
        expected_count += expected.len();
    }
    found_count as f64 / expected_count as f64
}

/// SlateDB RFC 32: a lagging reader took a stale state for the current one.
#[test]
fn node_that_cannot_confirm_its_version_refuses_queries() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        let reader = choose_other_query_node(committer);
        simulation.assert_readable(NAME).await;
        simulation.isolate_node(reader);
        simulation
            .set_store_faults(StoreFaults { disconnected_node: Some(reader), ..StoreFaults::default() });
        simulation.write(committer, NAME, SHAPE, Write::from_deletes([0])).await.unwrap();
        simulation.count_rows(reader, NAME, None).await.unwrap_err();
        simulation.query(reader, NAME, Query::exact(10)).await.unwrap_err();
        simulation.set_store_faults(StoreFaults::default());
        assert_eq!(simulation.count_rows(reader, NAME, None).await, Ok(0));
    });
}

/// LanceDB 3626: a re-created table was served from its predecessor's cache.
#[test]
fn recreated_namespace_shows_nothing_of_its_predecessor() {
    run_scenario(Topology { block_cache_bytes: 1 << 20, ..Topology::default() }, async |simulation| {
        for shape in [SHAPE, SHAPE, Shape { dimension: 7, metric: Metric::Cosine }] {
            simulation.write(0, NAME, shape, simulation.generate_upserts(shape, 0..30)).await.unwrap();
            simulation.assert_readable(NAME).await;
            simulation.wait_until_settled(NAME).await;
            simulation.assert_readable(NAME).await;
            simulation.delete_namespace(0, NAME).await.unwrap();
        }
    });
}

/// Milvus 38947: old copies of an id survived, and count and search disagreed.
#[test]
fn repeatedly_overwritten_id_exists_once() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..150).await;
        for _ in 0..15 {
            upsert_rows(&simulation, 0, 7..8).await;
            simulation.assert_readable(NAME).await;
        }
        assert_eq!(simulation.count_rows(0, NAME, None).await, Ok(150));
    });
}

/// Milvus 20841: answers were empty while a node recovered.
#[test]
fn answers_are_complete_while_nodes_are_replaced() {
    run_scenario(Topology { replica_count: 1, ..Topology::default() }, async |simulation| {
        index_rows(&simulation, 0, 0..150).await;
        for index in QUERY_NODES {
            simulation.restart_node(index);
            for _ in 0..10 {
                simulation.query(choose_other_query_node(index), NAME, Query::exact(150)).await.unwrap();
            }
            simulation.wait_until_ready().await;
        }
    });
}

/// Qdrant 3834: ties changed their order between requests.
#[test]
fn ties_have_one_order_on_every_node_warm_or_cold() {
    run_scenario(create_large_topology(), async |simulation| {
        index_rows(&simulation, 0, 0..2000).await;
        let version = simulation.get_head(NAME).version;
        for _ in 0..2 {
            for index in simulation.list_nodes() {
                assert_eq!(query_approximately(&simulation, index, Query::exact(50)).await.version, version);
            }
            restart_all_nodes(&simulation).await;
        }
    });
}

#[test]
fn only_large_filters_and_large_results_use_the_heavy_pool() {
    run_scenario(create_large_topology(), async |simulation| {
        index_rows(&simulation, 0, 0..2000).await;
        let get_heavy_count = || simulation.get_event_count("computation on the heavy pool");
        for (top_k, condition_count, is_heavy) in
            [(10, 3_u64, false), (101, 3, false), (10, 90, true), (700, 3, true)]
        {
            let conditions =
                (0..condition_count).map(|id| Filter::compare("id", Operator::Gte, RowId::Integer(id)));
            let filter = Some(Filter::And(conditions.collect()));
            let request = SearchRequest {
                vector: vec![1.0; SHAPE.dimension],
                top_k,
                filter,
                ..SearchRequest::default()
            };
            let initial_count = get_heavy_count();
            let outcome = simulation.call_node(0, async move |node| node.query(&SCOPE, request).await).await;
            assert_eq!(outcome.unwrap().hits.len(), top_k);
            assert_eq!(
                get_heavy_count() > initial_count,
                is_heavy,
                "top_k {top_k}, {condition_count} conditions"
            );
        }
    });
}

#[test]
fn each_read_and_subquery_of_a_search_with_a_long_list_uses_the_heavy_pool() {
    run_scenario(create_large_topology(), async |simulation| {
        index_rows(&simulation, 0, 0..2000).await;
        let groups = Value::Array((1..=65_536).rev().map(Value::Int).collect());
        let filter = Some(Filter::compare("group", Operator::In, groups));
        let request =
            SearchRequest { vector: vec![1.0; SHAPE.dimension], filter, ..SearchRequest::default() };
        let get_counts = || {
            ["computation on the heavy pool", "subquery execution"]
                .map(|event| simulation.get_event_count(event))
        };
        let initial_counts = get_counts();
        let outcome =
            simulation.call_node(0, async move |node| node.query(&SCOPE, request).await).await.unwrap();
        let [heavy_count, subquery_count] = [0, 1].map(|index| get_counts()[index] - initial_counts[index]);
        assert_eq!(outcome.hits.len(), 10);
        assert_eq!(heavy_count, subquery_count + outcome.statistics.store_reads);
    });
}

/// Counts occupy the foreground pool, and each further job would wait for the whole queue again.
#[test]
fn log_scan_with_many_conditions_is_one_job_on_the_heavy_pool() {
    run_scenario(create_large_topology(), async |simulation| {
        INDEXERS.for_each(|index| simulation.kill_node(index));
        for first_id in (0..50).step_by(10) {
            upsert_rows(&simulation, 0, first_id..first_id + 10).await;
        }
        let conditions = (0..65).map(|id| Filter::compare("id", Operator::Gte, RowId::Integer(id)));
        let filter = Some(Filter::Or(conditions.collect()));
        let request =
            SearchRequest { vector: vec![1.0; SHAPE.dimension], filter, ..SearchRequest::default() };
        let get_heavy_count = || simulation.get_event_count("computation on the heavy pool");
        let initial_count = get_heavy_count();
        assert_eq!(simulation.count_rows(0, NAME, None).await, Ok(50));
        let outcome =
            simulation.call_node(0, async move |node| node.query(&SCOPE, request).await).await.unwrap();
        assert_eq!(outcome.hits.len(), 10);
        assert_eq!(get_heavy_count() - initial_count, 1 + outcome.statistics.store_reads);
    });
}

/// Milvus 1944: deleted rows occupied the slots of the result.
#[test]
fn recall_holds_after_the_nearest_thousand_rows_are_deleted() {
    run_scenario(create_large_topology(), async |simulation| {
        index_rows(&simulation, 0, 0..6000).await;
        let hits = simulation.query(0, NAME, Query::exact(1000)).await.unwrap().hits;
        let ids = hits.iter().filter_map(|hit| if let RowId::Integer(id) = hit.id { Some(id) } else { None });
        simulation.write(0, NAME, SHAPE, Write::from_deletes(ids)).await.unwrap();
        assert!(measure_recall(&simulation, None).await >= 0.95);
        simulation.wait_until_settled(NAME).await;
        assert!(measure_recall(&simulation, None).await >= 0.95);
    });
}

/// Qdrant 1788 and Milvus 44854: identical vectors trapped the graph, and rows became unreachable.
#[test]
fn duplicates_hide_no_other_row() {
    run_scenario(create_large_topology(), async |simulation| {
        let mut write = simulation.generate_upserts(SHAPE, 0..4000);
        write.upserts.values_mut().take(3000).for_each(|row| row.vector = [1.0; SHAPE.dimension].into());
        simulation.write(0, NAME, SHAPE, write).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert!(measure_recall(&simulation, None).await >= 0.95);
        query_approximately(&simulation, 0, Query::exact(4000)).await;
    });
}

/// OpenSearch k-NN 928: a selective filter returned too few rows.
#[test]
fn filters_keep_recall_from_one_row_to_half_of_the_rows() {
    run_scenario(create_large_topology(), async |simulation| {
        let mut write = simulation.generate_upserts(SHAPE, 0..4095);
        // Group g has 2^g rows.
        write.upserts.iter_mut().for_each(|(id, row)| row.group = (id + 1).ilog2().into());
        simulation.write(0, NAME, SHAPE, write).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        for group in 0..12 {
            assert!(measure_recall(&simulation, Some(group)).await >= 0.95, "group {group}");
        }
    });
}

/// Lance 6235: throttled workers retried without bound.
#[test]
fn throttling_gives_explicit_errors_and_bounded_retries() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        simulation.assert_readable(NAME).await;
        simulation.set_store_faults(StoreFaults { throttle_rate: 1.0, ..StoreFaults::default() });
        let count_copy_reads = create_request_counter(&simulation, |_, key| key.starts_with("head-copies/"));
        let count_other_requests =
            create_request_counter(&simulation, |_, key| !key.starts_with("head-copies/"));
        let error = simulation.query(0, NAME, Query::exact(10)).await.unwrap_err();
        assert_eq!(error.code, pagevec_node::ErrorCode::StoreThrottled);
        sleep(Duration::from_secs(10)).await;
        assert!(count_copy_reads() < 50 && count_other_requests() < 50);
        simulation.set_store_faults(StoreFaults::default());
        simulation.assert_readable(NAME).await;
    });
}

/// LanceDB 1088 and 1729: unindexed rows and cold opens took minutes.
#[test]
fn first_query_of_a_cold_cluster_takes_few_sequential_reads() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..500).await;
        simulation.list_nodes().for_each(|index| simulation.restart_node(index));
        // A request to a starting node is refused at once.
        let mut start = Instant::now();
        while simulation.query(0, NAME, Query::exact(10)).await.is_err() {
            sleep(Duration::from_millis(10)).await;
            start = Instant::now();
        }
        // A store request takes at most 80 ms.
        assert!(start.elapsed() < 10 * Duration::from_millis(80), "{:?}", start.elapsed());
    });
}

/// LanceDB 2468: memory grew with the data.
#[test]
fn page_cache_stays_within_its_budget() {
    const BUDGET_BYTES: u64 = 24 << 10;
    run_scenario(
        Topology { page_cache_bytes: BUDGET_BYTES, ..create_large_topology() },
        async |simulation| {
            index_rows(&simulation, 0, 0..4000).await;
            for index in QUERY_NODES {
                simulation.query(index, NAME, Query::exact(4000)).await.unwrap();
                let byte_count =
                    simulation.call_node(index, async |node| Ok(node.get_index_memory_bytes())).await;
                assert!(byte_count.clone().unwrap() <= BUDGET_BYTES, "{byte_count:?}");
            }
        },
    );
}

#[test]
fn namespaces_with_the_same_history_share_no_cached_state() {
    run_scenario(Topology::default(), async |simulation| {
        for (name, row_count) in [(NAME, 10), ("other", 45)] {
            simulation.write(0, name, SHAPE, simulation.generate_upserts(SHAPE, 0..row_count)).await.unwrap();
            simulation.wait_until_settled(name).await;
            simulation.assert_readable(name).await;
        }
        simulation.assert_readable(NAME).await;
    });
}

/// A node that resumed after a pause admitted 1,024 stale queries, and refused new ones for seconds.
#[test]
fn backlog_of_tasks_limits_admission_until_it_is_gone() {
    run_scenario(Topology::default(), async |simulation| {
        let count_admissions = |backlog_length: usize| {
            simulation.call_node(0, async move |node| {
                // Tasks from another thread enter the global queue, as those of accepted connections do.
                let runtime = tokio::runtime::Handle::current();
                let spawn_tasks = move || (0..backlog_length).for_each(|_| drop(runtime.spawn(async {})));
                std::thread::spawn(spawn_tasks).join().unwrap();
                let permits: Vec<_> = (0..500).flat_map(|_| node.admit_query(&SCOPE)).collect();
                Ok(permits.len())
            })
        };
        assert_eq!(count_admissions(0).await, Ok(500));
        // As in a pause, the node finishes no query.
        sleep(Duration::from_secs(1)).await;
        assert_eq!(count_admissions(4000).await, Ok(64 / simulation.list_nodes().len()));
        sleep(Duration::from_secs(2)).await;
        assert_eq!(count_admissions(0).await, Ok(500));
    });
}

#[test]
fn owners_apply_unindexed_deletes_whichever_version_they_hold() {
    run_scenario(create_large_topology(), async |simulation| {
        index_rows(&simulation, 0, 0..3_000).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        upsert_rows(&simulation, 0, 2_990..3_020).await;
        query_approximately(&simulation, 1, Query::exact(10)).await;
        assert_eq!(simulation.get_event_count("scan with a log mask"), 0);
        for ids in [0..2_700, 2_700..2_940, 2_940..3_015] {
            delete_rows(&simulation, ids).await;
            // The owners are behind the first coordinator, and hold the version of the last one.
            for index in QUERY_NODES {
                let initial_count = simulation.get_event_count("scan with a log mask");
                query_approximately(&simulation, index, Query::exact(10)).await;
                assert!(simulation.get_event_count("scan with a log mask") > initial_count);
            }
            assert!(measure_recall(&simulation, None).await >= 0.95);
        }
    });
}

#[test]
fn wait_for_memory_that_reaches_the_query_deadline_reports_the_overload() {
    run_scenario(Topology::default(), async |simulation| {
        let wait_for_memory = simulation.call_node(0, async |node| {
            let reserve_pool = || node.get_memory_pool().reserve_bytes(MemoryClass::Result, usize::MAX);
            let _reservation = reserve_pool().await?;
            let query = Box::pin(async {
                sleep(Duration::from_secs(8)).await;
                reserve_pool().await.map(drop)
            });
            node.run_with_query_deadline(query).await
        });
        let start = Instant::now();
        assert_eq!(wait_for_memory.await.unwrap_err().code, pagevec_node::ErrorCode::Overloaded);
        assert_eq!(start.elapsed().as_secs(), 10);
    });
}
