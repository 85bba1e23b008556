//! Measures recall and work per query on an in-memory index, for the tables in `docs/internals/search.md`.
//!
//! Builds the index once, then prints one table row per line of standard input. A line holds `name=value`
//! settings: `effort`, and the fields of `Variant` or of `SearchParameters`.
//!
//! ```text
//! printf 'effort=10\neffort=12 vote_weight=0\n' | cargo run --release --example search_study -- --row-count 250000
//! ```

mod measure;
#[path = "../support/mod.rs"]
mod support;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use clap::Parser;
use pagevec_dataset::npy::NpyFile;
use pagevec_dataset::{ExactSearch, Generator, GeneratorOptions};
use pagevec_index::build::{LayoutOptions, Splitter};
use pagevec_index::{Attributes, Basis, MemoryIndex, Metric, RowBatch, RowId, RunOptions, Value};
use roaring::RoaringTreemap;

/// Each row has this attribute, with the value `id % RESIDUE_COUNT`.
const RESIDUE_ATTRIBUTE: &str = "residue";
const RESIDUE_COUNT: u64 = 10_000;

#[derive(Parser)]
struct Arguments {
    /// Rows as `.npy`. Without it, rows and queries are generated.
    #[arg(long, requires = "queries")]
    base: Option<PathBuf>,
    /// Queries as `.npy`. A variant selects one of several files with `query_set`.
    #[arg(long, requires = "base")]
    queries: Vec<PathBuf>,
    /// Uses the squared Euclidean distance instead of the cosine distance.
    #[arg(long)]
    euclidean: bool,
    #[arg(long, default_value_t = 1_000_000)]
    row_count: u64,
    #[arg(long, default_value_t = 2_000)]
    query_count: u64,
    /// The share of generated rows that are exact duplicates.
    #[arg(long, default_value_t = 0.0, conflicts_with = "base")]
    duplicate_fraction: f64,
    /// Splits the rows in input order into overlapping runs of these shares. The rest goes to the log.
    #[arg(long, value_delimiter = ',', default_value = "1")]
    run_shares: Vec<f64>,
    /// Deletes from the runs this many nearest rows of every query.
    #[arg(long, default_value_t = 0)]
    deleted_neighbor_count: usize,
    /// Splits the first run into this many runs that partition space.
    #[arg(long, default_value_t = 1)]
    region_count: usize,
    #[arg(long, default_value_t = 35)]
    log_object_row_count: usize,
    #[arg(long, default_value_t = RunOptions::default().code_bits)]
    code_bits: u8,
    /// Trains the basis on this many first rows. With 0, runs have no basis.
    #[arg(long, default_value_t = Basis::MAX_SAMPLE_ROW_COUNT)]
    basis_row_count: usize,
    #[arg(long, default_value_t = LayoutOptions::default().copy_count)]
    copy_count: usize,
    /// Builds runs for a record mirror, which are read by single records.
    #[arg(long)]
    mirrored: bool,
    #[arg(long, default_value_t = LayoutOptions::default().segment_row_count)]
    segment_row_count: usize,
    #[arg(long, default_value_t = LayoutOptions::default().group_row_count)]
    group_row_count: usize,
    #[arg(long, default_value_t = LayoutOptions::default().block_row_count)]
    block_row_count: usize,
}

/// Row-major vectors. The id of a row is its index.
struct Dataset {
    dimension: usize,
    metric: pagevec_dataset::Metric,
    rows: Vec<f32>,
    query_sets: Vec<Vec<f32>>,
    deleted_ids: RoaringTreemap,
}

impl Dataset {
    fn load(arguments: &Arguments) -> Result<Self> {
        let (rows, queries) = (0..arguments.row_count, 0..arguments.query_count);
        let metric = match arguments.euclidean {
            true => pagevec_dataset::Metric::EuclideanSquared,
            false => pagevec_dataset::Metric::Cosine,
        };
        let Some(base) = &arguments.base else {
            let generator = Generator::with_options(GeneratorOptions {
                duplicate_fraction: arguments.duplicate_fraction,
                ..Default::default()
            });
            let query_sets = vec![generator.generate_queries(queries)];
            return Ok(Self {
                dimension: generator.get_dimension(),
                metric,
                rows: generator.generate_rows(rows),
                query_sets,
                deleted_ids: RoaringTreemap::new(),
            });
        };
        let base = NpyFile::open(base)?;
        let query_sets = arguments.queries.iter().map(|path| NpyFile::open(path)?.read_rows(queries.clone()));
        Ok(Self {
            dimension: base.get_dimension(),
            metric,
            rows: base.read_rows(rows)?,
            query_sets: query_sets.collect::<Result<_, _>>()?,
            deleted_ids: RoaringTreemap::new(),
        })
    }

    fn collect_rows(&self, ids: impl Iterator<Item = usize>) -> RowBatch {
        let mut batch = RowBatch::new(self.dimension);
        for id in ids {
            let mut attributes = Attributes::default();
            attributes.insert(RESIDUE_ATTRIBUTE, Value::from((id as u64 % RESIDUE_COUNT) as i64));
            batch.push((id as u64).into(), &self.rows[id * self.dimension..][..self.dimension], attributes);
        }
        batch
    }
}

fn build_index(arguments: &Arguments, dataset: &Dataset) -> Result<MemoryIndex> {
    const SPLITTER_SAMPLE_ROW_COUNT: usize = 200_000;
    let Arguments { copy_count, segment_row_count, group_row_count, block_row_count, .. } = *arguments;
    let layout = LayoutOptions {
        copy_count,
        segment_row_count,
        group_row_count,
        block_row_count,
        ..Default::default()
    };
    let metric = if arguments.euclidean { Metric::EuclideanSquared } else { Metric::Cosine };
    let sample = &dataset.rows[..dataset.rows.len().min(arguments.basis_row_count * dataset.dimension)];
    let basis = (!sample.is_empty()).then(|| Arc::new(Basis::train(sample, dataset.dimension, metric)));
    let options = RunOptions {
        code_bits: arguments.code_bits,
        basis,
        layout,
        is_mirrored: arguments.mirrored,
        ..RunOptions::default()
    };
    let (dimension, row_count) = (dataset.dimension, arguments.row_count as usize);
    let mut index = MemoryIndex::new(metric, dimension);
    let (mut start, mut memory_bytes, mut stored_bytes) = (0, 0, 0);
    for share in &arguments.run_shares {
        let end = row_count.min(start + (share * row_count as f64).ceil() as usize);
        let vectors = &dataset.rows[start * dimension..end * dimension];
        let region_count = if start == 0 { arguments.region_count } else { 1 };
        let sample = &vectors[..vectors.len().min(SPLITTER_SAMPLE_ROW_COUNT * dimension)];
        let regions = Splitter::train(sample, dimension, metric, region_count, 0).assign(vectors);
        for region in 0..region_count as u32 {
            let rows = dataset.collect_rows((start..end).filter(|id| regions[id - start] == region));
            let path = (region_count > 1).then_some(region as u16);
            let info = index.add_run(&rows, path.as_slice(), &options)?;
            (memory_bytes, stored_bytes) =
                (memory_bytes + info.memory_bytes, stored_bytes + info.stored_bytes);
        }
        start = end;
    }
    let runs = index.get_view().get_runs();
    println!(
        "{} runs, {} segments, {} log rows; bytes per row: {:.1} in segments, {:.2} in tops, {:.0} stored",
        runs.len(),
        runs.iter().map(|run| run.get_segments().len()).sum::<usize>(),
        row_count - start,
        memory_bytes as f64 / start as f64,
        runs.iter().map(|run| run.get_memory_bytes()).sum::<usize>() as f64 / start as f64,
        stored_bytes as f64 / start as f64,
    );
    for first in (start..row_count).step_by(arguments.log_object_row_count) {
        index.add_log(
            &dataset.collect_rows(first..row_count.min(first + arguments.log_object_row_count)),
            &[],
        )?;
    }
    Ok(index)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut dataset = Dataset::load(&arguments)?;
    let mut index = build_index(&arguments, &dataset)?;
    if arguments.deleted_neighbor_count > 0 {
        let (queries, metric) = (&dataset.query_sets[0], dataset.metric);
        let search = ExactSearch::new(queries, dataset.dimension, metric, arguments.deleted_neighbor_count);
        search.add_rows(0, &dataset.rows);
        dataset.deleted_ids = search.into_neighbors().iter().flatten().map(|neighbor| neighbor.id).collect();
        index.delete_from_runs(|id| matches!(id, RowId::Integer(id) if dataset.deleted_ids.contains(*id)));
    }
    let mut study = measure::Study::new(index, dataset);
    println!("{}", measure::TABLE_HEADER);
    for line in std::io::stdin().lines() {
        println!("{}", study.measure_variant(&line?)?);
    }
    Ok(())
}
