//! The writes that follow the commit of an import, and therefore win over its rows.
//!
//! They are in the log until a flush. Each flush stores them again under every committed import, as
//! *write sets* that are collected with the import's parts.
//!
//! The names of fields are the stored format: see `docs/internals/format.md`.

use std::collections::BTreeSet;
use std::future::ready;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pagevec_catalog::{ArtifactId, LogEntry, format_part_key, get_nonce, list_artifacts, make_artifact_id};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{Extent, Filter, LogIndex, RowId, SelectMatch};
use pagevec_storage::seal;
use serde::{Deserialize, Serialize};

use crate::artifacts::Artifacts;
use crate::packing::pack_by_bytes;
use crate::state::{ConflictPolicy, Head, ImportCommit, ROWS_PART, SUMMARY_PART, list_committed_imports};
use crate::upgrade::{decode_logged_filter, read_write_set};
use crate::versions::LoadedVersion;

/// The nonce of a write set is this plus the last version that it covers. Parts have smaller nonces.
pub(crate) const FIRST_WRITE_SET_NONCE: u64 = 1 << 32;
/// A write set can hold the ids of a full log.
const READ_CONCURRENCY: usize = 8;
/// The encoded filters of one write set, unless they are those of one version. No limit of the log counts them.
const MAX_FILTER_BATCH_BYTES: u64 = 1 << 20;

/// The rows that some writes affect.
#[derive(Default, Serialize, Deserialize)]
pub struct WriteSet {
    /// The ids that clients upserted or deleted by name.
    pub ids: Vec<RowId>,
    pub delete_filters: Vec<Filter>,
    /// The visible rows that `delete_filters` matched. An imported row with such an id is deleted only if it
    /// matches too.
    #[serde(default)]
    pub matched_ids: Vec<RowId>,
    /// Those of `ids` and `matched_ids`, in their shortest form, that had a row before the writes of their
    /// flush. Only the stored write sets of an import with `on_conflict: fail` can have them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub preexisting_ids: Option<Vec<RowId>>,
    /// Whether the other fields fail to determine which imported rows these writes delete.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_ambiguous: bool,
}

impl WriteSet {
    /// Returns `preexisting_ids`. If they were not recorded, any written id may have had a row.
    pub fn take_preexisting_ids(&mut self) -> Vec<RowId> {
        let written_ids = self.ids.iter().chain(&self.matched_ids);
        self.preexisting_ids
            .take()
            .unwrap_or_else(|| written_ids.cloned().map(RowId::into_shortest_form).collect())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredWriteSet {
    /// Names the previous write set of the import, so that a reader detects a missing one.
    pub previous_version: Option<u64>,
    pub writes: WriteSet,
}

/// The delete filter of a log object.
pub(crate) struct LoggedFilter {
    pub filter: Filter,
    /// Whether the log object lists the matches of `filter` among its deletes by id.
    pub has_unmarked_matches: bool,
}

fn format_filter_context(namespace: &str, log_id: ArtifactId) -> String {
    format!("{}#delete_filter", format_part_key(namespace, log_id, 0))
}

/// Appends `filter` to `log_object`. Query nodes do not load it.
pub fn append_delete_filter(namespace: &str, log_id: ArtifactId, filter: &Filter, log_object: &mut Vec<u8>) {
    log_object.extend_from_slice(&seal(&format_filter_context(namespace, log_id), filter));
}

/// The log entries that follow the commit of an import, or a part of them.
pub(crate) struct LaterEntries<'a>(Vec<(&'a LogEntry, &'a LogIndex)>);

/// The location of a [`LoggedFilter`].
pub(crate) struct FilterExtent {
    pub extent: Extent,
    /// Whether its log object deletes any id.
    has_deletes: bool,
}

impl<'a> LaterEntries<'a> {
    pub fn new(snapshot: &'a LoadedVersion, commit: ImportCommit) -> Self {
        let indexes = snapshot.log.get_entries().iter().map(|loaded| &*loaded.index);
        let entries = snapshot.head.log.iter().zip(indexes);
        Self(entries.filter(|(entry, _)| commit.is_before(entry, &snapshot.head)).collect())
    }

    /// Returns at least one batch, oldest first, each with up to `max_filter_count` filters. No version is divided,
    /// since it names a write set.
    fn pack_batches(&self, max_filter_count: usize) -> Vec<Self> {
        let versions = self.0.chunk_by(|(left, _), (right, _)| left.version == right.version);
        let batches = pack_by_bytes(versions, MAX_FILTER_BATCH_BYTES, |entries| {
            let filters = Self(entries.to_vec()).list_filters(0).into_iter();
            filters
                .map(|filter| filter.extent.length.max(MAX_FILTER_BATCH_BYTES / max_filter_count as u64))
                .sum()
        });
        let mut batches = Vec::from_iter(batches.iter().map(|versions| Self(versions.concat())));
        batches.resize_with(batches.len().max(1), || Self(Vec::new()));
        batches
    }

    /// Returns the delete filters after `known_version`.
    pub fn list_filters(&self, known_version: u64) -> Vec<FilterExtent> {
        let locate_filter = |(entry, index): &(&LogEntry, &LogIndex)| {
            let offset = index.get_encoded_length();
            (offset < entry.length && entry.version > known_version).then(|| FilterExtent {
                extent: Extent { artifact_id: entry.id, part: 0, offset, length: entry.length - offset },
                has_deletes: !index.get_deletes().is_empty(),
            })
        };
        self.0.iter().filter_map(locate_filter).collect()
    }

    /// Adds the ids that the entries write or delete to `writes`.
    pub fn add_ids(&self, writes: &mut WriteSet) {
        for (_, index) in &self.0 {
            let [named_ids, matched_ids] = index.split_deletes();
            writes.ids.extend(index.list_upserted_ids());
            writes.ids.extend(named_ids);
            writes.matched_ids.extend(matched_ids);
        }
    }
}

/// Returns a write set with only `filters`, which follow `commit`.
pub(crate) async fn read_delete_filters(
    artifacts: &Artifacts,
    commit: ImportCommit,
    filters: Vec<FilterExtent>,
) -> Result<WriteSet> {
    let mut reads = Vec::new();
    for FilterExtent { extent, .. } in &filters {
        let context = format_filter_context(&artifacts.namespace, extent.artifact_id);
        let decode = move |bytes: Bytes| ready(decode_logged_filter(&context, &bytes).map_err(Error::from));
        reads.push(artifacts.read_decoded(*extent, decode));
    }
    let mut writes = WriteSet { is_ambiguous: commit.has_unrecorded_writes, ..WriteSet::default() };
    for (logged, located) in try_join_all(reads).await?.into_iter().zip(&filters) {
        writes.is_ambiguous |= logged.has_unmarked_matches && located.has_deletes;
        writes.delete_filters.push(logged.filter);
    }
    Ok(writes)
}

/// Returns [`WriteSet::preexisting_ids`] of the logged `writes` of `snapshot` that follow `commit`.
async fn find_preexisting_ids<F: Future<Output = Result<Vec<SelectMatch>>>>(
    snapshot: &LoadedVersion,
    commit: ImportCommit,
    writes: &WriteSet,
    find_indexed_rows: impl Fn(Vec<RowId>) -> F,
) -> Result<Vec<RowId>> {
    let written_ids = BTreeSet::from_iter(
        writes.ids.iter().chain(&writes.matched_ids).cloned().map(RowId::into_shortest_form),
    );
    let indexed_rows = find_indexed_rows(written_ids.iter().cloned().collect()).await?;
    let mut ids = BTreeSet::from_iter(indexed_rows.into_iter().map(|found| found.id.into_shortest_form()));
    for (entry, loaded) in snapshot.head.log.iter().zip(snapshot.log.get_entries()) {
        if !commit.is_before(entry, &snapshot.head) {
            for id in loaded.index.get_deletes().iter() {
                ids.remove(&id.into_shortest_form());
            }
            let upserted_ids = loaded.index.list_upserted_ids().map(RowId::into_shortest_form);
            ids.extend(upserted_ids.filter(|id| written_ids.contains(id)));
        }
    }
    Ok(ids.into_iter().collect())
}

/// Stores the write sets of the flush of `snapshot`, whose log ends at `flushed_version`. The publication of the
/// flush records them in the head. `find_indexed_rows` looks up ids in the runs of `snapshot`.
///
/// Two leaders can store the same key. Both objects then hold every write since their `previous_version`, which
/// is stored before them.
pub async fn store_write_sets<F: Future<Output = Result<Vec<SelectMatch>>>>(
    artifacts: &Artifacts,
    snapshot: &LoadedVersion,
    flushed_version: u64,
    max_filter_count: usize,
    find_indexed_rows: &impl Fn(Vec<RowId>) -> F,
) -> Result<()> {
    // One write set at a time is in memory, since each can have all ids of the log.
    for (job_id, commit) in Vec::from_iter(list_committed_imports(&snapshot.head)) {
        if commit.version >= flushed_version {
            continue;
        }
        let mut previous_version = commit.write_set_version;
        let batches = LaterEntries::new(snapshot, commit).pack_batches(max_filter_count);
        for (index, batch) in batches.iter().enumerate() {
            let mut writes = read_delete_filters(artifacts, commit, batch.list_filters(0)).await?;
            batch.add_ids(&mut writes);
            if commit.conflict_policy == ConflictPolicy::Fail && !commit.is_additive {
                writes.preexisting_ids =
                    Some(find_preexisting_ids(snapshot, commit, &writes, find_indexed_rows).await?);
            }
            let last_entry = batch.0.last().filter(|_| index + 1 < batches.len());
            let version = last_entry.map_or(flushed_version, |(entry, _)| entry.version);
            let id = make_artifact_id(job_id, FIRST_WRITE_SET_NONCE + version);
            artifacts.put_sealed(id, 0, &StoredWriteSet { previous_version, writes }).await?;
            previous_version = Some(version);
        }
    }
    Ok(())
}

/// Streams every write between `commit` and `snapshot`, which is the head that `commit` was read from.
/// The first item has all logged ids and the newest filters. The other logged filters and the write sets follow, newest
/// first.
/// It omits the write sets and the filters up to `known_version`, which is that of an earlier `snapshot`.
pub async fn read_later_writes<'a>(
    artifacts: &'a Artifacts,
    snapshot: &LoadedVersion,
    job_id: u64,
    commit: ImportCommit,
    known_version: Option<u64>,
    max_filter_count: usize,
) -> Result<BoxStream<'a, Result<WriteSet>>> {
    let entries = LaterEntries::new(snapshot, commit);
    let list_filters = |batch: &LaterEntries| batch.list_filters(known_version.unwrap_or(0));
    let mut filter_batches = Vec::from_iter(entries.pack_batches(max_filter_count).iter().map(list_filters));
    let mut first_writes =
        read_delete_filters(artifacts, commit, filter_batches.pop().unwrap_or_default()).await?;
    entries.add_ids(&mut first_writes);
    let older_filters = stream::iter(filter_batches.into_iter().rev())
        .then(move |filters| read_delete_filters(artifacts, commit, filters));
    let logged_writes = stream::iter([Ok(first_writes)]).chain(older_filters);
    Ok(logged_writes.chain(read_write_sets(artifacts, job_id, commit, known_version).await?).boxed())
}

/// Like [`read_later_writes`], without the logged writes.
pub async fn read_write_sets(
    artifacts: &Artifacts,
    job_id: u64,
    commit: ImportCommit,
    known_version: Option<u64>,
) -> Result<BoxStream<'_, Result<WriteSet>>> {
    let first_version = known_version.map_or(0, |version| version + 1);
    let is_new = move |version: &u64| *version >= first_version;
    let Some(last_version) = commit.write_set_version.filter(is_new) else {
        return Ok(stream::empty().boxed());
    };
    // The listing lets the reads overlap. It includes the write sets of flushes that were never published.
    let first_id = make_artifact_id(job_id, FIRST_WRITE_SET_NONCE + first_version);
    let last_id = make_artifact_id(job_id, FIRST_WRITE_SET_NONCE + last_version);
    let is_write_set = move |id| (first_id..=last_id).contains(&id);
    let (listed, _) = list_artifacts(&artifacts.store, &artifacts.namespace, first_id, is_write_set).await?;
    let read_versioned = move |id| async move {
        Ok((get_nonce(id) - FIRST_WRITE_SET_NONCE, read_write_set(artifacts, id, commit).await?))
    };
    let reads: BoxStream<Result<_>> = stream::iter(Vec::from_iter(listed.into_keys().rev()))
        .map(read_versioned)
        .buffered(READ_CONCURRENCY)
        .boxed();
    let stored_writes =
        stream::try_unfold((reads, Some(last_version)), move |(mut reads, expected)| async move {
            let Some(expected_version) = expected.filter(is_new) else { return Ok(None) };
            while let Some((version, stored)) = reads.try_next().await? {
                if version == expected_version {
                    return Ok(Some((stored.writes, (reads, stored.previous_version))));
                }
            }
            let message =
                format!("the write set of import {job_id} at version {expected_version} is missing");
            Err(Error::new(ErrorCode::CorruptData, message))
        });
    Ok(stored_writes.boxed())
}

/// Returns the artifact id and the part of the uploads of each committed import, and of its write sets up to the first
/// missing one.
pub(crate) async fn list_import_parts(artifacts: &Artifacts, head: &Head) -> Result<Vec<(ArtifactId, u32)>> {
    let mut parts = Vec::new();
    for (job_id, commit) in list_committed_imports(head) {
        let ids = (0..commit.part_count).map(|index| make_artifact_id(job_id, index.into()));
        parts.extend(ids.flat_map(|id| [(id, ROWS_PART), (id, SUMMARY_PART)]));
        let mut next_version = commit.write_set_version;
        while let Some(version) = next_version {
            let id = make_artifact_id(job_id, FIRST_WRITE_SET_NONCE + version);
            parts.push((id, 0));
            next_version = match read_write_set(artifacts, id, commit).await {
                Err(error) if error.code == ErrorCode::VersionRetired => None,
                result => result?.previous_version,
            };
        }
    }
    Ok(parts)
}
