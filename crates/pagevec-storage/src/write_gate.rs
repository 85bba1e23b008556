//! The switch that makes the store of a standby read-only, whichever component tries to write.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::watch;

use crate::StoreError;

/// Open by default. Clones share the state.
#[derive(Clone, Default)]
pub struct WriteGate {
    is_closed: Arc<AtomicBool>,
    /// Each write in progress holds a receiver.
    active_writes: watch::Sender<()>,
}

impl WriteGate {
    /// Permits or refuses the PUT and DELETE requests that start from now on.
    pub fn set_open(&self, is_open: bool) {
        self.is_closed.store(!is_open, Ordering::SeqCst);
    }

    /// Waits until no write is in progress, retries included.
    pub async fn wait_for_writes(&self) {
        self.active_writes.closed().await;
    }

    /// Counts a write as in progress until the result is dropped.
    pub(crate) fn begin_write(&self) -> Result<watch::Receiver<()>, StoreError> {
        let guard = self.active_writes.subscribe();
        if self.is_closed.load(Ordering::SeqCst) { Err(StoreError::Standby) } else { Ok(guard) }
    }
}
