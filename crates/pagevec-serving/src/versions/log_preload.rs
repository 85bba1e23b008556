//! Loads a large change of the log on all query nodes before the swap that commits it, so that no query waits for it.
//!
//! A preloaded log is only a cache of immutable objects. The head alone decides which of them a version has. See
//! `journal/log-preload.md`.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use pagevec_catalog::LogEntry;
use pagevec_cluster::{Role, Rpc};
use pagevec_error::{Result, catch_panic};
use pagevec_index::{Extent, LogView};
use pagevec_storage::SharedLoad;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use super::cache::VersionCache;
use super::log_sections::{LoadedLog, MAX_URGENT_BYTES, estimate_table_bytes, estimate_transfer_time};
use crate::namespace::Namespace;
use crate::state::{Head, get_log_index_extent};

/// What a committer waits at most, beside the time of the transfer.
const BASE_TIMEOUT: Duration = Duration::from_millis(500);
/// The wait takes at most this fraction of the write timeout.
const WRITE_TIMEOUT_DIVISOR: u32 = 6;
/// The committer waits for the slower half of the nodes until this multiple of the median time, plus [`STRAGGLER_MARGIN`].
const STRAGGLER_FACTOR: u32 = 3;
const STRAGGLER_MARGIN: Duration = Duration::from_millis(50);
/// If no query needs a preloaded log for this time, the node loads the current version itself, and drops that log.
const PRELOAD_LIFETIME: Duration = Duration::from_secs(10);

/// The log of a proposed head.
#[derive(Clone, Serialize, Deserialize)]
struct PreloadLog {
    namespace: Arc<str>,
    version: u64,
    entries: Vec<LogEntry>,
}

impl Rpc for PreloadLog {
    const METHOD: &'static str = "namespace.preload_log";
    /// False if the node has no version of the namespace, or is still loading an earlier proposal.
    type Reply = bool;
}

#[derive(Default)]
struct PreloadState {
    /// With the sections of its log.
    running_load: Mutex<Option<(Vec<Extent>, SharedLoad<bool>)>>,
    /// With its proposed version.
    loaded_log: Mutex<Option<(u64, Arc<LoadedLog>)>>,
}

/// Returns the bytes that a node with the log of `base` processes for that of `head`.
fn estimate_load_bytes(base: &Head, head: &Head) -> u64 {
    let new_entries = head.list_new_log_entries();
    // After a flush, the tables of the remaining entries are built again.
    let pushed_entries = if head.log.starts_with(&base.log) { new_entries } else { &head.log };
    new_entries.iter().map(|entry| entry.index_length).sum::<u64>() + estimate_table_bytes(pushed_entries)
}

impl VersionCache {
    pub(crate) fn register_preload_handler(self: &Arc<Self>) {
        self.cluster.register_method(self, Self::handle_preload);
    }

    /// Has the query nodes load the log of `head` if it differs much from that of `base`. A node that fails or is late
    /// loads it after the swap.
    pub(crate) async fn broadcast_preload(
        &self,
        namespace: &Namespace,
        base: &Head,
        head: &Head,
        write_timeout: Duration,
    ) {
        let byte_count = estimate_load_bytes(base, head);
        if byte_count <= MAX_URGENT_BYTES {
            return;
        }
        let timeout =
            (BASE_TIMEOUT + estimate_transfer_time(byte_count)).min(write_timeout / WRITE_TIMEOUT_DIVISOR);
        let request = PreloadLog {
            namespace: namespace.name.clone(),
            version: head.version,
            entries: head.log.clone(),
        };
        let members = self.cluster.list_members_with_role(Role::Query);
        let mut calls = FuturesUnordered::from_iter(
            members.iter().map(|member| self.cluster.call_if_responsive(member, request.clone(), timeout)),
        );
        let start_time = Instant::now();
        let (mut deadline, mut loaded_count) = (start_time + timeout, 0);
        while let Ok(Some(reply)) = timeout_at(deadline, calls.next()).await {
            loaded_count += usize::from(reply == Ok(true));
            if loaded_count >= calls.len() {
                deadline =
                    deadline.min(start_time + start_time.elapsed() * STRAGGLER_FACTOR + STRAGGLER_MARGIN);
            }
        }
        self.store.get_environment().count_event_if(loaded_count > 0, "preloaded log");
    }

    async fn handle_preload(self: Arc<Self>, request: PreloadLog) -> Result<bool> {
        let mut namespaces = self.namespaces.list_open_namespaces().into_iter();
        let Some(namespace) = namespaces.find(|namespace| namespace.name == request.namespace) else {
            return Ok(false);
        };
        let load = {
            let mut running_load = namespace.get_state::<PreloadState>().running_load.lock();
            if running_load.is_some() {
                return Ok(false);
            }
            let extents = request.entries.iter().map(get_log_index_extent).collect();
            let load = SharedLoad::new(self.clone().preload_log(namespace.clone(), request));
            running_load.insert((extents, load)).1.clone()
        };
        let registration = scopeguard::guard(namespace, |namespace| {
            *namespace.get_state::<PreloadState>().running_load.lock() = None;
        });
        // It continues after the committer's deadline.
        self.cluster.spawn(load.clone().map(|_| drop(registration)));
        Ok(load.await)
    }

    async fn preload_log(self: Arc<Self>, namespace: Arc<Namespace>, request: PreloadLog) -> bool {
        let PreloadLog { version, entries, .. } = request;
        let load = async {
            let previous =
                self.get_loaded_version(&namespace).filter(|loaded| loaded.head.version < version)?;
            let _admission = self.admit_log_load(&namespace, &entries).await;
            let result = self.extend_known_log(&namespace, &entries, Some(&previous)).await;
            result.inspect_err(|error| tracing::debug!(%error, "cannot preload a log")).ok()
        };
        let Ok(Some(log)) = catch_panic("the preload of a log", load).await else { return false };
        let log = Arc::new(log);
        self.spawn_expiration(&namespace, &log);
        *namespace.get_state::<PreloadState>().loaded_log.lock() = Some((version, log));
        true
    }

    fn spawn_expiration(self: &Arc<Self>, namespace: &Arc<Namespace>, log: &Arc<LoadedLog>) {
        let (cache, namespace, log) = (self.clone(), Arc::downgrade(namespace), Arc::downgrade(log));
        self.cluster.spawn(async move {
            sleep(PRELOAD_LIFETIME).await;
            let Some((namespace, log)) = namespace.upgrade().zip(log.upgrade()) else { return };
            if cache.get_loaded_version(&namespace).is_some() {
                drop(cache.confirm_version(&namespace).await);
            }
            namespace
                .get_state::<PreloadState>()
                .loaded_log
                .lock()
                .take_if(|(_, other)| Arc::ptr_eq(other, &log));
        });
    }

    /// Waits for a running preload that does only work which a load of `extents` from `known_log` would repeat.
    pub(super) async fn wait_for_preload(
        &self,
        namespace: &Namespace,
        extents: &[Extent],
        known_log: Option<&LogView>,
    ) {
        let running_load = namespace.get_state::<PreloadState>().running_load.lock().clone();
        if let Some((preloaded_extents, load)) = running_load
            && extents.starts_with(&preloaded_extents)
            && known_log
                .is_none_or(|log| log.count_common_entries(&preloaded_extents) < preloaded_extents.len())
        {
            load.await;
        }
    }

    pub(super) fn get_preloaded_log(&self, namespace: &Namespace) -> Option<Arc<LoadedLog>> {
        Some(namespace.get_state::<PreloadState>().loaded_log.lock().as_ref()?.1.clone())
    }

    /// Drops the preloaded log unless it was proposed for a version after `loaded_version`.
    pub(super) fn release_preloaded_log(&self, namespace: &Namespace, loaded_version: u64) {
        namespace
            .get_state::<PreloadState>()
            .loaded_log
            .lock()
            .take_if(|(version, _)| *version <= loaded_version);
    }
}
