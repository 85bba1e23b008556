//! Measures publications at the run and segment counts of 15 billion rows, for `journal/large-manifests.md`.
//!
//! ```text
//! cargo run --release --example large_manifest -- RUN_COUNT QUERY_NODE_COUNT
//! ```
//!
//! All nodes share one thread and a virtual clock, so the CPU time is that of the whole fleet, without index builds.

#[path = "../tests/large_manifest/bucket.rs"]
mod bucket;
#[path = "../tests/large_manifest/fleet.rs"]
mod fleet;
#[path = "../tests/large_manifest/namespace.rs"]
mod namespace;

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{GarbageCollector, Retained, format_part_key};
use pagevec_node::IndexerConfig;
use pagevec_storage::{Environment, Store};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep};

use self::bucket::{Bucket, Traffic};
use self::fleet::Fleet;
use self::namespace::{NAME, store_namespace};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FLUSH_INTERVAL: Duration = Duration::from_secs(10);
const FLUSH_COUNT: usize = 6;
/// 350 rows/s, of which a fifth replace old rows.
const INSERTS_PER_FLUSH: u64 = 2800;
const OVERWRITES_PER_FLUSH: u64 = 700;
/// 750,000 rows of 768 dimensions with three copies, in parts of 32 MiB.
const PARTS_PER_RUN: u32 = 300;

fn read_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// The start of an interval.
struct Stopwatch {
    time: Instant,
    cpu_seconds: f64,
}

impl Stopwatch {
    fn start(bucket: &Bucket) -> Self {
        *bucket.traffic.lock() = Traffic::default();
        Self { time: Instant::now(), cpu_seconds: read_cpu_seconds() }
    }

    /// Prints the costs of the interval, divided by `count`.
    fn print_costs(self, label: &str, count: usize, bucket: &Bucket, network_bytes: u64) {
        let (traffic, count) = (*bucket.traffic.lock(), count as f64);
        let divide = |value: u64| value as f64 / count;
        println!(
            "{label}: {:.1} s, CPU {:.3} s, {:.0} PUTs of {:.2} MB, {:.0} GETs of {:.2} MB, {:.0} LISTs, RPC {:.2} MB",
            self.time.elapsed().as_secs_f64() / count,
            (read_cpu_seconds() - self.cpu_seconds) / count,
            divide(traffic.put_count),
            divide(traffic.put_bytes) / 1e6,
            divide(traffic.get_count),
            divide(traffic.get_bytes) / 1e6,
            divide(traffic.list_count),
            divide(network_bytes) / 1e6,
        );
    }
}

async fn measure_publications(
    bucket: &Arc<Bucket>,
    run_count: u64,
    query_node_count: u64,
    config: &IndexerConfig,
) {
    let stopwatch = Stopwatch::start(bucket);
    let mut fleet = Fleet::start(bucket, run_count, query_node_count, config).await;
    stopwatch.print_costs("start, per node", fleet.nodes.len(), bucket, fleet.network.get_delivered_bytes());
    let first_count = fleet.flush_rows(INSERTS_PER_FLUSH, OVERWRITES_PER_FLUSH).await;

    let (stopwatch, start_bytes) = (Stopwatch::start(bucket), fleet.network.get_delivered_bytes());
    let mut count = 0;
    for _ in 0..FLUSH_COUNT {
        count = fleet.flush_rows(INSERTS_PER_FLUSH, OVERWRITES_PER_FLUSH).await - first_count;
    }
    let label = format!("per flush, with {} compactions after {FLUSH_COUNT} flushes", count - FLUSH_COUNT);
    stopwatch.print_costs(&label, FLUSH_COUNT, bucket, fleet.network.get_delivered_bytes() - start_bytes);

    sleep(3 * FLUSH_INTERVAL).await;
    let (stopwatch, start_bytes) = (Stopwatch::start(bucket), fleet.network.get_delivered_bytes());
    sleep(FLUSH_INTERVAL).await;
    stopwatch.print_costs("without writes", 1, bucket, fleet.network.get_delivered_bytes() - start_bytes);
    fleet.nodes.iter().for_each(|node| node.stop());
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let arguments: Vec<u64> =
        std::env::args().skip(1).map(|text| text.parse().expect("expected a count")).collect();
    let [run_count, query_node_count] = arguments[..] else {
        panic!("usage: large_manifest RUN_COUNT QUERY_NODE_COUNT")
    };
    // The grace period keeps garbage collection out of the figures of the publications.
    let config = IndexerConfig {
        flush_interval: Some(FLUSH_INTERVAL),
        gc_grace: Duration::from_secs(3600),
        ..IndexerConfig::default()
    };
    let bucket = &Arc::new(Bucket::default());
    let store = Store::new(bucket.clone(), Environment::simulated(0));
    let (head, manifest) = store_namespace(&store, run_count, &config).await;
    measure_publications(bucket, run_count, query_node_count, &config).await;

    for run in &manifest.runs {
        (1..PARTS_PER_RUN).for_each(|part| bucket.add_listed_key(format_part_key(NAME, run.id, part)));
    }
    let (stopwatch, retained) = (Stopwatch::start(bucket), Retained::new(&head, &manifest, None));
    GarbageCollector::default().list_garbage(&store, NAME, &retained, |_| false).await.unwrap();
    stopwatch.print_costs("collection pass", 1, bucket, 0);
}
