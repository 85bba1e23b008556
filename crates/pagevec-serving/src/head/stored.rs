//! The newest version that this node has read from, or written to, both the head and its copy.

use std::sync::Arc;

use parking_lot::Mutex;

use super::ambiguity::observe_committed_head;
use super::durability::record_durable_head;
use crate::namespace::Namespace;
use crate::state::StoredHead;

#[derive(Default)]
struct NewestStoredHead(Mutex<Option<Arc<StoredHead>>>);

pub fn get_newest_stored_head(namespace: &Namespace) -> Option<Arc<StoredHead>> {
    namespace.get_state::<NewestStoredHead>().0.lock().clone()
}

/// Records a head object that this node read or wrote, and returns the newest such object.
pub fn observe_stored_head(namespace: &Namespace, stored: StoredHead) -> Arc<StoredHead> {
    record_durable_head(namespace, &stored.head);
    observe_committed_head(namespace, stored.head.clone());
    let mut newest = namespace.get_state::<NewestStoredHead>().0.lock();
    // A restored object has the same version, but may need another token for its replacement.
    newest.take_if(|newest| newest.head.version <= stored.head.version);
    newest.get_or_insert_with(|| Arc::new(stored)).clone()
}
