//! The listener, the runtime and their lifetime.

use std::convert::Infallible;
use std::io::Write;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::os::fd::RawFd;
use std::pin::pin;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Context;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

use crate::body::{Request, Response, create_xml_response};
use crate::sendfile::{Connection, FileQueue};
use crate::service::Service;
use crate::{Settings, Stats, StoreOptions, admin, health, replication, s3};

const MAX_DEFAULT_THREAD_COUNT: usize = 8;
/// Clients open thousands of connections at once; the kernel caps this at `somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
const MAX_RESERVED_DESCRIPTOR_COUNT: u64 = 65_536;
/// Holds the head of a request.
const PEEK_BYTES: usize = 4096;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// A running store with its own threads. Dropping it closes every connection and releases the directory.
pub struct TestStore {
    address: SocketAddr,
    service: Arc<Service>,
    /// Dropping the sender stops the thread.
    runtime_thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl TestStore {
    /// Binds `options.listen`, loads the data directory and starts serving.
    pub fn start(options: StoreOptions) -> anyhow::Result<Self> {
        let listener = std::net::TcpListener::bind(options.listen)
            .with_context(|| format!("cannot listen on {}", options.listen))?;
        Self::start_with_listener(listener, options)
    }

    /// Serves on `listener` instead of `options.listen`, so that shard addresses can be known beforehand.
    pub fn start_with_listener(
        listener: std::net::TcpListener,
        options: StoreOptions,
    ) -> anyhow::Result<Self> {
        reserve_descriptors();
        rustix::net::listen(&listener, LISTEN_BACKLOG)?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;

        let cpu_count = std::thread::available_parallelism()?.get();
        let thread_count =
            options.thread_count.map_or(cpu_count.min(MAX_DEFAULT_THREAD_COUNT), NonZeroUsize::get);
        let service = Arc::new(Service::open(options)?);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(thread_count)
            .thread_name("pagevec-store")
            .enable_all()
            .build()?;
        let listener = {
            let _context = runtime.enter();
            TcpListener::from_std(listener)?
        };
        runtime.spawn(accept_connections(listener, service.clone()));
        runtime.spawn(admin::exchange_demand(service.clone()));
        if service.shards.is_replicated() {
            runtime.spawn(health::probe_shards(service.clone()));
            runtime.spawn(replication::repair_copies(service.clone()));
        }

        // A runtime cannot be dropped inside another runtime, so a plain thread owns it.
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = std::thread::spawn(move || drop(runtime.block_on(stop_receiver)));
        Ok(Self { address, service, runtime_thread: Some((stop_sender, thread)) })
    }

    /// The bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// The URL to give to an S3 client, such as `http://127.0.0.1:9000`.
    pub fn get_endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Changes the settings of this process. `POST /_admin/config` changes those of all shards.
    pub fn configure(&self, update: impl FnOnce(&mut Settings)) {
        self.service.update_settings(update);
    }

    /// Returns the counters of this process. `GET /_admin/stats` sums those of all shards.
    pub fn get_stats(&self) -> Stats {
        self.service.get_stats()
    }
}

impl Drop for TestStore {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.runtime_thread.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}

/// Starts a store, prints `listening on ADDRESS` to stdout, and serves until SIGINT or SIGTERM.
pub fn run(options: StoreOptions) -> anyhow::Result<()> {
    let store = TestStore::start(options)?;
    // A separate thread permits calls from within a runtime.
    let wait_for_signal = || {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let (mut interrupt, mut terminate) =
                (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
            writeln!(std::io::stdout(), "listening on {}", store.get_address())?;
            tokio::select! {
                _ = interrupt.recv() => Ok(()),
                _ = terminate.recv() => Ok(()),
            }
        })
    };
    std::thread::scope(|scope| scope.spawn(wait_for_signal).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Raises the descriptor limit and grows the descriptor table now, where the system permits it.
///
/// Linux doubles the table on demand, and in a process with several threads each doubling blocks `accept`
/// and `open` for an RCU grace period, which showed as latency outliers (journal/test-store.md).
pub fn reserve_descriptors() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let count = maximum.unwrap_or(u64::MAX).min(MAX_RESERVED_DESCRIPTOR_COUNT);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(count)), maximum });
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), count as RawFd - 1);
}

async fn accept_connections(listener: TcpListener, service: Arc<Service>) {
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                eprintln!("accept failed: {error}");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            }
        };
        tokio::spawn(serve_connection(stream, service.clone()));
    }
}

/// Returns the access key id of the first request, without consuming any bytes.
async fn peek_access_key_id(stream: &TcpStream) -> Option<String> {
    let mut buffer = vec![0; PEEK_BYTES];
    let length = stream.peek(&mut buffer).await.ok()?;
    s3::find_access_key_id(&String::from_utf8_lossy(&buffer[..length])).map(str::to_owned)
}

async fn serve_connection(stream: TcpStream, service: Arc<Service>) {
    let _ = stream.set_nodelay(true);
    let client = peek_access_key_id(&stream).await;
    let file_queue = FileQueue::default();
    let connection = TokioIo::new(Connection { stream, file_queue: file_queue.clone() });
    let handler = service_fn(|request| handle_request(&service, &file_queue, request));
    let mut exchanges = pin!(http1::Builder::new().writev(true).serve_connection(connection, handler));
    let mut settings = service.settings.subscribe();
    loop {
        let stalled_client = settings.borrow_and_update().stalled_client.clone();
        let is_stalled = client.is_some() && client == stalled_client;
        tokio::select! {
            biased;
            _ = settings.changed() => {}
            // A connection error means that the client left or that a fault cut the body.
            _ = &mut exchanges, if !is_stalled => return,
        }
    }
}

async fn handle_request(
    service: &Arc<Service>,
    file_queue: &FileQueue,
    request: Request,
) -> Result<Response, Infallible> {
    let result = if request.uri().path().starts_with("/_") {
        admin::handle_request(service, request).await
    } else {
        s3::handle_request(service, file_queue, request).await
    };
    Ok(result.unwrap_or_else(|error| {
        let mut response = create_xml_response(&error).unwrap_or_default();
        *response.status_mut() = error.code.get_status();
        response
    }))
}
