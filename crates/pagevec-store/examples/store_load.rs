//! Measures a running store: PUT throughput, then the latency of open-loop range reads.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use clap::Parser;
use futures::{StreamExt, TryStreamExt};
use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use tokio::sync::Semaphore;

const OBJECT_BYTES: usize = 32_000_000;
const PREFIX_COUNT: usize = 32;
/// Reads in this period open the connections and are not measured.
const WARMUP_SECONDS: u32 = 3;

/// Without a bound, one stall opens connections until the search for a free port saturates this client.
static READ_PERMITS: Semaphore = Semaphore::const_new(2_000);

type HttpClient = Client<HttpConnector, Full<Bytes>>;

/// Load generator for pagevec-store
#[derive(Parser)]
struct Arguments {
    /// URL of the bucket, such as http://127.0.0.1:9000/pagevec. Reads are spread over several stores
    /// that all have the objects
    #[arg(required = true)]
    bucket_urls: Vec<String>,
    /// Objects of 32 MB
    #[arg(long, default_value_t = 64)]
    object_count: usize,
    /// Concurrent PUTs; 0 reuses the objects of an earlier run
    #[arg(long, default_value_t = 16)]
    writer_count: usize,
    /// Reads per second
    #[arg(long, default_value_t = 20_000)]
    read_rate: u32,
    /// Duration of the reads
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// Read sizes are uniform from this size
    #[arg(long, default_value_t = 3_000)]
    min_read_bytes: usize,
    /// Read sizes are uniform up to this size
    #[arg(long, default_value_t = 500_000)]
    max_read_bytes: usize,
}

impl Arguments {
    fn format_url(&self, object_index: usize) -> String {
        let bucket_url = &self.bucket_urls[rand::random_range(0..self.bucket_urls.len())];
        format!("{bucket_url}/{:02}/load-{object_index}", object_index % PREFIX_COUNT)
    }
}

async fn write_objects(client: &HttpClient, arguments: &Arguments) -> anyhow::Result<()> {
    let content: Bytes = (0..OBJECT_BYTES).map(|_| rand::random::<u8>()).collect();
    let write_object = async |index| {
        let request = Request::put(arguments.format_url(index)).body(Full::new(content.clone()))?;
        let status = client.request(request).await?.status();
        ensure!(status.is_success(), "PUT returned {status}");
        Ok(())
    };
    let start = Instant::now();
    let writes = futures::stream::iter(0..arguments.object_count).map(write_object);
    writes.buffer_unordered(arguments.writer_count).try_collect::<()>().await?;
    let gigabytes = (arguments.object_count * OBJECT_BYTES) as f64 / 1e9;
    println!("wrote {gigabytes:.1} GB at {:.2} GB/s", gigabytes / start.elapsed().as_secs_f64());
    Ok(())
}

async fn read_range(client: HttpClient, url: String, range: Range<usize>) -> anyhow::Result<()> {
    let _permit = READ_PERMITS.acquire().await?;
    let request = Request::get(url).header("range", format!("bytes={}-{}", range.start, range.end - 1));
    let mut response = client.request(request.body(Full::default())?).await?;
    ensure!(response.status().is_success(), "GET returned {}", response.status());
    while response.frame().await.transpose()?.is_some() {}
    Ok(())
}

fn read_objects(
    client: &HttpClient,
    arguments: &Arguments,
    runtime: &tokio::runtime::Runtime,
) -> anyhow::Result<()> {
    let start = Instant::now();
    let reads = (0..arguments.read_rate * (WARMUP_SECONDS + arguments.seconds)).map(|index| {
        let send_time = start + Duration::from_secs(1) * index / arguments.read_rate;
        std::thread::sleep(send_time.saturating_duration_since(Instant::now()));
        let length = rand::random_range(arguments.min_read_bytes..=arguments.max_read_bytes);
        let offset = rand::random_range(0..=OBJECT_BYTES - length);
        let url = arguments.format_url(rand::random_range(0..arguments.object_count));
        let read = read_range(client.clone(), url, offset..offset + length);
        runtime.spawn(async move { read.await.map(|()| send_time.elapsed()) })
    });
    let reads: Vec<_> = reads.collect();
    let mut latencies =
        reads.into_iter().map(|read| runtime.block_on(read)?).collect::<anyhow::Result<Vec<_>>>()?;
    latencies.drain(..(arguments.read_rate * WARMUP_SECONDS) as usize);
    latencies.sort();
    print!("{} reads:", latencies.len());
    for percentile in [0.0, 1.0, 50.0, 99.0, 99.9] {
        print!(" p{percentile} {:.1?}", latencies[(latencies.len() as f64 * percentile / 100.0) as usize]);
    }
    for bound in [100, 150, 300].map(Duration::from_millis) {
        print!(", {} over {bound:?}", latencies.iter().filter(|latency| **latency > bound).count());
    }
    println!();
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    pagevec_store::reserve_descriptors();
    let runtime = tokio::runtime::Runtime::new()?;
    let client = Client::builder(TokioExecutor::new()).build_http();
    if arguments.writer_count > 0 {
        runtime.block_on(write_objects(&client, &arguments))?;
    }
    if arguments.read_rate * arguments.seconds > 0 {
        read_objects(&client, &arguments, &runtime)?;
    }
    Ok(())
}
