//! The requests that wait for a swap: which of them the next swap takes, and which cannot be committed in time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{ArtifactId, Receipt, RequestStatus};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{RowId, WriteRequest};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::operation::{Control, Operation};
use super::protocol::{Commit, CommitReply, Committed, create_unknown_outcome_error};
use crate::limits::Limits;
use crate::memory_pool::{MemoryClass, MemoryPool, MemoryReservation};
use crate::state::{Head, StoredHead};

const MAX_GROUP_REQUEST_COUNT: usize = 256;
/// A write exists as the request, as its validated copy and in the log object.
pub const WRITE_COPY_COUNT: usize = 3;

/// What the memory of a write is reserved by.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct WriteSize {
    pub memory_bytes: usize,
    /// See [`Commit::text_build_bytes`].
    pub text_build_bytes: usize,
}

/// Reserves `byte_count` and `text_build_bytes`. Few texts reach that upper bound, so it refuses no write.
pub async fn reserve_commit_memory(
    pool: &Arc<MemoryPool>,
    byte_count: usize,
    text_build_bytes: usize,
) -> Result<MemoryReservation> {
    pool.check_size(byte_count)?;
    let total_bytes = (byte_count + text_build_bytes).min(pool.get_max_reservation_bytes());
    pool.reserve_bytes(MemoryClass::Commit, total_bytes.max(byte_count)).await
}
const AVERAGED_SWAP_COUNT: usize = 16;
/// A write is refused if it would take more than this share of its remaining time.
const MAX_EXPECTED_TIME_SHARE: f64 = 5.0 / 6.0;

/// A request that the committer has not answered.
pub struct Pending {
    pub request: Commit,
    reply: oneshot::Sender<Result<CommitReply>>,
    pub attempt_count: u32,
    /// The version that a swap with this request and an unknown outcome would publish.
    pub undecided_version: Option<u64>,
    /// The result of that swap, if it was applied. A receipt has no ids.
    pub undecided_result: Option<Committed>,
    /// The log object of that swap.
    pub undecided_log_id: Option<ArtifactId>,
    memory: MemoryReservation,
    arrival_index: u64,
    /// The time at which the sender stops waiting.
    deadline: Instant,
    /// The number of swaps that it could not share.
    deferral_count: u32,
    /// See [`Exclusion::TooManyMatches`](super::evaluation::Exclusion::TooManyMatches).
    must_be_first: bool,
}

impl Pending {
    pub fn new(
        request: Commit,
        reply: oneshot::Sender<Result<CommitReply>>,
        memory: MemoryReservation,
        arrival_index: u64,
        deadline: Instant,
    ) -> Self {
        Self {
            request,
            reply,
            attempt_count: 0,
            undecided_version: None,
            undecided_result: None,
            undecided_log_id: None,
            memory,
            arrival_index,
            deadline,
            deferral_count: 0,
            must_be_first: false,
        }
    }

    pub fn mark_deferred(self, must_be_first: bool) -> Self {
        Self {
            deferral_count: self.deferral_count + 1,
            must_be_first: self.must_be_first || must_be_first,
            ..self
        }
    }

    fn get_write_bytes(&self) -> usize {
        self.memory.get_byte_count() / WRITE_COPY_COUNT
    }

    fn is_upload(&self) -> bool {
        matches!(*self.request.operation, Operation::Upload(_))
    }

    pub fn is_control(&self) -> bool {
        matches!(*self.request.operation, Operation::Control(_))
    }

    /// Returns whether it is part of a series of writes of which each needs a later swap than the previous one.
    fn is_serialized(&self) -> bool {
        self.deferral_count > 1
    }

    pub fn send_reply(self, reply: CommitReply) {
        let _ = self.reply.send(Ok(reply));
    }

    pub fn fail(self, error: Error) {
        let error =
            if self.undecided_version.is_some() { create_unknown_outcome_error(&error) } else { error };
        let _ = self.reply.send(Err(error));
    }

    /// Like [`Self::fail`], but the sender does not repeat an undecided request to learn its outcome.
    pub fn fail_permanently(self, error: Error) {
        match self.undecided_version {
            Some(_) => self.send_reply(CommitReply::Aborted(error)),
            None => self.fail(error),
        }
    }

    /// Answers the request if `stored` decides it, and otherwise returns it.
    pub fn resolve(mut self, stored: &StoredHead) -> Option<Self> {
        let version = stored.head.version;
        match stored.receipts.get_status(self.request.request_id, self.request.base_version) {
            RequestStatus::Committed(Receipt { version, matched_count, applied_counts, .. }) => {
                // A swap of another committer for that version had the same base, so only a filter can have another
                // result. If the own swap had no log object, its filters matched nothing, and the counts suffice.
                let has_filter = self.request.operation.get_write().is_some_and(WriteRequest::has_filter);
                let is_logged = |id| stored.head.log.iter().any(|entry| entry.id == id);
                let known = self.undecided_result.take_if(|committed| {
                    committed.version == version
                        && committed.matched_count == matched_count
                        && committed.applied_counts == applied_counts
                        && (!has_filter || self.undecided_log_id.is_none_or(is_logged))
                });
                let committed =
                    known.unwrap_or(Committed::from_record(version, matched_count, applied_counts));
                self.send_reply(CommitReply::Committed(committed));
            }
            RequestStatus::Unknown if self.undecided_version.is_some() => {
                let message = format!(
                    "version {version} no longer has all receipts since version {}",
                    self.request.base_version
                );
                self.fail(Error::new(ErrorCode::StoreUnavailable, message));
            }
            RequestStatus::Unknown => self.send_reply(CommitReply::StaleBase { version }),
            RequestStatus::Absent => {
                self.request.base_version = self.request.base_version.max(version);
                self.undecided_version.take_if(|undecided_version| *undecided_version <= version);
                if !matches!(&*self.request.operation, Operation::Upload(write) if !write.can_follow(&stored.head))
                {
                    return (!self.reply.is_closed()).then_some(self);
                }
                match self.undecided_version {
                    Some(_) => self
                        .fail(Error::new(ErrorCode::Overloaded, "the head is older than an earlier attempt")),
                    None => self.send_reply(CommitReply::StaleUpload),
                }
            }
        }
        None
    }

    /// Whether both can be attempts of one write. They must not share a swap, which looks up neither's record.
    fn may_repeat_request(&self, other: &Self) -> bool {
        let is_recording =
            |pending: &Self| matches!(*pending.request.operation, Operation::RecordAttempt { .. });
        self.request.request_id == other.request.request_id
            || self.request.identity.zip(other.request.identity).is_some_and(|(first, second)| {
                first.get_lookup_hash() == second.get_lookup_hash()
                    && (first.may_be_repetition()
                        || second.may_be_repetition()
                        || is_recording(self)
                        || is_recording(other))
            })
    }
}

/// A swap must not drop the receipts that it adds.
fn get_max_request_count(limits: &Limits) -> usize {
    MAX_GROUP_REQUEST_COUNT.min(limits.retained_receipt_count)
}

/// Orders `waiting` by arrival, after the requests of the indexers. No swap defers its first request, so none starves.
pub fn sort_requests(waiting: &mut VecDeque<Pending>) {
    waiting.make_contiguous().sort_by_key(|pending| {
        // These empty the log. A leader sends one at a time, and holds the publisher's lock while a publication waits.
        let has_priority = matches!(
            *pending.request.operation,
            Operation::Control(Control::Publish(_) | Control::BeginMaintenance { .. })
        );
        (!has_priority, pending.arrival_index)
    });
}

/// Removes from the sorted `waiting` the requests of the next swap: one control operation, or writes that precede the
/// next one. They overtake the writes that cannot share the swap, which is valid since all are concurrent.
pub fn take_group(waiting: &mut VecDeque<Pending>, base: &Head, limits: &Limits) -> Vec<Pending> {
    if let Some(control) = waiting.pop_front_if(|pending| pending.is_control()) {
        return vec![control];
    }
    let mut group = Vec::<Pending>::new();
    let mut footprint =
        GroupFootprint { creates_namespace: base.schema.is_none(), ..GroupFootprint::default() };
    let mut byte_count = 0;
    let mut index = 0;
    while let Some(next) = waiting.get_mut(index) {
        let is_full = group.len() >= get_max_request_count(limits) || byte_count >= limits.max_group_bytes;
        if next.is_control() || is_full && !group.is_empty() {
            break;
        }
        if next.must_be_first && !group.is_empty()
            || group.iter().any(|other| next.may_repeat_request(other))
            || !footprint.try_append(&next.request.operation)
        {
            next.deferral_count += 1;
            index += 1;
        } else {
            byte_count += next.get_write_bytes();
            group.extend(waiting.remove(index));
        }
    }
    group.sort_by_key(Pending::is_upload);
    group
}

/// Keeps a patch or a condition out of a swap in which an earlier write names its row. What filters change is known only
/// after their evaluation: see `ChangedRows`.
#[derive(Default)]
struct GroupFootprint {
    operations: Vec<Arc<Operation>>,
    /// The ids that the first `scanned_count` operations name. A group of plain writes never needs them.
    named_ids: FxHashSet<RowId>,
    scanned_count: usize,
    /// Whether an earlier operation of the swap can choose the id type, which the base then does not tell.
    creates_namespace: bool,
}

impl GroupFootprint {
    /// Adds `operation` and returns true if it can follow the others.
    fn try_append(&mut self, operation: &Arc<Operation>) -> bool {
        let can_follow = match operation.get_write().filter(|_| !self.operations.is_empty()) {
            None => true,
            Some(write) if self.creates_namespace => !write.has_filter() && !write.depends_on_rows(),
            Some(write) => write.list_tested_ids().next().is_none() || !self.names_tested_id(write),
        };
        self.operations.extend(can_follow.then(|| operation.clone()));
        can_follow
    }

    fn names_tested_id(&mut self, write: &WriteRequest) -> bool {
        for operation in &self.operations[self.scanned_count..] {
            if let Operation::Write(earlier) = &**operation {
                self.named_ids.extend(earlier.list_named_ids().map(normalize_id));
            }
        }
        self.scanned_count = self.operations.len();
        write.list_tested_ids().any(|id| self.named_ids.contains(&normalize_id(id)))
    }
}

/// Requests are not conformed yet, and a UUID has several spellings.
fn normalize_id(id: &RowId) -> RowId {
    match id {
        RowId::Text(text) => text.parse().map_or_else(|_| id.clone(), RowId::Uuid),
        _ => id.clone(),
    }
}

/// Predicts from the recent swaps when each waiting write is committed.
#[derive(Default)]
pub struct DrainEstimator {
    /// Of the last [`AVERAGED_SWAP_COUNT`] swaps.
    swap_durations: VecDeque<Duration>,
    /// The serialized writes of the last swap that had any.
    serialized_writes_per_swap: Option<usize>,
}

impl DrainEstimator {
    /// Records a swap that has taken `duration` and has decided the requests of `group`.
    pub fn record_swap(&mut self, duration: Duration, group: &[Pending]) {
        self.swap_durations.push_front(duration);
        self.swap_durations.truncate(AVERAGED_SWAP_COUNT);
        if let count @ 1.. = group.iter().filter(|pending| pending.is_serialized()).count() {
            self.serialized_writes_per_swap = Some(count);
        }
    }

    /// One slow swap, such as the first of a namespace, must not refuse a long queue. So the mean omits the slowest one,
    /// and a single swap predicts only a few.
    fn estimate_duration(&self, swap_count: u32) -> Duration {
        let slowest = self.swap_durations.iter().max().copied().unwrap_or_default();
        match self.swap_durations.len() as u32 {
            0 | 1 => slowest * swap_count.min(AVERAGED_SWAP_COUNT as u32),
            sample_count => {
                (self.swap_durations.iter().sum::<Duration>() - slowest) * swap_count / (sample_count - 1)
            }
        }
    }

    /// Refuses the writes of the sorted `waiting` that the swaps before their own would bring near their deadline. After
    /// that, their senders could only report an unknown outcome.
    pub fn refuse_late_writes(&self, waiting: &mut VecDeque<Pending>, limits: &Limits) {
        let now = Instant::now();
        // The swaps that the requests so far fill, and those that the serialized ones among them need.
        let mut filled_swaps = 0.0f64;
        let mut serial_swaps = 0.0;
        for _ in 0..waiting.len() {
            let pending = waiting.pop_front().expect("each iteration removes at most one request");
            let swap_count =
                if pending.is_serialized() { filled_swaps.max(serial_swaps) } else { filled_swaps }.floor();
            let expected_time = self.estimate_duration(swap_count as u32 + 1);
            let remaining_time = pending.deadline.saturating_duration_since(now);
            let can_refuse = (pending.request.operation.get_write().is_some() || pending.is_upload())
                && pending.undecided_version.is_none()
                && (swap_count > 0.0 || pending.deferral_count > 0);
            if can_refuse && expected_time > remaining_time.mul_f64(MAX_EXPECTED_TIME_SHARE) {
                let message = format!(
                    "the commit queue of namespace {:?} would take {expected_time:.1?} to commit this write, which times \
                     out in {remaining_time:.1?}",
                    pending.request.namespace
                );
                pending.fail(Error::new(ErrorCode::Overloaded, message));
                continue;
            }
            match self.serialized_writes_per_swap {
                _ if pending.is_control() => {
                    // No write overtakes it.
                    filled_swaps = filled_swaps.max(serial_swaps).ceil() + 1.0;
                    serial_swaps = filled_swaps;
                }
                Some(count) if pending.is_serialized() => serial_swaps += 1.0 / count as f64,
                _ => {
                    let byte_share = pending.get_write_bytes() as f64 / limits.max_group_bytes as f64;
                    filled_swaps += byte_share.max(1.0 / get_max_request_count(limits) as f64).min(1.0);
                }
            }
            waiting.push_back(pending);
        }
    }
}
