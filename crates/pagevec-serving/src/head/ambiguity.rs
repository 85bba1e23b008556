//! Detecting a version that has been committed twice, with different contents.
//!
//! Queries use a version as soon as the copy holds it. If the copy is lost before the swap of the head, the next
//! commit reuses that number. Caches and messages identify a content by its version, so a node that finds such an
//! *ambiguous* version uses neither content, and first commits the stored one as the next version.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::delta::KnownHead;
use crate::namespace::Namespace;
use crate::state::Head;

#[derive(Default)]
struct AmbiguousVersion(AtomicU64);

/// Returns the newest ambiguous version, or 0.
pub fn get_ambiguous_version(namespace: &Namespace) -> u64 {
    namespace.get_state::<AmbiguousVersion>().0.load(Ordering::SeqCst)
}

pub fn is_ambiguous_head(namespace: &Namespace, head: &Head) -> bool {
    (1..=get_ambiguous_version(namespace)).contains(&head.version)
}

pub fn record_ambiguous_version(namespace: &Namespace, version: u64) {
    if namespace.get_state::<AmbiguousVersion>().0.fetch_max(version, Ordering::SeqCst) < version {
        metrics::counter!("pagevec_head_check_failures_total").increment(1);
        tracing::error!(
            namespace = %namespace.name,
            version,
            "the copy of the head was deleted or rolled back, and another commit has replaced this version"
        );
    }
}

/// Like [`Namespace::observe_head`], and records whether the node knows another content of that version.
pub fn observe_committed_head(namespace: &Namespace, head: Arc<Head>) -> Arc<Head> {
    let newest = namespace.observe_head(head.clone());
    if KnownHead::new(&newest).conflicts_with_head(&head) {
        record_ambiguous_version(namespace, head.version);
    }
    newest
}
