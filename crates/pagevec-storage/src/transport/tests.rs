//! The connections of range reads, against local servers whose handshakes and responses a test releases.

use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use object_store::client::HttpRequestBody;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::connector::MAX_HANDSHAKE_COUNT;
use super::*;
use crate::{Credentials, Environment, Priority, Store, StoreConfig};

const ADDRESS_COUNT: usize = 4;
const UNLIMITED_COUNT: usize = 1 << 20;
const RESPONSE: &str = "HTTP/1.1 206 Partial Content\r\ncontent-length: 2\r\n\r\nok";

struct Host {
    response: String,
    addresses: Vec<SocketAddr>,
    /// A name resolution, which is the first step of a handshake, consumes one permit.
    handshake_permits: Semaphore,
    response_permits: Semaphore,
    started_handshake_count: AtomicUsize,
    connection_count: AtomicUsize,
    request_counts: [AtomicUsize; ADDRESS_COUNT],
}

impl Host {
    async fn start(response: &str, handshake_count: usize, response_count: usize) -> Arc<Self> {
        let listeners = (0..ADDRESS_COUNT).map(|_| TcpListener::bind("127.0.0.1:0"));
        let listeners = futures::future::try_join_all(listeners).await.unwrap();
        let host = Arc::new(Self {
            response: response.to_owned(),
            addresses: listeners.iter().map(|listener| listener.local_addr().unwrap()).collect(),
            handshake_permits: Semaphore::new(handshake_count),
            response_permits: Semaphore::new(response_count),
            started_handshake_count: AtomicUsize::new(0),
            connection_count: AtomicUsize::new(0),
            request_counts: Default::default(),
        });
        for (address_index, listener) in listeners.into_iter().enumerate() {
            let host = host.clone();
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    tokio::spawn(host.clone().serve_connection(socket, address_index));
                }
            });
        }
        host
    }

    async fn serve_connection(
        self: Arc<Self>,
        socket: TcpStream,
        address_index: usize,
    ) -> std::io::Result<()> {
        self.connection_count.fetch_add(1, SeqCst);
        let mut lines = BufReader::new(socket).lines();
        while let Some(line) = lines.next_line().await? {
            if line.is_empty() {
                self.request_counts[address_index].fetch_add(1, SeqCst);
                self.response_permits.acquire().await.unwrap().forget();
                lines.get_mut().write_all(self.response.as_bytes()).await?;
            }
        }
        Ok(())
    }

    fn count_requests(&self) -> usize {
        self.request_counts.iter().map(|count| count.load(SeqCst)).sum()
    }

    /// Returns a transport that resolves every name to `addresses`.
    fn create_transport(self: &Arc<Self>) -> Arc<RangeTransport> {
        let host = self.clone();
        let resolver = tower::service_fn(move |_| {
            let host = host.clone();
            async move {
                host.started_handshake_count.fetch_add(1, SeqCst);
                host.handshake_permits.acquire().await.unwrap().forget();
                Ok(host.addresses.clone().into_iter())
            }
        });
        let mut transport = RangeTransport::new(create_connector(resolver, true).unwrap());
        transport.drainer.timeout = Duration::MAX;
        Arc::new(transport)
    }

    fn open_store(&self) -> Store {
        let endpoint = Some(format!("http://{}", self.addresses[0]));
        let config = StoreConfig::new("s3://bucket", endpoint, Credentials::from_keys("test", "test"));
        Store::open(&config, Environment::simulated(1)).unwrap()
    }
}

fn start_reads(transport: &Arc<RangeTransport>, read_count: usize) -> JoinSet<()> {
    let read_range = async |transport: Arc<RangeTransport>| {
        let request = http::Request::get("http://store.invalid/key").body(HttpRequestBody::empty()).unwrap();
        assert_eq!(transport.send_request(request).await.unwrap().into_body().bytes().await.unwrap(), "ok");
    };
    (0..read_count).map(|_| read_range(transport.clone())).collect()
}

async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test]
async fn reads_use_every_address_of_the_host() {
    let host = Host::start(RESPONSE, UNLIMITED_COUNT, 0).await;
    let _reads = start_reads(&host.create_transport(), 90);
    wait_until(|| host.count_requests() == 90).await;
    assert!(host.request_counts.iter().all(|count| count.load(SeqCst) > 0), "{:?}", host.request_counts);
}

#[tokio::test]
async fn handshakes_are_limited_and_served_reads_start_none() {
    let host = Host::start(RESPONSE, 1, UNLIMITED_COUNT).await;
    let transport = host.create_transport();
    start_reads(&transport, 1).join_all().await;
    // The only connection serves all reads, while the other handshakes stall.
    start_reads(&transport, 300).join_all().await;
    assert_eq!(host.started_handshake_count.load(SeqCst), 1 + MAX_HANDSHAKE_COUNT);

    host.handshake_permits.add_permits(MAX_HANDSHAKE_COUNT);
    wait_until(|| host.connection_count.load(SeqCst) > MAX_HANDSHAKE_COUNT).await;
    start_reads(&transport, 1).join_all().await;
    assert_eq!(host.started_handshake_count.load(SeqCst), 1 + MAX_HANDSHAKE_COUNT);
}

#[tokio::test]
async fn cancelled_reads_keep_their_connections() {
    let host = Host::start(RESPONSE, 12, 0).await;
    let transport = host.create_transport();
    let mut cancelled_reads = start_reads(&transport, 12);
    wait_until(|| host.count_requests() == 12).await;
    cancelled_reads.shutdown().await;
    host.response_permits.add_permits(12);

    // No further handshake completes, so 12 concurrent reads need all of the earlier connections.
    let release_responses = async {
        wait_until(|| host.count_requests() == 24).await;
        host.response_permits.add_permits(12);
    };
    tokio::join!(start_reads(&transport, 12).join_all(), release_responses);
    assert_eq!(host.connection_count.load(SeqCst), 12);
}

#[tokio::test]
async fn cancelled_reads_without_a_handshake_are_never_sent() {
    let host = Host::start(RESPONSE, 0, UNLIMITED_COUNT).await;
    let transport = host.create_transport();
    let mut cancelled_reads = start_reads(&transport, 200);
    wait_until(|| host.started_handshake_count.load(SeqCst) >= MAX_HANDSHAKE_COUNT).await;
    cancelled_reads.shutdown().await;
    host.handshake_permits.add_permits(1);
    // The only connection serves the waiting reads in order.
    start_reads(&transport, 1).join_all().await;
    assert_eq!(host.count_requests(), MAX_HANDSHAKE_COUNT + 1);
}

#[tokio::test]
async fn chunked_partial_content_is_accepted() {
    let chunk = "x".repeat(0x5000);
    let response = format!(
        "HTTP/1.1 206 Partial Content\r\ncontent-range: bytes 0-40959/50000\r\netag: \"1\"\r\n\
         transfer-encoding: chunked\r\n\r\n5000\r\n{chunk}\r\n5000\r\n{chunk}\r\n0\r\n\r\n"
    );
    let store = Host::start(&response, 0, UNLIMITED_COUNT).await.open_store();
    assert_eq!(store.get_range("key", 0..40_960, Priority::Background).await.unwrap(), chunk.repeat(2));
}

#[tokio::test]
async fn whole_object_is_neither_downloaded_nor_requested_again() {
    // The body never arrives.
    let response = "HTTP/1.1 200 OK\r\netag: \"1\"\r\ncontent-length: 30000000\r\n\r\n";
    let host = Host::start(response, 0, UNLIMITED_COUNT).await;
    let error = host.open_store().get_range("key", 5..9, Priority::Background).await.unwrap_err();
    assert!(matches!(error, StoreError::Configuration { .. }), "{error:?}");
    assert!(error.to_string().contains("ignores the Range header"), "{error}");
    assert_eq!(host.count_requests(), 1);
}
