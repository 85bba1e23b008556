//! Bounds the logs that an indexer holds without a flush permit.
//!
//! A term within the budget loads each log entry when it is committed, so that its flush starts at once. Any other term
//! plans from the head and the index alone, and its jobs load the log once they are admitted.

use std::sync::Arc;

use parking_lot::Mutex;

/// The logs take at most this fraction of the memory, which is also the limit of one log.
const MEMORY_DIVISOR: u64 = 3;

pub struct LogBudget {
    free_bytes: Mutex<u64>,
    /// The last write can take a log beyond its limit. That log is charged this much.
    max_share_bytes: u64,
}

impl LogBudget {
    pub fn new(memory_bytes: u64, max_bytes: u64) -> Arc<Self> {
        let max_share_bytes = memory_bytes / MEMORY_DIVISOR;
        Arc::new(Self { free_bytes: max_share_bytes.min(max_bytes).into(), max_share_bytes })
    }
}

/// The share of one term, released on drop.
pub struct LogShare {
    budget: Arc<LogBudget>,
    byte_count: u64,
}

impl LogShare {
    pub fn new(budget: Arc<LogBudget>) -> Self {
        Self { budget, byte_count: 0 }
    }

    /// Returns whether the budget has room for a log of `log_bytes`. Otherwise the share is empty.
    pub fn try_resize(&mut self, log_bytes: u64) -> bool {
        let required_bytes = log_bytes.min(self.budget.max_share_bytes);
        let mut free_bytes = self.budget.free_bytes.lock();
        *free_bytes += self.byte_count;
        let fits = required_bytes <= *free_bytes;
        self.byte_count = if fits { required_bytes } else { 0 };
        *free_bytes -= self.byte_count;
        fits
    }
}

impl Drop for LogShare {
    fn drop(&mut self) {
        self.try_resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logs_share_a_third_of_the_memory_and_any_single_log_fits() {
        let budget = LogBudget::new(300, u64::MAX);
        let [mut first, mut second] = [(); 2].map(|()| LogShare::new(budget.clone()));
        assert!(first.try_resize(60) && second.try_resize(40));
        assert!(!second.try_resize(41));
        assert!(first.try_resize(120));
        assert!(!second.try_resize(1));
        drop(first);
        assert!(second.try_resize(100));
    }
}
