//! The accept loop: connection limits, TLS and graceful shutdown.

use std::net::SocketAddr;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anyhow::Context as _;
use axum::Router;
use axum::extract::ConnectInfo;
use bytes::Bytes;
use futures::TryFutureExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::header::{CONNECTION, HeaderValue};
use hyper::service::Service;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use pagevec_storage::WakeFilter;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio_rustls::rustls::{ServerConfig, crypto};

use super::read_buffers::{BufferAccount, BufferLimits};

const LISTEN_BACKLOG: u32 = 4096;
const MAX_CONNECTION_COUNT: u64 = 32_768;
const MAX_BUFFER_BYTES: usize = 256 << 10;
/// Longer than the idle timeouts of common clients and load balancers, so that they close first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Binds `address` with a backlog that absorbs connection bursts.
pub fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Loads a PEM certificate chain and its private key.
pub fn load_tls_acceptor(certificate_path: &Path, key_path: &Path) -> anyhow::Result<TlsAcceptor> {
    let describe_certificate = || format!("cannot read the TLS certificate {}", certificate_path.display());
    let describe_key = || format!("cannot read the TLS key {}", key_path.display());
    let chain =
        CertificateDer::pem_slice_iter(&std::fs::read(certificate_path).with_context(describe_certificate)?)
            .collect::<Result<_, _>>()
            .with_context(describe_certificate)?;
    let key = PrivateKeyDer::from_pem_slice(&std::fs::read(key_path).with_context(describe_key)?)
        .with_context(describe_key)?;
    let config = ServerConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .with_context(|| {
            format!("{} and {} are not a valid pair", certificate_path.display(), key_path.display())
        })?;
    Ok(TlsAcceptor::from(Arc::new(config)))
}

/// Serves `router` until `stop` completes, then waits up to `drain_timeout` for the requests in progress. It
/// cancels the others before it returns, which queues their audit records.
pub async fn serve_connections(
    listener: TcpListener,
    tls: watch::Receiver<Option<TlsAcceptor>>,
    router: Router,
    stop: impl Future<Output = ()>,
    drain_timeout: Duration,
) {
    let connections = GracefulShutdown::new();
    let permits = Arc::new(Semaphore::new(compute_connection_limit()));
    let mut tasks = JoinSet::new();
    let buffer_limits = BufferLimits::default();
    let accept = async {
        while let Ok(permit) = permits.clone().acquire_owned().await {
            let accepted = listener.accept().await;
            let (stream, address) =
                match accepted.and_then(|(stream, address)| Ok((configure_stream(stream)?, address))) {
                    Ok(connection) => connection,
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                        continue;
                    }
                };
            let tls = tls.borrow().clone();
            let router = router.clone();
            let watcher = connections.watcher();
            let buffer = BufferAccount::new(buffer_limits.clone());
            while tasks.try_join_next().is_some() {}
            tasks.spawn(async move {
                let _permit = permit;
                let Some(tls) = tls else {
                    return serve_connection(stream, address, router, watcher, buffer).await;
                };
                match timeout(HANDSHAKE_TIMEOUT, tls.accept(stream))
                    .await
                    .unwrap_or_else(|error| Err(error.into()))
                {
                    Ok(stream) => serve_connection(stream, address, router, watcher, buffer).await,
                    Err(error) => tracing::debug!(%error, "TLS handshake failed"),
                }
            });
        }
    };
    tokio::select! {
        () = accept => {}
        () = stop => {}
    }
    drop(listener);
    if timeout(drain_timeout, connections.shutdown()).await.is_err() {
        tracing::warn!(?drain_timeout, "closing connections with requests still in progress");
    }
    tasks.shutdown().await;
}

/// Leaves half of the file descriptors to the store, other nodes, the audit log and the reload of credentials.
fn compute_connection_limit() -> usize {
    let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (descriptor_count / 2).min(MAX_CONNECTION_COUNT) as usize
}

fn configure_stream(stream: TcpStream) -> std::io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    // A client that stops reading must not hold its response's share of the memory budget forever.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(IDLE_TIMEOUT))?;
    Ok(stream)
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    client_address: SocketAddr,
    router: Router,
    watcher: Watcher,
    buffer: Arc<BufferAccount>,
) {
    let (router, stream) = (TowerToHyperService::new(router), buffer.count_received_bytes(stream));
    let service = hyper::service::service_fn(move |mut request: hyper::Request<Incoming>| {
        request.extensions_mut().insert(ConnectInfo(client_address));
        let should_close = !buffer.allows_keep_alive(request.body().size_hint().upper());
        let wrap_body =
            |body: Incoming| DiscardOnDrop((!body.is_end_stream()).then(|| (body, buffer.get_body_token())));
        router.call(request.map(wrap_body)).map_ok(move |mut response| {
            if should_close {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            response
        })
    });
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    if let Err(error) = WakeFilter::new(watcher.watch(connection)).await {
        tracing::debug!(%error, "connection ended with an error");
    }
}

/// A request body whose unread remainder is received and discarded. Without it, refusing a request
/// early would reset the connection: the client could miss the status, and overload would cause reconnects.
/// It holds [`BufferAccount::get_body_token`] until the body ends.
struct DiscardOnDrop(Option<(Incoming, Arc<()>)>);

impl Body for DiscardOnDrop {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Some((body, _)) = &mut self.0 else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(body).poll_frame(context));
        if !matches!(frame, Some(Ok(_))) {
            self.0 = None;
        }
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.as_ref().map_or_else(|| SizeHint::with_exact(0), |(body, _)| body.size_hint())
    }
}

impl Drop for DiscardOnDrop {
    fn drop(&mut self) {
        if let Some((mut body, token)) = self.0.take().filter(|(body, _)| !body.is_end_stream()) {
            tokio::spawn(timeout(DISCARD_TIMEOUT, async move {
                let _token = token;
                while let Some(Ok(_)) =
                    std::future::poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await
                {
                }
            }));
        }
    }
}
