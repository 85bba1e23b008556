//! Keeps the pages resident that placement assigns to the local node.
//!
//! Pages outside the page set are evicted first, but not before their memory is needed, so queries on
//! the previous manifest or membership still find them.

mod active_keys;
mod moved_segments;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Poll, ready};
use std::time::Duration;

use futures::StreamExt;
use pagevec_catalog::{ArtifactId, get_epoch};
use pagevec_cluster::{Cluster, Role};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::CodeWidth;
use pagevec_storage::{Priority, Retention};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use self::active_keys::ActiveKeys;
use super::locator::SegmentLocator;
use super::pages::{LoadCause, NamespaceKey, PageKey, PageLoader, SegmentLoad, SegmentPage};
use super::placement::{MAX_MEMORY_FILL_RATIO, MEMORY_FILL_RATIO, compute_log_capacity};
use super::run_set::RunSet;
use super::source::{RunSetChange, RunSetSource};

const WARMING_CONCURRENCY: usize = 8;
/// After a membership change, a serving node loads one page at a time, which leaves bandwidth for query reads.
const REBALANCING_CONCURRENCY: usize = 1;
/// How often a page set is checked for pages that were evicted, or that had no room or failed to load.
const PAGE_SET_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// After a swap, loading waits this long so that it evicts nothing that running queries still need.
const SWAP_SETTLING_DELAY: Duration = Duration::from_millis(500);
/// After a membership change, second replicas wait this long, because further changes often follow and move them again.
const MEMBERSHIP_SETTLING_DELAY: Duration = Duration::from_secs(3);
/// How long a page that has left the page set stays cached at most.
const RELEASE_DELAY: Duration = Duration::from_secs(20);
/// How long the pages of a candidate manifest are protected if it is never published.
const CANDIDATE_LIFETIME: Duration = Duration::from_secs(300);
/// How long a segment of the partitioned layout stays cached at most if none of its keys is active. Flushes and recall
/// checks load such segments.
const INACTIVE_SEGMENT_LIFETIME: Duration = Duration::from_secs(60);
/// The least time between two refreshes of a namespace that subqueries trigger.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Second replicas are loaded up to this part of the cache. It exceeds what placement assigns, because the key index
/// and the log count too.
const MAX_SECONDARY_FILL_RATIO: f64 = 0.97;

#[derive(Clone, Copy)]
enum Page {
    Segment(SegmentPage),
    Deletes { artifact_id: ArtifactId, max_bytes: u64 },
    Overlay(pagevec_index::Extent),
}

/// How the missing pages of a page set are loaded.
#[derive(Clone, Copy)]
struct LoadPolicy {
    concurrency: usize,
    cause: LoadCause,
    /// The priority of all but the first replicas.
    secondary_priority: Priority,
}

/// The pages of one namespace that are assigned to the local node.
type PageSet = BTreeMap<PageKey, (Page, Retention)>;

struct ActiveNamespace {
    /// Dropping it ends the task that maintains the page set.
    run_set: watch::Sender<Arc<RunSet>>,
    code_widths: FxHashMap<ArtifactId, CodeWidth>,
    page_set: Arc<PageSet>,
    /// The fraction of its memory that the namespace takes on the fullest node of the cluster.
    max_fill_ratio: f64,
}

#[derive(Default)]
struct Residency {
    namespaces: BTreeMap<Arc<str>, ActiveNamespace>,
    /// The sum over `namespaces`.
    max_fill_ratio: f64,
    /// The namespaces that are being refreshed or were refreshed within [`REFRESH_INTERVAL`].
    refreshing: FxHashSet<Arc<str>>,
    /// The pages that were loaded ahead of a manifest, by namespace and manifest id.
    candidate_keys: BTreeMap<(Arc<str>, Option<ArtifactId>), Vec<PageKey>>,
}

impl Residency {
    fn get_retention(&self, namespace: &str, key: &PageKey) -> Option<Retention> {
        Some(self.namespaces.get(namespace)?.page_set.get(key)?.1)
    }
}

/// Decides which pages are loaded into the page cache, and with which retention.
pub struct SegmentCache {
    cluster: Arc<Cluster>,
    locator: Arc<SegmentLocator>,
    loader: Arc<PageLoader>,
    pub(super) source: Arc<dyn RunSetSource>,
    changes: Mutex<UnboundedReceiver<RunSetChange>>,
    residency: RwLock<Residency>,
    /// By namespace.
    active_keys: Mutex<BTreeMap<Arc<str>, ActiveKeys>>,
    warming_bytes_per_second: u64,
    next_warming_start: tokio::sync::Mutex<Instant>,
    /// Held by the load at [`Priority::Replication`]. Further ones would be no faster, and their buffers would delay other loads.
    replication_lock: Arc<tokio::sync::Mutex<()>>,
    subquery_count: AtomicU64,
}

impl SegmentCache {
    /// Starts to apply the `changes` that `source` sends.
    pub fn start(
        cluster: Arc<Cluster>,
        locator: Arc<SegmentLocator>,
        loader: Arc<PageLoader>,
        source: Arc<dyn RunSetSource>,
        changes: UnboundedReceiver<RunSetChange>,
        warming_bytes_per_second: u64,
    ) -> Arc<Self> {
        let cache = Arc::new(Self {
            cluster,
            locator,
            loader,
            source,
            changes: Mutex::new(changes),
            residency: RwLock::default(),
            active_keys: Mutex::default(),
            warming_bytes_per_second,
            next_warming_start: tokio::sync::Mutex::new(Instant::now()),
            replication_lock: Arc::default(),
            subquery_count: AtomicU64::new(0),
        });
        cache.register_key_handlers();
        let subscriber = cache.clone();
        cache.cluster.spawn(poll_fn(move |context| {
            let mut changes = subscriber.changes.lock();
            while let Some(change) = ready!(changes.poll_recv(context)) {
                subscriber.apply_change(change);
            }
            Poll::Ready(())
        }));
        cache
    }

    /// Applies every change that was sent before this call. The lock on `changes` keeps them in order.
    fn apply_pending_changes(self: &Arc<Self>) {
        let mut changes = self.changes.lock();
        while let Ok(change) = changes.try_recv() {
            self.apply_change(change);
        }
    }

    fn apply_change(self: &Arc<Self>, change: RunSetChange) {
        if self.cluster.get_local_member().role.includes(Role::Query) {
            match change {
                RunSetChange::Replaced(run_set) => self.activate(run_set),
                RunSetChange::Removed(name) => self.deactivate(&name),
            }
        }
    }

    /// Loads the pages that a candidate manifest adds to the local page set. It does not wait for the others.
    ///
    /// This node may never activate the base manifest or the candidates of earlier terms, so their pages lose their
    /// protection here.
    pub async fn prepare(
        self: &Arc<Self>,
        run_set: &RunSet,
        manifest_id: ArtifactId,
        base_manifest_id: Option<ArtifactId>,
    ) -> Result<()> {
        let name = &run_set.namespace.name;
        self.demote_candidates(name, |id| {
            id == base_manifest_id || id.map(get_epoch) < Some(get_epoch(manifest_id))
        });
        self.remove_skipped_runs_later(run_set);
        self.load_assigned_pages(run_set, Some(manifest_id)).await
    }

    /// A new run of `candidate` may never be published, or be retired before this node activates it. Its pages are
    /// removed if no loaded index has its top layer any more.
    fn remove_skipped_runs_later(self: &Arc<Self>, candidate: &RunSet) {
        let (namespace, residency) = (candidate.namespace.clone(), self.residency.read());
        let active = residency.namespaces.get(&namespace.name);
        let new_runs: Vec<(_, Vec<_>)> = (candidate.get_runs().iter())
            .filter(|run| {
                active.and_then(|active| active.code_widths.get(&run.info.id)) != Some(&run.info.code_width)
            })
            .map(|run| {
                let keys =
                    run.top.get_segments().iter().map(|segment| namespace.get_segment_key(segment.into()));
                (Arc::downgrade(&run.top), keys.collect())
            })
            .collect();
        let segment_cache = self.clone();
        self.cluster.spawn(async move {
            sleep(CANDIDATE_LIFETIME).await;
            for (_, keys) in new_runs.iter().filter(|(top, _)| top.strong_count() == 0) {
                segment_cache.visit_unowned(&namespace.name, keys, Self::remove_page);
            }
        });
    }

    /// Loads the local page set of a manifest at a paced rate, for a candidate without the pages of the current one.
    /// Its first replicas may displace second replicas of the current manifest, but no first replica.
    pub(super) async fn load_assigned_pages(
        self: &Arc<Self>,
        run_set: &RunSet,
        candidate_id: Option<ArtifactId>,
    ) -> Result<()> {
        let includes_current = candidate_id.is_none();
        let (name, cache) = (&run_set.namespace.name, &self.loader.cache);
        let cause = if includes_current { LoadCause::Background } else { LoadCause::Publication };
        let policy =
            LoadPolicy { concurrency: WARMING_CONCURRENCY, cause, secondary_priority: Priority::Warming };
        loop {
            let members = self.cluster.get_members();
            let mut page_set = self.compute_page_set(run_set);
            page_set.retain(|key, (_, retention)| {
                includes_current || self.residency.read().get_retention(name, key) < Some(*retention)
            });
            let mut protected_keys =
                scopeguard::guard(Vec::new(), |keys| self.demote_later(name, keys, candidate_id));
            for (key, (_, retention)) in &page_set {
                let is_owned = self.residency.read().get_retention(name, key).is_some();
                if !is_owned {
                    cache.set_retention(key, *retention);
                }
                // An owned page may leave the current page set before this function loads it.
                if !is_owned || !cache.contains(key) {
                    protected_keys.push(*key);
                }
            }
            tokio::select! {
                biased;
                result = self.load_page_set(&run_set.namespace, &page_set, policy) => return result,
                () = self.cluster.wait_for_membership_change(&members) => {
                    self.visit_unowned(name, &std::mem::take(&mut *protected_keys), Self::demote);
                }
            }
        }
    }

    /// Makes `run_set` the current manifest of its namespace. The local page set stays resident across
    /// membership changes, and the pages of retired runs are released.
    pub(super) fn activate(self: &Arc<Self>, run_set: Arc<RunSet>) {
        let code_widths: FxHashMap<_, _> =
            run_set.get_runs().iter().map(|run| (run.info.id, run.info.code_width)).collect();
        let mut residency = self.residency.write();
        if let Some(active) = residency.namespaces.get_mut(&run_set.namespace.name) {
            let old = active.run_set.send_replace(run_set.clone());
            if run_set.has_moved_segments(&old) {
                self.locator.reset_task_counts();
            }
            // Besides its page set, a node can hold pages that it has loaded for a candidate or on demand.
            let retired_runs = old
                .get_runs()
                .iter()
                .filter(|run| code_widths.get(&run.info.id) != Some(&run.info.code_width));
            let segments = retired_runs.flat_map(|run| run.top.get_segments());
            let keys = segments.map(|segment| old.namespace.get_segment_key(segment.into())).collect();
            self.visit_unowned_later(old.namespace.name.clone(), keys, RELEASE_DELAY, Self::remove_page);
            active.code_widths = code_widths;
            return;
        }
        let name = run_set.namespace.name.clone();
        let (run_set, updates) = watch::channel(run_set);
        residency.namespaces.insert(
            name,
            ActiveNamespace { run_set, code_widths, page_set: Arc::default(), max_fill_ratio: 0.0 },
        );
        self.cluster.spawn(self.clone().maintain_page_set(updates));
    }

    /// Releases the local page set of a namespace.
    fn deactivate(self: &Arc<Self>, namespace: &str) {
        let removed = self.residency.write().namespaces.remove_entry(namespace);
        if let Some((name, active)) = removed {
            self.residency.write().max_fill_ratio -= active.max_fill_ratio;
            self.release_pages(name, active.page_set.keys().copied().collect());
        }
    }

    pub(super) fn list_active_run_sets(self: &Arc<Self>) -> Vec<Arc<RunSet>> {
        self.apply_pending_changes();
        self.residency.read().namespaces.values().map(|active| active.run_set.borrow().clone()).collect()
    }

    pub(super) fn find_active_run_set(self: &Arc<Self>, namespace: &str) -> Option<Arc<RunSet>> {
        self.apply_pending_changes();
        self.residency.read().namespaces.get(namespace).map(|active| active.run_set.borrow().clone())
    }

    /// Returns the fraction of the query nodes' usable memory that the active namespaces need at least.
    pub fn get_capacity_used_ratio(self: &Arc<Self>) -> f64 {
        let nodes = self.cluster.list_members_with_role(Role::Query);
        let min_bytes: u64 =
            self.list_active_run_sets().iter().map(|run_set| run_set.compute_min_bytes(nodes.len())).sum();
        min_bytes as f64
            / (MEMORY_FILL_RATIO * nodes.iter().map(|node| node.memory_bytes as f64).sum::<f64>()).max(1.0)
    }

    /// Returns the number of resident segments of the local node, and how many of them are not in memory.
    pub fn count_assigned_segments(&self) -> (usize, usize) {
        let page_sets: Vec<_> =
            self.residency.read().namespaces.values().map(|active| active.page_set.clone()).collect();
        let pages = page_sets.iter().flat_map(|page_set| page_set.iter());
        let segments = pages.filter(|(_, (page, retention))| {
            matches!(page, Page::Segment(_)) && *retention > Retention::Transient
        });
        (segments.clone().count(), segments.filter(|(key, _)| !self.loader.cache.contains(key)).count())
    }

    /// Returns the bytes that a log can take on every query node without evicting a segment.
    pub fn get_log_capacity(&self) -> u64 {
        let fill_ratio = self.residency.read().max_fill_ratio;
        compute_log_capacity(&self.cluster.list_members_with_role(Role::Query), fill_ratio)
    }

    async fn maintain_page_set(self: Arc<Self>, mut updates: watch::Receiver<Arc<RunSet>>) {
        let (mut is_new_manifest, mut is_new_membership) = (false, false);
        loop {
            let members = self.cluster.get_members();
            let run_set = updates.borrow_and_update().clone();
            let page_set = Arc::new(self.compute_page_set(&run_set));
            let has_released = self.replace_page_set(&run_set, &page_set);
            let concurrency = if is_new_membership { REBALANCING_CONCURRENCY } else { WARMING_CONCURRENCY };
            let cause = if is_new_manifest { LoadCause::Publication } else { LoadCause::Background };
            let mut policy = LoadPolicy { concurrency, cause, secondary_priority: Priority::Replication };
            let keep_loaded = async {
                if is_new_membership {
                    let mut primaries = PageSet::clone(&page_set);
                    primaries.retain(|_, (_, retention)| *retention == Retention::Primary);
                    let load = self.load_page_set(&run_set.namespace, &primaries, policy);
                    _ = tokio::join!(load, sleep(MEMBERSHIP_SETTLING_DELAY));
                }
                if is_new_manifest && has_released {
                    sleep(SWAP_SETTLING_DELAY).await;
                }
                loop {
                    match self.load_page_set(&run_set.namespace, &page_set, policy).await {
                        Ok(()) => self.wait_for_activity(&page_set).await,
                        Err(error) => {
                            tracing::debug!(%error, namespace = %run_set.namespace.name, "warming failed");
                            sleep(PAGE_SET_CHECK_INTERVAL).await;
                        }
                    }
                    policy.cause = LoadCause::Background;
                }
            };
            is_new_manifest = tokio::select! {
                biased;
                result = updates.changed() => if result.is_ok() { true } else { return },
                () = self.cluster.wait_for_membership_change(&members) => false,
                () = keep_loaded => false,
            };
            is_new_membership = !is_new_manifest;
        }
    }

    /// Returns after the first interval in which this node serves a subquery, or `page_set` loses a page. Timers free
    /// memory long after the last request, and loading into it would make an idle node read the store.
    async fn wait_for_activity(&self, page_set: &PageSet) {
        let count_resident_pages = || page_set.keys().filter(|key| self.loader.cache.contains(key)).count();
        let (subquery_count, page_count) =
            (self.subquery_count.load(Ordering::Relaxed), count_resident_pages());
        loop {
            sleep(PAGE_SET_CHECK_INTERVAL).await;
            if self.subquery_count.load(Ordering::Relaxed) != subquery_count
                || count_resident_pages() != page_count
            {
                return;
            }
        }
    }

    /// The union of the local page sets in the serving and the target assignment.
    fn compute_page_set(&self, run_set: &RunSet) -> PageSet {
        let routes = self.locator.get_routes(run_set);
        let mut page_set = PageSet::new();
        for address in run_set.list_resident_segments().chain(self.list_active_segments(run_set)) {
            let ranks = [&routes.serving, &routes.target].into_iter().filter_map(|assignment| {
                assignment.get_owners(address).position(|owner| self.cluster.is_local(&owner.member))
            });
            let Some(rank) = ranks.min() else { continue };
            let run = &run_set.get_runs()[address.run_index];
            let first_retention = if run.is_resident() { Retention::Primary } else { Retention::Transient };
            let retention =
                if rank == 0 { first_retention } else { first_retention.min(Retention::Secondary) };
            let page = Page::Segment(run_set.get_segment(address).into());
            page_set.insert(run_set.get_page_key(address), (page, retention));
            for extent in run_set.list_overlay_pages(address, |_| true) {
                page_set
                    .insert(run_set.namespace.get_page_key(extent), (Page::Overlay(extent), first_retention));
            }
            if let Some(artifact_id) = run.deletes.get_stored_id() {
                // A bitmap takes at most 2 bytes per position and 8 per container of 65,536 positions.
                let max_bytes = 2 * run.deletes.get_count() + 8 * u64::from((run.info.row_count >> 16) + 2);
                let key = run_set.namespace.get_deletes_key(artifact_id);
                page_set.insert(key, (Page::Deletes { artifact_id, max_bytes }, Retention::Primary));
            }
        }
        page_set
    }

    /// Returns whether any page has left the page set.
    fn replace_page_set(self: &Arc<Self>, run_set: &Arc<RunSet>, page_set: &Arc<PageSet>) -> bool {
        let name = &run_set.namespace.name;
        let max_fill_ratio = self.locator.get_routes(run_set).target.max_fill_ratio;
        let old_page_set = {
            let residency = &mut *self.residency.write();
            let Some(active) = residency.namespaces.get_mut(name) else { return false };
            residency.max_fill_ratio +=
                max_fill_ratio - std::mem::replace(&mut active.max_fill_ratio, max_fill_ratio);
            std::mem::replace(&mut active.page_set, page_set.clone())
        };
        for (key, (_, retention)) in page_set.iter() {
            self.loader.cache.set_retention(key, *retention);
        }
        let (mut released_keys, mut moved_pages) = (Vec::new(), Vec::new());
        for (key, (page, _)) in old_page_set.iter().filter(|(key, _)| !page_set.contains_key(key)) {
            match page {
                Page::Segment(page) if self.is_current_segment(name, page) => moved_pages.push(*page),
                _ => released_keys.push(*key),
            }
        }
        let has_released = !(released_keys.is_empty() && moved_pages.is_empty());
        self.release_pages(name.clone(), released_keys);
        self.release_moved_segments(&run_set.namespace, moved_pages);
        has_released
    }

    fn demote(&self, key: &PageKey) {
        self.loader.cache.set_retention(key, Retention::Transient);
    }

    fn release_pages(self: &Arc<Self>, name: Arc<str>, keys: Vec<PageKey>) {
        keys.iter().for_each(|key| self.demote(key));
        self.visit_unowned_later(name, keys, RELEASE_DELAY, Self::remove_page);
    }

    fn remove_page(&self, key: &PageKey) {
        self.loader.cache.remove(key);
    }

    fn demote_later(self: &Arc<Self>, name: &Arc<str>, keys: Vec<PageKey>, candidate_id: Option<ArtifactId>) {
        if !keys.is_empty() {
            self.residency
                .write()
                .candidate_keys
                .entry((name.clone(), candidate_id))
                .or_default()
                .extend(keys);
            let (segment_cache, name) = (self.clone(), name.clone());
            self.cluster.spawn(async move {
                sleep(CANDIDATE_LIFETIME).await;
                segment_cache.demote_candidates(&name, |id| id == candidate_id);
            });
        }
    }

    /// Ends the protection of the pages that only obsolete candidates of the namespace `name` have.
    pub(crate) fn demote_candidates(
        &self,
        name: &Arc<str>,
        is_obsolete: impl Fn(Option<ArtifactId>) -> bool,
    ) {
        let range = (name.clone(), None)..=(name.clone(), Some(ArtifactId::MAX));
        let mut residency = self.residency.write();
        let obsolete_entries =
            residency.candidate_keys.extract_if(range.clone(), |&(_, id), _| is_obsolete(id));
        let mut keys: Vec<_> = obsolete_entries.flat_map(|(_, keys)| keys).collect();
        let needed_keys: FxHashSet<_> =
            residency.candidate_keys.range(range).flat_map(|(_, keys)| keys).collect();
        keys.retain(|key| !needed_keys.contains(key));
        drop(residency);
        self.visit_unowned(name, &keys, Self::demote);
    }

    fn visit_unowned_later(
        self: &Arc<Self>,
        name: Arc<str>,
        keys: Vec<PageKey>,
        delay: Duration,
        visit: fn(&Self, &PageKey),
    ) {
        if !keys.is_empty() {
            let segment_cache = self.clone();
            self.cluster.spawn(async move {
                sleep(delay).await;
                segment_cache.visit_unowned(&name, &keys, visit);
            });
        }
    }

    /// Applies `visit` to those of `keys` that are outside the current page set.
    fn visit_unowned(&self, name: &str, keys: &[PageKey], visit: fn(&Self, &PageKey)) {
        let residency = self.residency.read();
        keys.iter()
            .filter(|key| residency.get_retention(name, key).is_none())
            .for_each(|key| visit(self, key));
    }

    /// Loads the missing pages of `page set` for which there is room, first replicas first.
    async fn load_page_set(
        self: &Arc<Self>,
        namespace: &NamespaceKey,
        page_set: &PageSet,
        policy: LoadPolicy,
    ) -> Result<()> {
        let mut missing_pages: Vec<_> = page_set
            .iter()
            .filter(|(key, _)| !self.loader.cache.contains(key))
            .map(|(_, entry)| *entry)
            .collect();
        missing_pages.sort_by_key(|(_, retention)| std::cmp::Reverse(*retention));
        let mut loads = futures::stream::iter(missing_pages)
            .map(|(page, retention)| self.load_page(namespace, page, retention, policy))
            .buffer_unordered(policy.concurrency);
        let mut result = Ok(());
        while let Some(load) = loads.next().await {
            match load {
                // A missing or damaged object must not keep the pages of other objects from loading.
                Err(error) if error.code == ErrorCode::VersionRetired || error.is_corrupt() => {
                    result = result.and(Err(error))
                }
                load => load?,
            }
        }
        result
    }

    async fn load_page(
        self: &Arc<Self>,
        namespace: &NamespaceKey,
        page: Page,
        retention: Retention,
        policy: LoadPolicy,
    ) -> Result<()> {
        let page = match page {
            Page::Segment(page) => page,
            Page::Overlay(extent) if !self.has_room(extent.length, retention) => return Ok(()),
            Page::Overlay(extent) => {
                return self
                    .loader
                    .load_page(namespace, extent, retention, Priority::Warming)
                    .await
                    .map(drop);
            }
            Page::Deletes { max_bytes, .. } if !self.has_room(max_bytes, retention) => return Ok(()),
            Page::Deletes { artifact_id, .. } => {
                return self
                    .loader
                    .load_deletes(namespace, artifact_id, retention, Priority::Warming)
                    .await
                    .map(drop);
            }
        };
        let key = namespace.get_segment_key(page);
        let is_needed = || {
            !self.loader.is_loading(&key)
                && !self.loader.cache.contains(&key)
                && self.has_room(page.memory_bytes, retention)
        };
        let priority =
            if retention == Retention::Primary { Priority::Warming } else { policy.secondary_priority };
        let start_load = |guard| {
            self.loader.start_load_with_priority(namespace, page, retention, policy.cause, priority, guard)
        };
        if is_needed() {
            let mut replication_guard = None;
            if priority == Priority::Replication && self.loader.store.is_warming_window_enforced() {
                replication_guard = Some(self.replication_lock.clone().lock_owned().await);
            }
            // Only a load that starts is charged, so neither a cancelled wait nor a second waiter for the
            // same page lowers the rate.
            let mut next_start = self.next_warming_start.lock().await;
            sleep_until(*next_start).await;
            if is_needed() {
                let seconds = page.extent.length as f64 / self.warming_bytes_per_second as f64;
                *next_start = Instant::now() + Duration::from_secs_f64(seconds);
                // The load outlasts this call if the page set changes.
                let load = start_load(replication_guard)?;
                drop(next_start);
                return load.await.map(drop);
            }
        }
        if self.loader.is_loading(&key) {
            start_load(None)?.await?;
        }
        Ok(())
    }

    /// Whether a page fits without evicting one of its own class. Background loads that evicted their
    /// own class would reload each other forever.
    fn has_room(&self, memory_bytes: u64, retention: Retention) -> bool {
        let usage = self.loader.cache.get_usage();
        let protected_bytes: u64 = usage.bytes_by_retention[retention as usize..].iter().sum();
        let limit_bytes = match retention {
            Retention::Secondary => (usage.capacity_bytes as f64 * MAX_SECONDARY_FILL_RATIO) as u64,
            Retention::Primary => usage.capacity_bytes,
            Retention::Transient => (usage.capacity_bytes as f64 * MAX_MEMORY_FILL_RATIO) as u64,
        };
        protected_bytes + usage.reserved_bytes + self.loader.get_loading_bytes() + memory_bytes <= limit_bytes
    }

    /// Loads a segment that a subquery waits for. Only a first replica can evict an assigned page, which happens if
    /// the first replicas alone exceed the memory.
    pub(super) fn load_on_demand(
        &self,
        namespace: &NamespaceKey,
        page: SegmentPage,
        priority: Priority,
    ) -> Result<SegmentLoad> {
        let retention =
            self.residency.read().get_retention(&namespace.name, &namespace.get_segment_key(page));
        let retention = retention.filter(|&retention| {
            retention == Retention::Primary || self.has_room(page.memory_bytes, retention)
        });
        self.loader.start_segment_load(
            namespace,
            page,
            retention.unwrap_or(Retention::Transient),
            priority.into(),
        )
    }

    /// Loads a segment of the partitioned layout that a subquery waits for.
    pub(super) fn load_transient(
        self: &Arc<Self>,
        namespace: &NamespaceKey,
        page: SegmentPage,
        priority: Priority,
    ) -> Result<SegmentLoad> {
        let keys = vec![namespace.get_segment_key(page)];
        self.visit_unowned_later(namespace.name.clone(), keys, INACTIVE_SEGMENT_LIFETIME, Self::remove_page);
        self.loader.start_segment_load(namespace, page, Retention::Transient, priority.into())
    }

    /// Loads a segment for a recall check, whose other searches need it too. A segment outside the page set is cached
    /// like a second replica for [`RELEASE_DELAY`]: without free memory, each search would otherwise load it again.
    pub(super) fn load_for_recall_check(
        self: &Arc<Self>,
        namespace: &NamespaceKey,
        page: SegmentPage,
    ) -> Result<SegmentLoad> {
        let key = namespace.get_segment_key(page);
        let assigned_retention = self.residency.read().get_retention(&namespace.name, &key);
        if assigned_retention.is_none() {
            self.visit_unowned_later(namespace.name.clone(), vec![key], RELEASE_DELAY, Self::demote);
        }
        let retention = assigned_retention.unwrap_or(Retention::Secondary);
        self.loader.start_segment_load(namespace, page, retention, LoadCause::Background)
    }

    /// Fails unless `page` is being loaded or fits beside the assigned pages.
    pub(super) fn check_free_memory(&self, namespace: &NamespaceKey, page: SegmentPage) -> Result<()> {
        if self.loader.is_loading(&namespace.get_segment_key(page))
            || self.has_room(page.memory_bytes, Retention::Secondary)
        {
            return Ok(());
        }
        let message = format!("the replica has no free memory for a segment of {} bytes", page.memory_bytes);
        Err(Error::new(ErrorCode::NodeUnreachable, message))
    }

    /// Refreshes a namespace if a subquery names a run that is not in its current manifest here. This is
    /// how a node that coordinates no queries of the namespace learns of its page set.
    pub(super) fn observe_runs(
        self: &Arc<Self>,
        namespace: &NamespaceKey,
        run_ids: impl Iterator<Item = ArtifactId> + Clone,
    ) {
        self.subquery_count.fetch_add(1, Ordering::Relaxed);
        let name = &namespace.name;
        let needs_refresh = || {
            let residency = self.residency.read();
            let has_all_runs =
                |active: &ActiveNamespace| run_ids.clone().all(|id| active.code_widths.contains_key(&id));
            !residency.namespaces.get(name).is_some_and(has_all_runs) && !residency.refreshing.contains(name)
        };
        if !needs_refresh() {
            return;
        }
        self.apply_pending_changes();
        if needs_refresh() && self.residency.write().refreshing.insert(name.clone()) {
            let (segment_cache, name) = (self.clone(), name.clone());
            self.cluster.spawn(async move {
                scopeguard::defer! { segment_cache.residency.write().refreshing.remove(&name); }
                segment_cache.source.refresh_run_set(&name).await.ok();
                sleep(REFRESH_INTERVAL).await;
            });
        }
    }
}
