//! A semaphore whose permits go to the tenant that has held them for the least time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::query_costs::SchedulingTag;
use crate::scope::TenantId;

/// Orders the waiters of one tenant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_backlogged: bool,
    query_start_time: Option<Instant>,
    sequence_number: u64,
}

struct Tenant {
    /// The sum of its turns, from the queue's `virtual_time` when it became active.
    used_time: Duration,
    holder_count: usize,
    /// Each receives whether its permit exceeds the limit.
    waiters: BTreeMap<Rank, oneshot::Sender<bool>>,
}

#[derive(Default)]
struct State {
    /// It is negative while tenants hold excess permits.
    free_permit_count: isize,
    /// See [`FairQueue::with_one_permit_per_tenant`].
    has_permit_per_tenant: bool,
    /// Those with holders or waiters.
    tenants: FxHashMap<TenantId, Tenant>,
    /// Those with waiters, by their `used_time`.
    waiting_tenants: BTreeSet<(Duration, TenantId)>,
    /// The largest `used_time` at the start of a turn, so that an idle tenant saves up no time.
    virtual_time: Duration,
    request_count: u64,
}

impl State {
    fn update_tenant<T>(&mut self, id: TenantId, update: impl FnOnce(&mut Tenant) -> T) -> T {
        let new_tenant = Tenant { used_time: self.virtual_time, holder_count: 0, waiters: BTreeMap::new() };
        let tenant = self.tenants.entry(id).or_insert(new_tenant);
        self.waiting_tenants.remove(&(tenant.used_time, id));
        let output = update(tenant);
        if !tenant.waiters.is_empty() {
            self.waiting_tenants.insert((tenant.used_time, id));
        } else if tenant.holder_count == 0 {
            self.tenants.remove(&id);
        }
        output
    }

    /// Grants the permits that are due after the tenant `changed_id` has requested or released one.
    fn grant_permits(&mut self, changed_id: TenantId) {
        if self.free_permit_count > 0
            && let Some(&(used_time, id)) = self.waiting_tenants.first()
        {
            self.virtual_time = self.virtual_time.max(used_time);
            self.grant_permit(id);
        }
        if self.has_permit_per_tenant
            && self.tenants.get(&changed_id).is_some_and(|tenant| tenant.holder_count == 0)
        {
            self.grant_permit(changed_id);
        }
    }

    fn grant_permit(&mut self, id: TenantId) {
        self.free_permit_count -= 1;
        let is_excess = self.free_permit_count < 0;
        self.update_tenant(id, |tenant| {
            let (_, sender) = tenant.waiters.pop_first().expect("a waiting tenant has a waiter");
            tenant.holder_count += 1;
            // A cancelled waiter releases the permit when its turn is dropped.
            _ = sender.send(is_excess);
        });
    }
}

/// Start-time fair queueing among tenants, and the oldest query first within one.
pub struct FairQueue(Arc<Mutex<State>>);

impl FairQueue {
    pub fn new(permit_count: usize) -> Self {
        Self(Arc::new(State { free_permit_count: permit_count as isize, ..State::default() }.into()))
    }

    /// Like [`Self::new`], for turns that can be long. A tenant without a permit gets one at once, even beyond `permit_count`.
    pub fn with_one_permit_per_tenant(permit_count: usize) -> Self {
        let queue = Self::new(permit_count);
        queue.0.lock().has_permit_per_tenant = true;
        queue
    }

    /// `arrival_time` is when `tag` was received.
    pub async fn wait_for_turn(&self, tag: SchedulingTag, arrival_time: Instant) -> Turn {
        let SchedulingTag { tenant_id, query_age, is_backlogged } = tag;
        let query_start_time = arrival_time.checked_sub(query_age);
        let (sender, receiver) = oneshot::channel();
        let mut turn = {
            let mut state = self.0.lock();
            state.request_count += 1;
            let rank = Rank { is_backlogged, query_start_time, sequence_number: state.request_count };
            state.update_tenant(tenant_id, |tenant| tenant.waiters.insert(rank, sender));
            state.grant_permits(tenant_id);
            Turn { state: self.0.clone(), tenant_id, rank, start_time: None, is_excess: false }
        };
        turn.is_excess = receiver.await == Ok(true);
        turn.start_time = Some(Instant::now());
        turn
    }
}

/// A permit of a [`FairQueue`], or a position in it.
pub struct Turn {
    state: Arc<Mutex<State>>,
    tenant_id: TenantId,
    rank: Rank,
    start_time: Option<Instant>,
    /// Whether it was granted beyond the `permit_count` of its queue.
    pub is_excess: bool,
}

impl Turn {
    /// Lets the waiters that are due precede this one.
    pub async fn yield_permit(&mut self) {
        let (sender, receiver) = oneshot::channel();
        self.release_permit(Some(sender));
        self.is_excess = receiver.await == Ok(true);
        self.start_time = Some(Instant::now());
    }

    /// With a `sender`, it waits again before the permit is passed on.
    fn release_permit(&mut self, sender: Option<oneshot::Sender<bool>>) {
        let mut state = self.state.lock();
        let held_count = state.update_tenant(self.tenant_id, |tenant| {
            let held_count = usize::from(tenant.waiters.remove(&self.rank).is_none());
            tenant.holder_count -= held_count;
            tenant.used_time += self.start_time.take().map_or(Duration::ZERO, |time| time.elapsed());
            tenant.waiters.extend(sender.map(|sender| (self.rank, sender)));
            held_count
        });
        state.free_permit_count += held_count as isize;
        state.grant_permits(self.tenant_id);
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.release_permit(None);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::{FutureExt, poll};
    use tokio::time::sleep;

    use super::*;
    use crate::Scope;

    fn create_tag(principal_name: &str, is_backlogged: bool) -> SchedulingTag {
        SchedulingTag {
            tenant_id: Scope::new(principal_name, "documents").compute_tenant_id(),
            query_age: Duration::ZERO,
            is_backlogged,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn tenants_get_equal_time_and_finish_their_work_in_order() {
        let queue = FairQueue::new(1);
        let start_time = Instant::now();
        let work_for_100_ms = async |(tag, slice_ms)| {
            let mut turn = queue.wait_for_turn(tag, start_time).await;
            for _ in 1..100 / slice_ms {
                sleep(Duration::from_millis(slice_ms)).await;
                turn.yield_permit().await;
            }
            sleep(Duration::from_millis(slice_ms)).await;
            start_time.elapsed().as_millis().next_multiple_of(100)
        };
        let mut jobs = vec![(create_tag("first", true), 10); 3];
        jobs.extend([(create_tag("second", true), 2)]);
        assert_eq!(join_all(jobs.into_iter().map(work_for_100_ms)).await, [200, 300, 400, 200]);
        let jobs = [true, true, false].map(|is_backlogged| (create_tag("first", is_backlogged), 100));
        assert_eq!(join_all(jobs.map(work_for_100_ms)).await, [500, 700, 600]);
    }

    #[tokio::test(start_paused = true)]
    async fn tenant_without_a_permit_exceeds_the_limit_until_another_tenant_releases_one() {
        let queue = FairQueue::with_one_permit_per_tenant(2);
        let wait_for_turn = |name| queue.wait_for_turn(create_tag(name, false), Instant::now()).boxed();
        let mut first_turns = vec![wait_for_turn("first").await, wait_for_turn("first").await];
        let second_turn = wait_for_turn("second").now_or_never().unwrap();
        assert!(second_turn.is_excess && first_turns.iter().all(|turn| !turn.is_excess));
        let [mut first_waiter, mut second_waiter] = ["first", "second"].map(wait_for_turn);
        assert!(poll!(&mut first_waiter).is_pending() && poll!(&mut second_waiter).is_pending());
        drop(second_turn);
        let second_turn = second_waiter.now_or_never().unwrap();
        first_turns.pop();
        assert!(poll!(&mut first_waiter).is_pending());
        drop(second_turn);
        assert!(!first_waiter.now_or_never().unwrap().is_excess);
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_waiters_keep_no_permit() {
        let queue = FairQueue::new(1);
        let wait_for_turn = || queue.wait_for_turn(SchedulingTag::default(), Instant::now()).boxed();
        let turn = wait_for_turn().await;
        let mut waiters = [wait_for_turn(), wait_for_turn(), wait_for_turn()];
        for waiter in &mut waiters {
            assert!(poll!(waiter).is_pending());
        }
        let [granted_waiter, queued_waiter, last_waiter] = waiters;
        drop((turn, queued_waiter, granted_waiter));
        let turn = last_waiter.now_or_never().unwrap();
        assert!(wait_for_turn().now_or_never().is_none());
        drop(turn);
        assert!(queue.0.lock().tenants.is_empty());
    }
}
