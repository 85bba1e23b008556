//! Connection setup: the TLS handshake, and then the server's authorization of the client.
//!
//! TLS shows that both nodes know the secret, but so does a node on a copy of the bucket. No name distinguishes a
//! copy: it can have the same bucket name and prefix, and one bucket can have several endpoints. So a server
//! authorizes a client only if the client's heartbeat is in the server's bucket. Every node writes its heartbeat
//! before its first call, and a node on a copy writes it only to the copy.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::member::{Member, NodeId};
use crate::tls::{Session, TlsEndpoint};
use crate::transport::{Stream, StreamReader, Transport};
use crate::view::MembershipView;

/// Opens and accepts authorized connections.
pub struct Connector {
    local_id: NodeId,
    pub view: Arc<MembershipView>,
    pub transport: Arc<dyn Transport>,
    tls: TlsEndpoint,
    /// The nodes that a connection has shown to use this bucket. They stay authorized after their heartbeats expire.
    authorized_ids: Mutex<FxHashSet<NodeId>>,
    /// Held while the heartbeats are listed for an unknown client.
    authorization_lock: tokio::sync::Mutex<()>,
}

impl Connector {
    pub fn new(view: Arc<MembershipView>, transport: Arc<dyn Transport>, tls: TlsEndpoint) -> Self {
        Self {
            local_id: view.get_local_member().id,
            view,
            transport,
            tls,
            authorized_ids: Mutex::default(),
            authorization_lock: tokio::sync::Mutex::default(),
        }
    }

    /// The client side. [`io::ErrorKind::ConnectionRefused`] means that the process of `member` has ended, and
    /// [`io::ErrorKind::PermissionDenied`] that the process at its address is not in this cluster.
    pub async fn open_session(&self, member: &Member) -> io::Result<Session> {
        let session = self.tls.connect(self.transport.connect(&member.rpc_address).await?).await?;
        if session.peer_id != member.id {
            let message = format!("expected node {}, but node {} answered", member.id, session.peer_id);
            return Err(io::Error::new(io::ErrorKind::ConnectionRefused, message));
        }
        Ok(session)
    }

    /// Whether an earlier connection, in either direction, has shown that `member` uses this bucket.
    pub fn is_authorized(&self, member: &Member) -> bool {
        self.authorized_ids.lock().contains(&member.id)
    }

    /// Reads the byte of [`Self::accept_session`]. A rejection is [`io::ErrorKind::PermissionDenied`].
    pub async fn read_authorization(&self, member: &Member, reader: &mut StreamReader) -> io::Result<()> {
        let is_authorized = reader.read_u8().await? == 1;
        if !is_authorized {
            let message = format!(
                "its bucket has no heartbeat of node {}; one of the two may use a copy of the other's bucket",
                self.local_id
            );
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        self.authorized_ids.lock().insert(member.id);
        Ok(())
    }

    /// The server side. After the TLS handshake it sends one byte: 1 if the client is authorized, otherwise 0.
    pub async fn accept_session(&self, stream: Stream) -> io::Result<Stream> {
        let Session { mut stream, peer_id, .. } = self.tls.accept(stream).await?;
        let is_authorized = self.authorize_client(peer_id).await?;
        stream.writer.write_u8(is_authorized.into()).await?;
        stream.writer.flush().await?;
        if !is_authorized {
            tracing::warn!(node = %peer_id, "rejected a node without a heartbeat in this bucket; it may use a copy");
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        self.authorized_ids.lock().insert(peer_id);
        Ok(stream)
    }

    async fn authorize_client(&self, id: NodeId) -> io::Result<bool> {
        let is_known =
            || self.authorized_ids.lock().contains(&id) || self.view.directory.lock().contains_peer(id);
        if is_known() {
            return Ok(true);
        }
        // One listing authorizes all the nodes that started before it.
        let _guard = self.authorization_lock.lock().await;
        if !is_known() {
            self.view.list_heartbeats(false).await.map_err(io::Error::other)?;
        }
        Ok(is_known())
    }
}
