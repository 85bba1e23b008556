//! Runs a range of seeds, and prints the failures and the total event counts.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};

use clap::Parser;
use pagevec_simulation::{LabelMode, run_seed_with_labels, run_seed_with_promotions, run_seed_with_restores};
use parking_lot::Mutex;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates a cluster under faults. RUST_LOG=debug prints the events, and RUST_LOG=trace the store requests.
#[derive(Parser)]
struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Number of consecutive seeds
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Number of seeds that run at once
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Run each seed twice, and fail if the runs differ
    #[arg(long)]
    check_replay: bool,
    /// Give the rows indexed text, and filter by it
    #[arg(long)]
    text_filters: bool,
    /// Add a standby fleet, and promote either fleet at random times
    #[arg(long, conflicts_with = "text_filters")]
    promotions: bool,
    /// Replace a namespace by backups during the requests
    #[arg(long, conflicts_with_all = ["promotions", "text_filters"])]
    restores: bool,
}

fn write_virtual_time(writer: &mut Writer<'_>) -> std::fmt::Result {
    thread_local! {
        static START: tokio::time::Instant = tokio::time::Instant::now();
    }
    write!(writer, "{:8.3}", START.with(|start| start.elapsed().as_secs_f64()))
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let timer: fn(&mut Writer<'_>) -> std::fmt::Result = write_virtual_time;
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::from_default_env())
        .with_timer(timer)
        .with_ansi(false)
        .init();
    let (start, next_index, failure_count) =
        (std::time::Instant::now(), AtomicU64::new(0), AtomicU64::new(0));
    let totals = Mutex::new(BTreeMap::<String, u64>::new());
    let label_mode = if arguments.text_filters { LabelMode::Indexed } else { LabelMode::Absent };
    let run_seed = |seed| match arguments.promotions {
        true => run_seed_with_promotions(seed),
        false if arguments.restores => run_seed_with_restores(seed),
        false => run_seed_with_labels(seed, label_mode),
    };
    let run_seeds = || {
        let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        for seed in indexes.take_while(|index| *index < arguments.count).map(|index| arguments.seed + index) {
            let result = run_seed(seed).and_then(|report| {
                let is_replayed = !arguments.check_replay || run_seed(seed).as_ref() == Ok(&report);
                is_replayed.then_some(report).ok_or_else(|| "the second run differs".to_owned())
            });
            match result {
                Ok(report) => {
                    let mut totals = totals.lock();
                    *totals.entry("virtual seconds".to_owned()).or_default() += report.duration.as_secs();
                    report
                        .event_counts
                        .into_iter()
                        .for_each(|(event, count)| *totals.entry(event).or_default() += count);
                }
                Err(violation) => {
                    failure_count.fetch_add(1, Ordering::Relaxed);
                    println!("seed {seed} failed: {}", violation.replace('\n', " "));
                }
            }
        }
    };
    std::thread::scope(|scope| (0..arguments.threads).for_each(|_| drop(scope.spawn(run_seeds))));
    totals.into_inner().iter().for_each(|(event, count)| println!("{count:>12} {event}"));
    let failure_count = failure_count.into_inner();
    println!("{failure_count} of {} seeds failed in {:.1?}", arguments.count, start.elapsed());
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
