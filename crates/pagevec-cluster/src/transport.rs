//! The seam between the RPC code and the network: byte streams that are connected and accepted.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::time::Duration;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};

/// TCP keepalive closes the idle connections of a lost machine, and keeps the others in firewalls' tables.
const KEEPALIVE_IDLE_DURATION: Duration = Duration::from_secs(60);
/// The connections that the kernel accepts for a paused process. Beyond them it looks like a lost machine.
const LISTEN_BACKLOG: i32 = 4096;

/// The receiving half of a [`Stream`].
pub type StreamReader = Pin<Box<dyn AsyncRead + Send>>;
/// The sending half of a [`Stream`].
pub type StreamWriter = Pin<Box<dyn AsyncWrite + Send>>;

/// A reliable, ordered, bidirectional byte stream.
pub struct Stream {
    pub reader: StreamReader,
    pub writer: StreamWriter,
}

/// Opens and accepts the streams between nodes.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    /// The `host:port` at which other nodes reach this one.
    fn get_address(&self) -> String;

    /// Opens a stream. [`io::ErrorKind::ConnectionRefused`] means that no process listens at `address`.
    async fn connect(&self, address: &str) -> io::Result<Stream>;

    /// Waits for the next incoming stream.
    async fn accept(&self) -> io::Result<Stream>;
}

/// The production transport.
pub struct TcpTransport {
    listener: TcpListener,
    address: String,
}

impl TcpTransport {
    /// Listens on `listen_address`, whose port may be 0. Peers connect to `advertise_host`, which
    /// defaults to the listening IP address and is required if that is a wildcard.
    pub async fn bind(listen_address: SocketAddr, advertise_host: Option<&str>) -> io::Result<Self> {
        if advertise_host.is_none() && listen_address.ip().is_unspecified() {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                format!(
                    "peers cannot connect to the wildcard address {listen_address}: set --advertise-host"
                ),
            ));
        }
        let listener = TcpListener::bind(listen_address).await?;
        socket2::SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
        let bound_address = listener.local_addr()?;
        let port = bound_address.port();
        let address = match advertise_host.map(|host| (host, host.parse::<IpAddr>())) {
            None => bound_address.to_string(),
            Some((_, Ok(ip))) => SocketAddr::new(ip, port).to_string(),
            Some((host_name, Err(_))) => format!("{host_name}:{port}"),
        };
        Ok(Self { listener, address })
    }
}

#[async_trait]
impl Transport for TcpTransport {
    fn get_address(&self) -> String {
        self.address.clone()
    }

    async fn connect(&self, address: &str) -> io::Result<Stream> {
        split_socket(TcpStream::connect(address).await?)
    }

    async fn accept(&self) -> io::Result<Stream> {
        split_socket(self.listener.accept().await?.0)
    }
}

fn split_socket(socket: TcpStream) -> io::Result<Stream> {
    socket.set_nodelay(true)?;
    socket2::SockRef::from(&socket)
        .set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(KEEPALIVE_IDLE_DURATION))?;
    // A small message can overtake a large one only until the kernel has taken the bytes, so the
    // kernel must not queue megabytes of unsent data.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(128 << 10)?;
    let (reader, writer) = socket.into_split();
    Ok(Stream { reader: Box::pin(reader), writer: Box::pin(writer) })
}
