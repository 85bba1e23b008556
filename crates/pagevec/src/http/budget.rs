//! Budgets that bound the memory of all large requests in progress.

use std::sync::Arc;
use std::time::Duration;

use pagevec_node::ErrorCode;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{ApiError, Code};

const UNIT_BYTES: usize = 1 << 10;
/// How long a request waits for its initial share before it is refused.
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);

/// Memory that requests share, first come first served.
#[derive(Clone)]
pub struct MemoryBudget {
    units: Arc<Semaphore>,
    unit_count: usize,
    flag_name: &'static str,
}

impl MemoryBudget {
    /// Creates a budget. Refusals name `flag_name` as the setting that limits them.
    pub fn new(capacity_bytes: usize, flag_name: &'static str) -> Self {
        let unit_count = capacity_bytes.div_ceil(UNIT_BYTES).clamp(1, u32::MAX as usize);
        Self { units: Arc::new(Semaphore::new(unit_count)), unit_count, flag_name }
    }

    /// Waits for `byte_count` bytes. A request larger than the budget takes all of it and runs alone.
    pub async fn reserve_bytes(&self, byte_count: usize) -> Result<Reservation, ApiError> {
        let mut reservation = Reservation { budget: self.clone(), permit: None };
        let unit_count = reservation.count_missing_units(byte_count);
        if unit_count > 0 {
            let permit =
                tokio::time::timeout(WAIT_TIMEOUT, self.units.clone().acquire_many_owned(unit_count));
            reservation.permit =
                Some(permit.await.ok().and_then(Result::ok).ok_or_else(|| self.create_error())?);
        }
        Ok(reservation)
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
        let unit_count = self.count_missing_units(byte_count);
        if unit_count > 0 {
            let added = self.budget.units.clone().try_acquire_many_owned(unit_count);
            let added = added.map_err(|_| self.budget.create_error())?;
            match &mut self.permit {
                Some(permit) => permit.merge(added),
                None => self.permit = Some(added),
            }
        }
        Ok(())
    }

    fn count_missing_units(&self, byte_count: usize) -> u32 {
        let held_count = self.permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        byte_count.div_ceil(UNIT_BYTES).min(self.budget.unit_count).saturating_sub(held_count) as u32
    }
}
