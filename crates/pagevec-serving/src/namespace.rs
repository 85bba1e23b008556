//! The namespaces that a node has open.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use pagevec_error::{Error, ErrorCode, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::state::Head;

const MAX_NAME_LENGTH: usize = 128;
/// Beyond this count, the least recently used namespaces that are not in use are dropped.
const MAX_OPEN_COUNT: usize = 20_000;

/// An open namespace. It stays open while a reference exists, and all of its state can be rebuilt from the bucket.
#[derive(Default)]
pub struct Namespace {
    pub name: Arc<str>,
    newest_head: Mutex<Arc<Head>>,
    min_version: AtomicU64,
    first_state: OnceLock<Box<StateEntry>>,
}

/// An element of an append-only list, which is read without a lock.
struct StateEntry {
    state: Box<dyn Any + Send + Sync>,
    next: OnceLock<Box<StateEntry>>,
}

impl Namespace {
    pub(crate) fn new(name: &str) -> Self {
        Self { name: name.into(), ..Self::default() }
    }

    /// Returns the namespace's only value of `T`, which is private to one component. It is created by the first
    /// call, and dropped when the namespace is closed.
    pub fn get_state<T: Any + Default + Send + Sync>(&self) -> &T {
        let mut link = &self.first_state;
        loop {
            let entry = link
                .get_or_init(|| Box::new(StateEntry { state: Box::<T>::default(), next: OnceLock::new() }));
            match entry.state.downcast_ref() {
                Some(state) => return state,
                None => link = &entry.next,
            }
        }
    }

    /// Returns the newest head that this node has seen.
    pub fn get_newest_head(&self) -> Arc<Head> {
        self.newest_head.lock().clone()
    }

    /// Returns the newest version that is known to have been published.
    pub fn get_min_version(&self) -> u64 {
        self.min_version.load(Ordering::SeqCst)
    }

    /// Makes every head read that starts later fail unless it finds at least `version`.
    pub fn observe_published_version(&self, version: u64) {
        self.min_version.fetch_max(version, Ordering::SeqCst);
    }

    /// Records a published `head`, and returns the newest one known.
    pub(crate) fn observe_head(&self, head: Arc<Head>) -> Arc<Head> {
        self.observe_published_version(head.version);
        let mut newest = self.newest_head.lock();
        if head.version > newest.version {
            *newest = head;
        }
        newest.clone()
    }
}

/// The namespaces that this node has open.
#[derive(Default)]
pub struct NamespaceRegistry(Mutex<BTreeMap<Arc<str>, OpenNamespace>>);

/// A namespace and the time of its last use.
type OpenNamespace = (Arc<Namespace>, Instant);

impl NamespaceRegistry {
    /// Returns the state of `name`, which need not exist in the bucket.
    pub fn open(&self, name: &str) -> Result<Arc<Namespace>> {
        let mut entries = self.0.lock();
        if let Some((namespace, last_use)) = entries.get_mut(name) {
            *last_use = Instant::now();
            return Ok(namespace.clone());
        }
        check_namespace_name(name)?;
        let namespace = Arc::new(Namespace::new(name));
        entries.insert(namespace.name.clone(), (namespace.clone(), Instant::now()));
        Ok(namespace)
    }

    /// Returns the open namespaces. It does not count as their use.
    pub(crate) fn list_open_namespaces(&self) -> Vec<Arc<Namespace>> {
        self.0.lock().values().map(|(namespace, _)| namespace.clone()).collect()
    }

    /// Like [`Self::list_open_namespaces`], least recently used first, and with the time of that use.
    pub(crate) fn list_by_last_use(&self) -> Vec<OpenNamespace> {
        let mut namespaces = Vec::from_iter(self.0.lock().values().cloned());
        namespaces.sort_by_key(|(_, last_use)| *last_use);
        namespaces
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn component_state_is_dropped_only_with_an_unreferenced_namespace() {
        let registry = NamespaceRegistry::default();
        let namespaces = ["idle", "referenced", "used-last"].map(|name| registry.open(name).unwrap());
        for namespace in &namespaces {
            *namespace.get_state::<Mutex<u8>>().lock() = 3;
            *namespace.get_state::<Mutex<u16>>().lock() = 500;
        }
        let _reference = namespaces[1].clone();
        drop(namespaces);
        registry.close_idle(|| true, |name| assert_eq!(name, "idle"));
        for (name, expected) in [("idle", (0, 0)), ("referenced", (3, 500))] {
            let namespace = registry.open(name).unwrap();
            let actual =
                (*namespace.get_state::<Mutex<u8>>().lock(), *namespace.get_state::<Mutex<u16>>().lock());
            assert_eq!(actual, expected);
        }
    }
}
