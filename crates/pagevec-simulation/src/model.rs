//! The expected content of every version, and the invariants of the bucket.
//!
//! The model observes each version that the bucket commits. From the stored data it takes only which requests a
//! version committed, and in which order. It computes the rows from the requests as the clients sent them.

mod calls;
mod erasure;
mod ground_truth;
mod import;
mod import_receipts;
mod objects;
mod retention;
mod stored_index;
mod stored_layouts;
mod stored_overlay;

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use pagevec_catalog::{
    ArtifactId, IdempotencyRecord, LogEntry, Receipts, format_part_key, get_epoch, parse_head_key,
    parse_mirror_key,
};
use pagevec_index::LogIndex;
use pagevec_serving::state::{
    Head, Manifest, find_import, get_log_index_extent, list_committed_imports, list_copies,
};
use pagevec_storage::{Environment, StoreError, unseal};
use tokio::time::Instant;

pub use self::calls::{Attribution, Call, Mutation, RowCounts, Success, get_row_counts};
use self::erasure::ErasureModel;
pub use self::erasure::{TRACED_COORDINATE, TRACED_DIMENSION};
use self::import::{PendingImport, SerialHistory};
use self::import_receipts::ImportReceiptModel;
use self::objects::read_artifact;
pub use self::objects::{Objects, parse_part_key};
use self::retention::{RetentionModel, check_restore_progress};
use self::stored_index::check_stored_index;
use crate::table::{Shape, Table, get_integer_id};
use crate::write::{Effects, Write};

/// Ids from here on are markers of requests, and never ids of rows.
pub const FIRST_MARKER_ID: u64 = 1 << 40;
const REQUIRED_RECALL: f32 = 0.95;

/// What is known about a write.
#[derive(Clone, Debug, PartialEq)]
pub enum WriteStatus {
    Undecided,
    /// The client was told that it took no effect.
    Refused,
    /// Several calls can send it. [`Model::check_calls`] limits its executions.
    Repeatable {
        shape: Shape,
    },
    Committed {
        version: u64,
        effects: Effects,
    },
}

/// One version. `shape` is `None` while the namespace does not exist.
#[derive(Clone, Default)]
pub struct Version {
    pub shape: Option<Shape>,
    pub table: Arc<Table>,
    pub log_entry_count: usize,
    pub log_index_bytes: u64,
    pub log_patch_bytes: u64,
    pub has_committed_import: bool,
    /// Whether only the commit of an import has created the namespace, which then has no row and no attribute.
    pub lacks_attributes: bool,
    /// Whether neither a write, a snapshot nor a publication has followed that commit. Reads then find no namespace.
    pub awaits_first_import: bool,
    /// Whether the namespace is the destination of a copy, which makes it readable.
    pub has_open_copy: bool,
    /// Whether the restore of a backup is unfinished. Only a snapshot can read such a version.
    pub is_being_restored: bool,
}

#[derive(Default)]
pub struct NamespaceModel {
    pub head: Head,
    /// The `swap_id` of `head` and of all its ancestors.
    swap_ids: BTreeSet<u64>,
    /// The length of the head object.
    pub head_length: usize,
    /// Starts at version 1. A recovery skips versions.
    versions: BTreeMap<u64, Version>,
    /// The time at which each version was committed, oldest first.
    commit_times: Vec<(Instant, u64)>,
    /// The artifacts that `head` references.
    pub referenced_ids: BTreeSet<ArtifactId>,
    /// The artifacts of which an object was deleted.
    collected_ids: BTreeSet<ArtifactId>,
    /// The rows that clients have sent, by job id.
    pub imports: BTreeMap<u64, PendingImport>,
    pub import_receipts: ImportReceiptModel,
    history: SerialHistory,
    pub retention: RetentionModel,
    pub erasure: ErasureModel,
    pub calls: Vec<Call>,
    /// The version, the marker id and the effects of each executed write, oldest first.
    pub committed_writes: Vec<(u64, u64, Effects)>,
    /// The ids that each log entry upserts or deletes, by version.
    logged_ids: BTreeMap<u64, Vec<u64>>,
    /// Namespace deletions that were requested, and neither refused nor applied.
    pub pending_deletion_count: i64,
    /// Whether the operator has started a recovery of the head.
    pub has_recovery_request: bool,
    /// The indexed rows of `head` that the partitioned layout lacks.
    pub unconverted_row_count: u64,
}

impl NamespaceModel {
    pub fn get_version(&self, version: u64) -> Version {
        assert!(
            version <= self.head.version,
            "version {version} is newer than the head {}",
            self.head.version
        );
        self.versions.range(..=version).next_back().map(|(_, content)| content.clone()).unwrap_or_default()
    }

    /// Returns the version that was current `age` ago.
    pub fn find_past_version(&self, age: Duration) -> u64 {
        self.commit_times.iter().rfind(|(time, _)| time.elapsed() >= age).map_or(0, |(_, version)| *version)
    }

    /// Returns `first_version` and the later versions.
    fn list_versions(&self, first_version: u64) -> impl Iterator<Item = Version> {
        let later_versions = self.versions.range(first_version + 1..).map(|(_, content)| content.clone());
        std::iter::once(self.get_version(first_version)).chain(later_versions)
    }

    /// Returns the ids that the log of the head upserts or deletes.
    fn list_logged_ids(&self) -> BTreeSet<u64> {
        self.head.log.iter().flat_map(|entry| &self.logged_ids[&entry.version]).copied().collect()
    }

    /// Returns whether some version from `first_version` on satisfies `predicate`.
    pub fn has_version(&self, first_version: u64, predicate: impl Fn(&Version) -> bool) -> bool {
        self.list_versions(first_version).any(|version| predicate(&version))
    }
}

#[derive(Default)]
pub struct Model {
    pub namespaces: BTreeMap<String, NamespaceModel>,
    /// Indexed by marker id, less `FIRST_MARKER_ID`.
    writes: Vec<(Write, WriteStatus)>,
    /// How often each kind of event has happened.
    pub event_counts: BTreeMap<String, u64>,
    /// Those of all processes so far, which know the lookup hashes of their request ids.
    pub environments: Vec<Environment>,
}

pub fn read_manifest(objects: &Objects, name: &str, id: ArtifactId) -> Manifest {
    let read_object = |key| ready(objects.get(&key).cloned().ok_or(StoreError::NotFound { key }));
    let manifest = Manifest::read_chain(name, id, read_object).now_or_never().expect("every read is ready");
    manifest.expect("a head references a valid manifest")
}

fn read_log_index(objects: &Objects, name: &str, entry: &LogEntry) -> LogIndex {
    let section = read_artifact(objects, name, entry.id).1.slice(..entry.index_length as usize);
    LogIndex::decode(&get_log_index_extent(entry), section).expect("a stored log is valid")
}

/// Returns the version that committed `job_id`, if that is a committed and unpublished import.
fn get_commit_version(head: &Head, job_id: u64) -> Option<u64> {
    Some(find_import(head, job_id).ok()?.commit.as_ref()?.version)
}

impl Model {
    pub fn open_namespace(&mut self, name: &str) -> &mut NamespaceModel {
        self.namespaces.entry(name.to_owned()).or_default()
    }

    pub fn count_event(&mut self, event: impl Into<String>) {
        *self.event_counts.entry(event.into()).or_default() += 1;
    }

    /// Returns the marker id of the write.
    pub fn register_write(&mut self, write: Write) -> u64 {
        self.writes.push((write, WriteStatus::Undecided));
        FIRST_MARKER_ID + self.writes.len() as u64 - 1
    }

    pub fn get_write(&self, marker_id: u64) -> &(Write, WriteStatus) {
        &self.writes[(marker_id - FIRST_MARKER_ID) as usize]
    }

    pub fn get_write_status(&mut self, marker_id: u64) -> &mut WriteStatus {
        &mut self.writes[(marker_id - FIRST_MARKER_ID) as usize].1
    }

    /// Checks a PUT that is about to be applied to `objects`.
    pub fn observe_put(&mut self, objects: &Objects, key: &str, bytes: &Bytes) {
        let copied_name = key.strip_prefix("head-copies/").and_then(|key| key.strip_suffix("!copy"));
        if let Some(name) = copied_name.or(parse_head_key(key)) {
            let (head, receipts): (Head, Receipts) = unseal(key, bytes).expect("a stored head is valid");
            let namespace = self.open_namespace(name);
            if copied_name.is_none() && namespace.head.version > 0 {
                // A delayed creation succeeds if an operator has deleted the head.
                assert!(
                    namespace.swap_ids.contains(&head.swap_id)
                        || (head.version == 1 && !objects.contains_key(key)),
                    "version {} of {name} is in the head, but was not committed",
                    head.version
                );
            } else if head != namespace.head {
                namespace.head_length = bytes.len();
                namespace.swap_ids.insert(head.swap_id);
                self.observe_head(objects, name, head, receipts);
            }
        } else if let Some((name, (id, part))) = parse_mirror_key(key) {
            assert!(
                objects.get(&format_part_key(name, id, part)).is_none_or(|source| source.starts_with(bytes)),
                "{key} differs from its part in the main bucket"
            );
        } else if parse_part_key(key).is_some() {
            assert!(
                objects.get(key).is_none_or(|stored| stored == bytes),
                "{key} was rewritten with other bytes"
            );
        }
        if let Some((name, _)) = parse_part_key(key).filter(|_| !objects.contains_key(key)) {
            let namespace = self.open_namespace(name);
            namespace.erasure.upload_versions.insert(key.to_owned(), namespace.head.version);
        }
    }

    /// Checks the deletion of an existing object.
    pub fn observe_delete(&mut self, key: &str) {
        assert!(parse_head_key(key).is_none(), "the head {key} was deleted");
        if let Some((name, id)) = parse_part_key(key).filter(|_| parse_mirror_key(key).is_none()) {
            let namespace = self.open_namespace(name);
            let version = namespace.head.version;
            assert!(
                !namespace.referenced_ids.contains(&id),
                "{key} was deleted, but version {version} needs it"
            );
            namespace.collected_ids.insert(id);
            self.count_event("collected object");
        }
    }

    fn observe_head(&mut self, objects: &Objects, name: &str, head: Head, receipts: Receipts) {
        let mut namespace = std::mem::take(self.open_namespace(name));
        let version = head.version;
        let Head { version: base_version, swap_id: base_swap_id, .. } = namespace.head;
        assert!(
            head.base_swap_id == base_swap_id,
            "version {version} of {name} does not descend from the committed version {base_version}"
        );
        assert!(
            version == base_version + 1 || (version > base_version && namespace.has_recovery_request),
            "the versions of {name} are not consecutive"
        );
        check_restore_progress(name, &namespace.head, &head);
        assert!(
            head.promotion_number >= namespace.head.promotion_number
                || !objects.contains_key("cluster/promotion"),
            "a fenced fleet has committed version {version} of {name}"
        );
        let restored_version = namespace.retention.observe_snapshots(name, &namespace.head, &head);
        if let Some(event) = namespace.check_import_commit(name, &head, restored_version) {
            self.count_event(event);
        }
        let mut next = namespace.get_version(restored_version.unwrap_or(base_version));
        let previous_table = next.table.clone();
        if restored_version.is_some() {
            namespace.history = SerialHistory::default();
            namespace.history.append_upserts(version, Table::clone(&next.table));
            self.count_event("restored snapshot");
        }
        let shape =
            head.schema.as_ref().map(|schema| Shape { dimension: schema.dimension, metric: schema.metric });
        match (std::mem::replace(&mut next.shape, shape), shape) {
            // A namespace that only an import has created ends with that import.
            (Some(_), None)
                if next.table.is_empty()
                    && namespace.head.is_provisional
                    && head.deleted_at_ms == namespace.head.deleted_at_ms =>
            {
                namespace.history = SerialHistory::default();
            }
            // Each step of a restore discards the rows of the previous one.
            (Some(_), None) if namespace.head.restore.is_some() && head.restore.is_some() => {
                next.table = Arc::default();
                namespace.history = SerialHistory::default();
            }
            (Some(_), None) => {
                namespace.pending_deletion_count -= 1;
                assert!(
                    namespace.pending_deletion_count >= 0,
                    "{name} was deleted at {version} without a request"
                );
                next.table = Arc::default();
                namespace.history = SerialHistory::default();
                self.count_event("namespace deletion");
            }
            (previous, _) => assert!(previous.is_none() || previous == shape, "the shape of {name} changed"),
        }
        let marker_ids = self.list_recorded_writes(objects, name, &head, receipts);
        let finished_import = head.finished_imports.back().filter(|(_, end)| *end == version);
        let mut affected_ids = self.apply_writes(name, &mut namespace, &marker_ids, &mut next.table);
        let new_entries = head.list_new_log_entries();
        let indexes = Vec::from_iter(new_entries.iter().map(|entry| read_log_index(objects, name, entry)));
        for index in &indexes {
            let deleted_ids: Vec<_> = index.get_deletes().iter().map(|id| get_integer_id(&id)).collect();
            let upserted_ids = index.list_upserted_ids().map(|id| get_integer_id(&id));
            // The publication of an import commits no request. Its entry deletes or repeats imported rows.
            let ids = match finished_import {
                Some(_) => upserted_ids.chain(deleted_ids).collect(),
                None => {
                    // A log object lists the deletes of its last request first.
                    let is_unrecorded = |id: &u64| *id >= FIRST_MARKER_ID && !marker_ids.contains(id);
                    let unrecorded_ids = Vec::from_iter(deleted_ids.into_iter().rev().filter(is_unrecorded));
                    self.apply_writes(name, &mut namespace, &unrecorded_ids, &mut next.table)
                }
            };
            affected_ids.extend(ids);
        }
        namespace.logged_ids.insert(version, affected_ids);
        let get_previous_serial = |id| previous_table.get(id).map(|row| row.serial);
        let new_rows = next.table.iter().filter(|(id, row)| get_previous_serial(*id) != Some(row.serial));
        let mut new_rows = Vec::from_iter(new_rows.map(|(id, row)| (*id, row.serial)));
        // Only the first object of a version can patch rows.
        for (position, (entry, index)) in new_entries.iter().zip(&indexes).enumerate().rev() {
            let upserted_ids = BTreeSet::from_iter(index.list_upserted_ids().map(|id| get_integer_id(&id)));
            let rows = new_rows.extract_if(.., |(id, _)| position == 0 || upserted_ids.contains(id));
            namespace.retention.artifact_rows.insert(entry.id, rows.collect());
        }
        if let Some((job_id, _)) = finished_import {
            let commit_version = get_commit_version(&namespace.head, *job_id);
            let commit_versions =
                namespace.head.jobs.iter().filter_map(|job| get_commit_version(&namespace.head, job.id));
            assert_eq!(
                commit_versions.min(),
                commit_version,
                "{name} published import {job_id} out of order"
            );
            if let Some(rows) = self.find_copied_rows(&namespace.head, *job_id) {
                namespace.imports.entry(*job_id).or_default().extend(Table::clone(&rows));
            }
            let import = namespace.imports.remove(job_id).expect("an import is published once");
            let first_logged_version = head.log.first().map_or(version, |entry| entry.version);
            let commit_version = commit_version.expect("an import is committed before its publication");
            let (table, events) =
                namespace.history.insert_import(import, commit_version, first_logged_version);
            next.table = table.into();
            events.into_iter().for_each(|event| self.count_event(event));
        }
        if let Some(publication) =
            head.publications.back().filter(|publication| publication.version == version)
        {
            let is_measured = publication.probe_count > 0 && publication.recall >= Some(REQUIRED_RECALL);
            let is_empty = publication.row_count == 0 && publication.recall.is_none();
            assert!(is_measured || is_empty, "{name} published {publication:?}");
            self.count_event(format!("{:?} publication", publication.kind).to_lowercase());
        }
        namespace.referenced_ids = self.list_referenced_ids(objects, name, &head);
        namespace.retention.add_pinned_ids(&head, &mut namespace.referenced_ids);
        if let Some(id) = namespace.referenced_ids.intersection(&namespace.collected_ids).next() {
            panic!("version {version} of {name} references the collected artifact {id:032x}");
        }
        tracing::debug!(name, version, row_count = next.table.len(), log = head.log.len(), jobs = ?head.jobs, "head");
        namespace.commit_times.push((Instant::now(), version));
        namespace.versions.insert(
            version,
            Version {
                log_entry_count: head.log.len(),
                log_index_bytes: head.get_log_index_bytes(),
                log_patch_bytes: head.get_log_patch_bytes(),
                lacks_attributes: next.table.is_empty()
                    && head.schema.as_ref().is_some_and(|schema| schema.attributes.is_empty())
                    && (next.lacks_attributes
                        || namespace.head.schema.is_none() && list_committed_imports(&head).next().is_some()),
                awaits_first_import: head.is_provisional
                    && head.log.is_empty()
                    && head.index.is_none()
                    && next.table.is_empty()
                    && list_committed_imports(&head).next().is_some()
                    && (next.awaits_first_import || namespace.head.schema.is_none()),
                is_being_restored: head.restore.is_some(),
                has_open_copy: list_copies(&head).next().is_some(),
                has_committed_import: list_committed_imports(&head).next().is_some(),
                ..next
            },
        );
        let previous_head = std::mem::replace(&mut namespace.head, head);
        if namespace.head.index.is_none() {
            namespace.unconverted_row_count = 0;
        }
        if let Some(index) = namespace.head.index.filter(|index| Some(*index) != previous_head.index) {
            let (manifest, table) =
                (read_manifest(objects, name, index.manifest_id), namespace.get_version(version).table);
            let logged_ids = namespace.list_logged_ids();
            namespace.unconverted_row_count = manifest.count_unconverted_rows();
            for event in check_stored_index(
                objects,
                name,
                &namespace.head,
                &logged_ids,
                &manifest,
                &table,
                &mut namespace.retention.artifact_rows,
            ) {
                self.count_event(event);
            }
        }
        if namespace.head.purge.proof != previous_head.purge.proof {
            namespace.check_erasure(name);
            self.check_erased_bytes(
                objects,
                name,
                &namespace,
                namespace.head.purge.proof.erased_through_version,
            );
            self.count_event("erasure proof");
            if namespace.head.schema.is_none() {
                self.count_event("erasure proof of a deleted namespace");
            }
        } else if previous_head.purge.needs_relisting && !namespace.head.purge.needs_relisting {
            // The second listing began after the version with the proof had been published.
            let proof_version = namespace.find_proof_version();
            self.check_erased_bytes(objects, name, &namespace, proof_version);
            self.count_event("second listing of a purge");
        }
        *self.open_namespace(name) = namespace;
    }

    /// Returns the markers of the writes that `head` commits with an idempotency record, in the order of their execution.
    /// The log object lacks the marker of a write with a delete condition, and has that of equal writes once.
    fn list_recorded_writes(
        &self,
        objects: &Objects,
        name: &str,
        head: &Head,
        receipts: Receipts,
    ) -> Vec<u64> {
        let mut records = receipts.idempotency.records.clone();
        for archive in
            head.idempotency_archives.iter().filter(|archive| get_epoch(archive.id) == head.version)
        {
            let (key, bytes) = read_artifact(objects, name, archive.id);
            records.extend(unseal::<Vec<IdempotencyRecord>>(&key, bytes).expect("a stored archive is valid"));
        }
        let marker_ids = FIRST_MARKER_ID..FIRST_MARKER_ID + self.writes.len() as u64;
        let own_records =
            records.iter().filter(|record| record.version == head.version && !record.was_skipped);
        let fingerprints =
            BTreeMap::from_iter(own_records.map(|record| (record.lookup_hash, record.fingerprint)));
        // An archive is sorted, so only the receipts have the order.
        let find_lookup_hash =
            |id| self.environments.iter().find_map(|environment| environment.find_label(id));
        let lookup_hashes = receipts.list_request_ids(head.version).filter_map(find_lookup_hash);
        lookup_hashes
            .filter_map(|hash| fingerprints.get(&hash).copied())
            .filter(|id| marker_ids.contains(id))
            .collect()
    }

    /// Applies the writes of the next version in the order of `marker_ids`, and returns the ids that they affect.
    fn apply_writes(
        &mut self,
        name: &str,
        namespace: &mut NamespaceModel,
        marker_ids: &[u64],
        table: &mut Arc<Table>,
    ) -> Vec<u64> {
        let version = namespace.head.version + 1;
        let mut affected_ids = Vec::new();
        for marker_id in marker_ids {
            let (write, status) = &mut self.writes[(marker_id - FIRST_MARKER_ID) as usize];
            assert!(
                matches!(status, WriteStatus::Undecided | WriteStatus::Repeatable { .. }),
                "version {version} of {name} committed a decided write"
            );
            let effects = write.apply(Arc::make_mut(table));
            affected_ids.extend(effects.get_targets().into_iter().flatten().chain(&effects.matched_ids));
            namespace.history.append_write(version, write.clone(), effects.clone());
            namespace.committed_writes.push((version, *marker_id, effects.clone()));
            if *status == WriteStatus::Undecided {
                *status = WriteStatus::Committed { version, effects };
            }
        }
        affected_ids
    }

    fn list_referenced_ids(&mut self, objects: &Objects, name: &str, head: &Head) -> BTreeSet<ArtifactId> {
        let mut ids: BTreeSet<_> = head.log.iter().map(|entry| entry.id).collect();
        ids.extend(head.idempotency_archives.iter().map(|archive| archive.id));
        ids.extend(head.import_receipts.archives.iter().map(|archive| archive.id));
        if let Some(index) = head.index {
            let manifest = read_manifest(objects, name, index.manifest_id);
            ids.extend([index.manifest_id, index.validation_set_id]);
            ids.extend(&manifest.base_ids);
            if manifest.base_ids.len() > 1 {
                self.count_event("version with several manifest deltas");
            }
            for run in &manifest.runs {
                ids.extend([run.id].into_iter().chain(run.deletes.get_stored_id()));
                ids.extend(run.overlay.layers.iter().map(|layer| layer.artifact_id));
            }
            ids.extend(manifest.regions.values().filter_map(|region| region.splitter_id));
            if !manifest.regions.is_empty() {
                self.count_event("version with regions");
            }
            if manifest.runs.iter().any(|run| run.deletes.get_stored_id().is_some()) {
                self.count_event("version with a delete bitmap");
            }
        }
        ids
    }
}
