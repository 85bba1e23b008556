//! Measures the costs that grow with the number of runs: the top layers, their graph, and routing until the first task.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use pagevec_index::{
    DEFAULT_EFFORT, Extent, FormatError, GraphNode, IndexView, LogView, Metric, RunTop, ScanQuery, ScanReply,
    Search, SearchBackend, SearchRequest, SegmentTask, trace_descent,
};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::dataset::{Dataset, Query};
use crate::regions::{assign_rows, create_top, find_neighbors};
use crate::support::read_cpu_ns;
use crate::{Pages, RUN_FILE_PREFIX, TOP_K, list_files, read_basis, update_graph};

const QUERY_COUNT: u64 = 1_000;
const TIMING_ROUND_COUNT: usize = 5;
/// The segments that a default search at a billion rows asks the descent for, in its first stage and in its second.
const SEGMENT_COUNTS: [usize; 2] = [34, 128];
/// The runs are replaced in this many publications.
const REPLACEMENT_STEP_COUNT: usize = 50;
const TABLE_HEADER: &str = "| Runs | Upper layer | Queries | Runs measured | Coverage | Segments of the flat list: all, best 8 \
    | Routing, µs: median, range | Both descents, µs |\n|---|---|---|---|---|---|---|---|";

#[derive(clap::Args)]
pub struct Arguments {
    directory: PathBuf,
    #[arg(required = true)]
    run_counts: Vec<usize>,
    #[arg(long, default_value_t = 1)]
    runs_per_region: usize,
    /// The generated rows from which the centroids of a run are computed.
    #[arg(long, default_value_t = 100)]
    sample_rows_per_run: u64,
    /// Also measures the graph after every run has been replaced this many times, as compactions do.
    #[arg(long, default_value_t = 0)]
    replacement_count: usize,
    #[arg(long, default_value_t = 0)]
    first_query_index: u64,
}

/// The indexes of the run and of the segment of each row id.
type RowSegments = FxHashMap<u64, (u32, u32)>;

/// Ends a search at its first task.
struct FailingBackend;

impl SearchBackend for FailingBackend {
    type Error = FormatError;

    async fn scan(&self, _: Arc<ScanQuery>, _: Vec<SegmentTask>) -> Result<Vec<ScanReply>, FormatError> {
        Err(FormatError::new(&Extent::default(), "the study loads no segments"))
    }

    async fn read(&self, extents: Vec<Extent>) -> Result<Vec<Bytes>, FormatError> {
        Err(FormatError::new(&extents[0], "the study stores no records"))
    }
}

pub fn measure_routing(arguments: &Arguments) -> Result<()> {
    let paths = list_files(&arguments.directory, RUN_FILE_PREFIX);
    let read_top = |path| Ok(postcard::from_bytes::<Pages>(&fs::read(path)?)?.top);
    let pages: Vec<_> = paths.into_iter().map(read_top).collect::<Result<_>>()?;
    ensure!(!pages.is_empty(), "{} has no runs", arguments.directory.display());
    let basis = read_basis(&arguments.directory)?;
    let dataset = Dataset::generate(0);
    let Arguments { runs_per_region, sample_rows_per_run, replacement_count, first_query_index, .. } =
        *arguments;
    let mut queries: Vec<_> =
        (0..QUERY_COUNT).flat_map(|index| dataset.list_queries(first_query_index + index)).collect();
    queries.sort_by(|left, right| right.class.cmp(&left.class));
    find_neighbors(&dataset, &mut queries);
    let neighbor_ids: BTreeSet<u64> = queries.iter().flat_map(|query| &query.neighbor_ids).copied().collect();
    for &run_count in &arguments.run_counts {
        let ids: Vec<_> =
            (0..run_count as u64 * sample_rows_per_run).chain(neighbor_ids.iter().copied()).collect();
        let runs = assign_rows(&dataset, &ids, run_count.div_ceil(runs_per_region), runs_per_region);
        let run_count = runs.len();
        let create_run = |run: usize, generation: usize| {
            let run_id = (generation * run_count + run + 1) as u128;
            create_top(&dataset, &pages[run % pages.len()], &basis, run_id, &runs[run].1)
        };
        let create_view = |tops: &[Arc<RunTop>]| {
            let runs = tops.iter().cloned().zip(runs.iter().map(|(path, _)| &path[..])).collect();
            IndexView::new(Metric::Cosine, dataset.get_dimension(), runs)
        };
        let (mut tops, segment_ids): (Vec<_>, Vec<_>) =
            (0..run_count).into_par_iter().map(|run| create_run(run, 0)).collect::<Result<_>>()?;
        let segments = create_view(&tops).list_segments().collect::<Vec<_>>();
        let row_segments = segments.into_iter().zip(segment_ids.into_iter().flatten());
        let row_segments: RowSegments =
            row_segments.flat_map(|(key, ids)| ids.into_iter().map(move |id| (id, key))).collect();
        let top_bytes: usize = tops.iter().map(|top| top.get_memory_bytes()).sum();
        println!("\n{run_count} runs have {} MB of top layers.", top_bytes / 1_000_000);
        let mut graph = measure_update("Inserting all runs", &[], &tops)?;
        let smaller_graph = measure_update("Removing one run", &graph, &tops[..run_count - 1])?;
        measure_update("Inserting one run", &smaller_graph, &tops)?;
        compare_upper_layers(create_view(&tops), &graph, &queries, &row_segments)?;
        for step in 0..replacement_count * REPLACEMENT_STEP_COUNT {
            let replaced = tops
                .par_iter_mut()
                .enumerate()
                .skip(step % REPLACEMENT_STEP_COUNT)
                .step_by(REPLACEMENT_STEP_COUNT);
            replaced.try_for_each(|(run, top)| {
                create_run(run, 1 + step / REPLACEMENT_STEP_COUNT).map(|(new_top, _)| *top = new_top)
            })?;
            graph = update_graph(&graph, &tops);
        }
        if replacement_count > 0 {
            println!("\nAfter the replacements:");
            compare_upper_layers(create_view(&tops), &graph, &queries, &row_segments)?;
        }
    }
    Ok(())
}

fn measure_update(
    description: &str,
    base: &[GraphNode],
    tops: &[Arc<RunTop>],
) -> Result<Arc<Vec<GraphNode>>> {
    let start_ns = read_cpu_ns();
    let graph = update_graph(base, tops);
    let duration_ms = (read_cpu_ns() - start_ns) as f64 / 1e6;
    let degrees = graph.iter().filter_map(|(_, layers)| layers.first()).map(Vec::len);
    println!(
        "{description} takes {duration_ms:.1} ms and changes {} nodes. The graph has {} KB; mean degree {:.1}, maximum {}.",
        graph.iter().enumerate().filter(|&(index, node)| base.get(index) != Some(node)).count(),
        rmp_serde::to_vec(&graph)?.len() / 1_000,
        degrees.clone().sum::<usize>() as f64 / tops.len() as f64,
        degrees.max().unwrap_or(0),
    );
    Ok(graph)
}

/// Prints a table row for `flat_index` without and with `graph`, for each class of `queries`.
fn compare_upper_layers(
    flat_index: IndexView,
    graph: &Arc<Vec<GraphNode>>,
    queries: &[Query],
    row_segments: &RowSegments,
) -> Result<()> {
    let load_graph = |description: &str, known_view: Option<&IndexView>| {
        let (index, start_ns) = (flat_index.clone(), read_cpu_ns());
        let index = index.with_graph(graph, known_view);
        println!("Loading {description} graph takes {:.2} ms.", (read_cpu_ns() - start_ns) as f64 / 1e6);
        index
    };
    let graph_index = load_graph("an unchanged", Some(&load_graph("a changed", None)));
    let indexes = [flat_index, graph_index].map(Arc::new);
    println!("\n{TABLE_HEADER}");
    for queries in queries.chunk_by(|left, right| left.class == right.class) {
        let mut durations_us = [Vec::new(), Vec::new()];
        for queries in queries.chunks(queries.len() / TIMING_ROUND_COUNT) {
            for (index, durations_us) in indexes.iter().zip(&mut durations_us) {
                durations_us.push(measure_routing_us(index, queries)?);
            }
        }
        let trace_queries = |index: &Arc<IndexView>| -> Result<Vec<_>, _> {
            queries.iter().map(|query| trace_descent(index, &query.vector, &SEGMENT_COUNTS)).collect()
        };
        let expected_traces = trace_queries(&indexes[0])?;
        for ((name, index), mut durations_us) in ["Flat list", "Graph"].iter().zip(&indexes).zip(durations_us)
        {
            let start_ns = read_cpu_ns();
            let (traces, descent_ns) = (trace_queries(index)?, read_cpu_ns() - start_ns);
            let measure_overlap = |count: usize| {
                let matches = traces.iter().zip(&expected_traces).flat_map(|((actual, _), (expected, _))| {
                    expected.iter().take(count).map(|key| actual.contains(key))
                });
                matches.clone().filter(|&is_found| is_found).count() as f64 / matches.count() as f64
            };
            let covered_ids = traces.iter().zip(queries).flat_map(|((segments, _), query)| {
                query.neighbor_ids.iter().filter(|id| segments.contains(&row_segments[id]))
            });
            durations_us.sort_unstable();
            println!(
                "| {} | {name} | {} | {} | {:.4} | {:.4}, {:.4} | {}, {} to {} | {} |",
                index.get_runs().len(),
                queries[0].class,
                traces.iter().map(|(_, run_count)| run_count).sum::<usize>() / queries.len(),
                covered_ids.count() as f64 / (TOP_K * queries.len()) as f64,
                measure_overlap(usize::MAX),
                measure_overlap(8),
                durations_us[TIMING_ROUND_COUNT / 2],
                durations_us[0],
                durations_us[TIMING_ROUND_COUNT - 1],
                descent_ns / queries.len() as u64 / 1_000,
            );
        }
    }
    Ok(())
}

/// Returns the mean CPU time of `queries` until their first task.
fn measure_routing_us(index: &Arc<IndexView>, queries: &[Query]) -> Result<u64> {
    let start_ns = read_cpu_ns();
    for query in queries {
        let request = SearchRequest { vector: query.vector.clone(), top_k: TOP_K, ..Default::default() };
        let mut search = Search::new(index.clone(), request, DEFAULT_EFFORT);
        let result = block_on(search.traverse_runs(&LogView::default(), &FailingBackend));
        ensure!(result.is_err(), "the search has sent no task");
    }
    Ok((read_cpu_ns() - start_ns) / queries.len() as u64 / 1_000)
}
