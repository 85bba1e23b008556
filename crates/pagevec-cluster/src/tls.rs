//! Mutual TLS 1.3 over a [`Stream`], with the protocol version checked by ALPN.

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::crypto::{CryptoProvider, aws_lc_rs};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{self, AlertDescription, ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::credentials::{Credentials, SECRET_KEY, SERVER_NAME, compute_node_id};
use crate::frames::MAX_FRAME_BYTES;
use crate::member::NodeId;
use crate::transport::Stream;

/// rustls reads 4 KiB at a time, which would take several system calls for one subquery.
const READ_BUFFER_BYTES: usize = 32 << 10;
/// Exceeds an encrypted frame, so that a frame takes one system call.
const WRITE_BUFFER_LIMIT: Option<usize> = Some(2 * MAX_FRAME_BYTES);

/// An encrypted stream to a node that knows the cluster secret.
pub struct Session {
    pub stream: Stream,
    pub peer_id: NodeId,
}

pub struct TlsEndpoint {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    protocol_version: u16,
}

impl TlsEndpoint {
    pub fn new(
        Credentials { authority, certificate, private_key }: Credentials,
        protocol_version: u16,
    ) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        // Every pair of nodes runs a handshake, so use the cheapest key exchange and cipher suite of TLS 1.3.
        let provider = Arc::new(CryptoProvider {
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..aws_lc_rs::default_provider()
        });
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], private_key.clone_key())?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate], private_key)?;
        server.alpn_protocols = vec![format_protocol_name(protocol_version)];
        client.alpn_protocols = server.alpn_protocols.clone();
        // Session tickets are cached by server name, which all nodes share.
        (client.resumption, server.send_tls13_tickets) = (Resumption::disabled(), 0);
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into(), protocol_version })
    }

    /// Fails with [`io::ErrorKind::PermissionDenied`] if the server has another secret or protocol version.
    pub async fn connect(&self, stream: Stream) -> io::Result<Session> {
        let name = SERVER_NAME.try_into().expect("SERVER_NAME is a DNS name");
        let stream = self.connector.connect(name, join_halves(stream)).await;
        self.create_session(stream.map_err(|error| self.classify_connect_error(error))?.into())
    }

    pub async fn accept(&self, stream: Stream) -> io::Result<Session> {
        self.create_session(self.acceptor.accept(join_halves(stream)).await?.into())
    }

    fn create_session(
        &self,
        mut stream: TlsStream<impl AsyncRead + AsyncWrite + Unpin + Send + 'static>,
    ) -> io::Result<Session> {
        match &mut stream {
            TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(WRITE_BUFFER_LIMIT),
            TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(WRITE_BUFFER_LIMIT),
        }
        let (_, state) = stream.get_ref();
        let certificate = state.peer_certificates().and_then(<[_]>::first);
        let peer_id = compute_node_id(certificate.expect("both verifiers require a certificate"));
        if state.alpn_protocol() != Some(&format_protocol_name(self.protocol_version)) {
            return Err(self.create_version_error());
        }
        let (reader, writer) = tokio::io::split(stream);
        let stream = Stream { reader: Box::pin(reader), writer: Box::pin(writer) };
        Ok(Session { stream, peer_id })
    }

    fn classify_connect_error(&self, error: io::Error) -> io::Error {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(cause)) => {
                let message = format!("the peer does not know {SECRET_KEY} (certificate error: {cause})");
                io::Error::new(io::ErrorKind::PermissionDenied, message)
            }
            Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
                self.create_version_error()
            }
            _ => error,
        }
    }

    fn create_version_error(&self) -> io::Error {
        let message = format!("the peer does not support protocol version {}", self.protocol_version);
        io::Error::new(io::ErrorKind::PermissionDenied, message)
    }
}

fn join_halves(stream: Stream) -> impl AsyncRead + AsyncWrite + Unpin + Send {
    tokio::io::join(BufReader::with_capacity(READ_BUFFER_BYTES, stream.reader), stream.writer)
}

fn format_protocol_name(version: u16) -> Vec<u8> {
    format!("pagevec/{version}").into_bytes()
}
