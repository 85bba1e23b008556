//! Measures the coordinator of a search on a model of billions of rows. The model has no recall.
//!
//! Each run has one segment, whose centroid is that of a stored group. Its groups are displaced from that centroid as the
//! stored blocks are from their groups. An entry task searches the stored segment of that group, and followers find nothing.

use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use pagevec_index::{
    Basis, EffortBoost, Extent, FormatError, IndexView, LogView, Metric, RunTop, ScanQuery, ScanReply,
    Search, SearchBackend, SearchRequest, SegmentData, SegmentTask, execute_scan,
};
use pagevec_vector::{CellSummary, CentroidTable, Projection};
use rayon::prelude::*;

use crate::dataset::Query;
use crate::filters::{FilterKind, QuerySet, Workload};
use crate::fleet::place_segments;
use crate::measure::{create_request, find_alignment_threshold, load_index, read_queries};
use crate::support::{Settings, read_cpu_ns};
use crate::{Pages, RUN_FILE_PREFIX, TOP_K, decode_top, list_files, read_basis, update_graph};

const RUN_ROW_COUNT: u32 = 1_150_000;
const GROUP_ROW_COUNT: u32 = 2_048;
const NODE_COUNT: usize = 40;
const REPLICA_COUNT: usize = 2;
const TABLE_HEADER: &str = "| Variant | CPU, µs: mean, median, p99 | Longest step on the I/O thread, µs | Tasks | Stages |\n\
    |---|---|---|---|---|";

#[derive(clap::Args)]
pub struct Arguments {
    /// Needs a stored group for each run, and a run of one segment with about a million rows.
    directory: PathBuf,
    #[arg(long, default_value_t = 3_462)]
    run_count: usize,
    #[arg(long, default_value_t = 3)]
    runs_per_region: u16,
}

/// The settings of one line besides the search parameters. They are those of `measure`.
#[derive(serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Variant {
    class: String,
    filter: Option<FilterKind>,
    selectivity: f64,
    extra_effort: u8,
}

impl Default for Variant {
    fn default() -> Self {
        Self { class: "queries".into(), filter: None, selectivity: 1.0, extra_effort: 8 }
    }
}

/// What one query has cost its coordinator.
#[derive(Default)]
struct Sample {
    cpu_ns: u64,
    /// The longest CPU time between two calls of the backend, and the start of the current one.
    max_step_ns: u64,
    step_start_ns: u64,
    task_count: u64,
    stage_count: u64,
}

struct Backend<'a> {
    /// The stored segment of each run.
    segments: &'a [SegmentData],
    selectivity: f32,
    sample: Mutex<Sample>,
}

impl Backend<'_> {
    fn end_step(&self) -> MutexGuard<'_, Sample> {
        let mut sample = self.sample.lock().expect("no query panics");
        let step_ns = read_cpu_ns() - sample.step_start_ns;
        (sample.cpu_ns, sample.max_step_ns) = (sample.cpu_ns + step_ns, sample.max_step_ns.max(step_ns));
        sample
    }
}

impl SearchBackend for Backend<'_> {
    type Error = FormatError;

    async fn scan(
        &self,
        query: Arc<ScanQuery>,
        tasks: Vec<SegmentTask>,
    ) -> Result<Vec<ScanReply>, FormatError> {
        let mut sample = self.end_step();
        sample.task_count += tasks.len() as u64;
        sample.stage_count += 1;
        let add_segment = |task: SegmentTask| (task.clone(), self.segments[task.run_index as usize].clone());
        let reply = match query.get_bound() {
            Some(_) => ScanReply::without_candidates(tasks, self.selectivity),
            None => execute_scan(&query, &Vec::from_iter(tasks.into_iter().map(add_segment)))?,
        };
        sample.step_start_ns = read_cpu_ns();
        Ok(vec![reply])
    }

    async fn read(&self, extents: Vec<Extent>) -> Result<Vec<Bytes>, FormatError> {
        Err(FormatError::new(&extents[0], "the study stores no records"))
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (mut sample, start_ns) = (self.end_step(), read_cpu_ns());
        let result = work();
        sample.step_start_ns = read_cpu_ns();
        sample.cpu_ns += sample.step_start_ns - start_ns;
        result
    }
}

/// Prints one table row per line of standard input.
pub fn measure_coordinator(arguments: &Arguments) -> Result<()> {
    let Arguments { directory, runs_per_region, .. } = arguments;
    let (queries, basis) = (read_queries(directory)?, read_basis(directory)?);
    let (stored_index, segments) = load_index(directory, &queries, Default::default(), true)?;
    let alignment_threshold = find_alignment_threshold(&stored_index, &segments, &queries)?;
    let (tops, entry_segments) = create_runs(arguments, &basis, stored_index.get_dimension(), &segments)?;
    let paths = Vec::from_iter((0..tops.len() as u16).map(|run| [run / runs_per_region]));
    let graph = update_graph(&[], &tops);
    let runs = tops.into_iter().zip(paths.iter().map(|path| &path[..])).collect();
    let index = IndexView::new(Metric::Cosine, stored_index.get_dimension(), runs).with_graph(&graph, []);
    let index = Arc::new(place_segments(&index, NODE_COUNT, REPLICA_COUNT, true)?);
    println!("{} rows in {} runs\n{TABLE_HEADER}", index.get_row_count(), index.get_runs().len());
    let workload = Workload {
        directory,
        segments: &segments,
        row_count: stored_index.get_row_count(),
        queries: &queries,
    };
    for line in std::io::stdin().lines() {
        let line = line?;
        let (settings, variant) = Settings::parse::<Variant>(&line)?;
        let query_sets = workload.list_query_sets(variant.filter, variant.selectivity)?;
        let mut parameters =
            settings.create_parameters(&SearchRequest { top_k: TOP_K, ..Default::default() })?;
        parameters.boost = EffortBoost { alignment_threshold, max_extra_effort: variant.extra_effort };
        let run_query = |(set, query): (&QuerySet, &Query)| {
            let request = SearchRequest { filter: set.filter.clone(), ..create_request(query) };
            let sample = Mutex::new(Sample { step_start_ns: read_cpu_ns(), ..Default::default() });
            let backend =
                Backend { segments: &entry_segments, selectivity: variant.selectivity as f32, sample };
            let mut search = Search::with_parameters(index.clone(), request, parameters);
            block_on(search.traverse_runs(&LogView::default(), &backend))?;
            Ok(std::mem::take(&mut *backend.end_step()))
        };
        let all_queries = query_sets.iter().flat_map(|set| set.queries.iter().map(move |query| (set, query)));
        let selected_queries = Vec::from_iter(all_queries.filter(|(_, query)| query.class == variant.class));
        ensure!(!selected_queries.is_empty(), "{line:?} selects no query");
        let samples: Vec<_> = selected_queries.into_par_iter().map(run_query).collect::<Result<_>>()?;
        println!(
            "| {line} | {} | {} | {} | {:.2} |",
            format_distribution(samples.iter().map(|sample| sample.cpu_ns / 1_000)),
            format_distribution(samples.iter().map(|sample| sample.max_step_ns / 1_000)),
            format_distribution(samples.iter().map(|sample| sample.task_count)),
            samples.iter().map(|sample| sample.stage_count).sum::<u64>() as f64 / samples.len() as f64,
        );
    }
    Ok(())
}

/// Returns the top of each run of the model, and the one of the stored `segments` that it is derived from.
fn create_runs(
    arguments: &Arguments,
    basis: &Option<Arc<Basis>>,
    dimension: usize,
    segments: &[Vec<SegmentData>],
) -> Result<(Vec<Arc<RunTop>>, Vec<SegmentData>)> {
    let projection = Projection { metric: Metric::Cosine, dimension, basis: basis.as_deref() };
    let template = (0..segments.len())
        .filter(|&run| segments[run].len() == 1)
        .min_by_key(|&run| segments[run][0].segment.get_row_count().abs_diff(RUN_ROW_COUNT))
        .context("no stored run has one segment")?;
    let path = &list_files(&arguments.directory, RUN_FILE_PREFIX)[template];
    let Pages { top: page, .. } = postcard::from_bytes(&fs::read(path)?)?;
    let sources: Vec<_> =
        segments.par_iter().flatten().map(|data| (data, data.segment.decode_cells())).collect();
    let groups = Vec::from_iter(
        sources.iter().flat_map(|source| (0..source.1.len()).map(move |group| (source, group))),
    );
    let create_run = |run: usize| {
        let ((data, cells), group) = groups[run * groups.len() / arguments.run_count];
        let center = &cells[group].0;
        let displace_block = |(parent, block): (&CellSummary, &CellSummary)| CellSummary {
            centroid: (center.centroid.iter().zip(&block.centroid).zip(&parent.centroid))
                .map(|((center, block), parent)| center + block - parent)
                .collect(),
            squared_radius: block.squared_radius,
            row_count: GROUP_ROW_COUNT,
        };
        let parents = cells.iter().cycle().skip(group);
        let blocks = parents.flat_map(|(parent, blocks)| blocks.iter().map(move |block| (parent, block)));
        let create_groups =
            |count| CentroidTable::new(&Vec::from_iter(blocks.take(count).map(displace_block)), projection);
        let top = Arc::into_inner(decode_top(&page, basis)?).context("the decoded top is shared")?;
        let top = top.with_centroids(
            run as u128 + 1,
            CentroidTable::new(&[center.clone(), center.clone()], projection),
        );
        Ok((Arc::new(top.with_groups(create_groups)), (*data).clone()))
    };
    (0..arguments.run_count).into_par_iter().map(create_run).collect()
}

fn format_distribution(values: impl Iterator<Item = u64>) -> String {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    let mean = values.iter().sum::<u64>() / values.len() as u64;
    format!("{mean}, {}, {}", values[values.len() / 2], values[values.len() * 99 / 100])
}
