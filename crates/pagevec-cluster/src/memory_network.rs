//! An in-memory [`Transport`] with partitions and latency, for tests and simulations.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::transport::{Stream, StreamReader, StreamWriter, Transport};

const PIPE_BYTES: usize = 64 << 10;
const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(20);

/// Connects the transports that it creates. As in TCP, bytes sent over a blocked link are delayed
/// until the link heals, and never lost.
pub struct MemoryNetwork {
    latency: Duration,
    listeners: Mutex<BTreeMap<String, mpsc::UnboundedSender<Stream>>>,
    lost_addresses: Mutex<BTreeSet<String>>,
    /// Pairs of source and destination address.
    blocked_links: Mutex<BTreeSet<(String, String)>>,
    delivered_bytes: Mutex<BTreeMap<(String, String), u64>>,
    connection_count: Mutex<usize>,
}

impl MemoryNetwork {
    /// `latency` is the delay in one direction.
    pub fn new(latency: Duration) -> Arc<Self> {
        Arc::new(Self {
            latency,
            listeners: Mutex::default(),
            lost_addresses: Mutex::default(),
            blocked_links: Mutex::default(),
            delivered_bytes: Mutex::default(),
            connection_count: Mutex::default(),
        })
    }

    /// Listens at `address`, replacing any earlier listener.
    pub fn bind(self: &Arc<Self>, address: &str) -> Arc<dyn Transport> {
        let (sender, incoming) = mpsc::unbounded_channel();
        self.listeners.lock().insert(address.into(), sender);
        self.lost_addresses.lock().remove(address);
        Arc::new(MemoryTransport {
            network: self.clone(),
            address: address.into(),
            incoming: incoming.into(),
        })
    }

    /// Refuses new connections to `address`, as after the end of a process.
    pub fn unbind(&self, address: &str) {
        self.listeners.lock().remove(address);
    }

    /// Leaves new connections to `address` unanswered until the next [`Self::bind`], as after the loss of a machine.
    pub fn lose_address(&self, address: &str) {
        self.lost_addresses.lock().insert(address.into());
    }

    /// Holds back the bytes from `source` to `destination`.
    pub fn block_link(&self, source: &str, destination: &str) {
        self.blocked_links.lock().insert((source.into(), destination.into()));
    }

    /// Holds back the bytes between `address` and every current listener, in both directions.
    pub fn isolate(&self, address: &str) {
        for other in self.listeners.lock().keys() {
            self.block_link(address, other);
            self.block_link(other, address);
        }
    }

    /// Unblocks every link.
    pub fn heal(&self) {
        self.blocked_links.lock().clear();
    }

    /// The number of connections attempted so far.
    pub fn get_connection_count(&self) -> usize {
        *self.connection_count.lock()
    }

    /// The number of bytes delivered so far over all links.
    pub fn get_delivered_bytes(&self) -> u64 {
        self.delivered_bytes.lock().values().sum()
    }

    /// The number of bytes delivered so far from or to `address`.
    pub fn get_exchanged_bytes(&self, address: &str) -> u64 {
        let links = self.delivered_bytes.lock();
        links.iter().filter(|(link, _)| link.0 == address || link.1 == address).map(|(_, bytes)| bytes).sum()
    }

    async fn traverse_link(&self, link: &(String, String)) {
        if !self.latency.is_zero() {
            sleep(self.latency).await;
        }
        while self.blocked_links.lock().contains(link) {
            sleep(RETRANSMISSION_INTERVAL).await;
        }
    }

    fn create_pipe(self: &Arc<Self>, link: (String, String)) -> (StreamWriter, StreamReader) {
        let (writer, mut input) = tokio::io::duplex(PIPE_BYTES);
        let (mut output, reader) = tokio::io::duplex(PIPE_BYTES);
        let network = self.clone();
        tokio::spawn(async move {
            loop {
                // An idle pipe holds no buffer, because 200 nodes have 80,000 pipes.
                let mut buffer = Vec::from_iter(input.read_u8().await);
                buffer.reserve(PIPE_BYTES);
                tokio::task::unconstrained(input.read_buf(&mut buffer)).now_or_never();
                buffer.shrink_to_fit();
                let byte_count = buffer.len();
                network.traverse_link(&link).await;
                if byte_count == 0 || output.write_all(&buffer).await.is_err() {
                    return;
                }
                *network.delivered_bytes.lock().entry(link.clone()).or_default() += byte_count as u64;
            }
        });
        (Box::pin(writer), Box::pin(reader))
    }
}

struct MemoryTransport {
    network: Arc<MemoryNetwork>,
    address: String,
    incoming: tokio::sync::Mutex<mpsc::UnboundedReceiver<Stream>>,
}

#[async_trait]
impl Transport for MemoryTransport {
    fn get_address(&self) -> String {
        self.address.clone()
    }

    async fn connect(&self, address: &str) -> io::Result<Stream> {
        *self.network.connection_count.lock() += 1;
        let outbound = (self.address.clone(), address.to_owned());
        let inbound = (address.to_owned(), self.address.clone());
        self.network.traverse_link(&outbound).await;
        self.network.traverse_link(&inbound).await;
        if self.network.lost_addresses.lock().contains(address) {
            return std::future::pending().await;
        }
        let listener = self.network.listeners.lock().get(address).cloned();
        let listener = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
        let (client_writer, server_reader) = self.network.create_pipe(outbound);
        let (server_writer, client_reader) = self.network.create_pipe(inbound);
        let server_stream = Stream { reader: server_reader, writer: server_writer };
        listener.send(server_stream).map_err(|_| io::ErrorKind::ConnectionRefused)?;
        Ok(Stream { reader: client_reader, writer: client_writer })
    }

    async fn accept(&self) -> io::Result<Stream> {
        self.incoming.lock().await.recv().await.ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}
