//! The calling side of the connection to one peer, and the local judgement of that peer's health.
//!
//! One connection stays open for as long as the peer is a member. While a reply is awaited, a peer that sends
//! nothing is pinged. That tells a slow handler from a paused process or a partition in either direction, and costs
//! nothing while replies flow or no call is made. [`Health`] is a function of the time without a response.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagevec_error::{Error, ErrorCode};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::frames::{Message, MessageKind, MessageReceiver, MessageSender};
use crate::handshake::Connector;
use crate::member::Member;
use crate::tasks::TaskScope;
use crate::transport::Stream;

/// How often an idle connection checks that its peer is still a member.
const MEMBERSHIP_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// The time without a response is measured by counting these intervals instead of reading the clock, so that a
/// pause of the local process counts as one interval.
const CHECK_INTERVAL: Duration = Duration::from_millis(40);
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_millis(80);
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(600);
/// A connection without calls, or an attempt to open one, is replaced after this time without a response. It far
/// exceeds [`SUSPICION_TIMEOUT`], so that a slow peer gets no additional TLS handshakes.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// A call waits for a suspected peer for this fraction of its timeout, so that a short stall does not abort a
/// long build task.
const RESPONSE_TIMEOUT_DIVISOR: u32 = 60;
const MAX_RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);

/// What the local node has observed of a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    #[default]
    Responsive,
    /// A ping is overdue. Latency-critical work should go elsewhere.
    Unresponsive,
    /// Calls fail at once until it responds, but see [`crate::Cluster::call_with_response_timeout`].
    Suspected,
}

struct PendingCall {
    reply: oneshot::Sender<Result<Bytes, Error>>,
    response_timeout: Duration,
}

#[derive(Default)]
struct PeerState {
    health: Health,
    /// While suspected, the time without a response. It is `Duration::MAX` after the connection has failed.
    wait_duration: Duration,
    /// Present while the task that maintains the connection runs.
    sender: Option<Arc<MessageSender>>,
    is_connected: bool,
    pending_calls: BTreeMap<u64, PendingCall>,
    last_call_id: u64,
    /// Whether a frame has arrived since the last check.
    has_received: bool,
    /// Whether a request was sent after the last frame arrived. It outlasts a cancelled call, so a
    /// peer whose calls all lose to hedges is still found out.
    is_unanswered: bool,
    /// While it is idle, only a call that is cancelled or takes [`CHECK_INTERVAL`] wakes the monitor.
    is_monitor_idle: bool,
    /// When the first unanswered request was sent while the monitor was idle.
    idle_request_time: Option<Instant>,
    /// When the peer last closed an open connection.
    closed_at: Option<Instant>,
}

impl PeerState {
    fn awaits_response(&self) -> bool {
        !self.pending_calls.is_empty() || self.is_unanswered
    }
}

pub struct Peer {
    member: Member,
    state: Mutex<PeerState>,
    monitor_wakeup: Notify,
}

impl Peer {
    pub fn new(member: Member) -> Self {
        Self { member, state: Mutex::default(), monitor_wakeup: Notify::new() }
    }

    pub fn get_health(&self) -> Health {
        self.state.lock().health
    }

    /// Starts to open the connection, unless it is open or being attempted.
    pub fn open_connection(self: &Arc<Self>, connector: &Arc<Connector>, tasks: &TaskScope) {
        let mut state = self.state.lock();
        if state.sender.is_none() {
            state.sender = Some(Arc::default());
            drop(state);
            tasks.spawn(self.clone().maintain_connection(connector.clone()));
        }
    }

    pub fn has_closed_within(&self, period: Duration) -> bool {
        self.state.lock().closed_at.is_some_and(|closed_at| closed_at.elapsed() < period)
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
        call_timeout: Duration,
        min_response_timeout: Duration,
    ) -> Result<Bytes, Error> {
        let (reply, mut reply_receiver) = oneshot::channel();
        let response_timeout = match min_response_timeout {
            Duration::ZERO => call_timeout / RESPONSE_TIMEOUT_DIVISOR,
            explicit_timeout => explicit_timeout,
        };
        let (sender, call_id, is_first_call, is_monitor_idle) = {
            let mut state = self.state.lock();
            if state.health == Health::Suspected && state.wait_duration >= min_response_timeout {
                return Err(self.create_unreachable_error("it is suspected to have failed"));
            }
            let is_first_call = state.sender.is_none();
            state.last_call_id += 1;
            let call_id = state.last_call_id;
            let call = PendingCall { reply, response_timeout };
            state.pending_calls.insert(call_id, call);
            if !std::mem::replace(&mut state.is_unanswered, true) && state.is_monitor_idle {
                (state.has_received, state.idle_request_time) = (false, Some(Instant::now()));
            }
            (state.sender.get_or_insert_default().clone(), call_id, is_first_call, state.is_monitor_idle)
        };
        if is_first_call {
            tasks.spawn(self.clone().maintain_connection(connector.clone()));
        }
        sender.send(Message { kind: MessageKind::Request, call_id, payload });
        let cancel_guard = scopeguard::guard((), |()| {
            self.state.lock().pending_calls.remove(&call_id);
            self.wake_monitor();
            sender.discard(call_id);
            sender.send(Message::without_payload(MessageKind::Cancel, call_id));
        });
        let reply = tokio::select! {
            biased;
            reply = &mut reply_receiver => reply,
            () = sleep(CHECK_INTERVAL), if is_monitor_idle => {
                self.wake_monitor();
                reply_receiver.await
            }
        };
        let reply = reply.unwrap_or_else(|_| Err(self.create_unreachable_error("call dropped")))?;
        scopeguard::ScopeGuard::into_inner(cancel_guard);
        Ok(reply)
    }

    fn wake_monitor(&self) {
        if std::mem::take(&mut self.state.lock().is_monitor_idle) {
            self.monitor_wakeup.notify_one();
        }
    }

    /// Connects, and after a failure probes by reconnecting for as long as the peer is a member.
    async fn maintain_connection(self: Arc<Self>, connector: Arc<Connector>) {
        let mut reconnect_delay = MIN_RECONNECT_DELAY;
        let is_member = || connector.view.get_members().iter().any(|member| member.id == self.member.id);
        loop {
            let sender = self.state.lock().sender.get_or_insert_default().clone();
            let exchange = async {
                // A reconnection sends its requests without waiting one round trip for the authorization.
                let is_authorized = connector.is_authorized(&self.member);
                let Stream { mut reader, writer } =
                    timeout(CONNECTION_TIMEOUT, self.connect(&connector, is_authorized)).await??;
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
                result = self.monitor_responses(&sender, is_member) => result,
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
            if !is_member() {
                // A node that has left closes its connections, which is neither logged nor counted.
                self.state.lock().health = Health::Suspected;
            }
            self.fail_connection(&error);
            if error.kind() == io::ErrorKind::ConnectionRefused {
                connector.view.update_directory(|directory| directory.mark_stopped(self.member.id));
            }
            sleep(reconnect_delay).await;
            reconnect_delay = (2 * reconnect_delay).min(MAX_RECONNECT_DELAY);
            if !is_member() {
                // If the peer becomes a member again, it starts with a clean record.
                let mut state = self.state.lock();
                *state = PeerState { last_call_id: state.last_call_id, ..PeerState::default() };
                return;
            }
        }
    }

    async fn connect(&self, connector: &Connector, is_authorized: bool) -> io::Result<Stream> {
        let mut session = connector.open_session(&self.member).await?;
        if !is_authorized {
            connector.read_authorization(&self.member, &mut session.stream.reader).await?;
        }
        let mut state = self.state.lock();
        self.record_frame(&mut state);
        state.is_connected = true;
        Ok(session.stream)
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
    }

    /// Returns `Ok` after closing the idle connection to a former member, and an error if the peer does not respond.
    async fn monitor_responses(
        &self,
        sender: &MessageSender,
        is_member: impl Fn() -> bool,
    ) -> io::Result<()> {
        let mut wait_duration = Duration::ZERO;
        loop {
            let is_idle = {
                let mut state = self.state.lock();
                state.has_received = false;
                state.is_monitor_idle = !state.awaits_response();
                state.is_monitor_idle
            };
            if is_idle && timeout(MEMBERSHIP_CHECK_INTERVAL, self.monitor_wakeup.notified()).await.is_err() {
                if is_member() {
                    continue;
                }
                let mut state = self.state.lock();
                if !state.awaits_response() {
                    state.sender = None;
                    state.is_connected = false;
                    return Ok(());
                }
                continue;
            }
            let request_time = self.state.lock().idle_request_time.take().filter(|_| is_idle);
            sleep_until(request_time.unwrap_or_else(Instant::now) + CHECK_INTERVAL).await;

            let mut state = self.state.lock();
            wait_duration = if state.has_received { Duration::ZERO } else { wait_duration + CHECK_INTERVAL };
            if wait_duration >= SUSPICION_TIMEOUT {
                let reason = format!("no response for {} ms", wait_duration.as_millis());
                self.suspect(&mut state, wait_duration, &reason);
                let has_calls = !state.pending_calls.is_empty();
                if wait_duration >= if has_calls { MAX_RESPONSE_TIMEOUT } else { CONNECTION_TIMEOUT } {
                    return Err(io::Error::new(io::ErrorKind::TimedOut, reason));
                }
            } else if wait_duration >= UNRESPONSIVE_TIMEOUT {
                state.health = state.health.max(Health::Unresponsive);
            } else if wait_duration == CHECK_INTERVAL {
                state.is_unanswered = true;
                sender.send(Message::without_payload(MessageKind::Ping, 0));
            }
        }
    }

    fn fail_connection(&self, error: &io::Error) {
        let mut state = self.state.lock();
        if state.is_connected && error.kind() != io::ErrorKind::TimedOut {
            state.closed_at = Some(Instant::now());
        }
        self.suspect(&mut state, Duration::MAX, &error.to_string());
        // Requests queued for the failed connection must not reach the next one.
        state.sender = Some(Arc::default());
        state.is_connected = false;
        state.is_unanswered = false;
    }

    /// Marks the peer as suspected, and fails the calls whose `response_timeout` is at most `wait_duration`.
    fn suspect(&self, state: &mut PeerState, wait_duration: Duration, reason: &str) {
        state.wait_duration = if state.health == Health::Suspected {
            wait_duration.max(state.wait_duration)
        } else {
            wait_duration
        };
        if std::mem::replace(&mut state.health, Health::Suspected) != Health::Suspected {
            tracing::info!(peer = %self.member.http_address, reason, "peer is suspected");
            metrics::counter!("pagevec_peer_suspicions_total").increment(1);
        }
        for (_, call) in state.pending_calls.extract_if(.., |_, call| call.response_timeout <= wait_duration)
        {
            call.reply.send(Err(self.create_unreachable_error(reason))).ok();
        }
    }

    fn create_unreachable_error(&self, reason: &str) -> Error {
        let message = format!("the node {} is unreachable: {reason}", self.member.http_address);
        Error::new(ErrorCode::NodeUnreachable, message)
    }
}
