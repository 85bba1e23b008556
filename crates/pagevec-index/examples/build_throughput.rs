//! Measures the speed of `write_run`, for the tables in `docs/internals/index.md`.
//!
//! ```text
//! cargo run --release --example build_throughput -- --row-counts 5000,100000,1000000 --thread-counts 1,8
//! ```

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use pagevec_dataset::Generator;
use pagevec_dataset::npy::NpyFile;
use pagevec_index::format::{RunOptions, write_run};
use pagevec_index::{Attributes, Metric, RowBatch, RowId};
use rustix::time::{ClockId, clock_gettime};

#[derive(Parser)]
struct Arguments {
    /// Rows as `.npy`. Without it, rows are generated.
    #[arg(long)]
    base: Option<PathBuf>,
    #[arg(long, value_delimiter = ',', default_value = "1000000")]
    row_counts: Vec<u64>,
    #[arg(long, value_delimiter = ',', default_value = "8")]
    thread_counts: Vec<usize>,
    #[arg(long, default_value_t = RunOptions::default().layout.copy_count)]
    copy_count: usize,
}

fn load_rows(arguments: &Arguments, row_count: u64) -> Result<RowBatch> {
    let vectors = match &arguments.base {
        Some(path) => NpyFile::open(path)?.read_rows(0..row_count)?,
        None => Generator::new(0).generate_rows(0..row_count),
    };
    Ok(RowBatch {
        dimension: vectors.len() / row_count as usize,
        ids: (0..row_count).map(RowId::Integer).collect(),
        attributes: vec![Attributes::default(); row_count as usize],
        vectors,
    })
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut options = RunOptions::default();
    options.layout.copy_count = arguments.copy_count;
    println!("| Rows | Threads | CPU, us/row | Wall, s | Rows/s per thread |");
    println!("|---|---|---|---|---|");
    for &row_count in &arguments.row_counts {
        let rows = load_rows(&arguments, row_count)?;
        for &thread_count in &arguments.thread_counts {
            rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?.install(|| {
                let (start, start_cpu_seconds) = (Instant::now(), get_cpu_seconds());
                write_run(1, &rows, Metric::Cosine, &options, &|_, _| ());
                let cpu_seconds = get_cpu_seconds() - start_cpu_seconds;
                let (seconds, row_count) = (start.elapsed().as_secs_f64(), row_count as f64);
                println!(
                    "| {row_count} | {thread_count} | {:.1} | {seconds:.4} | {:.0} |",
                    cpu_seconds * 1e6 / row_count,
                    row_count / seconds / thread_count as f64,
                );
            });
        }
    }
    Ok(())
}
