//! Tells a paused process from one that has ended, which heartbeats cannot. See `journal/paused-nodes.md`.
//!
//! The kernel accepts connections for a paused process, and nothing answers their handshake. That needs no cooperation,
//! so it also holds for the nodes of earlier releases.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::{Instant, sleep, timeout};

use crate::fleet::WRITE_COMPLETION_DELAY;
use crate::{Cluster, Member};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The number of successive probes that must find a machine unreachable, and the delay between them.
const UNREACHABLE_PROBE_COUNT: usize = 3;
const PROBE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Two probes that are further apart do not count as successive.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(30);
/// `ENFILE` and `EMFILE`, which have no stable [`ErrorKind`].
const FILE_LIMIT_ERROR_CODES: [i32; 2] = [23, 24];
/// Each connection to a paused process stays in its listen backlog, so this doubles with every new one.
const FIRST_RECONNECT_DELAY: Duration = Duration::from_secs(60);

/// What the RPC address of a node shows of its process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeResult {
    /// Nothing listens there, or another node does.
    Stopped,
    /// The machine does not answer, or a proxy closes the connection for it. It can be lost, frozen or cut off.
    Unreachable,
    /// The connection is accepted, but the handshake gets no response.
    Paused,
    /// The node answers, or a process whose identity the handshake does not reveal.
    Responsive,
    /// The local node lacks the descriptors, ports or memory for a connection, so the process may exist.
    Inconclusive,
}

fn classify_connect_error(error: &io::Error) -> ProbeResult {
    match error.kind() {
        ErrorKind::ConnectionRefused => ProbeResult::Stopped,
        ErrorKind::AddrNotAvailable | ErrorKind::OutOfMemory => ProbeResult::Inconclusive,
        _ if error.raw_os_error().is_some_and(|code| FILE_LIMIT_ERROR_CODES.contains(&code)) => {
            ProbeResult::Inconclusive
        }
        _ => ProbeResult::Unreachable,
    }
}

impl Cluster {
    /// Probes the process of `member`. A paused one stays in [`Self::list_paused_nodes`] until it resumes or ends.
    pub async fn probe_process(self: &Arc<Self>, member: &Member) -> ProbeResult {
        if self.paused_nodes.lock().contains_key(&member.id) {
            return ProbeResult::Paused;
        }
        let mut handshake = match self.start_handshake(member).await {
            Ok(handshake) => handshake,
            Err(result) => return result,
        };
        if let Ok(result) = timeout(PROBE_TIMEOUT, &mut handshake).await {
            self.unanswered_ids.lock().remove(&member.id);
            return result;
        }
        // A proxy accepts connections for a lost machine too, and would make it look paused in every probe.
        if self.unanswered_ids.lock().contains(&member.id) && !self.view.contains_member(member) {
            return ProbeResult::Unreachable;
        }
        if self.paused_nodes.lock().insert(member.id, member.http_address.clone()).is_none() {
            tracing::warn!(node = %member.http_address, "purges wait until this paused node resumes or ends");
            self.spawn(self.clone().watch_paused_node(member.clone(), handshake));
        }
        ProbeResult::Paused
    }

    /// Like [`Self::probe_process`], but repeats a probe that finds the machine unreachable, which overload can cause.
    /// Unless the node is a member, those of a recent call count toward [`UNREACHABLE_PROBE_COUNT`], but one is always made.
    pub async fn probe_process_with_retries(self: &Arc<Self>, member: &Member) -> ProbeResult {
        self.unreachable_times.lock().retain(|_, time| time.elapsed() < MAX_PROBE_INTERVAL);
        if self.view.contains_member(member) {
            self.unreachable_times.lock().remove(&member.id);
        }
        let mut probe_count = 0;
        loop {
            let result = self.probe_process(member).await;
            probe_count += 1;
            if result != ProbeResult::Unreachable {
                self.unreachable_times.lock().remove(&member.id);
                return result;
            }
            if probe_count == UNREACHABLE_PROBE_COUNT
                || self.unreachable_times.lock().contains_key(&member.id)
            {
                self.unreachable_times.lock().insert(member.id, Instant::now());
                return result;
            }
            sleep(PROBE_RETRY_DELAY).await;
        }
    }

    /// Returns the HTTP addresses of the nodes that [`Self::probe_process`] has found paused, and that still are.
    pub fn list_paused_nodes(&self) -> Vec<Arc<str>> {
        self.paused_nodes.lock().values().cloned().collect()
    }

    /// Returns the nodes of this fleet that are no members, but whose processes are not known to have ended.
    pub fn list_absent_nodes(&self) -> Vec<Member> {
        let mut nodes = self.view.directory.lock().list_unstopped_peers();
        nodes.retain(|node| !self.view.contains_member(node));
        nodes
    }

    async fn start_handshake(&self, member: &Member) -> Result<BoxFuture<'static, ProbeResult>, ProbeResult> {
        let stream = match timeout(PROBE_TIMEOUT, self.connector.transport.connect(&member.rpc_address)).await
        {
            Ok(Ok(stream)) => stream,
            Ok(Err(error)) => return Err(classify_connect_error(&error)),
            Err(_) => return Err(ProbeResult::Unreachable),
        };
        let (connector, id) = (self.connector.clone(), member.id);
        let handshake = async move {
            match connector.tls.connect(stream).await {
                Ok(session) if session.peer_id != id => ProbeResult::Stopped,
                // Any other error is that of a TLS response.
                Err(error)
                    if !matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::PermissionDenied) =>
                {
                    ProbeResult::Unreachable
                }
                _ => ProbeResult::Responsive,
            }
        };
        Ok(handshake.boxed())
    }

    async fn watch_paused_node(
        self: Arc<Self>,
        member: Member,
        mut handshake: BoxFuture<'static, ProbeResult>,
    ) {
        let mut reconnect_delay = FIRST_RECONNECT_DELAY;
        loop {
            if let Ok(result) = timeout(reconnect_delay, handshake).await {
                // Only an accepted connection that closes shows a proxy. A failed reconnection can be transient.
                self.unanswered_ids.lock().extend((result == ProbeResult::Unreachable).then_some(member.id));
                break;
            }
            let Ok(next_handshake) = self.start_handshake(&member).await else { break };
            (handshake, reconnect_delay) = (next_handshake, 2 * reconnect_delay);
        }
        sleep(WRITE_COMPLETION_DELAY).await;
        self.paused_nodes.lock().remove(&member.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exhaustion_of_local_resources_is_inconclusive() {
        let file_limit_errors = FILE_LIMIT_ERROR_CODES.map(io::Error::from_raw_os_error);
        for error in file_limit_errors.into_iter().chain([ErrorKind::AddrNotAvailable.into()]) {
            assert_eq!(classify_connect_error(&error), ProbeResult::Inconclusive, "{error}");
        }
        assert_eq!(classify_connect_error(&ErrorKind::HostUnreachable.into()), ProbeResult::Unreachable);
    }
}
