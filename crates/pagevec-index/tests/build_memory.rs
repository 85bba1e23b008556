//! Checks the memory estimate that indexers admit builds by. It needs its own process for the allocator.

use pagevec_index::Metric;
use pagevec_index::build::{LayoutOptions, build_layout, estimate_build_bytes_per_row};
use peak_alloc::PeakAlloc;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

#[test]
fn peak_memory_is_within_the_estimate() {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(4).build().unwrap();
    let mut random = Xoshiro256PlusPlus::seed_from_u64(0);
    for (row_count, dimension, copy_count) in [(40_000, 1, 3), (40_000, 16, 15), (10_000, 768, 3)] {
        let baseline_bytes = ALLOCATOR.current_usage();
        ALLOCATOR.reset_peak_usage();
        let rows: Vec<f32> = (0..row_count * dimension).map(|_| random.random()).collect();
        let options = LayoutOptions { copy_count, ..LayoutOptions::default() };
        pool.install(|| build_layout(&rows, dimension, Metric::EuclideanSquared, &options));
        let bytes_per_row = (ALLOCATOR.peak_usage() - baseline_bytes) / row_count;
        assert!(
            bytes_per_row <= estimate_build_bytes_per_row(dimension),
            "{bytes_per_row} bytes at dimension {dimension}"
        );
    }
}
