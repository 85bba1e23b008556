//! Builds the in-memory layers of a namespace into a directory, without the row records.

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use bytes::Bytes;
use pagevec_dataset::ExactSearch;
use pagevec_index::build::{LayoutOptions, Splitter};
use pagevec_index::{
    Basis, Extent, Filter, Metric, Operator, RowBatch, RunOptions, RunTop, Segment, SegmentData, SelectMode,
    SelectQuery, write_run,
};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::attributes::{SUBJECT_COUNT, create_attributes};
use crate::dataset::{Dataset, DatasetSource};
use crate::{BASIS_FILE_NAME, Pages, QUERY_FILE_PREFIX, RUN_FILE_PREFIX, SegmentPages, TOP_K};

const CHUNK_ROW_COUNT: u64 = 16_384;
const SAMPLE_ROWS_PER_RUN: u64 = 512;
const MIN_SAMPLE_ROW_COUNT: u64 = 32_768;
const MAX_PAGE_BYTES_PER_ROW: usize = 600;

#[derive(clap::Args)]
pub struct Arguments {
    directory: PathBuf,
    #[command(flatten)]
    source: DatasetSource,
    /// The default is what an import makes of runs of at most 2 million rows.
    #[arg(long, default_value_t = 1_200_000)]
    run_row_count: u64,
    #[arg(long, default_value_t = 262_144)]
    segment_row_count: usize,
    #[arg(long, default_value_t = LayoutOptions::default().group_row_count)]
    group_row_count: usize,
    #[arg(long, default_value_t = LayoutOptions::default().block_row_count)]
    block_row_count: usize,
    #[arg(long, default_value_t = LayoutOptions::default().copy_count)]
    copy_count: usize,
    #[arg(long, default_value_t = RunOptions::default().code_bits)]
    code_bits: u8,
    /// Trains the basis on this many first rows. With 0, runs have no basis.
    #[arg(long, default_value_t = Basis::MAX_SAMPLE_ROW_COUNT as u64)]
    basis_row_count: u64,
    /// Queries of each class.
    #[arg(long, default_value_t = 4_000)]
    query_count: u64,
    /// Each run in progress takes about 8 KB of memory per row.
    #[arg(long, default_value_t = 1)]
    concurrent_run_count: usize,
    /// Several machines can each build a part of the files, which are then copied into one directory.
    #[arg(long, default_value_t = 1)]
    machine_count: usize,
    #[arg(long, default_value_t = 0)]
    machine_index: usize,
}

pub fn build_directory(arguments: &Arguments) -> Result<()> {
    fs::create_dir_all(&arguments.directory)?;
    arguments.source.write(&arguments.directory)?;
    let dataset = &arguments.source.open_dataset()?;
    let row_count = arguments.source.row_count;
    let sample = dataset.read_range(0..arguments.basis_row_count.min(row_count));
    let basis = &(!sample.is_empty())
        .then(|| Arc::new(Basis::train(&sample, dataset.get_dimension(), Metric::Cosine)));
    if let Some(basis) = basis {
        fs::write(arguments.directory.join(BASIS_FILE_NAME), postcard::to_stdvec(basis)?)?;
    }
    let sample = dataset.read_range(0..MIN_SAMPLE_ROW_COUNT.min(row_count));
    let subjects =
        &Splitter::train(&sample, dataset.get_dimension(), Metric::Cosine, SUBJECT_COUNT as usize, 1);
    let regions = assign_rows(arguments, dataset, subjects)?.into_iter().enumerate();
    let regions: Vec<_> = regions.skip(arguments.machine_index).step_by(arguments.machine_count).collect();
    let regions = &Mutex::new(regions.into_iter());
    let build_runs = move || loop {
        let Some((run_index, ids)) = regions.lock().expect("no builder panics").next() else {
            return anyhow::Ok(());
        };
        let file = File::create(arguments.directory.join(format!("{RUN_FILE_PREFIX}{run_index}")))?;
        postcard::to_io(
            &build_run(arguments, dataset, subjects, basis.clone(), run_index, &ids)?,
            BufWriter::new(file),
        )?;
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..arguments.concurrent_run_count).map(|_| scope.spawn(build_runs)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("no builder panics"))
    })
}

/// Stores this machine's queries with their ground truth, and returns the ids of each run.
fn assign_rows(arguments: &Arguments, dataset: &Dataset, subjects: &Splitter) -> Result<Vec<Vec<u64>>> {
    let Arguments { machine_index, machine_count, .. } = *arguments;
    let row_count = arguments.source.row_count;
    let (dimension, run_count) = (dataset.get_dimension(), row_count.div_ceil(arguments.run_row_count));
    let sample_count = (SAMPLE_ROWS_PER_RUN * run_count).max(MIN_SAMPLE_ROW_COUNT).min(row_count);
    let sample = dataset.read_range(0..sample_count);
    let splitter = Splitter::train(&sample, dimension, Metric::Cosine, run_count as usize, 0);
    let query_indexes = (machine_index as u64..arguments.query_count).step_by(machine_count);
    let mut queries: Vec<_> = query_indexes.flat_map(|index| dataset.list_queries(index)).collect();
    let vectors: Vec<f32> = queries.iter().flat_map(|query| query.vector.clone()).collect();
    queries.iter_mut().zip(subjects.assign(&vectors)).for_each(|(query, subject)| query.subject = subject);
    let search = ExactSearch::new(&vectors, dimension, pagevec_dataset::Metric::Cosine, TOP_K);
    let assign_chunk = |chunk: u64| {
        let first_id = chunk * CHUNK_ROW_COUNT;
        let rows = dataset.read_range(first_id..row_count.min(first_id + CHUNK_ROW_COUNT));
        search.add_rows(first_id, &rows);
        splitter.assign(&rows)
    };
    let labels: Vec<_> = (0..row_count.div_ceil(CHUNK_ROW_COUNT)).into_par_iter().map(assign_chunk).collect();
    for (query, neighbors) in queries.iter_mut().zip(search.into_neighbors()) {
        query.neighbor_ids = neighbors.iter().map(|neighbor| neighbor.id).collect();
    }
    let path = arguments.directory.join(format!("{QUERY_FILE_PREFIX}{machine_index}"));
    fs::write(path, postcard::to_stdvec(&queries)?)?;
    let mut regions = vec![Vec::new(); run_count as usize];
    (0..).zip(labels.iter().flatten()).for_each(|(id, &label)| regions[label as usize].push(id));
    Ok(regions)
}

fn build_run(
    arguments: &Arguments,
    dataset: &Dataset,
    subjects: &Splitter,
    basis: Option<Arc<Basis>>,
    run_index: usize,
    ids: &[u64],
) -> Result<Pages> {
    let vectors = dataset.gather_rows(ids);
    let row_subjects = ids.par_iter().zip(subjects.assign(&vectors));
    let rows = RowBatch {
        dimension: dataset.get_dimension(),
        ids: ids.iter().map(|&id| id.into()).collect(),
        vectors,
        attributes: row_subjects.map(|(&id, subject)| create_attributes(id, subject)).collect(),
    };
    let Arguments { segment_row_count, group_row_count, block_row_count, copy_count, code_bits, .. } =
        *arguments;
    let layout = LayoutOptions {
        segment_row_count,
        group_row_count,
        block_row_count,
        copy_count,
        ..Default::default()
    };
    let options = RunOptions { code_bits, basis, layout, ..Default::default() };
    // Pages follow the records, so only the last parts are kept.
    let kept_part_count = (ids.len() * MAX_PAGE_BYTES_PER_ROW / options.get_part_bytes() + 2) as u32;
    let parts = Mutex::new(FxHashMap::default());
    let store_part = |part, bytes| {
        let mut parts = parts.lock().expect("no writer panics");
        parts.insert(part, bytes);
        parts.retain(|&index, _| index + kept_part_count > part);
    };
    let info = write_run(run_index as u128 + 1, &rows, Metric::Cosine, &options, &store_part);
    let parts = parts.into_inner().expect("no writer panics");
    let copy_page = |page: Extent| {
        (page, Bytes::copy_from_slice(&parts[&page.part][page.offset as usize..page.get_end() as usize]))
    };
    let top = copy_page(info.top);
    let segments = RunTop::decode(&top.0, top.1.clone())?.get_segments().to_vec();
    let conditions =
        rows.attributes[0].iter().map(|(name, value)| Filter::compare(name, Operator::Eq, value.clone()));
    let select = SelectQuery { filter: Some(Filter::And(conditions.collect())), mode: SelectMode::Count };
    let copy_segment = |page: Extent| {
        let (page, bytes) = copy_page(page);
        let mut large_columns = Vec::new();
        SegmentData::new(Segment::decode(&page, bytes.clone())?.into()).load_pages(&select, |&extent| {
            let (extent, bytes) = copy_page(extent);
            large_columns.push((extent, bytes.clone()));
            Ok(bytes)
        })?;
        Ok(SegmentPages { segment: (page, bytes), large_columns })
    };
    Ok(Pages {
        top,
        segments: segments.iter().map(|segment| copy_segment(segment.page)).collect::<Result<_>>()?,
    })
}
