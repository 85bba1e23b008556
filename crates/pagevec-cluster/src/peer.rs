//! The calling side of the connection to one peer, and the local judgement of that peer's health.
//!
//! The connection opens with the first call and closes when it has been idle. While a reply is
//! awaited, a peer that sends nothing is pinged. That tells a slow handler from a paused process or a
//! partition in either direction, and costs nothing while replies flow or no call is made.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagevec_error::{Error, ErrorCode};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::false_suspicions::FalseSuspicions;
use crate::frames::{Message, MessageKind, MessageReceiver, MessageSender};
use crate::handshake::Connector;
use crate::member::Member;
use crate::tasks::TaskScope;
use crate::transport::Stream;

pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Silence is measured by counting these intervals instead of reading the clock, so that a pause of
/// the local process counts as one interval.
const CHECK_INTERVAL: Duration = Duration::from_millis(40);
const UNRESPONSIVE_SILENCE: Duration = Duration::from_millis(80);
const SUSPICION_SILENCE: Duration = Duration::from_millis(600);
/// Replaces [`SUSPICION_SILENCE`] while false suspicions are frequent. A longer silence was a real outage.
const EXTENDED_SUSPICION_SILENCE: Duration = Duration::from_secs(5);
/// A call tolerates silence for this fraction of its timeout, so that a short stall does not abort a
/// long build task.
const TIMEOUT_TO_SILENCE_RATIO: u32 = 60;
const MAX_SILENCE: Duration = Duration::from_secs(15);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);

/// What the local node has observed of a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    #[default]
    Responsive,
    /// A ping is overdue. Latency-critical work should go elsewhere.
    Unresponsive,
    /// Calls fail at once, until a probe succeeds.
    Suspected,
}

struct PendingCall {
    reply: oneshot::Sender<Result<Bytes, Error>>,
    tolerated_silence: Duration,
    min_protocol_version: u16,
    /// Present until the protocol version of the connection is known.
    unsent_payload: Option<Bytes>,
}

#[derive(Default)]
struct PeerState {
    health: Health,
    /// Present while the task that maintains the connection runs.
    sender: Option<Arc<MessageSender>>,
    /// Present while a connection is open.
    protocol_version: Option<u16>,
    pending_calls: BTreeMap<u64, PendingCall>,
    last_call_id: u64,
    /// Whether a frame has arrived since the last check.
    has_received: bool,
    /// Whether a request was sent after the last frame arrived. It outlasts a cancelled call, so a
    /// peer whose calls all lose to hedges is still found out.
    is_unanswered: bool,
    is_monitor_idle: bool,
    is_ping_outstanding: bool,
    /// When the current silence reached [`SUSPICION_SILENCE`].
    overdue_since: Option<Instant>,
}

pub struct Peer {
    member: Member,
    state: Mutex<PeerState>,
    call_started: Notify,
    false_suspicions: Arc<FalseSuspicions>,
}

impl Peer {
    pub fn new(member: Member, false_suspicions: Arc<FalseSuspicions>) -> Self {
        Self { member, state: Mutex::default(), call_started: Notify::new(), false_suspicions }
    }

    pub fn get_health(&self) -> Health {
        self.state.lock().health
    }

    /// Whether a ping is unanswered, but not yet for long enough to suspect the peer.
    pub fn is_stalled(&self) -> bool {
        let state = self.state.lock();
        state.is_ping_outstanding && state.health != Health::Suspected
    }

    /// Whether a connection is open or being attempted.
    pub fn is_in_use(&self) -> bool {
        self.state.lock().sender.is_some()
    }

    /// Sends a request and waits for its reply. Dropping the future cancels the remote handler.
    pub async fn call(
        self: &Arc<Self>,
        connector: &Arc<Connector>,
        tasks: &TaskScope,
        payload: Bytes,
        min_protocol_version: u16,
        call_timeout: Duration,
    ) -> Result<Bytes, Error> {
        let (reply, reply_receiver) = oneshot::channel();
        let tolerated_silence = call_timeout / TIMEOUT_TO_SILENCE_RATIO;
        let (sender, call_id, is_first_call, is_connected) = {
            let mut state = self.state.lock();
            if state.health == Health::Suspected {
                return Err(self.create_unreachable_error("it is suspected to have failed"));
            }
            if let Some(version) = state.protocol_version {
                self.check_protocol_version(version, min_protocol_version)?;
            }
            let is_connected = state.protocol_version.is_some();
            let unsent_payload = (!is_connected).then(|| payload.clone());
            let is_first_call = state.sender.is_none();
            state.last_call_id += 1;
            let call_id = state.last_call_id;
            let call = PendingCall { reply, tolerated_silence, min_protocol_version, unsent_payload };
            state.pending_calls.insert(call_id, call);
            state.is_unanswered = true;
            if std::mem::take(&mut state.is_monitor_idle) {
                self.call_started.notify_one();
            }
            (state.sender.get_or_insert_default().clone(), call_id, is_first_call, is_connected)
        };
        if is_first_call {
            tasks.spawn(self.clone().maintain_connection(connector.clone()));
        }
        if is_connected {
            sender.send(Message { kind: MessageKind::Request, call_id, payload });
        }
        let cancel_guard = scopeguard::guard((), |()| {
            self.state.lock().pending_calls.remove(&call_id);
            sender.discard(call_id);
            sender.send(Message::without_payload(MessageKind::Cancel, call_id));
        });
        let reply =
            reply_receiver.await.unwrap_or_else(|_| Err(self.create_unreachable_error("call dropped")))?;
        scopeguard::ScopeGuard::into_inner(cancel_guard);
        Ok(reply)
    }

    /// Connects, and after a failure probes by reconnecting for as long as the peer is a member.
    async fn maintain_connection(self: Arc<Self>, connector: Arc<Connector>) {
        let mut reconnect_delay = MIN_RECONNECT_DELAY;
        loop {
            let sender = self.state.lock().sender.get_or_insert_default().clone();
            let exchange = async {
                let connect_timeout = CONNECT_TIMEOUT.max(self.get_suspicion_silence());
                // A reconnection sends its requests without waiting one round trip for the authorization.
                let is_authorized = connector.is_authorized(&self.member);
                let Stream { mut reader, writer } =
                    timeout(connect_timeout, self.connect(&connector, &sender, is_authorized)).await??;
                reconnect_delay = MIN_RECONNECT_DELAY;
                let receive = async {
                    if is_authorized {
                        connector.read_authorization(&self.member, &mut reader).await?;
                    }
                    self.receive_replies(MessageReceiver::new(reader)).await
                };
                tokio::select! {
                    biased;
                    error = sender.run(writer) => Err(error),
                    result = receive => result,
                }
            };
            let result = tokio::select! {
                biased;
                result = exchange => result,
                result = self.monitor_silence(&sender) => result,
            };
            let Err(error) = result else { return };
            // The view changes first, so that `join` returns without the members of another cluster.
            if error.kind() == io::ErrorKind::PermissionDenied {
                connector.view.update_directory(|directory| {
                    if directory.record_rejection(self.member.id) {
                        tracing::warn!(peer = %self.member.http_address, %error, "peer is not in this cluster");
                    }
                });
            }
            self.fail_connection(&error);
            if error.kind() == io::ErrorKind::ConnectionRefused {
                connector.view.update_directory(|directory| directory.mark_stopped(self.member.id));
            }
            sleep(reconnect_delay).await;
            reconnect_delay = (2 * reconnect_delay).min(MAX_RECONNECT_DELAY);
            if !connector.view.get_members().iter().any(|member| member.id == self.member.id) {
                // If the peer becomes a member again, it starts with a clean record.
                let mut state = self.state.lock();
                *state = PeerState { last_call_id: state.last_call_id, ..PeerState::default() };
                return;
            }
        }
    }

    /// Opens a session, and queues the waiting requests that its protocol version supports.
    async fn connect(
        &self,
        connector: &Connector,
        sender: &MessageSender,
        is_authorized: bool,
    ) -> io::Result<Stream> {
        let mut session = connector.open_session(&self.member).await?;
        if !is_authorized {
            connector.read_authorization(&self.member, &mut session.stream.reader).await?;
        }
        let mut state = self.state.lock();
        self.record_frame(&mut state);
        state.protocol_version = Some(session.protocol_version);
        for (call_id, mut call) in std::mem::take(&mut state.pending_calls) {
            if let Err(error) =
                self.check_protocol_version(session.protocol_version, call.min_protocol_version)
            {
                call.reply.send(Err(error)).ok();
            } else if let Some(payload) = call.unsent_payload.take() {
                sender.send(Message { kind: MessageKind::Request, call_id, payload });
                state.pending_calls.insert(call_id, call);
            }
        }
        Ok(session.stream)
    }

    fn check_protocol_version(&self, version: u16, min_version: u16) -> Result<(), Error> {
        if version < min_version {
            let reason =
                format!("the call needs protocol version {min_version}, and the connection has {version}");
            return Err(self.create_unreachable_error(&reason));
        }
        Ok(())
    }

    async fn receive_replies(&self, mut receiver: MessageReceiver) -> io::Result<()> {
        loop {
            let message = receiver.receive_frame().await?;
            let mut state = self.state.lock();
            self.record_frame(&mut state);
            if let Some(Message { kind: MessageKind::Reply, call_id, payload }) = message
                && let Some(call) = state.pending_calls.remove(&call_id)
            {
                drop(state);
                call.reply.send(Ok(payload)).ok();
            }
        }
    }

    fn record_frame(&self, state: &mut PeerState) {
        if state.health == Health::Suspected {
            tracing::info!(peer = %self.member.http_address, "peer is reachable again");
        }
        (state.health, state.has_received, state.is_unanswered) = (Health::Responsive, true, false);
        state.is_ping_outstanding = false;
        let silence = state.overdue_since.take().map(|time| SUSPICION_SILENCE + time.elapsed());
        if silence.is_some_and(|silence| silence < EXTENDED_SUSPICION_SILENCE) {
            self.false_suspicions.record(self.member.id);
        }
    }

    fn get_suspicion_silence(&self) -> Duration {
        if self.false_suspicions.are_frequent() { EXTENDED_SUSPICION_SILENCE } else { SUSPICION_SILENCE }
    }

    /// Returns `Ok` after retiring an idle connection, and an error if the peer stays silent.
    async fn monitor_silence(&self, sender: &MessageSender) -> io::Result<()> {
        let mut silence = Duration::ZERO;
        loop {
            let is_idle = {
                let mut state = self.state.lock();
                state.has_received = false;
                state.is_monitor_idle = state.pending_calls.is_empty() && !state.is_unanswered;
                state.is_monitor_idle
            };
            if is_idle && timeout(IDLE_TIMEOUT, self.call_started.notified()).await.is_err() {
                let mut state = self.state.lock();
                if state.is_monitor_idle {
                    (state.sender, state.protocol_version) = (None, None);
                    return Ok(());
                }
            }
            sleep(CHECK_INTERVAL).await;

            let mut state = self.state.lock();
            silence = if state.has_received { Duration::ZERO } else { silence + CHECK_INTERVAL };
            let is_overdue = silence >= SUSPICION_SILENCE;
            if is_overdue {
                state.overdue_since.get_or_insert_with(Instant::now);
            }
            if is_overdue && silence >= self.get_suspicion_silence() {
                let reason = format!("no response for {} ms", silence.as_millis());
                self.suspect(&mut state, silence, &reason);
                if state.pending_calls.is_empty() || silence >= MAX_SILENCE {
                    return Err(io::Error::new(io::ErrorKind::TimedOut, reason));
                }
            } else if silence >= UNRESPONSIVE_SILENCE {
                state.health = state.health.max(Health::Unresponsive);
            } else if silence == CHECK_INTERVAL {
                (state.is_unanswered, state.is_ping_outstanding) = (true, true);
                sender.send(Message::without_payload(MessageKind::Ping, 0));
            }
        }
    }

    fn fail_connection(&self, error: &io::Error) {
        let mut state = self.state.lock();
        self.suspect(&mut state, Duration::MAX, &error.to_string());
        // Requests queued for the failed connection must not reach the next one.
        (state.sender, state.protocol_version) = (Some(Arc::default()), None);
        state.is_unanswered = false;
    }

    /// Marks the peer as suspected, and fails the calls that do not tolerate `silence`.
    fn suspect(&self, state: &mut PeerState, silence: Duration, reason: &str) {
        if std::mem::replace(&mut state.health, Health::Suspected) != Health::Suspected {
            tracing::info!(peer = %self.member.http_address, reason, "peer is suspected");
            metrics::counter!("pagevec_peer_suspicions_total").increment(1);
        }
        for (_, call) in state.pending_calls.extract_if(.., |_, call| call.tolerated_silence <= silence) {
            call.reply.send(Err(self.create_unreachable_error(reason))).ok();
        }
    }

    fn create_unreachable_error(&self, reason: &str) -> Error {
        let message = format!("the node {} is unreachable: {reason}", self.member.http_address);
        Error::new(ErrorCode::NodeUnreachable, message)
    }
}
