//! The state transitions of a restore from a backup. A repetition of any of them has no further effect.
//! See `journal/backups.md`.

use pagevec_catalog::{
    HISTORY_FEATURE, Job, NamespaceHistory, Pin, RESTORES_FEATURE, RestoreProgress, RestoreStep,
};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::SchemaUpdate;
use serde::{Deserialize, Serialize};

use super::import_jobs::begin_import;
use super::import_receipts::BackupReceipts;
use super::operation::Control;
use super::retention::create_snapshot;
use crate::limits::Limits;
use crate::state::{Head, ImportState, JobKind, find_snapshot};

/// A snapshot as a backup records it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupSnapshot {
    /// The name.
    pub name: String,
    /// The pinned version.
    pub version: u64,
    /// The version that it pinned before its first restore, or else `version`.
    pub original_version: u64,
    /// Wall-clock time of the creation.
    pub created_at_ms: u64,
}

/// One request of a restore. `restore_id` is [`RestoreProgress::id`], and `step_index` is [`RestoreStep::index`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the fields are those of `RestoreProgress`, `Pin` and `Head`")]
pub enum RestoreChange {
    /// Requires a namespace that does not exist. It replaces an unfinished restore of another backup. Unless it
    /// `undoes_deletion`, it fails if the namespace of the backup has been deleted in this bucket.
    Begin { backup_checksum: u64, backup_version: u64, origin_time_ms: u64, undoes_deletion: bool },
    /// Discards the rows of the previous step, and opens an import.
    BeginStep { restore_id: u64, step_index: u32, declaration: SchemaUpdate, receipts: BackupReceipts },
    /// Adds to the receipts of a step those that one request cannot hold.
    AddReceipts { restore_id: u64, step_index: u32, receipts: BackupReceipts },
    /// Pins the published rows of a step.
    AddSnapshot { restore_id: u64, step_index: u32, snapshot: BackupSnapshot, erased_version: Option<u64> },
    /// Opens the namespace to clients, with the published rows of a step.
    Finish { restore_id: u64, step_index: u32, created_at_ms: u64, history: NamespaceHistory },
}

impl From<RestoreChange> for Control {
    fn from(change: RestoreChange) -> Self {
        Self::Restore(change)
    }
}

impl RestoreChange {
    /// Applies the change to `head`, whose version is already that of the swap.
    pub(super) fn apply(&self, name: &str, head: &mut Head, now_ms: u64, limits: &Limits) -> Result<()> {
        match *self {
            Self::Begin { backup_checksum, backup_version, origin_time_ms, undoes_deletion } => {
                match head.restore {
                    // Only a new restore imports the snapshot of an earlier step again.
                    Some(progress)
                        if progress.backup_checksum == backup_checksum && head.lost_snapshots.is_empty() =>
                    {
                        return Ok(());
                    }
                    Some(_) => discard_restore(head, now_ms),
                    None => check_destination(name, head, origin_time_ms, undoes_deletion)?,
                }
                head.features.reader.insert(RESTORES_FEATURE.to_owned());
                head.features.writer.insert(HISTORY_FEATURE.to_owned());
                // The rows that were deleted later return. The recovery that follows withdraws the proof.
                head.purge.requested_version = head.purge.requested_version.min(backup_version);
                head.restore =
                    Some(RestoreProgress { id: head.version, backup_checksum, backup_version, step: None });
            }
            Self::BeginStep { restore_id, step_index, ref declaration, .. } => {
                let progress = find_restore(name, head, restore_id)?;
                if has_begun_step(head, step_index) {
                    return Ok(());
                }
                if !progress.has_skipped_versions(head.version) {
                    return Err(create_conflict(name, "has not passed the versions of the backup yet"));
                }
                // The import of the current step may have been cancelled.
                if progress.step.is_none_or(|step| step.index != step_index) && step_index > 0 {
                    check_published_step(name, head, restore_id, step_index - 1)?;
                } else if progress.step.is_some_and(|step| step.index > step_index) {
                    return Err(create_conflict(name, &format!("has passed step {step_index}")));
                }
                discard_rows(head, now_ms);
                let import = ImportState { declaration: declaration.clone(), ..ImportState::default() };
                begin_import(head, import, now_ms, limits)?;
                let step = Some(RestoreStep { index: step_index, import_id: head.version });
                head.restore = Some(RestoreProgress { step, ..progress });
            }
            Self::AddReceipts { restore_id, step_index, .. } => {
                find_restore(name, head, restore_id)?;
                if !has_begun_step(head, step_index) {
                    return Err(create_conflict(name, &format!("is not at step {step_index}")));
                }
            }
            Self::AddSnapshot { restore_id, step_index, ref snapshot, erased_version } => {
                check_published_step(name, head, restore_id, step_index)?;
                if find_snapshot(name, head, &snapshot.name).is_err() {
                    let pin = Pin {
                        original_version: Some(snapshot.original_version),
                        erased_version,
                        ..Pin::new(head.version - 1, Some(snapshot.name.clone()), snapshot.created_at_ms)
                    };
                    create_snapshot(name, head, pin)?;
                }
            }
            Self::Finish { restore_id, .. } if head.finished_restore_id == Some(restore_id) => {}
            Self::Finish { restore_id, step_index, created_at_ms, ref history } => {
                check_published_step(name, head, restore_id, step_index)?;
                if let Some(lost) = head.lost_snapshots.first() {
                    return Err(create_conflict(
                        name,
                        &format!("has lost the snapshot {:?} to a recovery", lost.name),
                    ));
                }
                let backup_version = find_restore(name, head, restore_id)?.backup_version;
                // Only the marks prove that the versions of the backup are those of this head, and so have its writes.
                let own_history = head.get_history();
                let is_ancestor = !history.backup_marks.is_empty()
                    && history.backup_marks.iter().all(|&mark| own_history.has_mark(mark))
                    && !head.skipped_versions.iter().any(|versions| versions.contains(&backup_version));
                // A later restore has replaced the ranges that the version of the backup had.
                let has_same_ranges =
                    head.discarded_versions.iter().all(|versions| versions.end <= backup_version);
                head.restore_history(history, backup_version);
                head.discard_versions_after(if is_ancestor && has_same_ranges { backup_version } else { 0 });
                head.restore = None;
                head.finished_restore_id = Some(restore_id);
                head.created_at_ms = created_at_ms;
            }
        }
        Ok(())
    }

    /// Returns the receipts that the successor of `base` must have, if the change replaces them.
    pub(super) fn find_new_receipts(&self, base: &Head) -> Option<&BackupReceipts> {
        let Self::BeginStep { step_index, receipts, .. } = self else { return None };
        (!has_begun_step(base, *step_index)).then_some(receipts)
    }
}

fn create_conflict(name: &str, problem: &str) -> Error {
    Error::new(ErrorCode::Conflict, format!("the restore of namespace {name:?} {problem}"))
}

fn check_destination(name: &str, head: &Head, origin_time_ms: u64, undoes_deletion: bool) -> Result<()> {
    let problem = if head.schema.is_some() {
        "would overwrite an existing namespace"
    } else if head.jobs.iter().any(|job| matches!(job.kind, JobKind::Import(_))) {
        "cannot begin while an import of that name is open"
    } else if head.origin_time_ms == Some(origin_time_ms) && !undoes_deletion {
        "would undo its deletion; see --undo-deletion"
    } else {
        return Ok(());
    };
    Err(create_conflict(name, problem))
}

fn find_restore(name: &str, head: &Head, restore_id: u64) -> Result<RestoreProgress> {
    let progress = head.restore.filter(|progress| progress.id == restore_id);
    progress.ok_or_else(|| create_conflict(name, &format!("with id {restore_id} has ended or was replaced")))
}

/// Returns whether `step_index` is the current step, and its import is open or published.
fn has_begun_step(head: &Head, step_index: u32) -> bool {
    head.restore.and_then(|progress| progress.step).is_some_and(|RestoreStep { index, import_id }| {
        index == step_index
            && (head.find_job(import_id).is_some() || head.find_import_version(import_id).is_some())
    })
}

fn check_published_step(name: &str, head: &Head, restore_id: u64, step_index: u32) -> Result<()> {
    match find_restore(name, head, restore_id)?.step {
        Some(step) if step.index == step_index && head.find_import_version(step.import_id).is_some() => {
            Ok(())
        }
        _ => Err(create_conflict(name, &format!("does not have the rows of step {step_index}"))),
    }
}

fn discard_rows(head: &mut Head, now_ms: u64) {
    // The leader's plans derive from the discarded index.
    head.jobs.retain(|job| job.get_pin().is_some());
    head.schema = None;
    head.is_provisional = false;
    head.index = None;
    head.log.clear();
    head.publications.clear();
    head.import_receipts = Default::default();
    head.discarded_at_ms = Some(now_ms);
}

/// Removes all that an unfinished restore has added. The backup still has its snapshots.
pub(super) fn discard_restore(head: &mut Head, now_ms: u64) {
    discard_rows(head, now_ms);
    head.jobs.retain(|Job { expires_at_ms, .. }| expires_at_ms.is_some());
    head.lost_snapshots.clear();
    head.restore = None;
}
