//! Budgets that bound the memory of all large requests in progress.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use pagevec_node::ErrorCode;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use super::{ApiError, Code};

const UNIT_BYTES: usize = 1 << 10;
/// How long a request waits for its initial share before it is refused.
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);
/// How often a waiting request signals contention.
const CONTENTION_SIGNAL_INTERVAL: Duration = Duration::from_millis(100);
/// This fraction of the capacity is the pool that only small reservations use.
const SMALL_POOL_DIVISOR: usize = 4;
/// A reservation is small if that pool fits this many of its size.
const MIN_SMALL_RESERVATION_COUNT: usize = 8;

/// Memory that requests share. Each of its two pools is a FIFO queue, so small reservations never wait behind large
/// ones, and cannot starve them.
#[derive(Clone)]
pub struct MemoryBudget {
    small_pool: Arc<Semaphore>,
    general_pool: Arc<Semaphore>,
    max_small_unit_count: usize,
    general_unit_count: usize,
    contention: Arc<Notify>,
    flag_name: &'static str,
}

impl MemoryBudget {
    /// Creates a budget. Refusals name `flag_name` as the setting that limits them.
    pub fn new(capacity_bytes: usize, flag_name: &'static str) -> Self {
        let unit_count = capacity_bytes.div_ceil(UNIT_BYTES).clamp(1, u32::MAX as usize);
        let small_unit_count = unit_count / SMALL_POOL_DIVISOR;
        let general_unit_count = unit_count - small_unit_count;
        Self {
            small_pool: Arc::new(Semaphore::new(small_unit_count)),
            general_pool: Arc::new(Semaphore::new(general_unit_count)),
            max_small_unit_count: small_unit_count / MIN_SMALL_RESERVATION_COUNT,
            general_unit_count,
            contention: Arc::default(),
            flag_name,
        }
    }

    /// Waits for `byte_count` bytes. A request larger than the general pool takes all of that pool.
    pub async fn reserve_bytes(&self, byte_count: usize) -> Result<Reservation, ApiError> {
        let mut reservation = Reservation { budget: self.clone(), permit: None };
        if reservation.grow_to(byte_count).is_ok() {
            return Ok(reservation);
        }
        let unit_count = self.count_units(byte_count);
        let acquire = |pool: &Arc<Semaphore>| Box::pin(pool.clone().acquire_many_owned(unit_count as u32));
        let mut acquisition = select_ok(self.list_pools(unit_count).map(acquire));
        let wait = async {
            loop {
                tokio::select! {
                    result = &mut acquisition => return result.ok().map(|(permit, _)| permit),
                    () = sleep(CONTENTION_SIGNAL_INTERVAL) => self.contention.notify_waiters(),
                }
            }
        };
        let permit = timeout(WAIT_TIMEOUT, wait).await.ok().flatten();
        reservation.permit = Some(permit.ok_or_else(|| self.create_error())?);
        Ok(reservation)
    }

    /// Returns when a request finds too little memory, with the error for a holder that gives up its share.
    pub async fn wait_for_contention(&self) -> ApiError {
        self.contention.notified().await;
        self.create_error()
    }

    fn count_units(&self, byte_count: usize) -> usize {
        byte_count.div_ceil(UNIT_BYTES).min(self.general_unit_count)
    }

    /// Returns the pools that may hold a reservation of `unit_count` units, the preferred one first.
    fn list_pools(&self, unit_count: usize) -> impl Iterator<Item = &Arc<Semaphore>> {
        let is_small = unit_count <= self.max_small_unit_count;
        is_small.then_some(&self.small_pool).into_iter().chain([&self.general_pool])
    }

    fn create_error(&self) -> ApiError {
        let message = format!("the large requests in progress fill this node's {}", self.flag_name);
        ApiError::new(Code::Node(ErrorCode::Overloaded), message)
    }
}

/// A share of a [`MemoryBudget`], released on drop.
pub struct Reservation {
    budget: MemoryBudget,
    permit: Option<OwnedSemaphorePermit>,
}

impl Reservation {
    /// Raises the share to `byte_count` bytes, or fails at once: holders that waited could deadlock.
    pub fn grow_to(&mut self, byte_count: usize) -> Result<(), ApiError> {
        let (unit_count, held_count) = (self.budget.count_units(byte_count), self.get_unit_count());
        if unit_count <= held_count {
            return Ok(());
        }
        for pool in self.budget.list_pools(unit_count) {
            let held = self.permit.as_mut().filter(|permit| Arc::ptr_eq(permit.semaphore(), pool));
            let missing_count = if held.is_some() { unit_count - held_count } else { unit_count };
            let Ok(added) = pool.clone().try_acquire_many_owned(missing_count as u32) else { continue };
            match held {
                Some(permit) => permit.merge(added),
                None => self.permit = Some(added),
            }
            return Ok(());
        }
        self.budget.contention.notify_waiters();
        Err(self.budget.create_error())
    }

    /// Moves up to `byte_count` bytes into a new reservation.
    pub fn split_off(&mut self, byte_count: usize) -> Self {
        let unit_count = self.budget.count_units(byte_count).min(self.get_unit_count());
        let permit = self.permit.as_mut().and_then(|permit| permit.split(unit_count));
        Self { budget: self.budget.clone(), permit }
    }

    fn get_unit_count(&self) -> usize {
        self.permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn small_reservations_bypass_queued_large_ones() {
        let budget = MemoryBudget::new(64 << 20, "--result-memory");
        let large = budget.reserve_bytes(1 << 30).await.unwrap();
        let mut queued = Box::pin(budget.reserve_bytes(40 << 20));
        assert!((&mut queued).now_or_never().is_none());
        let small: Vec<_> = std::iter::from_fn(|| budget.reserve_bytes(2 << 20).now_or_never()).collect();
        assert_eq!(small.iter().flatten().count(), 8);
        drop(large);
        assert!(queued.now_or_never().is_some_and(|result| result.is_ok()));
    }

    #[tokio::test(start_paused = true)]
    async fn growing_reservation_moves_to_the_general_pool() {
        let budget = MemoryBudget::new(64 << 20, "--result-memory");
        let get_free_mebibytes =
            || [&budget.small_pool, &budget.general_pool].map(|pool| pool.available_permits() >> 10);
        let mut reservation = budget.reserve_bytes(1 << 20).await.unwrap();
        reservation.grow_to(2 << 20).unwrap();
        assert_eq!(get_free_mebibytes(), [14, 48]);
        reservation.grow_to(30 << 20).unwrap();
        assert_eq!(get_free_mebibytes(), [16, 18]);
        let _retained = reservation.split_off(5 << 20);
        drop(reservation);
        assert_eq!(get_free_mebibytes(), [16, 43]);
    }
}
