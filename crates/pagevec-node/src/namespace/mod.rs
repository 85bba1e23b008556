//! What a node knows about each namespace, and how it learns the current version.

mod confirm;
mod fresh_read;
mod head_copy;
mod head_guard;
mod recent_logs;
mod relay;
mod snapshot;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

use self::confirm::HeadCalls;
pub use self::confirm::register_head_handlers;
use self::fresh_read::FreshRead;
use self::head_copy::HeadCopyState;
use self::head_guard::HeadGuard;
pub use self::head_guard::recover_head;
use self::recent_logs::RecentLogs;
pub use self::recent_logs::register_log_handler;
pub use self::snapshot::{Derivation, LoadedIndex, Prepare, Refresh, Snapshot, register_snapshot_handlers};
use crate::error::{Error, ErrorCode, Result};
use crate::export::Export;
use crate::indexer::MaintenanceSignal;
use crate::state::{Head, StoredHead};
use crate::write::CommitQueue;

const MAX_NAME_LENGTH: usize = 128;
/// Beyond this count, the least recently used namespaces that are not in use are dropped.
const MAX_OPEN_COUNT: usize = 20_000;

/// The cached state of one namespace. All of it can be rebuilt from the bucket.
#[derive(Default)]
pub struct Namespace {
    pub name: Arc<str>,
    /// The newest version that this node has seen.
    newest_head: Mutex<Arc<Head>>,
    /// The newest head object that this node has read or written itself.
    stored_head: Mutex<Option<Arc<StoredHead>>>,
    pub head_guard: HeadGuard,
    head_copy: HeadCopyState,
    store_reads: Arc<FreshRead<Arc<Head>>>,
    /// Store reads in place of those of a slow committer and a slow backup.
    fallback_reads: Arc<FreshRead<Arc<Head>, 3>>,
    committer_calls: HeadCalls,
    relay_calls: HeadCalls,
    /// The newest version that is loaded for queries.
    snapshot: Mutex<Option<Arc<Snapshot>>>,
    snapshot_loading: tokio::sync::Mutex<()>,
    /// An index that is about to be published.
    candidate: Mutex<Option<Arc<LoadedIndex>>>,
    pub recent_logs: RecentLogs,
    /// The export that this node served last, while its job is live.
    pub export: Mutex<Option<Arc<Export>>>,
    pub commit_queue: CommitQueue,
    pub maintenance: MaintenanceSignal,
}

impl Namespace {
    pub fn get_newest_head(&self) -> Arc<Head> {
        self.newest_head.lock().clone()
    }

    /// Returns the cached head object, if a swap may start from it without a checked read.
    pub fn get_stored_head(&self) -> Option<Arc<StoredHead>> {
        let min_version = self.head_guard.get_min_version().max(1);
        self.stored_head
            .lock()
            .clone()
            .filter(|stored| stored.head.version >= min_version && !self.head_guard.has_fault())
    }

    pub fn get_snapshot(&self) -> Option<Arc<Snapshot>> {
        self.snapshot.lock().clone()
    }

    pub fn set_candidate(&self, index: Arc<LoadedIndex>) {
        *self.candidate.lock() = Some(index);
    }

    /// Records a published version, and returns the newest one known.
    fn observe_head(&self, head: Arc<Head>) -> Arc<Head> {
        self.head_guard.observe_published_version(head.version);
        let mut newest = self.newest_head.lock();
        if head.version > newest.version {
            self.export.lock().take_if(|export| export.has_ended(&head));
            *newest = head;
        }
        newest.clone()
    }

    /// Records a head object that this node read or wrote, and returns the newest such object.
    pub fn observe_stored_head(&self, stored: StoredHead) -> Arc<StoredHead> {
        self.observe_head(stored.head.clone());
        let mut newest = self.stored_head.lock();
        // A restored object has the same version, but may need another token for its replacement.
        newest.take_if(|newest| newest.head.version <= stored.head.version);
        newest.get_or_insert_with(|| Arc::new(stored)).clone()
    }
}

/// The namespaces that this node has open.
#[derive(Default)]
pub struct Registry(Mutex<BTreeMap<Arc<str>, OpenNamespace>>);

/// A namespace and the time of its last use.
type OpenNamespace = (Arc<Namespace>, Instant);

impl Registry {
    /// Returns the state of `name`, which need not exist in the bucket.
    pub fn open(&self, name: &str) -> Result<Arc<Namespace>> {
        let mut entries = self.0.lock();
        if let Some((namespace, last_use)) = entries.get_mut(name) {
            *last_use = Instant::now();
            return Ok(namespace.clone());
        }
        check_namespace_name(name)?;
        let namespace = Arc::new(Namespace { name: name.into(), ..Namespace::default() });
        entries.insert(namespace.name.clone(), (namespace.clone(), Instant::now()));
        Ok(namespace)
    }

    /// Closes idle namespaces, least recently used first, while there are too many or while
    /// `is_over_budget` holds. `on_close` is called with each name.
    pub fn close_idle(&self, is_over_budget: impl Fn() -> bool, on_close: impl Fn(&str)) {
        let mut entries = self.0.lock();
        let has_excess = |open_count: usize| open_count > MAX_OPEN_COUNT || is_over_budget();
        if !has_excess(entries.len()) {
            return;
        }
        let mut names: Vec<_> =
            entries.iter().map(|(name, (_, last_use))| (*last_use, name.clone())).collect();
        names.sort_unstable();
        // The most recently used namespace stays open even if it alone exceeds the budget.
        names.pop();
        for (_, name) in names {
            if !has_excess(entries.len()) {
                break;
            }
            if Arc::strong_count(&entries[&name].0) == 1 {
                entries.remove(&name);
                on_close(&name);
            }
        }
    }
}

/// Checks that `name` can be a namespace name.
pub fn check_namespace_name(name: &str) -> Result<()> {
    let has_valid_characters =
        name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if has_valid_characters && (1..=MAX_NAME_LENGTH).contains(&name.len()) {
        return Ok(());
    }
    let excerpt: String = name.chars().take(MAX_NAME_LENGTH + 1).collect();
    let message = format!("namespace name {excerpt:?} does not match [A-Za-z0-9-_.]{{1,{MAX_NAME_LENGTH}}}");
    Err(Error::new(ErrorCode::InvalidInput, message))
}
