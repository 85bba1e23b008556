//! Stops a computation whose result nobody awaits.
//!
//! A cancelled computation unwinds instead of returning, so its partial result reaches neither a caller nor a cache.
//! See `journal/cancellation.md`.

use std::cell::RefCell;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

thread_local! {
    static CURRENT_FLAG: RefCell<Option<CancellationFlag>> = const { RefCell::new(None) };
}

/// Whether one computation is cancelled. Clones share the state.
#[derive(Clone, Default)]
pub struct CancellationFlag(Arc<AtomicBool>);

impl CancellationFlag {
    /// Makes the next [`unwind_if_cancelled`] within [`Self::run_cancellable`] unwind.
    pub fn cancel_computation(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Runs `work` on the calling thread, under this flag.
    pub fn run_cancellable<T>(self, work: impl FnOnce() -> T) -> T {
        struct OuterFlag(Option<CancellationFlag>);
        impl Drop for OuterFlag {
            fn drop(&mut self) {
                CURRENT_FLAG.set(self.0.take());
            }
        }
        let _outer_flag = OuterFlag(CURRENT_FLAG.replace(Some(self)));
        work()
    }
}

/// Unwinds, without a panic message, if the calling thread runs a cancelled computation. Long loops call it once per
/// iteration. The caller must hold no lock, and must not be part of a parallel iterator, whose thread can have the flag
/// of another computation.
pub fn unwind_if_cancelled() {
    if CURRENT_FLAG.with_borrow(|flag| flag.as_ref().is_some_and(|flag| flag.0.load(Ordering::Relaxed))) {
        resume_unwind(Box::new("the computation is cancelled"));
    }
}
