//! The descent through the graph over the runs, against one that measures every run.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use futures::executor::block_on;
use pagevec_index::build::LayoutOptions;
use pagevec_index::{
    Attributes, Basis, DEFAULT_EFFORT, GraphNode, IndexView, MemoryIndex, Metric, RowBatch, RunOptions,
    RunTop, Search, SearchParameters, trace_descent, update_run_graph, write_run,
};

use crate::model::{create_request, draw_uniform, get_integer_id};

const DIMENSION: usize = 6;
const RUN_COUNT: usize = 6_000;

static TOPS: LazyLock<Vec<Arc<RunTop>>> =
    LazyLock::new(|| (0..RUN_COUNT as u64).map(|id| create_top(id, &draw_point(id), None)).collect());
static GRAPH: LazyLock<Vec<GraphNode>> = LazyLock::new(|| update_graph(&[], &TOPS));

fn draw_point(seed: u64) -> Vec<f32> {
    draw_uniform(seed, 1, DIMENSION, 0.0, 1.0)
}

fn create_batch(first_id: u64, vectors: Vec<f32>) -> RowBatch {
    let ids: Vec<_> = (first_id..).take(vectors.len() / DIMENSION).map(Into::into).collect();
    RowBatch { dimension: DIMENSION, attributes: vec![Attributes::default(); ids.len()], ids, vectors }
}

/// Returns the top of a run with the one row `vector`.
fn create_top(id: u64, vector: &[f32], basis: Option<&Arc<Basis>>) -> Arc<RunTop> {
    let layout = LayoutOptions { copy_count: 0, ..Default::default() };
    let options = RunOptions { basis: basis.cloned(), layout, ..Default::default() };
    let parts = std::sync::Mutex::new(std::collections::BTreeMap::new());
    let store_part = |part, bytes| _ = parts.lock().unwrap().insert(part, bytes::Bytes::from(bytes));
    let rows = create_batch(id, vector.to_vec());
    let page = write_run(u128::from(id) + 1, &rows, Metric::EuclideanSquared, &options, &store_part).top;
    let bytes = parts.lock().unwrap()[&page.part].slice(page.offset as usize..page.get_end() as usize);
    let mut top = RunTop::decode(&page, bytes).unwrap();
    basis.inspect(|&basis| top.set_basis(basis.clone()).unwrap());
    Arc::new(top)
}

fn update_graph(graph: &[GraphNode], tops: &[Arc<RunTop>]) -> Vec<GraphNode> {
    update_run_graph(graph, &tops.iter().map(Arc::as_ref).collect::<Vec<_>>())
}

fn create_view(tops: &[Arc<RunTop>], graph: &[GraphNode]) -> Arc<IndexView> {
    let paths: Vec<u16> = (0..tops.len() as u16).collect();
    let runs = tops.iter().cloned().zip(paths.chunks(1)).collect();
    IndexView::new(Metric::EuclideanSquared, DIMENSION, runs).with_graph(&graph.to_vec().into(), []).into()
}

/// Asserts that `graph` leads to the same segments as measuring all `tops`. Returns the mean number of measured runs.
fn check_navigation(tops: &[Arc<RunTop>], graph: &[GraphNode]) -> usize {
    const QUERY_COUNT: usize = 50;
    let views = [create_view(tops, &[]), create_view(tops, graph)];
    let (mut missed_count, mut measured_count) = (0, 0);
    for query in draw_uniform(u64::MAX, QUERY_COUNT, DIMENSION, 0.0, 1.0).chunks(DIMENSION) {
        let [expected, actual] = views.each_ref().map(|view| trace_descent(view, query, &[32, 100]).unwrap());
        assert_eq!(expected.1, tops.len());
        missed_count += expected.0.iter().filter(|key| !actual.0.contains(key)).count();
        measured_count += actual.1;
    }
    assert!(missed_count <= 5, "{missed_count} of {} segments are missed", 100 * QUERY_COUNT);
    measured_count / QUERY_COUNT
}

#[test]
fn six_times_the_runs_take_less_than_twice_the_distances() {
    let small_count = check_navigation(&TOPS[..1_000], &update_graph(&[], &TOPS[..1_000]));
    let large_count = check_navigation(&TOPS, &GRAPH);
    assert!(
        small_count < 1_000 && large_count < 2 * small_count,
        "{small_count} and {large_count} distances"
    );
}

#[test]
fn the_graph_stays_navigable_while_all_runs_move_to_another_basis() {
    let sample = draw_uniform(0, 1_000, DIMENSION, 3.0, 1.0);
    let basis = Arc::new(Basis::train(&sample, DIMENSION, Metric::EuclideanSquared));
    let (mut tops, mut graph, initial_count) = (TOPS.clone(), GRAPH.clone(), check_navigation(&TOPS, &GRAPH));
    for first_id in (RUN_COUNT as u64..2 * RUN_COUNT as u64).step_by(500) {
        tops.drain(..500);
        tops.extend((first_id..first_id + 500).map(|id| create_top(id, &draw_point(id), Some(&basis))));
        graph = update_graph(&graph, &tops);
        assert_eq!(graph.len(), RUN_COUNT);
        let count = check_navigation(&tops, &graph);
        assert!(count < initial_count * 5 / 4, "{count} distances, initially {initial_count}");
    }
}

#[test]
fn the_graph_stays_navigable_after_most_runs_are_removed_at_once() {
    let tops: Vec<_> = TOPS.iter().step_by(10).cloned().collect();
    assert!(check_navigation(&tops, &update_graph(&GRAPH, &tops)) < tops.len());
    assert_eq!(update_graph(&GRAPH, &[]), []);
}

#[test]
fn replacing_one_run_changes_only_nearby_nodes() {
    let tops = [&TOPS[1..], &[create_top(1 << 20, &draw_point(1 << 20), None)]].concat();
    let graph = update_graph(&GRAPH, &tops);
    let changed_count = graph.iter().zip(&*GRAPH).filter(|(new, old)| !Arc::ptr_eq(&new.1, &old.1)).count();
    assert!((1..100).contains(&changed_count), "{changed_count} nodes have changed");
}

#[test]
fn distant_clusters_of_runs_are_found() {
    for (seed, cluster_size) in [(7, 2), (8, 1), (9, 5), (10, 20)] {
        let points = draw_uniform(seed, 40, DIMENSION, 0.0, 30.0);
        let clusters = (1 << 20..).zip(points.chunks(DIMENSION).flat_map(|point| vec![point; cluster_size]));
        let mut tops: Vec<_> = clusters.map(|(id, point)| create_top(id, point, None)).collect();
        tops.extend(TOPS.iter().cloned());
        for (order, base_graph) in [("first", &[][..]), ("last", &GRAPH)] {
            let view = create_view(&tops, &update_graph(base_graph, &tops));
            let is_missed = |&(cluster, point): &(usize, &[f32])| {
                trace_descent(&view, point, &[1]).unwrap().0[0].0 as usize / cluster_size != cluster
            };
            let missed_count = points.chunks(DIMENSION).enumerate().filter(is_missed).count();
            assert_eq!(missed_count, 0, "clusters of {cluster_size} runs, inserted {order}");
        }
    }
}

#[test]
fn a_resumed_descent_reaches_each_segment_once_whatever_the_graph() {
    let tops = &TOPS[..700];
    let replace_layers =
        |layers: &[Vec<u32>]| GRAPH[..700].iter().map(|node| (node.0, layers.into())).collect();
    for graph in [
        update_graph(&[], tops),
        update_graph(&[], &TOPS[300..1_500]),
        replace_layers(&[vec![]]),
        replace_layers(&[vec![0, 0, u32::MAX], vec![701]]),
    ] {
        let (segments, _) =
            trace_descent(&create_view(tops, &graph), &draw_point(1), &[1, 50, 300, 700]).unwrap();
        assert_eq!((segments.len(), BTreeSet::from_iter(&segments).len()), (700, 700));
        let nodes = update_graph(&graph, &TOPS[1..702]);
        assert_eq!(nodes.iter().filter(|(_, layers)| !layers.is_empty()).count(), 701);
    }
}

#[test]
fn a_descent_does_not_depend_on_the_views_that_were_loaded_before() {
    let sample = draw_uniform(0, 1_000, DIMENSION, 3.0, 1.0);
    let basis = Arc::new(Basis::train(&sample, DIMENSION, Metric::EuclideanSquared));
    let tops = [&TOPS[..999], &[create_top(1 << 20, &draw_point(1 << 20), Some(&basis))]].concat();
    let graph = Arc::new(update_graph(&[], &tops));
    let views = [&tops[..], &tops[..500], &tops[500..]].map(|tops| create_view(tops, &graph));
    let trace_view = |view: &Arc<IndexView>| trace_descent(view, &draw_point(1 << 20), &[32]).unwrap();
    for view in &views {
        for known_view in &views {
            assert_eq!(
                trace_view(&IndexView::clone(view).with_graph(&graph, [&**known_view]).into()),
                trace_view(view)
            );
        }
    }
}

#[test]
fn identical_runs_have_few_edges() {
    let tops: Vec<_> = (0..500).map(|id| create_top(id, &[0.5; DIMENSION], None)).collect();
    let graph = update_graph(&[], &tops);
    assert!(graph.iter().all(|(_, layers)| layers[0].len() < 32));
    assert_eq!(trace_descent(&create_view(&tops, &graph), &draw_point(1), &[500]).unwrap().0.len(), 500);
}

#[test]
fn a_search_finds_rows_of_base_runs_small_runs_and_the_root() {
    let (mut index, mut vectors) = (MemoryIndex::new(Metric::EuclideanSquared, DIMENSION), Vec::new());
    let mut add_run = |rows: Vec<f32>, region: &[u16]| {
        let batch = create_batch((vectors.len() / DIMENSION) as u64, rows);
        index.add_run(&batch, region, &RunOptions::default()).unwrap();
        vectors.extend(batch.vectors);
    };
    for (row_count, region) in
        [20, 2].into_iter().flat_map(|count| (0..400).map(move |region| (count, region)))
    {
        let offsets = draw_uniform(1_000 * row_count + region, row_count as usize, DIMENSION, 0.0, 0.15);
        let rows = offsets
            .iter()
            .zip(draw_point(region).iter().cycle())
            .map(|(offset, center)| center + offset)
            .collect();
        add_run(rows, &[region as u16 / 20, region as u16 % 20]);
    }
    add_run(draw_uniform(1 << 20, 100, DIMENSION, 0.0, 1.0), &[]);
    for (id, vector) in (0..).zip(vectors.chunks(DIMENSION)).step_by(23) {
        let hits = index.search(create_request(vector, 1), DEFAULT_EFFORT).unwrap().hits;
        assert_eq!(get_integer_id(&hits[0].id), id);
    }
}

/// Each query lies between a topic of 250 runs and, mostly, one of two.
#[test]
fn a_query_between_topics_finds_the_same_rows_with_and_without_the_graph() {
    const TOPIC_COUNT: u64 = 500;
    const LARGE_TOPIC_COUNT: u64 = 4;
    const DIMENSION: usize = 64;
    fn draw_vectors(seed: u64, count: usize, topics: &[u64]) -> Vec<f32> {
        let mut vectors = draw_uniform(1 << 20 | seed, count, DIMENSION, 0.0, 0.1);
        let centers = topics.iter().map(|&topic| draw_uniform(topic, 1, DIMENSION, 0.0, 1.0));
        for offsets in centers.chain([draw_uniform(TOPIC_COUNT + seed, 1, DIMENSION, 0.0, 0.1)]) {
            vectors.iter_mut().zip(offsets.iter().cycle()).for_each(|(value, offset)| *value += offset);
        }
        vectors
    }
    static INDEX: LazyLock<MemoryIndex> = LazyLock::new(|| {
        let mut index = MemoryIndex::new(Metric::EuclideanSquared, DIMENSION);
        let layout = LayoutOptions { copy_count: 0, ..Default::default() };
        let options = RunOptions { layout, ..Default::default() };
        for run in 0..2_000 {
            let topic = run % if run < 1_000 { LARGE_TOPIC_COUNT } else { TOPIC_COUNT };
            let mut rows = RowBatch::new(DIMENSION);
            for (id, vector) in (16 * run..).zip(draw_vectors(run, 16, &[topic]).chunks(DIMENSION)) {
                rows.push(id.into(), vector, Attributes::default());
            }
            index.stage_run(&rows, &[run as u16], &options).unwrap();
        }
        index.publish_runs();
        index
    });
    let flat_view = Arc::new(IndexView::clone(INDEX.get_view()).with_graph(&Arc::default(), []));
    let count_misses = |seed: u64| {
        let request =
            create_request(&draw_vectors(seed, 1, &[seed % LARGE_TOPIC_COUNT, seed % TOPIC_COUNT]), 10);
        let mut parameters = SearchParameters::new(&request, DEFAULT_EFFORT);
        // A run of 16 rows stands for one of 131,072. Otherwise the router would expand most runs anyway.
        parameters.min_group_density *= 8_192.0;
        let [expected, actual] = [&flat_view, INDEX.get_view()].map(|view| {
            let mut search = Search::with_parameters(view.clone(), request.clone(), parameters);
            block_on(search.run(INDEX.get_log(), &*INDEX)).unwrap().hits
        });
        actual.iter().filter(|hit| hit.distance > expected[9].distance).count()
    };
    assert_eq!((10_000..10_100).map(count_misses).sum::<usize>(), 0);
}
