//! Charges what one attempt of a query reads and decodes to the memory pool.

use std::sync::Arc;

use pagevec_error::{ErrorCode, Result};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use crate::memory_pool::MemoryReservation;

/// The searches of one request whose candidates take more than this run one at a time.
const MAX_CONCURRENT_CANDIDATE_BYTES: usize = 8 << 20;

struct Account {
    reservation: MemoryReservation,
    charged_bytes: usize,
    /// The part of `charged_bytes` that outlasts an attempt.
    request_bytes: usize,
    /// The sum of the live [`CandidateCharge`]s.
    candidate_bytes: usize,
    /// See [`MAX_CONCURRENT_CANDIDATE_BYTES`].
    large_search_lock: Arc<tokio::sync::Mutex<()>>,
    /// The last size that the pool has refused, with the cause.
    refusal: Option<(usize, ErrorCode)>,
}

impl Account {
    fn grow_reservation(&mut self) -> Result<()> {
        let mut total_bytes = self.charged_bytes + self.candidate_bytes;
        if self.candidate_bytes > 0 {
            // A client cannot divide the candidates of a search, so in a small pool it runs alone instead of failing.
            total_bytes = total_bytes.min(self.reservation.get_max_byte_count()).max(self.charged_bytes);
        }
        self.reservation
            .grow_to(total_bytes)
            .inspect_err(|error| self.refusal = Some((total_bytes, error.code)))
    }
}

/// The memory that a query retains. The default has no limit.
#[derive(Clone, Default)]
pub struct ReadQuota(Option<Arc<Mutex<Account>>>);

impl ReadQuota {
    /// Creates a quota that grows `reservation` as needed.
    pub fn new(reservation: MemoryReservation) -> Self {
        let (charged_bytes, request_bytes, candidate_bytes, large_search_lock, refusal) = Default::default();
        let account = Account {
            reservation,
            charged_bytes,
            request_bytes,
            candidate_bytes,
            large_search_lock,
            refusal,
        };
        Self(Some(Arc::new(Mutex::new(account))))
    }

    pub(super) fn has_limit(&self) -> bool {
        self.0.is_some()
    }

    /// Records that the query retains `byte_count` more bytes. The error fails the query.
    pub(super) fn charge_bytes(&self, byte_count: usize) -> Result<()> {
        let Some(mut account) = self.0.as_ref().map(|account| account.lock()) else { return Ok(()) };
        account.charged_bytes += byte_count;
        account.grow_reservation()
    }

    /// Like [`Self::charge_bytes`], for memory that all attempts of the query share.
    pub(super) fn charge_request_bytes(&self, byte_count: usize) -> Result<()> {
        self.0.iter().for_each(|account| account.lock().request_bytes += byte_count);
        self.charge_bytes(byte_count)
    }

    /// Records that an attempt has dropped all that it retained. The reservation keeps its size.
    pub(super) fn release_charges(&self) {
        if let Some(mut account) = self.0.as_ref().map(|account| account.lock()) {
            (account.charged_bytes, account.refusal) = (account.request_bytes, None);
        }
    }

    /// Returns whether a charge has failed since [`Self::release_charges`].
    pub(super) fn is_exceeded(&self) -> bool {
        self.0.as_ref().is_some_and(|account| account.lock().refusal.is_some())
    }

    /// Returns a size that the pool refused, but can grant to a query that waits.
    pub fn get_refused_bytes(&self) -> Option<usize> {
        let (byte_count, cause) = self.0.as_ref()?.lock().refusal?;
        (cause == ErrorCode::Overloaded).then_some(byte_count)
    }

    /// Moves up to `byte_count` bytes of the reservation to the caller.
    pub fn take_reservation(&self, byte_count: usize) -> Option<MemoryReservation> {
        Some(self.0.as_ref()?.lock().reservation.split_off(byte_count))
    }
}

/// The part of a [`ReadQuota`] that holds the candidates of one running search. It is released on drop.
pub(super) struct CandidateCharge {
    quota: ReadQuota,
    byte_count: usize,
    large_search_guard: Option<OwnedMutexGuard<()>>,
}

impl CandidateCharge {
    pub fn new(quota: ReadQuota) -> Self {
        Self { quota, byte_count: 0, large_search_guard: None }
    }

    /// Returns whether it excludes the request's other large searches.
    pub fn is_large(&self) -> bool {
        self.large_search_guard.is_some()
    }

    /// Raises the charge to `byte_count` bytes. Calls `before_lock` before it excludes the request's other large searches.
    pub async fn grow_to(&mut self, byte_count: usize, before_lock: impl FnOnce()) -> Result<()> {
        let Some(account) = self.quota.0.as_ref().filter(|_| byte_count > self.byte_count) else {
            return Ok(());
        };
        if byte_count > MAX_CONCURRENT_CANDIDATE_BYTES && self.large_search_guard.is_none() {
            before_lock();
            let lock = account.lock().large_search_lock.clone();
            self.large_search_guard = Some(lock.lock_owned().await);
        }
        let mut account = account.lock();
        account.candidate_bytes += byte_count - std::mem::replace(&mut self.byte_count, byte_count);
        account.grow_reservation()
    }
}

impl Drop for CandidateCharge {
    fn drop(&mut self) {
        if let Some(account) = &self.quota.0 {
            account.lock().candidate_bytes -= self.byte_count;
        }
    }
}
