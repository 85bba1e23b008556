//! The head: the single object whose every replacement publishes a version of a namespace.
//!
//! The names of fields and variants are the stored format: see `docs/internals/format.md`.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    ArtifactId, Features, IdempotencyArchive, ImportReceipts, ImportRefusal, LogEntry, LostSnapshot, Pin,
    Purge, RestoreProgress,
};

pub(crate) const HISTORY_LENGTH: usize = 64;
/// As many as a namespace can have open imports.
const REFUSAL_HISTORY_LENGTH: usize = 16;

/// One version of a namespace, with schema type `S` and import state type `I`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Head<S, I> {
    /// Increases by one with each swap, also across deletion and re-creation. 0 means no head object.
    pub version: u64,
    /// What a node must implement to read or to change this version.
    #[serde(default, skip_serializing_if = "Features::is_empty")]
    pub features: Features,
    /// Whether the swap of the copy commits the next version. See `upgrade/commit_order.rs`.
    #[serde(default)]
    pub commits_in_copy: bool,
    /// The promotion of the fleet that has stored this version, or 0 for the first fleet of the bucket.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub promotion_number: u64,
    /// Random. Tells apart the heads that were proposed for one version. 0 is unknown.
    #[serde(default)]
    pub swap_id: u64,
    /// The `swap_id` of the previous version.
    #[serde(default)]
    pub base_swap_id: u64,
    /// Set only in a version that a recovery has published: the version whose content it repeats.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovered_version: Option<u64>,
    /// `None` while the namespace does not exist.
    pub schema: Option<S>,
    /// Whether the namespace exists only for its committed imports. It ends with them, unless one is published.
    #[serde(default)]
    pub is_provisional: bool,
    /// Wall-clock time of the write that created the namespace.
    pub created_at_ms: u64,
    /// Wall-clock time of the last write or import.
    pub updated_at_ms: u64,
    /// The indexed rows, or `None` before the first publication.
    pub index: Option<IndexPointer>,
    /// Writes that `index` does not include, oldest first.
    pub log: Vec<LogEntry>,
    /// Long-running work whose artifacts the garbage collector must retain.
    pub jobs: Vec<Job<I>>,
    /// Job id, part count and whether it may replace rows, for the most recent commits of imports, oldest first.
    #[serde(default)]
    pub import_commits: VecDeque<(u64, u32, bool)>,
    /// Job id and publishing version of the most recent imports, oldest first.
    pub finished_imports: VecDeque<(u64, u64)>,
    /// Job id and reason, for the most recent imports that were refused, oldest first.
    #[serde(default)]
    pub refused_imports: VecDeque<(u64, ImportRefusal)>,
    /// The job ids of the most recent uploads that an equal import has ended, and of that import, oldest first.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    pub superseded_imports: VecDeque<(u64, u64)>,
    /// What the imports have committed. The receipts themselves are artifacts.
    #[serde(default)]
    pub import_receipts: ImportReceipts,
    /// The most recent index publications, oldest first.
    pub publications: VecDeque<Publication>,
    /// Wall-clock time from which an indexer has work to do, or `None` if the namespace is settled.
    pub maintenance_due_ms: Option<u64>,
    /// Set while the only work is that of plain writes, which may wait: the wall-clock time from which there is
    /// other work too, or `u64::MAX`.
    #[serde(default)]
    pub log_only_until_ms: Option<u64>,
    /// Wall-clock time of the first write that no listing of the objects has followed, once its term has ended.
    #[serde(default)]
    pub unlisted_since_ms: Option<u64>,
    /// Wall-clock time at which rows were last discarded. A delayed upload can still store them, so the objects
    /// are listed once more before their erasure deadline. `None` after that listing.
    #[serde(default)]
    pub discarded_at_ms: Option<u64>,
    /// Wall-clock time since which garbage collection has been failing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub collection_failure_ms: Option<u64>,
    /// The idempotency records that have left the head object, oldest first.
    #[serde(default)]
    pub idempotency_archives: Vec<IdempotencyArchive>,
    /// Wall-clock time of the last deletion of the namespace.
    #[serde(default)]
    pub deleted_at_ms: Option<u64>,
    /// The progress of the last purge.
    #[serde(default)]
    pub purge: Purge,
    /// Set while a backup is being restored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restore: Option<RestoreProgress>,
    /// Set by a deletion or a restore. See [`Self::get_origin_time_ms`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin_time_ms: Option<u64>,
    /// The versions that each recovery or restore has skipped. This head lacks their writes, which a backup can have.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped_versions: Vec<Range<u64>>,
    /// The versions whose writes a restore has undone, ascending. Their idempotency records remain.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub discarded_versions: Vec<Range<u64>>,
    /// The snapshots that no client has released, but a recovery.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_snapshots: Vec<LostSnapshot>,
    /// The id of each backup destination and its last generation that has read this history, least recent first. It
    /// outlives deletions.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub backup_marks: Vec<(u64, u64)>,
    /// The [`RestoreProgress::id`] of the restore that has created the namespace.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub finished_restore_id: Option<u64>,
    /// Hashes of the idempotency keys of committed releases without a version, which outlive their records.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unversioned_release_keys: Vec<u64>,
}

/// Names a manifest and the search effort that the recall check chose for it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexPointer {
    /// The manifest artifact.
    pub manifest_id: ArtifactId,
    /// The validation queries and their exact neighbors among the manifest's rows.
    #[serde(rename = "probes_id")]
    pub validation_set_id: ArtifactId,
    /// Search effort level of queries.
    pub effort: u8,
    /// The effort that an out-of-distribution query can gain.
    #[serde(default)]
    pub max_extra_effort: u8,
    /// The alignment below which a query counts as out of distribution.
    #[serde(default)]
    pub alignment_threshold: f32,
    /// Number of live rows when `effort` was last calibrated.
    pub calibrated_row_count: u64,
    /// `None` if it is unknown.
    #[serde(default)]
    pub placement: Option<crate::PlacementSummary>,
}

/// A registration that protects the artifacts whose epoch is `id`. Removing it revokes the job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "crate::upgrade::StoredJob<I>")]
pub struct Job<I> {
    /// The version that registered the job.
    pub id: u64,
    /// Wall-clock time after which the job may be revoked.
    pub expires_at_ms: Option<u64>,
    /// What the job does.
    pub kind: JobKind<I>,
}

/// The kinds of jobs. `upgrade/jobs.rs` decodes them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobKind<I> {
    /// Indexing and compaction. At most one exists, and only it may publish.
    Maintenance {
        /// The node that plans and publishes.
        leader_id: u64,
    },
    /// A bulk import, whose uploaded parts carry the job's epoch.
    Import(I),
    /// An export, a named snapshot or the content of a deleted namespace.
    Pin(Pin),
    /// A bulk load. Any node may upload log objects with the job's epoch, which are committed only while it is open.
    LogUpload {
        /// Wall-clock time of the registration.
        created_at_ms: u64,
    },
}

/// An index change and the recall measured for it before it was published.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    /// The version that published the change. Versions until the next one share its index.
    pub version: u64,
    /// Wall-clock time of the publication.
    pub time_ms: u64,
    /// What changed.
    pub kind: PublicationKind,
    /// Measured recall@10 of stored rows as queries. `None` if the index has no rows.
    pub recall: Option<f32>,
    /// Number of validation queries behind `recall`.
    pub probe_count: u32,
    /// Search effort level.
    pub effort: u8,
    /// Number of runs.
    pub run_count: u32,
    /// Number of live indexed rows.
    pub row_count: u64,
    /// Recall@10 of means of several rows, if this publication measured it.
    #[serde(default)]
    pub mean_query_recall: Option<f32>,
    /// Recall@10 of rows with added noise, if this publication measured it.
    #[serde(default)]
    pub perturbed_query_recall: Option<f32>,
    /// Recall@10 of rows whose nearest rows a filter excludes, if this publication measured it.
    #[serde(default)]
    pub exclusion_query_recall: Option<f32>,
    /// Recall@10 of rows within one key of the partitioned layout, if this publication measured it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partition_query_recall: Option<f32>,
    /// See [`IndexPointer::max_extra_effort`].
    #[serde(default)]
    pub max_extra_effort: u8,
    /// What an operator should look into.
    #[serde(default)]
    pub alarm: Option<RecallAlarm>,
}

/// A finding of the recall check that does not prevent the publication.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecallAlarm {
    /// Queries scan much of the index for the required recall, or read many rows that codes cannot separate.
    NearExhaustiveEffort,
    /// A class of queries unlike the rows is below the required recall with the largest extra effort.
    LowOutOfDistributionRecall,
    /// Queries that exclude their nearest rows are below the required recall.
    LowExclusionRecall,
}

impl RecallAlarm {
    /// Returns an explanation for operators.
    pub fn get_description(self) -> &'static str {
        match self {
            Self::NearExhaustiveEffort => {
                "the required recall takes a near-exhaustive search effort or many reads, so queries are slow"
            }
            Self::LowOutOfDistributionRecall => "queries unlike the stored rows have a recall@10 below 0.95",
            Self::LowExclusionRecall => "queries that exclude their nearest rows have a recall@10 below 0.95",
        }
    }
}

/// The kinds of index changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PublicationKind {
    /// The log became a run.
    Flush,
    /// Runs were merged or divided among regions.
    Compaction,
    /// A bulk import became visible.
    Import,
    /// Segments moved between query nodes, or the resident width of their codes changed.
    Placement,
    /// The index of a snapshot became current again.
    Restore,
    /// Only the ground truth or the search settings changed.
    Validation,
}

impl<S, I> Default for Head<S, I> {
    fn default() -> Self {
        Self {
            version: 0,
            features: Features::default(),
            commits_in_copy: false,
            promotion_number: 0,
            swap_id: 0,
            base_swap_id: 0,
            recovered_version: None,
            schema: None,
            is_provisional: false,
            created_at_ms: 0,
            updated_at_ms: 0,
            index: None,
            log: Vec::new(),
            jobs: Vec::new(),
            import_commits: VecDeque::new(),
            finished_imports: VecDeque::new(),
            refused_imports: VecDeque::new(),
            superseded_imports: VecDeque::new(),
            import_receipts: ImportReceipts::default(),
            publications: VecDeque::new(),
            maintenance_due_ms: None,
            log_only_until_ms: None,
            unlisted_since_ms: None,
            collection_failure_ms: None,
            discarded_at_ms: None,
            idempotency_archives: Vec::new(),
            deleted_at_ms: None,
            purge: Purge::default(),
            restore: None,
            origin_time_ms: None,
            skipped_versions: Vec::new(),
            discarded_versions: Vec::new(),
            lost_snapshots: Vec::new(),
            backup_marks: Vec::new(),
            finished_restore_id: None,
            unversioned_release_keys: Vec::new(),
        }
    }
}

impl<S, I> Head<S, I> {
    /// Sets [`Self::promotion_number`] and its feature.
    pub fn set_promotion_number(&mut self, promotion_number: u64) {
        self.promotion_number = promotion_number;
        if promotion_number > 0 {
            self.features.writer.insert(crate::features::PROMOTIONS_FEATURE.to_owned());
        }
    }

    /// Returns the live job with `job_id`.
    pub fn find_job(&self, job_id: u64) -> Option<&Job<I>> {
        self.jobs.iter().find(|job| job.id == job_id)
    }

    /// Returns the job id and the leader id of the maintenance job.
    pub fn find_maintenance_job(&self) -> Option<(u64, u64)> {
        self.jobs.iter().find_map(|job| match job.kind {
            JobKind::Maintenance { leader_id } => Some((job.id, leader_id)),
            _ => None,
        })
    }

    /// Returns the id of the manifest.
    pub fn get_manifest_id(&self) -> Option<ArtifactId> {
        self.index.map(|index| index.manifest_id)
    }

    /// Returns the log entries that this version has committed: that of the committer, and then the uploaded ones.
    pub fn list_new_log_entries(&self) -> &[LogEntry] {
        &self.log[self.log.partition_point(|entry| entry.version < self.version)..]
    }

    /// Returns the log entry whose object the committer has stored for this version. No other swap can add it.
    pub fn find_own_log_entry(&self) -> Option<&LogEntry> {
        self.list_new_log_entries().first().filter(|entry| crate::get_epoch(entry.id) == self.version)
    }

    /// Returns the id of the object that the committer stores before a swap that extends the log. Its epoch is this version,
    /// so it reveals a rollback of the head. It is empty unless it is that of [`Self::find_own_log_entry`].
    pub fn find_commit_artifact_id(&self) -> Option<ArtifactId> {
        let entry = self.list_new_log_entries().first()?;
        Some(crate::make_artifact_id(self.version, crate::get_nonce(entry.id)))
    }

    /// Returns the bytes of the log that each query node keeps in memory.
    pub fn get_log_index_bytes(&self) -> u64 {
        self.log.iter().map(LogEntry::estimate_index_bytes).sum()
    }

    /// Returns the part of those bytes that patches take.
    pub fn get_log_patch_bytes(&self) -> u64 {
        self.log.iter().map(|entry| entry.patch_bytes).sum()
    }

    /// Returns whether every query has the same answer at this version and at `other`.
    pub fn has_same_content(&self, other: &Self) -> bool
    where
        S: PartialEq,
    {
        self.created_at_ms == other.created_at_ms
            && self.index == other.index
            && self.log.last() == other.log.last()
            && self.schema == other.schema
    }

    /// Retains the parameters with which the import `job_id` is committed.
    pub fn record_import_commit(&mut self, job_id: u64, part_count: u32, may_replace_rows: bool) {
        append_to_history(&mut self.import_commits, (job_id, part_count, may_replace_rows), HISTORY_LENGTH);
    }

    /// Ends the import `job_id` without a publication.
    pub fn record_refused_import(&mut self, job_id: u64, refusal: ImportRefusal) {
        self.jobs.retain(|job| job.id != job_id);
        append_to_history(&mut self.refused_imports, (job_id, refusal), REFUSAL_HISTORY_LENGTH);
    }

    /// Ends the import `job_id`, whose clients then follow the import `successor_id`.
    pub fn record_superseded_import(&mut self, job_id: u64, successor_id: u64) {
        self.jobs.retain(|job| job.id != job_id);
        append_to_history(&mut self.superseded_imports, (job_id, successor_id), REFUSAL_HISTORY_LENGTH);
    }

    /// Returns the id of the last import that has superseded `job_id`, or else `job_id`.
    pub fn resolve_import_id(&self, job_id: u64) -> u64 {
        (self.superseded_imports.iter())
            .fold(job_id, |id, &(ended_id, successor_id)| if id == ended_id { successor_id } else { id })
    }

    /// Returns the version that published the import `job_id`, if the head still records it.
    pub fn find_import_version(&self, job_id: u64) -> Option<u64> {
        self.finished_imports.iter().find(|(id, _)| *id == job_id).map(|(_, version)| *version)
    }

    /// Records `publication`, which completes the import `import_id` if there is one.
    pub fn record_publication(&mut self, publication: Publication, import_id: Option<u64>) {
        append_to_history(&mut self.publications, publication, HISTORY_LENGTH);
        if let Some(import_id) = import_id {
            self.jobs.retain(|job| job.id != import_id);
            append_to_history(&mut self.finished_imports, (import_id, publication.version), HISTORY_LENGTH);
            self.settle_import_receipts();
        }
    }
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

fn append_to_history<T>(history: &mut VecDeque<T>, entry: T, max_length: usize) {
    while history.len() >= max_length {
        history.pop_front();
    }
    history.push_back(entry);
}
