//! Measures the client's CPU time per range read, against a `pagevec-store` process.

use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use pagevec_storage::{Credentials, Environment, Priority, Store, StoreConfig, StoreError};
use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinSet;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OBJECT_COUNT: u64 = 8;
const OBJECT_BYTES: u64 = 32 << 20;
const READS_PER_QUERY: u32 = 4;

#[derive(Parser)]
struct Arguments {
    /// URL of the test store, such as http://127.0.0.1:9000
    endpoint: String,
    /// Queries per second; each sends four reads
    #[arg(long, default_value_t = 500)]
    query_rate: u32,
    /// Duration of each measurement
    #[arg(long, default_value_t = 3)]
    seconds: u32,
    /// Read lengths in bytes, measured one after another
    #[arg(long, value_delimiter = ',', default_value = "3000,100000,500000")]
    lengths: Vec<u64>,
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

async fn send_queries(store: &Store, query_rate: u32, seconds: u32, length: u64) -> Result<(), StoreError> {
    let mut interval = tokio::time::interval(Duration::from_secs(1) / query_rate);
    let mut queries = JoinSet::new();
    for _ in 0..query_rate * seconds {
        interval.tick().await;
        let store = store.clone();
        queries.spawn(async move {
            let reads = (0..READS_PER_QUERY).map(|_| async {
                let key = format!("{}/part", store.get_environment().draw_u64() % OBJECT_COUNT);
                let start = store.get_environment().draw_u64() % (OBJECT_BYTES - length);
                store.get_range(&key, start..start + length, Priority::Query).await
            });
            futures::future::try_join_all(reads).await.map(drop)
        });
    }
    queries.join_all().await.into_iter().collect()
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), StoreError> {
    let Arguments { endpoint, query_rate, seconds, lengths } = Arguments::parse();
    let config =
        StoreConfig::new("s3://pagevec/read-cost", Some(endpoint), Credentials::from_keys("test", "test"));
    let store = Store::connect(&config, Environment::system(1)).await?;
    let (object, start) = (Bytes::from(vec![1; OBJECT_BYTES as usize]), read_cpu_time());
    let keys: Vec<String> = (0..OBJECT_COUNT).map(|index| format!("{index}/part")).collect();
    for key in &keys {
        store.put(key, object.clone(), Priority::Background).await?;
    }
    print!("put: {:?} per MiB", (read_cpu_time() - start) / ((OBJECT_COUNT * OBJECT_BYTES) >> 20) as u32);
    for length in lengths {
        // The first second opens the connections and sizes their buffers.
        send_queries(&store, query_rate, 1, length).await?;
        let start = read_cpu_time();
        send_queries(&store, query_rate, seconds, length).await?;
        print!(
            ", {length} B read: {:?}",
            (read_cpu_time() - start) / (query_rate * seconds * READS_PER_QUERY)
        );
    }
    println!();
    store.delete(keys).await
}
