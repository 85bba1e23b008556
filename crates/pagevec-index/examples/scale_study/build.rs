//! Builds the in-memory layers of a generated namespace into a directory, without the row records.

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::Result;
use bytes::Bytes;
use pagevec_dataset::{ExactSearch, Generator};
use pagevec_index::build::{LayoutOptions, Splitter};
use pagevec_index::{Attributes, Extent, Metric, RowBatch, RunOptions, RunTop, write_run};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::{FIRST_QUERY_INDEX, Pages, TOP_K, TRUTH_FILE_NAME, format_run_file_name};

const CHUNK_ROW_COUNT: u64 = 16_384;
const SAMPLE_ROWS_PER_RUN: u64 = 512;
const MIN_SAMPLE_ROW_COUNT: u64 = 32_768;

#[derive(clap::Args)]
pub struct Arguments {
    directory: PathBuf,
    #[arg(long)]
    row_count: u64,
    /// The default is what an import makes of runs of at most 2 million rows.
    #[arg(long, default_value_t = 1_200_000)]
    run_row_count: u64,
    #[arg(long, default_value_t = 262_144)]
    segment_row_count: usize,
    #[arg(long, default_value_t = LayoutOptions::default().group_row_count)]
    group_row_count: usize,
    #[arg(long, default_value_t = RunOptions::default().code_bits)]
    code_bits: u8,
    #[arg(long, default_value_t = 1_000)]
    query_count: u64,
    /// Each run in progress takes about 9 KB of memory per row.
    #[arg(long, default_value_t = 4)]
    concurrent_run_count: usize,
}

pub fn build_directory(arguments: &Arguments) -> Result<()> {
    fs::create_dir_all(&arguments.directory)?;
    let generator = &Generator::new(0);
    let regions = &Mutex::new((0..).zip(assign_rows(arguments, generator)?));
    let build_runs = move || loop {
        let Some((run_index, ids)) = regions.lock().expect("no builder panics").next() else {
            return anyhow::Ok(());
        };
        let file = File::create(arguments.directory.join(format_run_file_name(run_index)))?;
        postcard::to_io(&build_run(arguments, generator, run_index, &ids)?, BufWriter::new(file))?;
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..arguments.concurrent_run_count).map(|_| scope.spawn(build_runs)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("no builder panics"))
    })
}

/// Stores the ground truth, and returns the ids of each run.
fn assign_rows(arguments: &Arguments, generator: &Generator) -> Result<Vec<Vec<u64>>> {
    let (dimension, row_count) = (generator.get_dimension(), arguments.row_count);
    let run_count = row_count.div_ceil(arguments.run_row_count);
    let sample_count = (SAMPLE_ROWS_PER_RUN * run_count).max(MIN_SAMPLE_ROW_COUNT).min(row_count);
    let sample = generator.generate_rows(0..sample_count);
    let splitter = Splitter::train(&sample, dimension, Metric::Cosine, run_count as usize, 0);
    let queries = generator.generate_queries(FIRST_QUERY_INDEX..FIRST_QUERY_INDEX + arguments.query_count);
    let search = ExactSearch::new(&queries, dimension, pagevec_dataset::Metric::Cosine, TOP_K);
    let assign_chunk = |chunk: u64| {
        let first_id = chunk * CHUNK_ROW_COUNT;
        let rows = generator.generate_rows(first_id..row_count.min(first_id + CHUNK_ROW_COUNT));
        search.add_rows(first_id, &rows);
        splitter.assign(&rows)
    };
    let labels: Vec<_> = (0..row_count.div_ceil(CHUNK_ROW_COUNT)).into_par_iter().map(assign_chunk).collect();
    fs::write(arguments.directory.join(TRUTH_FILE_NAME), postcard::to_stdvec(&search.into_neighbors())?)?;
    let mut regions = vec![Vec::new(); run_count as usize];
    (0..).zip(labels.iter().flatten()).for_each(|(id, &label)| regions[label as usize].push(id));
    Ok(regions)
}

fn build_run(arguments: &Arguments, generator: &Generator, run_index: usize, ids: &[u64]) -> Result<Pages> {
    let dimension = generator.get_dimension();
    let mut vectors = vec![0.0; ids.len() * dimension];
    let outputs = vectors.par_chunks_mut(dimension).zip(ids);
    outputs.for_each(|(vector, &id)| vector.copy_from_slice(&generator.generate_row(id)));
    let attributes = vec![Attributes::default(); ids.len()];
    let rows = RowBatch { dimension, ids: ids.iter().map(|&id| id.into()).collect(), vectors, attributes };
    let Arguments { segment_row_count, group_row_count, code_bits, .. } = *arguments;
    let layout = LayoutOptions { segment_row_count, group_row_count, copy_count: 0, ..Default::default() };
    let options = RunOptions { code_bits, layout, ..Default::default() };
    let parts = Mutex::new(FxHashMap::default());
    let store_part = |part, bytes| _ = parts.lock().expect("no writer panics").insert(part, bytes);
    let info = write_run(run_index as u128 + 1, &rows, Metric::Cosine, &options, &store_part);
    let parts = parts.into_inner().expect("no writer panics");
    let copy_page = |page: Extent| {
        (page, Bytes::copy_from_slice(&parts[&page.part][page.offset as usize..page.get_end() as usize]))
    };
    let top = copy_page(info.top);
    let segments = RunTop::decode(&top.0, top.1.clone())?.get_segments().to_vec();
    Ok(Pages { top, segments: segments.iter().map(|segment| copy_page(segment.page)).collect() })
}
