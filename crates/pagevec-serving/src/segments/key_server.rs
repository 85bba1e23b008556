//! Answers lookups in key index shards, which it loads on first use.
//!
//! A lookup never waits for the store. Its reply lists the runs that are not loaded, and the caller visits their
//! segments, so the state of this cache changes the cost of a request and never its result.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{StreamExt, stream};
use pagevec_cluster::{Cluster, Rpc};
use pagevec_error::{Error, Result};
use pagevec_index::{ID_FIELD, KeyPage, KeyShard, KeyTable};
use pagevec_storage::{Priority, Reservation};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::cache::SegmentCache;
use super::key_shard::{KeyMatch, ShardTables, TableLoad};
use super::pages::PageLoader;
use crate::artifacts::Artifacts;

/// The shards of ids take at most this fraction of the cache's capacity, and so do those of all attributes.
const CAPACITY_DIVISOR: u64 = 16;
const IDLE_TIMEOUT: Duration = Duration::from_secs(1800);
/// The minimum time between two checks for uncovered runs, and the same after a read has failed.
const LOAD_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_secs(10);
const READ_CONCURRENCY: usize = 32;
/// A lookup of more hashes runs on a compute thread.
const MAX_INLINE_HASH_COUNT: usize = 64;

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardName {
    pub namespace: Arc<str>,
    pub field: String,
    pub shard: KeyShard,
}

/// Asks which key blocks may have the values with `hashes`.
#[derive(Serialize, Deserialize)]
pub struct KeyLookup {
    pub name: ShardName,
    /// Identifies the list of runs to which the run indexes of the reply refer.
    pub run_list_hash: u128,
    /// The page of each run, which is sent only after [`KeyLookupReply::UnknownRunList`].
    pub pages: Option<Vec<Option<KeyPage>>>,
    pub hashes: Vec<u64>,
    pub max_match_count: usize,
}

#[derive(Serialize, Deserialize)]
pub enum KeyLookupReply {
    Found {
        matches: Vec<KeyMatch>,
        uncovered_run_indexes: Vec<u32>,
        /// Whether the last load of uncovered runs has failed or found no memory.
        is_stalled: bool,
    },
    UnknownRunList,
    TooManyMatches,
}

impl Rpc for KeyLookup {
    const METHOD: &'static str = "segments.key_lookup";
    type Reply = KeyLookupReply;
}

#[derive(Default)]
struct OpenShard {
    tables: Mutex<ShardTables>,
    /// The size of `tables` after the running load, with its reservation.
    memory: Mutex<(u64, Option<Reservation>)>,
    used: Notify,
    is_stalled: AtomicBool,
}

pub struct KeyServer {
    cluster: Arc<Cluster>,
    loader: Arc<PageLoader>,
    segment_cache: Arc<SegmentCache>,
    max_bytes: u64,
    shards: Mutex<FxHashMap<ShardName, Arc<OpenShard>>>,
}

impl KeyServer {
    /// Registers a server with `cluster`, which owns it from then on.
    pub fn register_handler(
        cluster: &Arc<Cluster>,
        loader: Arc<PageLoader>,
        segment_cache: Arc<SegmentCache>,
        capacity_bytes: u64,
    ) {
        let max_bytes = capacity_bytes / CAPACITY_DIVISOR;
        let server = Arc::new(Self {
            cluster: cluster.clone(),
            loader,
            segment_cache,
            max_bytes,
            shards: Mutex::default(),
        });
        cluster.register_method(&server, Self::handle_lookup);
    }

    async fn handle_lookup(self: Arc<Self>, request: KeyLookup) -> Result<KeyLookupReply> {
        let open_shard = |name: &ShardName| {
            let shard = Arc::<OpenShard>::default();
            self.cluster.spawn(self.clone().maintain_shard(name.clone(), shard.clone()));
            shard
        };
        let shard = self.shards.lock().entry(request.name.clone()).or_insert_with_key(open_shard).clone();
        let list_local_pages = || {
            let ShardName { namespace, field, shard } = &request.name;
            let run_set = self.segment_cache.find_active_run_set(namespace)?;
            let pages = run_set.get_runs().iter().map(|run| run.top.get_key_page(field, *shard));
            (run_set.run_list_hash == request.run_list_hash).then(|| pages.collect())
        };
        let open_view = |pages| shard.tables.lock().open_view(request.run_list_hash, pages);
        let Some(view) = open_view(None).or_else(|| open_view(request.pages.or_else(list_local_pages)))
        else {
            return Ok(KeyLookupReply::UnknownRunList);
        };
        shard.used.notify_one();
        let is_stalled = shard.is_stalled.load(Ordering::Relaxed);
        let is_short = request.hashes.len() <= MAX_INLINE_HASH_COUNT;
        let create_reply = move || match view.find_matches(&request.hashes, request.max_match_count) {
            Some(matches) => KeyLookupReply::Found {
                matches,
                uncovered_run_indexes: view.uncovered_run_indexes.clone(),
                is_stalled,
            },
            None => KeyLookupReply::TooManyMatches,
        };
        Ok(if is_short {
            create_reply()
        } else {
            self.loader.store.get_environment().compute(create_reply).await
        })
    }

    async fn maintain_shard(self: Arc<Self>, name: ShardName, shard: Arc<OpenShard>) {
        while timeout(IDLE_TIMEOUT, shard.used.notified()).await.is_ok() {
            if let Err(error) = self.load_tables(&name, &shard).await {
                tracing::warn!(namespace = &*name.namespace, %error, "cannot load a key index page");
                shard.is_stalled.store(true, Ordering::Relaxed);
                sleep(RETRY_DELAY).await;
            }
            sleep(LOAD_INTERVAL).await;
        }
        self.shards.lock().remove(&name);
    }

    async fn load_tables(&self, name: &ShardName, shard: &OpenShard) -> Result<()> {
        let (artifacts, key_shard) =
            (&Artifacts::new(&self.loader.store, &name.namespace, Priority::Warming), name.shard);
        let environment = self.loader.store.get_environment();
        let read_page = |page: KeyPage| async move {
            let decode = |bytes: bytes::Bytes| {
                environment.compute(move || Ok(page.decode_entries(&bytes, key_shard)?))
            };
            Ok::<_, Error>((page, artifacts.read_decoded(page.extent, decode).await?))
        };
        while let Some(load) = self.admit_load(name, shard) {
            metrics::counter!("pagevec_key_index_reads_total").increment(load.pages.len() as u64);
            let results: Vec<_> =
                stream::iter(load.pages.clone()).map(read_page).buffered(READ_CONCURRENCY).collect().await;
            let first_error = results.iter().find_map(|result| result.as_ref().err().cloned());
            let pages: Vec<_> = results.into_iter().flatten().collect();
            let table = environment.compute(move || KeyTable::build(key_shard, &pages)).await;
            let mut tables = shard.tables.lock();
            tables.finish_load(&load, table);
            self.set_reserved_bytes(shard, tables.get_memory_bytes());
            first_error.map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    /// Returns the next load of `shard` if it fits in memory, and reserves that memory.
    fn admit_load(&self, name: &ShardName, shard: &OpenShard) -> Option<TableLoad> {
        let load = shard.tables.lock().plan_load()?;
        let (added_bytes, own_bytes) = (load.estimate_added_bytes(), shard.memory.lock().0);
        let shards = self.shards.lock();
        let same_budget =
            shards.iter().filter(|(other, _)| (other.field == ID_FIELD) == (name.field == ID_FIELD));
        let used_bytes: u64 = same_budget.map(|(_, other)| other.memory.lock().0).sum();
        let is_refused = added_bytes > self.max_bytes.saturating_sub(used_bytes);
        shard.is_stalled.store(is_refused, Ordering::Relaxed);
        if is_refused {
            metrics::counter!("pagevec_key_index_loads_refused_total").increment(1);
            return None;
        }
        self.set_reserved_bytes(shard, own_bytes + added_bytes);
        Some(load)
    }

    fn set_reserved_bytes(&self, shard: &OpenShard, byte_count: u64) {
        let mut memory = shard.memory.lock();
        // Holding both reservations at once would evict pages.
        memory.1 = None;
        *memory = (byte_count, Some(self.loader.cache.reserve(byte_count)));
    }
}
