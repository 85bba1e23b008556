//! Charges what one attempt of a query reads and decodes to the memory pool.

use std::sync::Arc;

use pagevec_error::{ErrorCode, Result};
use parking_lot::Mutex;

use crate::memory_pool::MemoryReservation;

struct Account {
    reservation: MemoryReservation,
    charged_bytes: usize,
    /// The last size that the pool has refused, with the cause.
    refusal: Option<(usize, ErrorCode)>,
}

/// The memory that a query retains. The default has no limit.
#[derive(Clone, Default)]
pub struct ReadQuota(Option<Arc<Mutex<Account>>>);

impl ReadQuota {
    /// Creates a quota that grows `reservation` as needed.
    pub fn new(reservation: MemoryReservation) -> Self {
        Self(Some(Arc::new(Mutex::new(Account { reservation, charged_bytes: 0, refusal: None }))))
    }

    /// Records that the query retains `byte_count` more bytes. The error fails the query.
    pub(super) fn charge_bytes(&self, byte_count: usize) -> Result<()> {
        let Some(mut account) = self.0.as_ref().map(|account| account.lock()) else { return Ok(()) };
        account.charged_bytes += byte_count;
        let total_bytes = account.charged_bytes;
        account.reservation.grow_to(total_bytes).inspect_err(|error| {
            account.refusal = Some((total_bytes, error.code));
        })
    }

    /// Records that the query has dropped all that it retained. The reservation keeps its size.
    pub(super) fn release_charges(&self) {
        if let Some(mut account) = self.0.as_ref().map(|account| account.lock()) {
            (account.charged_bytes, account.refusal) = (0, None);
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
