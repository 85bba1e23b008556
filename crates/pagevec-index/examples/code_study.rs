//! Measures the errors of the codes on the true neighbors of queries, for `journal/spectral-codes.md`.
//!
//! ```text
//! cargo run --release --example code_study -- base.npy queries.npy short_queries.npy
//! ```

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use pagevec_dataset::ExactSearch;
use pagevec_dataset::npy::NpyFile;
use pagevec_index::build::{LayoutOptions, build_layout};
use pagevec_vector::{
    Basis, BlockCodes, CellSummary, CodeWidth, Cpu, Metric, Projection, RotatedQuery, ScanLimit, Scanner,
    convert_to_squared_distance,
};
use rayon::prelude::*;

const TOP_K: usize = 10;
const ERROR_MULTIPLE: f32 = 2.3;

#[derive(Parser)]
struct Arguments {
    base: PathBuf,
    #[arg(required = true)]
    queries: Vec<PathBuf>,
    #[arg(long, default_value_t = 200_000)]
    row_count: u64,
    #[arg(long, default_value_t = 500)]
    query_count: u64,
    /// Trains the basis on the first rows of this file instead of `base`.
    #[arg(long)]
    basis_rows: Option<PathBuf>,
}

fn main() -> Result<()> {
    let (arguments, metric) = (Arguments::parse(), Metric::Cosine);
    let base = NpyFile::open(&arguments.base)?;
    let (dimension, rows) = (base.get_dimension(), base.read_rows(0..arguments.row_count)?);
    let sample = NpyFile::open(arguments.basis_rows.as_ref().unwrap_or(&arguments.base))?;
    let basis = Basis::train(&sample.read_rows(0..Basis::MAX_SAMPLE_ROW_COUNT as u64)?, dimension, metric);
    let layout = build_layout(&rows, dimension, metric, &LayoutOptions::default());
    let rows: Vec<f32> = layout
        .order
        .iter()
        .flat_map(|&row| &rows[row as usize * dimension..][..dimension])
        .copied()
        .collect();
    println!(
        "| Basis | Width | Queries | Error | Score: mean | deviation | First pass: survivors | lost |\n|---|---|---|---|---|---|---|---|"
    );
    for basis in [None, Some(&basis)] {
        let projection = Projection { metric, dimension, basis };
        let list_vectors = |block: usize| {
            let [start, end] =
                [block, block + 1].map(|index| layout.block_offsets[index] as usize * dimension);
            rows[start..end].chunks(dimension)
        };
        let block_count = layout.block_offsets.len() - 1;
        let mut codes = BlockCodes::fit(projection, CodeWidth::Full, &[], block_count, |block| {
            projection.center_rows(list_vectors(block))
        });
        for rotated in (0..block_count).map(|block| projection.project_rows(list_vectors(block))) {
            codes.push_block(&rotated, &CellSummary::from_rows(&rotated, codes.get_dimension()));
        }
        for width in CodeWidth::ALL {
            let mut codes = codes.clone();
            codes.narrow_to(width);
            for path in &arguments.queries {
                let cells = measure_queries(
                    &codes,
                    projection,
                    &rows,
                    &NpyFile::open(path)?.read_rows(0..arguments.query_count)?,
                );
                println!("| {} | {width:?} | {} | {cells} |", basis.is_some(), path.display());
            }
        }
    }
    Ok(())
}

/// Returns the table cells. A score is the error of an estimate in units of its reported standard error.
fn measure_queries(codes: &BlockCodes, projection: Projection, rows: &[f32], queries: &[f32]) -> String {
    let search = ExactSearch::new(queries, projection.dimension, pagevec_dataset::Metric::Cosine, TOP_K);
    search.add_rows(0, rows);
    let blocks: Vec<u32> = (0..codes.get_block_count() as u32).collect();
    let samples =
        queries.par_chunks(projection.dimension).zip(search.into_neighbors()).map(|(query, neighbors)| {
            let mut scanner = Scanner::new(&RotatedQuery::new(projection, query), &[], Cpu::detect());
            let mut scan_blocks = |blocks: &[u32], squared_distance: f32| {
                let (limit, mut estimates) =
                    (ScanLimit { squared_distance, error_multiple: ERROR_MULTIPLE }, Vec::new());
                scanner.scan_blocks(codes, blocks, limit, |_, _| u64::MAX, &mut estimates);
                estimates
            };
            let get_distance =
                |rank: usize| convert_to_squared_distance(Metric::Cosine, neighbors[rank].distance as f32);
            let survivors = scan_blocks(&blocks, get_distance(TOP_K - 1));
            let measure_neighbor = |rank: usize| {
                let row = neighbors[rank].id as u32;
                let block = codes.find_block(row);
                let estimate = scan_blocks(&[block as u32], f32::INFINITY)
                    [(row - codes.get_block_rows(block).start) as usize];
                let error = estimate.squared_distance - get_distance(rank);
                let (score, is_lost) =
                    (error / estimate.error, survivors.iter().all(|survivor| survivor.row != row));
                [error * error, score, score * score, survivors.len() as f32, 100.0 * f32::from(is_lost)]
            };
            (0..TOP_K).map(measure_neighbor).collect::<Vec<_>>()
        });
    let samples: Vec<[f32; 5]> = samples.flatten().collect();
    let [squared_error, score, squared_score, survivor_count, lost_percentage] =
        std::array::from_fn(|index| {
            samples.iter().map(|sample| sample[index]).sum::<f32>() / samples.len() as f32
        });
    let (error, deviation) = (squared_error.sqrt(), (squared_score - score * score).sqrt());
    format!("{error:.4} | {score:.2} | {deviation:.2} | {survivor_count:.0} | {lost_percentage:.2}%")
}
