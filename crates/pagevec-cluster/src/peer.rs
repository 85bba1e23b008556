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
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::Cluster;
use crate::false_suspicions::FalseSuspicions;
use crate::frames::{Message, MessageKind, MessageReceiver, MessageSender};
use crate::member::Member;
use crate::transport::Stream;
use pagevec_error::{Error, ErrorCode};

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
}

#[derive(Default)]
struct PeerState {
    health: Health,
    /// Present while the task that maintains the connection runs.
    sender: Option<Arc<MessageSender>>,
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
        cluster: &Arc<Cluster>,
        payload: Bytes,
        call_timeout: Duration,
    ) -> Result<Bytes, Error> {
        let (reply, reply_receiver) = oneshot::channel();
        let tolerated_silence = call_timeout / TIMEOUT_TO_SILENCE_RATIO;
        let (sender, call_id, is_first_call) = {
            let mut state = self.state.lock();
            if state.health == Health::Suspected {
                return Err(self.report_unreachable("it is suspected to have failed"));
            }
            let is_first_call = state.sender.is_none();
            state.last_call_id += 1;
            let call_id = state.last_call_id;
            state.pending_calls.insert(call_id, PendingCall { reply, tolerated_silence });
            state.is_unanswered = true;
            if std::mem::take(&mut state.is_monitor_idle) {
                self.call_started.notify_one();
            }
            (state.sender.get_or_insert_default().clone(), call_id, is_first_call)
        };
        if is_first_call {
            cluster.spawn(self.clone().maintain_connection(cluster.clone()));
        }
        sender.send(Message { kind: MessageKind::Request, call_id, payload });
        let cancel_guard = scopeguard::guard((), |()| {
            self.state.lock().pending_calls.remove(&call_id);
            sender.discard(call_id);
            sender.send(Message::without_payload(MessageKind::Cancel, call_id));
        });
        let reply = reply_receiver.await.unwrap_or_else(|_| Err(self.report_unreachable("call dropped")))?;
        scopeguard::ScopeGuard::into_inner(cancel_guard);
        Ok(reply)
    }

    /// Connects, and after a failure probes by reconnecting for as long as the peer is a member.
    async fn maintain_connection(self: Arc<Self>, cluster: Arc<Cluster>) {
        let mut reconnect_delay = MIN_RECONNECT_DELAY;
        loop {
            let sender = self.state.lock().sender.get_or_insert_default().clone();
            let exchange = async {
                let connect_timeout = CONNECT_TIMEOUT.max(self.get_suspicion_silence());
                let stream = timeout(connect_timeout, self.connect(&cluster)).await??;
                reconnect_delay = MIN_RECONNECT_DELAY;
                tokio::select! {
                    biased;
                    error = sender.run(stream.writer) => Err(error),
                    result = self.receive_replies(MessageReceiver::new(stream.reader)) => result,
                }
            };
            let result = tokio::select! {
                biased;
                result = exchange => result,
                result = self.monitor_silence(&sender) => result,
            };
            let Err(error) = result else { return };
            self.fail_connection(&error);
            if error.kind() == io::ErrorKind::ConnectionRefused {
                cluster.update_directory(|directory| directory.mark_stopped(self.member.id));
            }
            sleep(reconnect_delay).await;
            reconnect_delay = (2 * reconnect_delay).min(MAX_RECONNECT_DELAY);
            if !cluster.get_members().iter().any(|member| member.id == self.member.id) {
                // If the peer becomes a member again, it starts with a clean record.
                let mut state = self.state.lock();
                *state = PeerState { last_call_id: state.last_call_id, ..PeerState::default() };
                return;
            }
        }
    }

    async fn connect(&self, cluster: &Cluster) -> io::Result<Stream> {
        let mut stream = cluster.transport.connect(&self.member.rpc_address).await?;
        cluster.authenticator.initiate(&mut stream, self.member.id).await?;
        self.record_frame(&mut self.state.lock());
        Ok(stream)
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
                    state.sender = None;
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
        state.sender = Some(Arc::default());
        state.is_unanswered = false;
    }

    /// Marks the peer as suspected, and fails the calls that do not tolerate `silence`.
    fn suspect(&self, state: &mut PeerState, silence: Duration, reason: &str) {
        if std::mem::replace(&mut state.health, Health::Suspected) != Health::Suspected {
            tracing::info!(peer = %self.member.http_address, reason, "peer is suspected");
            metrics::counter!("pagevec_peer_suspicions_total").increment(1);
        }
        for (_, call) in state.pending_calls.extract_if(.., |_, call| call.tolerated_silence <= silence) {
            call.reply.send(Err(self.report_unreachable(reason))).ok();
        }
    }

    fn report_unreachable(&self, reason: &str) -> Error {
        let message = format!("the node {} is unreachable: {reason}", self.member.http_address);
        Error::new(ErrorCode::NodeUnreachable, message)
    }
}
