//! Runs the walk on a directory that `build` has written.

use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::executor::block_on;
use pagevec_dataset::{Generator, Neighbor};
use pagevec_index::{
    Extent, FormatError, IndexView, LogView, Metric, RunTop, ScanQuery, ScanReply, Search, SearchBackend,
    SearchOutput, SearchRequest, Segment, SegmentData, SegmentTask, execute_scan,
};
use rayon::prelude::*;

use crate::support::{Settings, read_cpu_ns};
use crate::{FIRST_QUERY_INDEX, Pages, TOP_K, TRUTH_FILE_NAME, format_run_file_name};

const TABLE_HEADER: &str = "| Variant | Coverage | Codes | Segments | Runs | Stages | Owner µs | Coordinator µs |\n\
    |---|---|---|---|---|---|---|---|";

#[derive(clap::Args)]
pub struct Arguments {
    directory: PathBuf,
    /// Receives the run and segment indexes of each stage of each query of the last variant, as JSON.
    #[arg(long)]
    trace: Option<PathBuf>,
}

/// This study has no settings of its own.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Variant {}

/// What one query cost.
struct Sample {
    /// The share of the true neighbors that are candidates.
    coverage: f64,
    work: SearchOutput,
    owners: OwnerWork,
    total_ns: u64,
}

#[derive(Default)]
struct OwnerWork {
    stages: Vec<Vec<(u32, u32)>>,
    cpu_ns: u64,
}

struct Backend<'a> {
    segments: &'a [Vec<Arc<Segment>>],
    work: Mutex<OwnerWork>,
}

impl SearchBackend for Backend<'_> {
    type Error = FormatError;

    async fn scan(
        &self,
        query: Arc<ScanQuery>,
        tasks: Vec<SegmentTask>,
    ) -> Result<Vec<ScanReply>, FormatError> {
        let (start_ns, mut work) = (read_cpu_ns(), self.work.lock().expect("no query panics"));
        work.stages.push(tasks.iter().map(|task| (task.run_index, task.segment_index)).collect());
        let add_segment = |task: SegmentTask| {
            let segment = self.segments[task.run_index as usize][task.segment_index as usize].clone();
            (task, SegmentData::new(segment))
        };
        let reply = execute_scan(&query, &tasks.into_iter().map(add_segment).collect::<Vec<_>>())?;
        work.cpu_ns += read_cpu_ns() - start_ns;
        Ok(vec![reply])
    }

    async fn read(&self, extents: Vec<Extent>) -> Result<Vec<Bytes>, FormatError> {
        Err(FormatError::new(&extents[0], "the study stores no records"))
    }
}

pub fn measure_variants(arguments: &Arguments) -> Result<()> {
    let truths: Vec<Vec<Neighbor>> =
        postcard::from_bytes(&fs::read(arguments.directory.join(TRUTH_FILE_NAME))?)?;
    let paths = (0..).map(|run_index| arguments.directory.join(format_run_file_name(run_index)));
    let paths: Vec<_> = paths.take_while(|path| path.exists()).collect();
    let (tops, segments): (Vec<_>, Vec<_>) = paths.par_iter().map(load_run).collect::<Result<_>>()?;
    let generator = Generator::new(0);
    let dimension = generator.get_dimension();
    let queries = generator.generate_queries(FIRST_QUERY_INDEX..FIRST_QUERY_INDEX + truths.len() as u64);
    let paths: Vec<[u16; 1]> = (0..tops.len() as u16).map(|region| [region]).collect();
    let runs = tops.into_iter().zip(paths.iter().map(|path| &path[..])).collect();
    let index = Arc::new(IndexView::new(Metric::Cosine, dimension, runs));
    println!(
        "{} runs, {} segments; bytes per row: {:.1} in segments, {:.2} in tops\n{TABLE_HEADER}",
        segments.len(),
        segments.iter().map(Vec::len).sum::<usize>(),
        segments.iter().flatten().map(|segment| segment.get_memory_bytes()).sum::<usize>() as f64
            / index.get_row_count() as f64,
        index.get_runs().iter().map(|top| top.get_memory_bytes()).sum::<usize>() as f64
            / index.get_row_count() as f64,
    );
    for line in std::io::stdin().lines() {
        let line = line?;
        let parameters = Settings::parse::<Variant>(&line)?.0.create_parameters(&SearchRequest::default())?;
        let run_query = |(query, truth): (&[f32], &Vec<Neighbor>)| {
            let request = SearchRequest { vector: query.to_vec(), top_k: TOP_K, ..Default::default() };
            let (backend, start_ns) =
                (Backend { segments: &segments, work: Mutex::default() }, read_cpu_ns());
            let mut search = Search::with_parameters(index.clone(), request, parameters);
            let found = block_on(search.walk_runs(&LogView::default(), &backend))?;
            let found = found.context("the settings select no walk")?;
            let total_ns = read_cpu_ns() - start_ns;
            let found_count = truth.iter().filter(|neighbor| found.contains(&neighbor.id.into())).count();
            let owners = backend.work.into_inner().expect("no query panics");
            Ok(Sample {
                coverage: found_count as f64 / truth.len() as f64,
                work: found.work.clone(),
                owners,
                total_ns,
            })
        };
        let samples: Vec<_> =
            queries.par_chunks(dimension).zip(&truths).map(run_query).collect::<Result<_>>()?;
        println!("{}", format_table_row(&line, &samples));
        if let Some(path) = &arguments.trace {
            let stages: Vec<_> = samples.iter().map(|sample| &sample.owners.stages).collect();
            fs::write(path, serde_json::to_vec(&stages)?)?;
        }
    }
    Ok(())
}

fn load_run(path: &PathBuf) -> Result<(Arc<RunTop>, Vec<Arc<Segment>>)> {
    let Pages { top, segments } = postcard::from_bytes(&fs::read(path)?)?;
    let segments = segments.into_iter().map(|(page, bytes)| Segment::decode(&page, bytes).map(Arc::new));
    Ok((Arc::new(RunTop::decode(&top.0, top.1)?), segments.collect::<Result<_, _>>()?))
}

fn format_table_row(line: &str, samples: &[Sample]) -> String {
    let mean = |get: fn(&Sample) -> f64| samples.iter().map(get).sum::<f64>() / samples.len() as f64;
    let count_runs = |sample: &Sample| {
        let runs = sample.owners.stages.iter().flatten().map(|&(run_index, _)| run_index);
        runs.collect::<rustc_hash::FxHashSet<_>>().len() as f64
    };
    format!(
        "| {line} | {:.4} | {:.0} | {:.1} | {:.1} | {:.2} | {:.0} | {:.0} |",
        mean(|sample| sample.coverage),
        mean(|sample| sample.work.scanned_code_count as f64),
        mean(|sample| sample.work.segment_task_count.into()),
        mean(count_runs),
        mean(|sample| sample.work.scan_stages.into()),
        mean(|sample| sample.owners.cpu_ns as f64 / 1e3),
        mean(|sample| (sample.total_ns - sample.owners.cpu_ns) as f64 / 1e3),
    )
}
