//! TCP proxies that cut one node off from its peers and from the store, without privileges.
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
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

const BUFFER_BYTES: usize = 128 * 1024;
/// A node opens hundreds of store connections at once, and one that overflows the backlog waits for a second.
const LISTEN_BACKLOG: u32 = 4096;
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

/// Whose traffic a proxy carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// From any peer to this node.
    ToNode(usize),
    /// From this node to the store.
    ToStore(usize),
}

/// A set of proxies. Dropping it closes their connections.
#[derive(Default)]
pub struct Network {
    isolation: watch::Sender<Option<Isolation>>,
    listeners: JoinSet<()>,
}

impl Network {
    /// Forwards connections from `address` to `destination`.
    pub async fn add_proxy(
        &mut self,
        route: Route,
        address: SocketAddr,
        destination: SocketAddr,
    ) -> Result<()> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(address).with_context(|| format!("cannot listen on {address}"))?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        let isolation = self.isolation.subscribe();
        self.listeners.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => {
                        connections.spawn(forward_connection(stream, destination, route, isolation.clone()));
                    }
                    Err(error) => {
                        eprintln!("the proxy at {address} cannot accept a connection: {error}");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                }
                while connections.try_join_next().is_some() {}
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
    route: Route,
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
        let is_blocked = isolated.is_some_and(|isolated| match route {
            Route::ToStore(node_index) => node_index == isolated.node_index,
            Route::ToNode(node_index) if node_index == isolated.node_index => true,
            Route::ToNode(_) if is_new_connection => {
                tokio::task::block_in_place(|| list_connections(isolated.pid))
                    .is_ok_and(|all| all.contains(&ports))
            }
            Route::ToNode(_) => isolated.initial_connections.contains(&ports),
        });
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
