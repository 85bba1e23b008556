//! Mutual exclusion per key. Lock striping would let one large batch delete stall unrelated writes.

use std::collections::HashSet;

use parking_lot::{Condvar, Mutex};

#[derive(Default)]
pub(super) struct KeyLocks {
    locked_keys: Mutex<HashSet<String>>,
    released: Condvar,
}

pub(super) struct KeyGuard<'a> {
    locks: &'a KeyLocks,
    keys: &'a [String],
}

impl KeyLocks {
    /// Blocks until all of `keys` are free and takes them together, so callers cannot deadlock.
    pub(super) fn lock_keys<'a>(&'a self, keys: &'a [String]) -> KeyGuard<'a> {
        let mut locked_keys = self.locked_keys.lock();
        self.released.wait_while(&mut locked_keys, |locked| keys.iter().any(|key| locked.contains(key)));
        locked_keys.extend(keys.iter().cloned());
        KeyGuard { locks: self, keys }
    }
}

impl Drop for KeyGuard<'_> {
    fn drop(&mut self) {
        let mut locked_keys = self.locks.locked_keys.lock();
        for key in self.keys {
            locked_keys.remove(key);
        }
        self.locks.released.notify_all();
    }
}
