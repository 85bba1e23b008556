//! The memory of all work in progress on one node. See `journal/memory-pool.md`.
//!
//! The pool is what the assigned pages, the top layers and the logs leave of the node's memory. Its reservations
//! evict only transient pages, so no request costs a replica.

mod ledger;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

pub use ledger::MemoryClass;
use ledger::{CLASS_COUNT, Capacity, Grant, Ledger, PoolSection};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_storage::{PageCache, Retention};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{timeout, timeout_at};

use crate::query::compute_deadline;
use crate::segments::PageKey;

/// How long a request waits for memory before it is refused.
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for [`MemoryClass::ImportPart`], which waits for the uploads of other parts to the store.
const IMPORT_PART_WAIT_TIMEOUT: Duration = Duration::from_secs(30);
/// The requests that wait in [`MemoryReservation::suspend_for_growth`] at once. A query keeps its permit meanwhile.
const MAX_SUSPENDED_GROWTH_COUNT: usize = 32;
const CONTENTION_SIGNAL_INTERVAL: Duration = Duration::from_millis(100);
/// A body or a result up to this size is bounded by the number of requests alone, and never locks the pool.
pub(crate) const MAX_EXEMPT_BYTES: usize = 256 << 10;

/// Bounds on the size of the pool.
#[derive(Clone, Copy, Debug)]
pub struct MemoryPoolConfig {
    /// Applies even if the index leaves less of the node's memory, and takes precedence over `max_bytes`.
    pub min_bytes: u64,
    pub max_bytes: u64,
}

impl Default for MemoryPoolConfig {
    fn default() -> Self {
        Self { min_bytes: 512 << 20, max_bytes: u64::MAX }
    }
}

struct Waiter {
    class: MemoryClass,
    byte_count: usize,
    sender: oneshot::Sender<MemoryReservation>,
}

#[derive(Default)]
struct State {
    ledger: Ledger,
    queues: [VecDeque<Waiter>; CLASS_COUNT],
    /// The queue that the general region serves next.
    next_queue_index: usize,
    /// The `request_token` of the one request that may grow beyond the capacity. Without it, the holders could all
    /// fail to grow, each because of the others.
    overcommitted_request: Weak<()>,
}

impl State {
    /// Returns the region for a reservation that does not wait. With `has_precedence`, it may pass the queues.
    fn choose_region(
        &self,
        capacity: Capacity,
        class: MemoryClass,
        byte_count: usize,
        has_precedence: bool,
    ) -> Option<PoolSection> {
        let ledger = &self.ledger;
        if ledger.fits_express_region(capacity, class, byte_count) {
            return Some(PoolSection::Express);
        }
        let fits = ledger.fits_class_limit(capacity, class, byte_count)
            && ledger.fits_general_region(capacity, byte_count);
        (ledger.may_exceed_capacity(class)
            || (fits
                && (has_precedence
                    || self.find_next_queue(capacity).is_none() && self.queues[class as usize].is_empty())))
        .then_some(PoolSection::General)
    }

    /// Returns whether the request with `token` may exceed the capacity, which it then can until it ends.
    fn try_overcommit(&mut self, token: &Arc<()>) -> bool {
        if self.overcommitted_request.strong_count() == 0 {
            self.overcommitted_request = Arc::downgrade(token);
        }
        self.overcommitted_request.as_ptr() == Arc::as_ptr(token)
    }

    /// Returns whether the class limit still admits every waiter if the holder of `grant` queues for `byte_count` bytes.
    fn can_queue_within_class_limit(&self, capacity: Capacity, grant: Grant, byte_count: usize) -> bool {
        // Each waiter holds less than it waits for.
        let queued_sizes = self.queues[grant.class as usize].iter().map(|waiter| waiter.byte_count);
        let max_held_bytes = grant.byte_count + queued_sizes.clone().sum::<usize>();
        grant.region == PoolSection::Express
            || max_held_bytes + queued_sizes.fold(byte_count, usize::max)
                <= capacity.get_class_bytes(grant.class)
    }

    /// Returns the queue whose turn it is. One that waits for its own class is skipped.
    fn find_next_queue(&self, capacity: Capacity) -> Option<usize> {
        (0..CLASS_COUNT).map(|offset| (self.next_queue_index + offset) % CLASS_COUNT).find(|&index| {
            self.queues[index]
                .front()
                .is_some_and(|waiter| self.ledger.fits_class_limit(capacity, waiter.class, waiter.byte_count))
        })
    }

    /// Records the grants that the queues can get now, and returns them with their receivers.
    fn serve_queues(&mut self, capacity: Capacity) -> Vec<(Grant, oneshot::Sender<MemoryReservation>)> {
        let mut grants = Vec::new();
        let mut serve = |ledger: &mut Ledger, Waiter { class, byte_count, sender }, region| {
            let grant = Grant { class, region, byte_count };
            ledger.add_grant(grant);
            grants.push((grant, sender));
        };
        for queue in &mut self.queues {
            queue.retain(|waiter| !waiter.sender.is_closed());
            for _ in 0..queue.len() {
                let waiter = queue.pop_front().expect("each iteration removes at most one waiter");
                if self.ledger.fits_express_region(capacity, waiter.class, waiter.byte_count) {
                    serve(&mut self.ledger, waiter, PoolSection::Express);
                } else if self.ledger.may_exceed_capacity(waiter.class) {
                    serve(&mut self.ledger, waiter, PoolSection::General);
                } else {
                    queue.push_back(waiter);
                }
            }
        }
        while let Some(index) = self.find_next_queue(capacity)
            && let Some(entry) = self.queues[index]
                .pop_front_if(|waiter| self.ledger.fits_general_region(capacity, waiter.byte_count))
        {
            serve(&mut self.ledger, entry, PoolSection::General);
            self.next_queue_index = index + 1;
        }
        grants
    }
}

/// Admits requests, commits and loads by their decoded size.
pub struct MemoryPool {
    config: MemoryPoolConfig,
    cache: PageCache<PageKey>,
    state: Mutex<State>,
    contention: Notify,
}

/// The refusal of a request of `byte_count` bytes, by a node that has `max_bytes` for one request.
pub(crate) fn create_size_error(byte_count: usize, max_bytes: usize) -> Error {
    let message = format!(
        "the request needs at least {byte_count} bytes of memory, and this node has {max_bytes} for one request: \
         divide it, or raise --memory or --request-memory"
    );
    Error::new(ErrorCode::InvalidInput, message)
}

impl MemoryPool {
    /// Creates a pool that shares the capacity of `cache`.
    pub fn new(config: MemoryPoolConfig, cache: PageCache<PageKey>) -> Arc<Self> {
        Arc::new(Self { config, cache, state: Mutex::default(), contention: Notify::new() })
    }

    pub fn get_capacity_bytes(&self) -> usize {
        self.measure_capacity().get_byte_count()
    }

    fn measure_capacity(&self) -> Capacity {
        let usage = self.cache.get_usage();
        let resident_bytes =
            usage.reserved_bytes + usage.page_bytes - usage.bytes_by_retention[Retention::Transient as usize];
        let free_bytes = usage.capacity_bytes.saturating_sub(resident_bytes);
        let byte_count = free_bytes.min(self.config.max_bytes).max(self.config.min_bytes);
        Capacity::new(byte_count as usize, usage.capacity_bytes as usize)
    }

    pub fn get_used_bytes(&self) -> usize {
        self.state.lock().ledger.get_used_bytes()
    }

    /// Returns the size of the largest reservation. An estimate that may be too high should be clamped to it.
    pub fn get_max_reservation_bytes(&self) -> usize {
        self.measure_capacity().general_bytes
    }

    /// Returns the lower bound of [`Self::get_max_reservation_bytes`], which holds however large the index grows.
    pub fn get_guaranteed_reservation_bytes(&self) -> usize {
        Capacity::new(self.config.min_bytes as usize, 0).general_bytes
    }

    /// Fails with [`ErrorCode::InvalidInput`] if not even the idle pool has `byte_count` bytes.
    pub fn check_size(&self, byte_count: usize) -> Result<()> {
        let max_bytes = self.get_max_reservation_bytes();
        if byte_count <= max_bytes { Ok(()) } else { Err(create_size_error(byte_count, max_bytes)) }
    }

    /// Returns a reservation of no bytes.
    pub fn create_reservation(self: &Arc<Self>, class: MemoryClass) -> MemoryReservation {
        MemoryReservation {
            pool: self.clone(),
            grant: Grant { class, region: PoolSection::Express, byte_count: 0 },
            request_token: None,
        }
    }

    /// Like [`Self::wait_for_bytes`], but fails with [`ErrorCode::Overloaded`] after a timeout, or at the query's deadline.
    pub async fn reserve_bytes(
        self: &Arc<Self>,
        class: MemoryClass,
        byte_count: usize,
    ) -> Result<MemoryReservation> {
        let wait_timeout =
            if class == MemoryClass::ImportPart { IMPORT_PART_WAIT_TIMEOUT } else { WAIT_TIMEOUT };
        timeout_at(compute_deadline(wait_timeout), self.wait_for_bytes(class, byte_count))
            .await
            .map_err(|_| create_overload_error())
    }

    /// Like [`Self::reserve_bytes`], but a size that the number of requests bounds gets no reservation.
    pub async fn reserve_unless_small(
        self: &Arc<Self>,
        class: MemoryClass,
        byte_count: usize,
    ) -> Result<Option<MemoryReservation>> {
        if byte_count <= MAX_EXEMPT_BYTES {
            return Ok(None);
        }
        self.reserve_bytes(class, byte_count).await.map(Some)
    }

    /// Waits for `byte_count` bytes, or for the largest reservation if that is less. See [`MemoryClass`] for the
    /// reservations that the caller may hold.
    pub async fn wait_for_bytes(
        self: &Arc<Self>,
        class: MemoryClass,
        byte_count: usize,
    ) -> MemoryReservation {
        // Declared before `receiver`, so that a cancelled waiter is closed when the queues are served.
        let cancellation = scopeguard::guard((), |()| self.update_state(|_, _| ()));
        let (sender, mut receiver) = oneshot::channel();
        self.update_state(|state, capacity| {
            let byte_count = byte_count.min(capacity.general_bytes);
            state.queues[class as usize].push_back(Waiter { class, byte_count, sender });
        });
        loop {
            if let Ok(reservation) = timeout(CONTENTION_SIGNAL_INTERVAL, &mut receiver).await {
                scopeguard::ScopeGuard::into_inner(cancellation);
                return reservation.expect("a waiter is removed only when it is served or closed");
            }
            self.contention.notify_waiters();
        }
    }

    /// Returns when a request finds too little memory, with the error for a holder that releases its reservation.
    pub async fn wait_for_contention(&self) -> Error {
        self.contention.notified().await;
        create_overload_error()
    }

    /// Applies `update`, serves the queues, and evicts the transient pages whose memory is now reserved.
    fn update_state<T>(self: &Arc<Self>, update: impl FnOnce(&mut State, Capacity) -> T) -> T {
        let (capacity, mut state) = (self.measure_capacity(), self.state.lock());
        let output = update(&mut state, capacity);
        let grants = state.serve_queues(capacity);
        let used_bytes = state.ledger.get_used_bytes();
        self.cache.set_transient_limit(
            (used_bytes > 0).then(|| capacity.get_byte_count().saturating_sub(used_bytes) as u64),
        );
        // A reservation that is not received is released, which takes the lock.
        drop(state);
        for (grant, sender) in grants {
            let request_token =
                matches!(grant.class, MemoryClass::Body | MemoryClass::ImportPart).then(Arc::default);
            sender.send(MemoryReservation { pool: self.clone(), grant, request_token }).ok();
        }
        output
    }
}

fn create_overload_error() -> Error {
    Error::new(ErrorCode::Overloaded, "the large requests in progress fill this node's memory pool")
}

/// A share of a [`MemoryPool`], released on drop.
pub struct MemoryReservation {
    pool: Arc<MemoryPool>,
    grant: Grant,
    /// Shared by the reservations of a request that has waited for its body, and so cannot wait again.
    request_token: Option<Arc<()>>,
}

impl MemoryReservation {
    pub fn get_byte_count(&self) -> usize {
        self.grant.byte_count
    }

    /// See [`MemoryPool::get_max_reservation_bytes`].
    pub fn get_max_byte_count(&self) -> usize {
        self.pool.get_max_reservation_bytes()
    }

    /// Returns whether a request waits for the region of this reservation, and cannot fit beside `retained_bytes`.
    pub fn blocks_queued_request(&self, retained_bytes: usize) -> bool {
        let free_bytes = self.pool.get_max_reservation_bytes().saturating_sub(retained_bytes);
        let queues = &self.pool.state.lock().queues[..MemoryClass::ExportPart as usize];
        self.grant.region == PoolSection::General
            && queues.iter().flatten().any(|waiter| waiter.byte_count > free_bytes)
    }

    /// Raises the share to `byte_count` bytes, or fails at once: holders that waited could deadlock.
    pub fn grow_to(&mut self, byte_count: usize) -> Result<()> {
        let Self { pool, grant, request_token } = self;
        if byte_count <= grant.byte_count.max(MAX_EXEMPT_BYTES) {
            return Ok(());
        }
        pool.check_size(byte_count)?;
        pool.update_state(|state, capacity| {
            state.ledger.remove_grant(*grant);
            let region =
                state.choose_region(capacity, grant.class, byte_count, grant.region == PoolSection::General);
            let try_overcommit =
                || state.try_overcommit(request_token.as_ref()?).then_some(PoolSection::General);
            if let Some(region) = region.or_else(try_overcommit) {
                *grant = Grant { region, byte_count, ..*grant };
            }
            state.ledger.add_grant(*grant);
        });
        if grant.byte_count < byte_count {
            pool.contention.notify_waiters();
            return Err(create_overload_error());
        }
        Ok(())
    }

    /// Like [`Self::grow_to`], but waits like [`MemoryPool::reserve_bytes`] if that cannot deadlock: if all bodies
    /// and results, the queued ones too, leave room for `byte_count` bytes in the pool, and the waiters do so in the class.
    pub async fn wait_for_growth(&mut self, byte_count: usize) -> Result<()> {
        let Err(error) = self.grow_to(byte_count) else { return Ok(()) };
        let can_wait = self.pool.update_state(|state, capacity| {
            let waiters = state.queues[..MemoryClass::ExportPart as usize].iter().flatten();
            let queued_bytes: usize = waiters.map(|waiter| waiter.byte_count).sum();
            state.ledger.fits_beside_requests(capacity, queued_bytes + byte_count)
                && state.can_queue_within_class_limit(capacity, self.grant, byte_count)
        });
        if !can_wait {
            return Err(error);
        }
        let mut replacement = self.pool.reserve_bytes(self.grant.class, byte_count).await?;
        std::mem::swap(&mut self.grant, &mut replacement.grant);
        Ok(())
    }

    /// Returns the share to the pool, so that its holder may wait for a replacement. The `retained_bytes` that it cannot
    /// free count toward a separate limit instead. Returns false, and changes nothing, if they exceed that.
    pub fn try_suspend(&mut self, retained_bytes: usize) -> bool {
        let Self { pool, grant, .. } = self;
        pool.update_state(|state, capacity| {
            let fits = state.ledger.fits_suspended_region(capacity, retained_bytes);
            if fits {
                state.ledger.remove_grant(*grant);
                *grant = Grant { region: PoolSection::Suspended, byte_count: retained_bytes, ..*grant };
                state.ledger.add_grant(*grant);
            }
            fits
        })
    }

    /// Like [`Self::wait_for_growth`], but it can also wait for other requests if [`Self::try_suspend`] accepts
    /// `retained_bytes`. After an error, the holder must free those.
    pub async fn suspend_for_growth(&mut self, retained_bytes: usize, byte_count: usize) -> Result<()> {
        match self.grow_to(byte_count) {
            Err(error) if error.code == ErrorCode::Overloaded => {}
            result => return result,
        }
        let min_bytes = self.pool.measure_capacity().express_bytes / MAX_SUSPENDED_GROWTH_COUNT;
        if !self.try_suspend(retained_bytes.max(min_bytes)) {
            return self.wait_for_growth(byte_count).await;
        }
        let mut replacement = self.pool.reserve_bytes(self.grant.class, byte_count).await?;
        std::mem::swap(&mut self.grant, &mut replacement.grant);
        Ok(())
    }

    /// Like [`Self::grow_to`], but instead of failing, releases the share and waits like [`MemoryPool::reserve_bytes`].
    /// It never exceeds the capacity, since a long-lived holder would keep that right from all other requests.
    pub async fn grow_or_wait(mut self, byte_count: usize) -> Result<Self> {
        self.request_token = None;
        if self.grow_to(byte_count).is_ok() {
            return Ok(self);
        }
        let (pool, class) = (self.pool.clone(), self.grant.class);
        drop(self);
        pool.reserve_bytes(class, byte_count).await
    }

    /// Like [`Self::grow_to`], but also releases any bytes beyond `byte_count`.
    pub fn resize_to(&mut self, byte_count: usize) -> Result<()> {
        self.grow_to(byte_count)?;
        *self = self.split_off(byte_count);
        Ok(())
    }

    /// Moves up to `byte_count` bytes into a new reservation.
    pub fn split_off(&mut self, byte_count: usize) -> Self {
        let byte_count = byte_count.min(self.grant.byte_count);
        self.grant.byte_count -= byte_count;
        Self {
            pool: self.pool.clone(),
            grant: Grant { byte_count, ..self.grant },
            request_token: self.request_token.clone(),
        }
    }

    /// Returns a reservation of no bytes for the same request.
    pub fn create_sibling(&mut self, class: MemoryClass) -> Self {
        let mut sibling = self.split_off(0);
        sibling.grant = Grant { class, region: PoolSection::Express, byte_count: 0 };
        sibling
    }
}

impl Drop for MemoryReservation {
    fn drop(&mut self) {
        if self.grant.byte_count > 0 {
            self.pool.update_state(|state, _| state.ledger.remove_grant(self.grant));
        }
    }
}
