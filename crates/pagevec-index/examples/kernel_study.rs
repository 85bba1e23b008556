//! Measures each kernel of a query beside the limit that the hardware sets for it.
//!
//! Every figure is the best of many short trials, so that other load on the machine matters little.

use std::hint::black_box;
use std::time::{Duration, Instant};

use pagevec_vector::{
    Basis, BlockCodes, CellSummary, CodeWidth, Cpu, ExactScorer, Metric, Projection, RotatedQuery, ScanLimit,
    Scanner,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// The server's allocator, whose huge pages matter for random access.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DIMENSION: usize = 768;
const BLOCK_ROW_COUNT: usize = 64;
/// The first planes take 400 MB, far more than the caches hold.
const BLOCK_COUNT: usize = 65_536;
const BATCH_BLOCK_COUNT: usize = 32;
/// The sign bits and scalars of the rows of a block, and its centroid.
const BLOCK_BYTES: usize = BLOCK_ROW_COUNT * (DIMENSION / 8 + 4) + DIMENSION / 2;
const RECORD_BYTES: usize = 4 * DIMENSION + 128;
const REJECT_ALL: ScanLimit = ScanLimit { squared_distance: -1.0, error_multiple: 0.0 };

/// Prints the time per unit of `work`, which processes `unit_count` units of `unit_bytes` per call.
fn report(name: &str, unit_count: usize, unit_bytes: usize, mut work: impl FnMut()) {
    const CALL_COUNT: usize = 20;
    let run_trial = |_| {
        let start = Instant::now();
        (0..CALL_COUNT).for_each(|_| work());
        start.elapsed().as_secs_f64() * 1e9 / (CALL_COUNT * unit_count) as f64
    };
    let deadline = Instant::now() + Duration::from_secs(1);
    let nanoseconds = (0..).take_while(|_| Instant::now() < deadline).map(run_trial).fold(f64::MAX, f64::min);
    println!("| {name} | {nanoseconds:.2} | {:.1} |", unit_bytes as f64 / nanoseconds);
}

fn main() {
    let mut random = StdRng::seed_from_u64(0);
    let rows: Vec<f32> = (0..BLOCK_ROW_COUNT * DIMENSION).map(|_| random.random_range(-1.0..1.0)).collect();
    let (query, summary) = (&rows[..DIMENSION], CellSummary::from_rows(&rows, DIMENSION));
    let projection = Projection { metric: Metric::Cosine, dimension: DIMENSION, basis: None };
    let rotated = RotatedQuery::new(projection, query);
    let mut codes = BlockCodes::new(DIMENSION, CodeWidth::Narrow);
    (0..BLOCK_COUNT).for_each(|_| codes.push_block(&rows, &summary));
    let words: Vec<u64> = (0..(BLOCK_COUNT * BLOCK_BYTES / 8) as u64).collect();
    let mut draw_blocks = |limit: usize| -> [u32; BATCH_BLOCK_COUNT] {
        std::array::from_fn(|_| random.random_range(0..limit as u32))
    };

    println!("| Kernel | ns per unit | GB/s |\n|---|---|---|");
    let (row_count, row_bytes) = (BATCH_BLOCK_COUNT * BLOCK_ROW_COUNT, BLOCK_BYTES / BLOCK_ROW_COUNT);
    report("Limit: loading random blocks from memory, per row", row_count, row_bytes, || {
        for block in draw_blocks(BLOCK_COUNT) {
            let block = &words[block as usize * BLOCK_BYTES / 8..][..BLOCK_BYTES / 8];
            black_box(block.iter().step_by(8).fold(0, |sum, word| sum ^ word));
        }
    });
    for cpu in Cpu::list_supported() {
        let (mut scanner, set) = (Scanner::new(&rotated, &[], cpu), cpu.get_instruction_set());
        for (source, block_count) in [("cache", 32), ("memory", BLOCK_COUNT)] {
            report(&format!("{set:?} scan from {source}, per row"), row_count, row_bytes, || {
                scanner.scan_blocks(
                    &codes,
                    &draw_blocks(block_count),
                    REJECT_ALL,
                    |_, _| u64::MAX,
                    &mut Vec::new(),
                );
            });
        }
        report(&format!("{set:?} centroids from memory, per centroid"), 256, DIMENSION / 2, || {
            let groups = draw_blocks(BLOCK_COUNT - 32).map(|first| first as usize..first as usize + 32);
            codes.get_centroids().measure_cells(
                scanner.query(),
                groups[..8].iter().cloned().flatten(),
                |cell| cell,
                |_, cell| _ = black_box(cell),
            );
        });
        report(&format!("{set:?} query quantization"), 1, 4 * DIMENSION, || {
            _ = black_box(Scanner::new(&rotated, &[], cpu))
        });
    }
    let basis = Basis::train(&rows, DIMENSION, Metric::Cosine);
    for (name, basis) in [("Fixed rotation", None), ("Basis", Some(&basis))] {
        let projection = Projection { basis, ..projection };
        report(&format!("{name}, per query"), 1, 4 * DIMENSION, || {
            _ = black_box(projection.project_rows([query]))
        });
        report(&format!("{name}, per row of a block"), BLOCK_ROW_COUNT, 4 * DIMENSION, || {
            _ = black_box(projection.project_rows(rows.chunks(DIMENSION)))
        });
    }
    report("2-bit encoding, per row", BLOCK_ROW_COUNT, 4 * DIMENSION, || {
        BlockCodes::new(DIMENSION, CodeWidth::Full).push_block(&rows, &summary)
    });
    let records = bytemuck::cast_slice::<f32, u8>(&rows)[20..].chunks_exact(RECORD_BYTES);
    let scorer = ExactScorer::new(Metric::Cosine, query);
    report("Exact distance, per record", records.len(), 4 * DIMENSION, || {
        records.clone().for_each(|record| _ = black_box(scorer.compute_distance(&record[..4 * DIMENSION])));
    });
    report("CRC-32C, per record", records.len(), RECORD_BYTES, || {
        records.clone().for_each(|record| _ = black_box(crc_fast::crc32_iscsi(record)));
    });
}
