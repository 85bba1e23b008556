//! The committer's lookup and archiving of idempotency records. `journal/idempotency.md` has the alternatives.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::{
    AppliedCounts, ArtifactId, IdempotencyArchive, IdempotencyRecord, InlineRecords, WriteIdentity,
    make_artifact_id,
};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_storage::{Environment, Priority, Reservation, Store};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::artifacts::Artifacts;
use crate::limits::IdempotencyLimits;
use crate::namespace::Namespace;
use crate::segments::PageLoader;
use crate::state::{Head, StoredHead};

const LOAD_CONCURRENCY: usize = 32;
/// The keyed records of one namespace may take this fraction of the committer's memory.
const KEYED_MEMORY_DIVISOR: u64 = 4;

/// The reason why an attempt must not be executed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Repetition {
    /// A request with the same key has been committed.
    Keyed(IdempotencyRecord),
    /// The attempt has no key, and a recorded request with its fingerprint can be another attempt of the same call.
    Ambiguous(EqualRequests),
    /// The record of an earlier attempt may have been evicted, or may never have been stored.
    Evicted,
    /// A recovery has lost records of keys, which are not expired yet.
    MissingKeys { remaining_seconds: u64 },
    /// A request with the same key has been committed, and a restore may have undone it.
    Discarded(IdempotencyRecord),
}

/// The `matched_count` and the `applied_counts` of an executed request.
pub type RecordedCounts = (u32, Option<AppliedCounts>);

/// A summary of the executed keyless requests with one fingerprint.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EqualRequests {
    /// The version that committed the newest one, or 0 if their records have expired.
    pub version: u64,
    /// Set if all of them are known to have had these counts.
    pub common_counts: Option<RecordedCounts>,
}

/// Decides the attempt `identity` from all `records` with its lookup hash, oldest first.
///
/// A fingerprint is never executed more often than the number of calls that its records prove. A marked retry proves
/// no further call. Neither does an unmarked attempt while a recorded retry still lacks its first attempt.
fn classify_attempt<'a>(
    identity: WriteIdentity,
    mut records: impl DoubleEndedIterator<Item = &'a IdempotencyRecord> + Clone,
    has_recent_eviction: bool,
) -> Option<Repetition> {
    if identity.key_hash.is_some() {
        return records.next_back().copied().map(Repetition::Keyed);
    }
    if records.clone().next().is_none() {
        return (identity.is_retry && has_recent_eviction).then_some(Repetition::Evicted);
    }
    let unmatched_retry_count = records
        .clone()
        .fold(0usize, |count, record| if record.is_retry { count + 1 } else { count.saturating_sub(1) });
    if !identity.is_retry && unmatched_retry_count == 0 {
        return None;
    }
    let mut executed_records = records.filter(|record| !record.was_skipped);
    let get_counts = |record: &IdempotencyRecord| (record.matched_count, record.applied_counts);
    let newest = executed_records.next_back();
    let common_counts = newest.map(get_counts).filter(|counts| {
        !has_recent_eviction && executed_records.all(|record| get_counts(record) == *counts)
    });
    Some(Repetition::Ambiguous(EqualRequests {
        version: newest.map_or(0, |record| record.version),
        common_counts,
    }))
}

struct LoadedArchive {
    records: Vec<IdempotencyRecord>,
    /// Number of `records` with a key.
    key_count: usize,
    _memory: Reservation,
}

impl LoadedArchive {
    /// Returns the records with `lookup_hash`, oldest first.
    fn find_records(&self, lookup_hash: u64) -> &[IdempotencyRecord] {
        let records =
            &self.records[self.records.partition_point(|record| record.lookup_hash < lookup_hash)..];
        &records[..records.partition_point(|record| record.lookup_hash == lookup_hash)]
    }
}

/// The archives of one namespace that this node has needed as its committer.
#[derive(Default)]
struct ArchiveCache(Mutex<FxHashMap<ArtifactId, Arc<LoadedArchive>>>);

/// Reads, caches and writes the archives of idempotency records.
pub struct IdempotencyStore {
    pub store: Store,
    pub environment: Environment,
    pub page_loader: Arc<PageLoader>,
    pub limits: IdempotencyLimits,
    /// When each archive expires, by namespace. This is no state of a [`Namespace`], which may be closed meanwhile.
    pub archive_deadlines: Mutex<FxHashMap<Arc<str>, FxHashMap<ArtifactId, Instant>>>,
}

impl IdempotencyStore {
    /// Looks for another attempt of `identity` in `stored` and in its archives.
    pub(super) async fn find_repetition(
        &self,
        namespace: &Namespace,
        stored: &StoredHead,
        identity: WriteIdentity,
    ) -> Result<Option<Repetition>> {
        self.observe_archives(namespace, &stored.head.idempotency_archives);
        let (limits, inline) = (&self.limits, &stored.receipts.idempotency);
        let lookup_hash = identity.get_lookup_hash();
        let mut archives = Vec::from_iter(
            (stored.head.idempotency_archives.iter())
                .filter(|archive| archive.may_hold_records(identity.key_hash.is_some())),
        );
        // The records before its first retry do not affect an unmarked attempt.
        if !identity.may_be_repetition() {
            let mut candidates = archives.clone();
            candidates.retain(|archive| archive.may_hold_retry(identity.fingerprint));
            let first_index = (self.load_archives(namespace, &candidates).await?.iter())
                .position(|loaded| loaded.find_records(lookup_hash).iter().any(|record| record.is_retry));
            let first_id = first_index.map(|index| candidates[index].id);
            archives = archives.into_iter().skip_while(|archive| Some(archive.id) != first_id).collect();
        }
        let archives = self.load_archives(namespace, &archives).await?;
        let records = (archives.iter().flat_map(|archive| archive.find_records(lookup_hash)))
            .chain(inline.records.iter().filter(|record| record.lookup_hash == lookup_hash));
        let window_start_ms = identity.arrival_time_ms.saturating_sub(limits.retention.as_millis() as u64);
        Ok(classify_attempt(identity, records, inline.evicted_through_ms >= Some(window_start_ms)))
    }

    fn get_max_keyed_archive_count(&self) -> usize {
        let limits = &self.limits;
        let archive_bytes = limits.max_archive_record_count * size_of::<IdempotencyRecord>();
        let memory_bytes = self.page_loader.cache.get_usage().capacity_bytes / KEYED_MEMORY_DIVISOR;
        (memory_bytes as usize / archive_bytes)
            .max(limits.max_archive_count)
            .min(limits.max_keyed_archive_count)
    }

    /// Fails if the successor of `base` has no capacity for a new key. No key is dropped before its retention ends.
    /// Control operations may fill one more archive, so that keyed writes cannot prevent an export or a purge.
    pub(super) fn check_key_capacity(
        &self,
        namespace: &Namespace,
        base: &Head,
        is_control: bool,
    ) -> Result<()> {
        let limits = &self.limits;
        let max_count = self.get_max_keyed_archive_count();
        let get_remaining_time =
            |archive: &IdempotencyArchive| self.get_remaining_retention(namespace, archive.id);
        let archives = Vec::from_iter(
            (base.idempotency_archives.iter())
                .filter(|archive| archive.may_hold_records(true) && !get_remaining_time(archive).is_zero()),
        );
        // An archive without `has_keys` also has keyless records. The lookup of the key has cached it.
        let count_keys = |archive: &&IdempotencyArchive| {
            let cache = namespace.get_state::<ArchiveCache>().0.lock();
            let mixed_archive = cache.get(&archive.id).filter(|_| archive.has_keys.is_none());
            mixed_archive.map_or(limits.max_archive_record_count, |loaded| loaded.key_count)
        };
        let used_count = archives.iter().map(count_keys).sum::<usize>() / limits.max_archive_record_count;
        let reserve_count = usize::from(is_control);
        if used_count <= max_count + reserve_count
            && archives.len() <= limits.max_keyed_archive_count + reserve_count
        {
            return Ok(());
        }
        let message = format!(
            "namespace {:?} has reached its limit of about {} idempotency keys within {:?}; new keys are accepted \
             again in {} s",
            namespace.name,
            max_count * limits.max_archive_record_count,
            limits.retention,
            get_remaining_time(archives[0]).as_secs() + 1
        );
        Err(Error::new(ErrorCode::Overloaded, message))
    }

    async fn load_archives(
        &self,
        namespace: &Namespace,
        archives: &[&IdempotencyArchive],
    ) -> Result<Vec<Arc<LoadedArchive>>> {
        let loads = Vec::from_iter(archives.iter().map(|archive| self.load_archive(namespace, archive.id)));
        stream::iter(loads).buffered(LOAD_CONCURRENCY).try_collect().await
    }

    async fn load_archive(&self, namespace: &Namespace, id: ArtifactId) -> Result<Arc<LoadedArchive>> {
        if let Some(archive) = namespace.get_state::<ArchiveCache>().0.lock().get(&id) {
            return Ok(archive.clone());
        }
        let records = Artifacts::new(&self.store, &namespace.name, Priority::Head).read_sealed(id, 0).await?;
        Ok(self.cache_archive(namespace, id, records))
    }

    fn cache_archive(
        &self,
        namespace: &Namespace,
        id: ArtifactId,
        mut records: Vec<IdempotencyRecord>,
    ) -> Arc<LoadedArchive> {
        records.shrink_to_fit();
        let memory = self.page_loader.cache.reserve(size_of_val(records.as_slice()) as u64);
        let key_count = records.iter().filter(|record| record.has_key()).count();
        let archive = Arc::new(LoadedArchive { records, key_count, _memory: memory });
        namespace.get_state::<ArchiveCache>().0.lock().insert(id, archive.clone());
        archive
    }

    /// Continues the retention of those `archives` that are new to this node, and forgets all other archives.
    fn observe_archives(&self, namespace: &Namespace, archives: &[IdempotencyArchive]) {
        let mut all_deadlines = self.archive_deadlines.lock();
        if archives.is_empty() {
            all_deadlines.remove(&namespace.name);
            return;
        }
        let deadlines = all_deadlines.entry(namespace.name.clone()).or_default();
        for archive in archives {
            let remaining_time =
                self.limits.retention.saturating_sub(Duration::from_secs(archive.age_seconds));
            deadlines.entry(archive.id).or_insert_with(|| Instant::now() + remaining_time);
        }
        if deadlines.len() > archives.len() {
            deadlines.retain(|id, _| archives.iter().any(|archive| archive.id == *id));
        }
    }

    fn get_remaining_retention(&self, namespace: &Namespace, id: ArtifactId) -> Duration {
        let all_deadlines = self.archive_deadlines.lock();
        let deadline = all_deadlines.get(&namespace.name).and_then(|deadlines| deadlines.get(&id));
        deadline.map_or(self.limits.retention, |deadline| deadline.saturating_duration_since(Instant::now()))
    }

    /// Returns the archives of `proposed`, the successor of `base`. If `inline` is full, this first moves its
    /// records to new archive objects. The archives outlive a deletion of the namespace, which a repeated
    /// upsert would otherwise undo.
    pub(super) async fn update_archives(
        &self,
        namespace: &Namespace,
        base: &Head,
        proposed: &Head,
        inline: &mut InlineRecords,
    ) -> Result<Vec<IdempotencyArchive>> {
        let mut archives = base.idempotency_archives.clone();
        self.observe_archives(namespace, &archives);
        let cache = &namespace.get_state::<ArchiveCache>().0;
        cache.lock().retain(|id, _| archives.iter().any(|archive| archive.id == *id));
        // No garbage collection follows the swap that ends maintenance, so it must not retire an archive.
        if proposed.maintenance_due_ms != Some(0) {
            return Ok(archives);
        }
        let limits = &self.limits;
        archives.retain_mut(|archive| {
            let remaining_time = self.get_remaining_retention(namespace, archive.id);
            archive.age_seconds = limits.retention.saturating_sub(remaining_time).as_secs();
            !remaining_time.is_zero()
        });
        if inline.records.len() < limits.max_inline_record_count {
            return Ok(archives);
        }

        let groups: (Vec<_>, Vec<_>) = inline.records.drain(..).partition(IdempotencyRecord::has_key);
        let groups = <[_; 2]>::from(groups).into_iter().filter(|records| !records.is_empty());
        let uploads =
            groups.map(|records| self.store_archive(namespace, &archives, proposed.version, records));
        for (archive, replaced_id) in try_join_all(uploads).await? {
            archives.retain(|archive| Some(archive.id) != replaced_id);
            archives.push(archive);
        }
        let is_keyless = |archive: &IdempotencyArchive| !archive.may_hold_records(true);
        let keyless_count = archives.iter().filter(|archive| is_keyless(archive)).count();
        let unused_count = self.get_max_keyed_archive_count().saturating_sub(archives.len() - keyless_count);
        let excess_count = keyless_count.saturating_sub(limits.max_archive_count + unused_count);
        for evicted in archives.extract_if(.., |archive| is_keyless(archive)).take(excess_count) {
            inline.evicted_through_ms = inline.evicted_through_ms.max(Some(evicted.time_ms));
        }
        Ok(archives)
    }

    /// Stores `records`, of which all or none have a key, for the swap of `version`. If the newest of `archives` with
    /// such records is not full, the new archive includes it, and this also returns its id.
    async fn store_archive(
        &self,
        namespace: &Namespace,
        archives: &[IdempotencyArchive],
        version: u64,
        mut records: Vec<IdempotencyRecord>,
    ) -> Result<(IdempotencyArchive, Option<ArtifactId>)> {
        let (has_keys, mut replaced_id) = (records[0].has_key(), None);
        // An unreadable archive is not extended, so that it cannot block the writes that need no lookup.
        if let Some(newest) = archives.iter().rfind(|archive| archive.has_keys == Some(has_keys))
            && let Ok(loaded) = self.load_archive(namespace, newest.id).await
        {
            if loaded.records.len() < self.limits.max_archive_record_count {
                records.extend_from_slice(&loaded.records);
                replaced_id = Some(newest.id);
            } else if !has_keys && archives.iter().all(|archive| archive.retry_version == 0) {
                // A namespace that gets no keys and no retries never reads a full archive.
                namespace.get_state::<ArchiveCache>().0.lock().remove(&newest.id);
            }
        }
        records.sort();
        let id = make_artifact_id(version, self.environment.draw_u64());
        Artifacts::new(&self.store, &namespace.name, Priority::Head).put_sealed(id, 0, &records).await?;
        let archive = IdempotencyArchive::new(id, &records);
        self.cache_archive(namespace, id, records);
        Ok((archive, replaced_id))
    }

    /// Gives `head` its `archives`, and schedules the maintenance that deletes them if no write follows.
    pub(super) fn set_archives(
        &self,
        namespace: &Namespace,
        head: &mut Head,
        archives: Vec<IdempotencyArchive>,
    ) {
        let expiry_ms = archives.last().map(|archive| {
            self.environment.get_unix_time_ms()
                + self.get_remaining_retention(namespace, archive.id).as_millis() as u64
        });
        head.maintenance_due_ms = head.maintenance_due_ms.into_iter().chain(expiry_ms).min();
        // A replaced archive is garbage, which only a term collects.
        let get_id = |archive: &IdempotencyArchive| archive.id;
        head.log_only_until_ms = head
            .log_only_until_ms
            .filter(|_| head.idempotency_archives.iter().map(get_id).eq(archives.iter().map(get_id)))
            .map(|time_ms| time_ms.min(expiry_ms.unwrap_or(u64::MAX)));
        head.idempotency_archives = archives;
    }
}
