//! The switch that makes the store of a standby read-only, whichever component tries to write.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::StoreError;

/// Open by default. Clones share the state.
#[derive(Clone, Default)]
pub struct WriteGate {
    is_closed: Arc<AtomicBool>,
}

impl WriteGate {
    /// Permits or refuses the PUT and DELETE requests that start from now on.
    pub fn set_open(&self, is_open: bool) {
        self.is_closed.store(!is_open, Ordering::SeqCst);
    }

    pub(crate) fn check_open(&self) -> Result<(), StoreError> {
        if self.is_closed.load(Ordering::SeqCst) { Err(StoreError::Standby) } else { Ok(()) }
    }
}
