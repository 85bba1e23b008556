//! The operations that change a head, and the state transitions of those that write no rows.

use std::collections::BTreeSet;

use pagevec_catalog::{
    ArtifactId, BackupMark, ErasureProof, ImportRefusal, IndexPointer, Job, OVERLAYS_FEATURE,
    PARTITION_KEY_FEATURE, Pin, Publication, RECORD_MIRROR_FEATURE, TEXT_INDEXES_FEATURE,
};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{Schema, WriteRequest};
use serde::{Deserialize, Serialize};

use super::copy_jobs::CopyChange;
use super::idempotency::Repetition;
use super::import_jobs::{
    ImportRequest, admit_import_schemas, commit_client_import, discard_checkpoints, discard_import,
    find_uploading_import,
};
use super::import_receipts::ImportContent;
use super::log_uploader::UploadedWrite;
use super::restore::RestoreChange;
use super::retention::RetentionChange;
use crate::limits::Limits;
use crate::state::{
    ConflictPolicy, Head, ImportState, JobKind, check_finished_restore, check_readable_namespace,
    create_missing_job_error, create_missing_namespace_error, find_import, find_snapshot,
    list_committed_imports,
};

/// These bound the size of the head.
const MAX_JOB_COUNT: usize = 16;
/// An import holds two schemas. A single import can exceed this limit, because those of a schema bound it.
const MAX_JOB_BYTES: usize = 64 << 10;

#[derive(Clone, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "an operation is always in an `Arc`")]
pub enum Operation {
    Write(WriteRequest),
    /// Follows the other writes of its swap, whose evaluation does not know its rows.
    Upload(UploadedWrite),
    /// Has a swap to itself, so that the id of its job is also no log object's epoch.
    Control(Control),
    /// Stores only the idempotency record of an ambiguous attempt or of a refused release.
    /// With `max_executed_version`, it does so only if no
    /// equal request has been executed after that version. That of an unmarked attempt fails with `Conflict` if the
    /// attempt is no longer ambiguous.
    RecordAttempt {
        max_executed_version: Option<u64>,
    },
    /// Only looks up the identity, and commits nothing. Without a repetition, the result has the version 0.
    FindRepetition,
}

impl Operation {
    /// Returns whether the operation must not be committed after the lookup of its identity has found `repetition`.
    pub(super) fn is_prevented_by(&self, repetition: &Repetition) -> bool {
        match (self, repetition) {
            (Self::RecordAttempt { max_executed_version }, Repetition::Ambiguous(requests)) => {
                max_executed_version.is_some_and(|version| requests.version > version)
            }
            _ => true,
        }
    }

    pub(super) fn get_write(&self) -> Option<&WriteRequest> {
        if let Self::Write(write) = self { Some(write) } else { None }
    }

    pub(super) fn get_resumed_import_id(&self) -> Option<u64> {
        let Self::Control(Control::ResumeImport { job_id }) = self else { return None };
        Some(*job_id)
    }

    pub(super) fn omits_matched_ids(&self) -> bool {
        matches!(self, Self::Write(write) if write.omits_matched_ids)
    }
}

/// A change of the head that upserts no rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Control {
    Retention(RetentionChange),
    BeginImport(ImportRequest),
    /// Records which import a keyed request has resumed. The `applied_counts` of its receipt and its record are the bits of `job_id`.
    ResumeImport {
        job_id: u64,
    },
    Copy(CopyChange),
    Restore(RestoreChange),
    /// See [`Head::backup_marks`].
    RecordBackup(BackupMark),
    ExtendImportSchema {
        job_id: u64,
        schema: Schema,
        /// Is intersected with [`ImportState::common_attribute_hashes`].
        common_attribute_hashes: Option<BTreeSet<u64>>,
    },
    CommitImport {
        job_id: u64,
        part_count: u32,
        conflict_policy: ConflictPolicy,
        content: ImportContent,
        /// Confirms a repetition, if it is the version of the latest receipt that `content` matches.
        reimport_after: Option<u64>,
        /// The attributes of the import that must not resemble another one of the namespace.
        distinct_names: BTreeSet<String>,
    },
    /// Gives an import that replaces no row [`ConflictPolicy::Fail`], so that writes can rely on the visible rows.
    MarkImportAdditive {
        job_id: u64,
    },
    /// Discards the checkpoints of an import, of which one names a lost object.
    RestartImport {
        job_id: u64,
    },
    /// Ends an import without a publication.
    RefuseImport {
        job_id: u64,
        refusal: ImportRefusal,
    },
    /// Revokes an import, unless it is committed.
    AbortImport {
        job_id: u64,
    },
    /// Like `EndJob`, but only for an import.
    CancelImport {
        job_id: u64,
    },
    /// Pins the version of a snapshot, or else the current one.
    BeginExport {
        snapshot_name: Option<String>,
        copy_destination: Option<String>,
        /// See [`Pin::output_key`].
        output_key: Option<u128>,
        /// Whether the open exports with that key remain.
        shares_output: bool,
    },
    /// Revokes an import or an export.
    EndJob {
        job_id: u64,
    },
    /// Like `EndJob`, but also for log uploads and the snapshot of a deletion, which no client may end by their ids.
    ExpireJob {
        job_id: u64,
    },
    /// Registers the maintenance job, and revokes any earlier one.
    BeginMaintenance {
        leader_id: u64,
        has_mirror: bool,
    },
    Publish(Box<IndexChange>),
    /// Records the result of a purge, for the maintenance job `job_id`.
    RecordErasure {
        job_id: u64,
        proof: ErasureProof,
        is_bucket_versioned: bool,
    },
    /// Sets [`Head::collection_failure_ms`] for the maintenance job `job_id`.
    RecordCollectionFailure {
        job_id: u64,
        time_ms: Option<u64>,
    },
    /// Changes only the version, which makes the log object of every other proposal for it garbage.
    Advance,
    /// Ends the maintenance job, provided that nothing has happened since `expected_version`. `due_ms` is the time
    /// of the next work other than indexing the log.
    Settle {
        expected_version: u64,
        due_ms: Option<u64>,
        discarded_at_ms: Option<u64>,
        unlisted_since_ms: Option<u64>,
        needs_relisting: bool,
    },
}

/// A new index that has passed the recall check.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexChange {
    pub job_id: u64,
    /// The manifest from which the new one was derived.
    pub base_manifest_id: Option<ArtifactId>,
    /// The version whose log the leader knew when it derived the new manifest.
    pub base_version: u64,
    pub index: IndexPointer,
    /// The runs of the new manifest from this index on are new.
    pub first_added_run_index: usize,
    /// The new index includes the log entries up to this version.
    pub flushed_version: u64,
    /// The import that this change completes.
    pub import_id: Option<u64>,
    /// Job id and conflict count of the later imports that end, because they may not replace the rows of that one.
    pub refused_imports: Vec<(u64, u64)>,
    /// Whether the change drops or marks a row that was deleted or overwritten.
    pub discards_rows: bool,
    /// Whether the change gives a run an overlay.
    pub adds_overlays: bool,
    /// The committer fills in the version and the time.
    pub publication: Publication,
}

/// Gives `head` the `schema` of a write or an import, which creates the namespace if needed.
pub fn adopt_schema(head: &mut Head, schema: Schema, now_ms: u64) {
    if schema.get_partition_key() != head.schema.as_ref().and_then(Schema::get_partition_key) {
        head.features.reader.insert(PARTITION_KEY_FEATURE.to_owned());
        // The runs must be converted, however small the log is.
        head.log_only_until_ms = None;
    }
    if head
        .schema
        .as_ref()
        .is_some_and(|current| current.list_backfilled_indexes() != schema.list_backfilled_indexes())
    {
        // The runs and the log must be rewritten, however small the log is.
        head.log_only_until_ms = None;
    }
    if !schema.list_text_indexes().is_empty() {
        head.features.reader.insert(TEXT_INDEXES_FEATURE.into());
    }
    if head.schema.replace(schema).is_none() {
        head.created_at_ms = now_ms;
    }
    advance_update_time(head, now_ms);
}

/// Records a change of the content. A copy identifies its source by this time, so it rises even if the clock does not.
pub(super) fn advance_update_time(head: &mut Head, now_ms: u64) {
    head.updated_at_ms = now_ms.max(head.updated_at_ms + 1);
}

impl From<RetentionChange> for Control {
    fn from(change: RetentionChange) -> Self {
        Self::Retention(change)
    }
}

impl Control {
    /// Applies the operation to `head`, whose version is already that of the swap.
    pub fn apply(&self, name: &str, head: &mut Head, now_ms: u64, limits: &Limits) -> Result<()> {
        let version = head.version;
        head.log_only_until_ms = None;
        if matches!(self, Self::BeginImport(_) | Self::Copy(_)) {
            check_finished_restore(name, head)?;
        }
        match self {
            Self::Restore(change) => change.apply(name, head, now_ms, limits)?,
            Self::RecordBackup(mark) => {
                check_readable_namespace(name, head)?;
                head.schema.as_ref().ok_or_else(|| create_missing_namespace_error(name))?;
                head.record_backup_mark(*mark);
            }
            Self::Retention(change) => change.apply(name, head, now_ms, limits)?,
            Self::BeginImport(request) => request.apply(head, now_ms, limits)?,
            Self::Copy(change) => change.apply(head, now_ms, limits)?,
            Self::ExtendImportSchema { job_id, schema, common_attribute_hashes } => {
                let import = find_uploading_import(head, *job_id)?;
                import.schema = Some(merge_schemas(import.schema.as_ref(), schema)?);
                if let Some(hashes) = common_attribute_hashes {
                    import
                        .common_attribute_hashes
                        .get_or_insert(hashes.clone())
                        .retain(|hash| hashes.contains(hash));
                }
                admit_import_schemas(head, *job_id, now_ms)?;
            }
            Self::CommitImport { job_id, part_count, conflict_policy, distinct_names, .. } => {
                commit_client_import(head, *job_id, *part_count, *conflict_policy, distinct_names, now_ms)?;
            }
            Self::MarkImportAdditive { job_id } | Self::RestartImport { job_id } => {
                let kind = head.jobs.iter_mut().find(|job| job.id == *job_id).map(|job| &mut job.kind);
                let Some(JobKind::Import(ImportState { commit: Some(commit), .. })) = kind else {
                    return Err(create_missing_job_error(*job_id));
                };
                if matches!(self, Self::RestartImport { .. }) {
                    discard_checkpoints(commit, head.version);
                } else {
                    (commit.conflict_policy, commit.is_additive) = (ConflictPolicy::Fail, true);
                }
            }
            Self::RefuseImport { job_id, refusal } => {
                find_import(head, *job_id)?;
                head.record_refused_import(*job_id, *refusal);
                discard_import(head, now_ms);
            }
            Self::AbortImport { job_id } => {
                find_uploading_import(head, *job_id)?;
                Self::EndJob { job_id: *job_id }.apply(name, head, now_ms, limits)?;
            }
            Self::CancelImport { job_id } => {
                find_import(head, *job_id)?;
                Self::EndJob { job_id: *job_id }.apply(name, head, now_ms, limits)?;
            }
            Self::BeginExport { snapshot_name, copy_destination, output_key, shares_output } => {
                let pin = match snapshot_name {
                    Some(snapshot_name) => Pin {
                        name: None,
                        has_patch_parts: true,
                        ..find_snapshot(name, head, snapshot_name)?.1.clone()
                    },
                    None if head.schema.is_some() => {
                        check_readable_namespace(name, head)?;
                        Pin::new(version - 1, None, now_ms)
                    }
                    None => return Err(create_missing_namespace_error(name)),
                };
                let pin = Pin { copy_destination: copy_destination.clone(), output_key: *output_key, ..pin };
                if output_key.is_some() && !shares_output {
                    head.jobs.retain(|job| job.get_pin().is_none_or(|pin| pin.output_key != *output_key));
                }
                add_client_job(head, JobKind::Pin(pin), now_ms, limits)?;
            }
            Self::EndJob { job_id } | Self::ExpireJob { job_id } => {
                let is_expiry = matches!(self, Self::ExpireJob { .. });
                let is_target = |job: &Job<_>| {
                    job.id == *job_id
                        && if is_expiry { job.expires_at_ms.is_some() } else { is_import_or_export(job) }
                };
                let position =
                    head.jobs.iter().position(is_target).ok_or_else(|| create_missing_job_error(*job_id))?;
                if matches!(head.jobs.remove(position).kind, JobKind::Import(_)) {
                    discard_import(head, now_ms);
                }
            }
            Self::BeginMaintenance { leader_id, has_mirror } => {
                head.features.reader.extend(has_mirror.then(|| RECORD_MIRROR_FEATURE.to_owned()));
                head.jobs.retain(|job| !is_maintenance(job));
                let kind = JobKind::Maintenance { leader_id: *leader_id };
                head.jobs.push(Job { id: version, expires_at_ms: None, kind });
            }
            Self::Publish(change) => change.apply(head, now_ms)?,
            Self::RecordErasure { job_id, proof, is_bucket_versioned } => {
                head.find_job(*job_id).ok_or_else(|| create_missing_job_error(*job_id))?;
                // The second listing must find the uploads that have followed the request.
                head.close_upload_jobs();
                head.purge.record_proof(proof.clone(), *is_bucket_versioned, now_ms);
            }
            Self::RecordCollectionFailure { job_id, time_ms } => {
                head.find_job(*job_id).ok_or_else(|| create_missing_job_error(*job_id))?;
                head.collection_failure_ms = *time_ms;
            }
            Self::Advance | Self::ResumeImport { .. } => {}
            Self::Settle {
                expected_version,
                due_ms,
                discarded_at_ms,
                unlisted_since_ms,
                needs_relisting,
            } => {
                if version != expected_version + 1 {
                    let message = format!("the namespace has changed since version {expected_version}");
                    return Err(Error::new(ErrorCode::VersionRetired, message));
                }
                head.jobs.retain(|job| !is_maintenance(job));
                (head.maintenance_due_ms, head.discarded_at_ms) = (*due_ms, *discarded_at_ms);
                (head.unlisted_since_ms, head.collection_failure_ms) = (*unlisted_since_ms, None);
                head.purge.needs_relisting = *needs_relisting;
                if !head.log.is_empty() {
                    head.log_only_until_ms = head.maintenance_due_ms.replace(0).or(Some(u64::MAX));
                }
            }
        }
        Ok(())
    }
}

impl IndexChange {
    fn apply(&self, head: &mut Head, now_ms: u64) -> Result<()> {
        // The objects of a revoked job may have been collected.
        for job_id in [Some(self.job_id), self.import_id].into_iter().flatten() {
            head.find_job(job_id).ok_or_else(|| create_missing_job_error(job_id))?;
        }
        if head.get_manifest_id() != self.base_manifest_id {
            let message = format!(
                "the change is based on manifest {:x?}, but {:x?} was published first",
                self.base_manifest_id,
                head.get_manifest_id()
            );
            return Err(Error::new(ErrorCode::VersionRetired, message));
        }
        // The leader has compared the ids only with the imports of its base, and a write can hide a conflict.
        if self.import_id.is_some()
            && let Some((job_id, _)) = list_committed_imports(head).find(|(_, commit)| {
                commit.version > self.base_version
                    && commit.conflict_policy == ConflictPolicy::Fail
                    && head.log.last().is_some_and(|entry| commit.is_before(entry, head))
            })
        {
            let message =
                format!("import {job_id} was committed after the base version {}", self.base_version);
            return Err(Error::new(ErrorCode::VersionRetired, message));
        }
        if let Some(import_id) = self.import_id
            && let Some(schema) = &find_import(head, import_id)?.schema
        {
            adopt_schema(head, merge_schemas(head.schema.as_ref(), schema)?, now_ms);
            head.is_provisional = false;
        }
        if self.discards_rows {
            head.discarded_at_ms = Some(now_ms);
        }
        if self.adds_overlays {
            head.features.reader.insert(OVERLAYS_FEATURE.to_owned());
        }
        head.index = Some(self.index);
        head.log.retain(|entry| entry.version > self.flushed_version);
        for job in &mut head.jobs {
            if let JobKind::Import(ImportState { commit: Some(commit), .. }) = &mut job.kind
                && commit.version < self.flushed_version
            {
                commit.write_set_version = Some(self.flushed_version);
            }
        }
        let publication = Publication { version: head.version, time_ms: now_ms, ..self.publication };
        head.record_publication(publication, self.import_id);
        for &(job_id, conflict_count) in &self.refused_imports {
            if head.find_job(job_id).is_some() {
                head.record_refused_import(job_id, ImportRefusal::Conflicts(conflict_count));
                discard_import(head, now_ms);
            }
        }
        Ok(())
    }
}

pub(super) fn is_maintenance(job: &Job<ImportState>) -> bool {
    matches!(job.kind, JobKind::Maintenance { .. })
}

fn is_import_or_export(job: &Job<ImportState>) -> bool {
    !is_maintenance(job) && !job.is_log_upload() && job.get_pin().is_none_or(|pin| pin.name.is_none())
}

pub(super) fn add_client_job(head: &mut Head, kind: JobKind, now_ms: u64, limits: &Limits) -> Result<()> {
    let job_ids: Vec<_> = head.jobs.iter().filter(|job| is_import_or_export(job)).map(|job| job.id).collect();
    if job_ids.len() >= MAX_JOB_COUNT {
        let message = format!("the namespace has reached its limit of open imports and exports: {job_ids:?}");
        return Err(Error::new(ErrorCode::Overloaded, message));
    }
    let expires_at_ms = Some(now_ms + limits.job_lifetime.as_millis() as u64);
    head.jobs.push(Job { id: head.version, expires_at_ms, kind });
    Ok(())
}

pub(super) fn check_job_bytes(head: &Head) -> Result<()> {
    let byte_count =
        pagevec_storage::seal("", &Vec::from_iter(head.jobs.iter().filter(|job| is_import_or_export(job))))
            .len();
    let import_count = head.jobs.iter().filter(|job| matches!(job.kind, JobKind::Import(_))).count();
    if byte_count > MAX_JOB_BYTES && import_count > 1 {
        let message = format!(
            "the schemas of the open imports would take {byte_count} bytes, and the limit is {MAX_JOB_BYTES}"
        );
        return Err(Error::new(ErrorCode::Overloaded, message));
    }
    Ok(())
}

fn merge_schemas(current: Option<&Schema>, addition: &Schema) -> Result<Schema> {
    Ok(current.map_or_else(|| Ok(addition.clone()), |current| current.merge(addition))?)
}

#[cfg(test)]
mod tests {
    use pagevec_catalog::{
        AppliedCounts, IdempotencyArchive, LogEntry, PublicationKind, Receipt, ReceiptArchive, Receipts,
        WriteIdentity,
    };
    use pagevec_index::limits::{MAX_ATTRIBUTE_COUNT, MAX_ATTRIBUTE_NAME_BYTES};
    use pagevec_index::{IdType, Metric, ScalarType, SchemaUpdate};

    use super::*;
    use crate::write::import_receipts::MAX_SETTLED_ARCHIVE_COUNT;
    use crate::write::retention::{
        MAX_DELETION_SNAPSHOT_COUNT, MAX_RELEASE_KEY_COUNT, MAX_SNAPSHOT_COUNT, MAX_SNAPSHOT_NAME_LENGTH,
    };

    #[test]
    fn the_largest_head_is_within_256_kib() {
        let (limits, version, time_ms) = (Limits::default(), 1 << 40, 1 << 42);
        let attributes = (0..MAX_ATTRIBUTE_COUNT)
            .map(|index| (format!("{index:a<MAX_ATTRIBUTE_NAME_BYTES$}"), ScalarType::Int.into()));
        let schema = Schema {
            dimension: 768,
            metric: Metric::Cosine,
            id_type: IdType::Text,
            attributes: attributes.collect(),
        };
        let declaration = SchemaUpdate { attributes: schema.attributes.clone(), ..SchemaUpdate::default() };
        let id = pagevec_catalog::make_artifact_id(version, u64::MAX);
        let entry = LogEntry {
            id,
            version,
            index_length: 1 << 27,
            length: 1 << 28,
            row_count: 1 << 20,
            delete_count: 1 << 20,
            row_bytes: 1 << 28,
            patch_bytes: 1 << 26,
            time_ms,
        };
        let mut head = Head {
            version,
            schema: Some(schema),
            log: vec![entry; limits.max_log_entry_count],
            ..Head::default()
        };
        let counts = AppliedCounts {
            upserted_count: 1 << 19,
            patched_count: 1 << 15,
            deleted_count: 1 << 19,
            has_remaining_rows: true,
        };
        let receipt =
            Receipt { request_id: u64::MAX, version, matched_count: 1 << 19, applied_counts: Some(counts) };
        let mut receipts = Receipts::default();
        for _ in 0..limits.retained_receipt_count {
            let (kind, recall, effort) = (PublicationKind::Import, Some(1.0), u8::MAX);
            let publication = Publication {
                version,
                time_ms,
                kind,
                recall,
                probe_count: 256,
                mean_query_recall: Some(0.97),
                perturbed_query_recall: Some(0.97),
                exclusion_query_recall: Some(0.97),
                partition_query_recall: None,
                max_extra_effort: 2,
                alarm: None,
                effort,
                run_count: 1 << 15,
                row_count: 1 << 34,
            };
            head.record_publication(publication, Some(version));
            head.record_refused_import(version, ImportRefusal::AmbiguousWrites);
            head.record_superseded_import(version, version);
            head.record_import_commit(version, 1 << 20, true);
            receipts.record(receipt, usize::MAX);
        }
        let archive = ReceiptArchive { id, pending_job_id: Some(version), ..Default::default() };
        head.import_receipts.archives = vec![archive; MAX_SETTLED_ARCHIVE_COUNT + MAX_JOB_COUNT];

        let begin_import = Control::BeginImport(ImportRequest { declaration, ..ImportRequest::default() });
        let add_import = |head: &mut Head| {
            head.version += 1;
            begin_import.apply("name", head, time_ms, &limits)?;
            let hashes = (0..MAX_ATTRIBUTE_COUNT as u64).map(|index| !index).collect();
            let (job_id, schema) = (head.version, head.schema.clone().unwrap());
            Control::ExtendImportSchema { job_id, schema, common_attribute_hashes: Some(hashes) }
                .apply("name", head, time_ms, &limits)
        };
        add_import(&mut head).unwrap();
        let error = add_import(&mut head.clone()).unwrap_err();
        assert_eq!(error.code, ErrorCode::Overloaded);
        let kind = JobKind::Pin(Pin::new(version, Some("a".repeat(MAX_SNAPSHOT_NAME_LENGTH)), time_ms));
        head.jobs = vec![
            Job { id: version, expires_at_ms: None, kind };
            MAX_SNAPSHOT_COUNT + MAX_DELETION_SNAPSHOT_COUNT
        ];
        head.backup_marks = vec![(u64::MAX, 1 << 20); pagevec_catalog::MAX_BACKUP_MARK_COUNT];
        head.purge.proof.blocking_job_ids = vec![version; head.jobs.len() + MAX_JOB_COUNT];
        let identity = WriteIdentity {
            key_hash: Some(u64::MAX),
            fingerprint: u64::MAX,
            is_retry: true,
            ..WriteIdentity::default()
        };
        // One swap can add as many records again before they are archived.
        receipts.idempotency.records =
            vec![identity.create_record(receipt, time_ms); 2 * limits.idempotency.max_inline_record_count];
        head.idempotency_archives =
            vec![
                IdempotencyArchive {
                    id,
                    time_ms,
                    retry_version: 0,
                    has_keys: Some(true),
                    age_seconds: 3600,
                    retry_filter: None
                };
                limits.idempotency.max_archive_count + limits.idempotency.max_keyed_archive_count + 2
            ];
        for archive in &mut head.idempotency_archives[2..] {
            archive.retry_filter = Some([u64::MAX; 4]);
            (archive.retry_version, archive.has_keys) = (version, Some(false));
        }
        head.unversioned_release_keys = vec![u64::MAX; MAX_RELEASE_KEY_COUNT];
        let byte_count = pagevec_storage::seal("", &(head, receipts)).len();
        assert!(byte_count + MAX_JOB_BYTES <= 256 << 10, "the head has {byte_count} bytes without jobs");
    }
}
