//! TCP proxies that cut one node off from its peers, without privileges. The test store stalls its own connections.
//!
//! As in a real partition, connections stay open and their bytes arrive after it ends. Clients still
//! reach the node, so a stale answer would be observed.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustc_hash::FxHashSet;
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::task::spawn_blocking;

const BUFFER_BYTES: usize = 128 * 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The node that is cut off.
#[derive(Clone, Debug)]
pub struct Isolation {
    node_index: usize,
    pid: u32,
    /// The node's connections when it was cut off. Listing them is too slow to repeat for each connection.
    initial_connections: Arc<FxHashSet<Ports>>,
}

/// The local and the remote port of a connection.
type Ports = (u16, u16);

impl Isolation {
    /// Describes the node that runs as process `pid`.
    pub fn new(node_index: usize, pid: u32) -> io::Result<Self> {
        Ok(Self { node_index, pid, initial_connections: Arc::new(list_connections(pid)?) })
    }
}

/// A set of proxies on a thread of their own, so that they neither delay the load generator nor wait for it.
/// Dropping it closes their connections.
pub struct Network {
    isolation: watch::Sender<Option<Isolation>>,
    runtime: Handle,
    /// Dropping the sender ends the thread.
    _stop_sender: oneshot::Sender<()>,
}

impl Network {
    /// Starts the thread, without any proxy.
    pub fn start() -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let network = Self {
            isolation: watch::Sender::default(),
            runtime: runtime.handle().clone(),
            _stop_sender: stop_sender,
        };
        std::thread::Builder::new().name("proxies".into()).spawn(move || runtime.block_on(stop_receiver))?;
        Ok(network)
    }

    /// Forwards connections from `address` to `destination`, the RPC address of the node `node_index`.
    pub fn add_proxy(&self, node_index: usize, address: SocketAddr, destination: SocketAddr) -> Result<()> {
        let listener =
            std::net::TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        listener.set_nonblocking(true)?;
        let _context = self.runtime.enter();
        let (listener, isolation) = (TcpListener::from_std(listener)?, self.isolation.subscribe());
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => {
                        tokio::spawn(forward_connection(stream, destination, node_index, isolation.clone()));
                    }
                    Err(error) => {
                        eprintln!("the proxy at {address} cannot accept a connection: {error}");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                }
            }
        });
        Ok(())
    }

    /// Starts or ends a partition.
    pub fn set_isolation(&self, isolation: Option<Isolation>) {
        self.isolation.send_replace(isolation);
    }
}

async fn forward_connection(
    mut source: TcpStream,
    destination: SocketAddr,
    node_index: usize,
    mut isolation: watch::Receiver<Option<Isolation>>,
) -> io::Result<()> {
    let ports = (source.peer_addr()?.port(), source.local_addr()?.port());
    let mut destination = TcpStream::connect(destination).await?;
    source.set_nodelay(true)?;
    destination.set_nodelay(true)?;
    let copy = tokio::io::copy_bidirectional_with_sizes(
        &mut source,
        &mut destination,
        BUFFER_BYTES / 16,
        BUFFER_BYTES,
    );
    tokio::pin!(copy);
    let mut is_new_connection = true;
    loop {
        let isolated = isolation.borrow_and_update().clone();
        let is_blocked = match isolated {
            None => false,
            Some(isolated) if isolated.node_index == node_index => true,
            Some(isolated) if is_new_connection => spawn_blocking(move || list_connections(isolated.pid))
                .await?
                .is_ok_and(|all| all.contains(&ports)),
            Some(isolated) => isolated.initial_connections.contains(&ports),
        };
        is_new_connection = false;
        tokio::select! {
            result = &mut copy, if !is_blocked => return result.map(drop),
            result = isolation.changed() => result.map_err(io::Error::other)?,
        }
    }
}

/// Returns the TCP connections of the child process `pid`. Reading `/proc/net/tcp` instead takes 100 ms of
/// CPU time under load, which would show in the measured latency.
fn list_connections(pid: u32) -> io::Result<FxHashSet<Ports>> {
    let process =
        pidfd_open(Pid::from_raw(pid as i32).ok_or(io::ErrorKind::InvalidInput)?, PidfdFlags::empty())?;
    let mut connections = FxHashSet::default();
    for entry in std::fs::read_dir(format!("/proc/{pid}/fd"))? {
        let number = entry?.file_name().to_string_lossy().parse().map_err(io::Error::other)?;
        let socket = match pidfd_getfd(&process, number, PidfdGetfdFlags::empty()) {
            // The process has closed the descriptor since the listing.
            Err(Errno::BADF) => continue,
            descriptor => std::net::TcpStream::from(descriptor?),
        };
        if let (Ok(local), Ok(remote)) = (socket.local_addr(), socket.peer_addr()) {
            connections.insert((local.port(), remote.port()));
        }
    }
    Ok(connections)
}
