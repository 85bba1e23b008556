//! Connection setup: the TLS handshake, and then the server's authorization of the client.
//!
//! TLS shows that both nodes know the secret, but so does a node on a copy of the bucket. No name distinguishes a
//! copy: it can have the same bucket name and prefix, and one bucket can have several endpoints. So a server
//! authorizes a client only if the client's heartbeat is in the server's bucket. Heartbeats can be copied too, so
//! the client stores its heartbeat under a new key during their first handshake, and the server looks for that key.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::member::{Member, NodeId};
use crate::tls::{Session, TlsEndpoint};
use crate::transport::{Stream, StreamReader, Transport};
use crate::view::MembershipView;

/// How long a server waits for the client. The server's own listing has the store's timeout.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Opens and accepts authorized connections.
pub struct Connector {
    local_id: NodeId,
    pub view: Arc<MembershipView>,
    pub transport: Arc<dyn Transport>,
    pub tls: TlsEndpoint,
    /// The nodes that a connection has shown to use this bucket. They stay authorized after their heartbeats expire.
    authorized_ids: Mutex<FxHashSet<NodeId>>,
    /// Per client, the missing keys less the found ones. Most of a client's keys must have been found, because a
    /// continuous replication would at some time be faster than one handshake.
    missing_key_counts: Mutex<FxHashMap<NodeId, u32>>,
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
            missing_key_counts: Mutex::default(),
            authorization_lock: tokio::sync::Mutex::default(),
        }
    }

    /// The client side. [`io::ErrorKind::ConnectionRefused`] means that the process of `member` has ended, and
    /// [`io::ErrorKind::PermissionDenied`] that the process at its address is not in this cluster.
    pub async fn open_session(&self, member: &Member) -> io::Result<Session> {
        let mut session = self.tls.connect(self.transport.connect(&member.rpc_address).await?).await?;
        if session.peer_id != member.id {
            let message = format!("expected node {}, but node {} answered", member.id, session.peer_id);
            return Err(io::Error::new(io::ErrorKind::ConnectionRefused, message));
        }
        let min_key_number = if self.is_authorized(member) {
            0
        } else {
            self.view.write_new_heartbeat_key().await.map_err(io::Error::other)?
        };
        session.stream.writer.write_u64(min_key_number).await?;
        session.stream.writer.flush().await?;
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

    /// The server side. After the TLS handshake it reads the lowest number that the client's heartbeat key must
    /// have, and sends one byte: 1 if the client is authorized, otherwise 0.
    pub async fn accept_session(&self, stream: Stream) -> io::Result<Stream> {
        let handshake = async {
            let mut session = self.tls.accept(stream).await?;
            io::Result::Ok((session.stream.reader.read_u64().await?, session))
        };
        let (min_key_number, Session { mut stream, peer_id, .. }) =
            timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        let is_authorized = self.authorize_client(peer_id, min_key_number).await?;
        stream.writer.write_u8(is_authorized.into()).await?;
        stream.writer.flush().await?;
        if !is_authorized {
            tracing::warn!(node = %peer_id, "rejected a node without a heartbeat in this bucket; it may use a copy");
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        Ok(stream)
    }

    /// The result outlasts the connection, so a listing that is slower than the client's timeout serves its retry.
    async fn authorize_client(&self, id: NodeId, min_key_number: u64) -> io::Result<bool> {
        let is_authorized = || self.authorized_ids.lock().contains(&id);
        let has_heartbeat = || self.view.directory.lock().has_heartbeat(id, min_key_number);
        if !is_authorized() && !has_heartbeat() {
            // One listing serves all the keys that were stored before it.
            let _guard = self.authorization_lock.lock().await;
            if !is_authorized() && !has_heartbeat() {
                self.view.list_heartbeats(false).await.map_err(io::Error::other)?;
            }
        }
        if is_authorized() {
            return Ok(true);
        }
        let mut missing_key_counts = self.missing_key_counts.lock();
        let missing_key_count = missing_key_counts.remove(&id).unwrap_or(0);
        if !has_heartbeat() {
            missing_key_counts.insert(id, missing_key_count + 1);
        } else if missing_key_count > 0 {
            missing_key_counts.insert(id, missing_key_count - 1);
        } else {
            self.authorized_ids.lock().insert(id);
            self.view.update_directory(|directory| directory.clear_rejection(id));
        }
        Ok(is_authorized())
    }
}
