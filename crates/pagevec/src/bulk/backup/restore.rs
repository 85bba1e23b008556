//! `pagevec restore`: one import for each distinct version of a namespace, while clients cannot read it.

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use futures::StreamExt;
use pagevec_node::{BackupSnapshot, BackupStatus, RestoreChange, RestoreProgress};
use pagevec_storage::seal;
use xxhash_rust::xxh3::xxh3_64;

use super::catalog::Catalog;
use super::index::{
    BackupIndex, FailureRecord, HistoryRelation, NamespaceRecord, VersionRecord, warn_of_unpublished_imports,
};
use super::{PARALLEL_NAMESPACE_COUNT, SharedArguments, format_time, report_failures};
use crate::bulk::bucket::split_bucket_url;
use crate::bulk::export::OutputDirectory;
use crate::bulk::import::{ImportJob, Part};
use crate::bulk::node_pool::has_status;
use crate::bulk::node_pool::{NodePool, format_namespace_path};
use crate::bulk::protocol::{ImportState, MAX_PART_BYTES};
use crate::output::{eprint_line, print_line};

#[derive(Debug, clap::Args)]
pub struct RestoreArguments {
    /// The directory of a backup, which may be s3://BUCKET/PREFIX
    source: String,
    /// Restore only this namespace. Repeat the flag for several
    #[arg(long = "namespace", value_name = "NAME")]
    namespaces: Vec<String>,
    /// Restore those namespaces even if they have been deleted in this cluster since the backup
    #[arg(long, requires = "namespaces")]
    undo_deletion: bool,
    #[command(flatten)]
    shared: SharedArguments,
}

/// Restores the namespaces of a backup that the cluster lacks.
pub async fn run_restore(arguments: RestoreArguments) -> anyhow::Result<()> {
    let RestoreArguments { source, namespaces, undo_deletion, shared } = arguments;
    let start_time = Instant::now();
    ensure!(
        split_bucket_url(&source).is_some() || Path::new(&source).is_dir(),
        "{source} is not a directory"
    );
    let describe_failure = || format!("cannot read the backup in {source}");
    let directory = &OutputDirectory::open(&source, &shared.connection).with_context(describe_failure)?;
    let catalog = Catalog::read_catalog(directory).await.with_context(describe_failure)?;
    let backup = catalog.and_then(|(catalog, _)| Some((catalog.last_backup?, catalog)));
    let (backup, catalog) = backup.with_context(|| format!("{source} has no complete backup"))?;
    let BackupIndex { namespaces: mut index, failures: mut backup_failures, unpublished_imports } =
        catalog.read_index(directory).await.with_context(describe_failure)?;
    let is_selected = |name: &String| namespaces.is_empty() || namespaces.contains(name);
    for (name, import_ids) in unpublished_imports.iter().filter(|(name, _)| is_selected(name)) {
        warn_of_unpublished_imports(
            name,
            import_ids,
            "if this command restores the namespace, repeat them, and then the writes and deletes that followed",
        );
    }
    for name in &namespaces {
        let is_known = index.contains_key(name) || backup_failures.contains_key(name);
        ensure!(is_known, "the backup in {source} has no namespace {name:?}");
    }
    index.retain(|name, _| is_selected(name));
    backup_failures.retain(|name, _| is_selected(name));
    let pool = &NodePool::connect_to_active_fleet(&shared.pool).await?;
    let describe_time = |export_time_ms: Option<u64>| match export_time_ms {
        Some(time_ms) => format_time(time_ms),
        None => format!("an unknown time before {}", format_time(backup.time_ms)),
    };
    if let Some(oldest_time_ms) = index.values().map(|record| record.export_time_ms).min() {
        print_line!("restoring the backup, whose oldest namespace is of {}", describe_time(oldest_time_ms));
    }
    let mut failures = Vec::new();
    for (name, FailureRecord { time_ms, message, .. }) in backup_failures {
        let description = format!("its last backup has failed at {}: {message}", format_time(time_ms));
        match index.contains_key(&name) {
            true => eprint_line!("warning: {name}: this is an earlier backup, because {description}"),
            false => failures.push((name, anyhow!("the backup has nothing of it, because {description}"))),
        }
    }
    let concurrency = shared.concurrency.get();
    let outcomes = futures::stream::iter(&index).map(async |(name, record)| {
        let restore =
            NamespaceRestore { pool, directory, path: format_namespace_path(name), record, concurrency };
        match restore.restore_namespace(undo_deletion).await {
            Ok(description) => {
                print_line!(
                    "{name}: {description}; its backup is of {}",
                    describe_time(record.export_time_ms)
                );
                None
            }
            Err(error) => Some((name.clone(), error)),
        }
    });
    let outcomes: Vec<_> = outcomes.buffer_unordered(PARALLEL_NAMESPACE_COUNT).collect().await;
    failures.extend(outcomes.into_iter().flatten());
    report_failures(&failures, "remove the cause, and repeat the command")?;
    print_line!(
        "finished the restore of {} namespaces in {:.1} s",
        index.len(),
        start_time.elapsed().as_secs_f64()
    );
    Ok(())
}

/// One import, and the snapshots that have its content.
struct Step<'a> {
    version: &'a VersionRecord,
    /// With their `erased_version`.
    snapshots: Vec<(&'a BackupSnapshot, Option<u64>)>,
}

/// The last step has the current version.
fn plan_steps(record: &NamespaceRecord) -> Vec<Step<'_>> {
    let snapshots = record
        .snapshots
        .iter()
        .map(|(snapshot, version)| (Some((snapshot, version.metadata.erased_version)), version));
    let mut steps = Vec::<Step>::new();
    for (snapshot, version) in snapshots.chain([(None, &record.current)]) {
        let has_same_content = |step: &&mut Step| {
            step.version.rows == version.rows
                && step.version.schema == version.schema
                && step.version.metadata.receipts == version.metadata.receipts
        };
        match steps.last_mut().filter(has_same_content) {
            Some(step) => step.snapshots.extend(snapshot),
            None => steps.push(Step { version, snapshots: Vec::from_iter(snapshot) }),
        }
    }
    steps
}

/// Returns the purge request that a restore keeps. `erased_version` is that of the current rows, which include those that
/// an unpublished import has overwritten. A backup of format 1 has none, so each of its snapshots would block the request.
fn choose_purge_version(
    purge_version: u64,
    erased_version: Option<u64>,
    oldest_snapshot_version: Option<u64>,
) -> u64 {
    match erased_version {
        Some(version) => purge_version.min(version),
        None if oldest_snapshot_version.is_some_and(|version| version < purge_version) => purge_version,
        None => 0,
    }
}

struct NamespaceRestore<'a> {
    pool: &'a NodePool,
    directory: &'a OutputDirectory,
    path: String,
    record: &'a NamespaceRecord,
    concurrency: usize,
}

impl NamespaceRestore<'_> {
    async fn send_change(&self, change: RestoreChange) -> anyhow::Result<BackupStatus> {
        self.pool.post_json(&format!("{}/restore", self.path), &change).await
    }

    /// Like [`Self::send_change`], for a change after which the restore continues.
    async fn advance_restore(&self, change: RestoreChange) -> anyhow::Result<RestoreProgress> {
        self.send_change(change).await?.restore.context("another request has ended the restore")
    }

    /// Returns a description of the outcome.
    async fn restore_namespace(&self, undoes_deletion: bool) -> anyhow::Result<String> {
        let (origin_time_ms, backup_version) = (self.record.history.origin_time_ms, self.record.version);
        let status: BackupStatus = self.pool.get_json(&format!("{}/backup", self.path)).await?;
        match status.restore.is_none().then(|| self.record.compare_history(&status)) {
            Some(relation @ (HistoryRelation::Successor | HistoryRelation::RolledBack)) => {
                let copies = status
                    .history
                    .lost_snapshots
                    .iter()
                    .filter_map(|lost| self.record.find_lost_snapshot(lost));
                let names = Vec::from_iter(copies.map(|(snapshot, _)| &snapshot.name));
                ensure!(
                    names.is_empty(),
                    "the cluster has lost the snapshots {names:?}, and a restore cannot add them to an existing \
                     namespace: restore it into another cluster, or back it up, delete it and pass --undo-deletion"
                );
                let path = format!("{}/backup?check_objects=true", self.path);
                match self.pool.get_json::<BackupStatus>(&path).await {
                    Err(error) if has_status(&error, 409) => {
                        return Err(error.context(
                            "the namespace exists, but has lost rows. Put its objects back, or restore it into \
                             another cluster. Deleting it for --undo-deletion discards its writes since the backup",
                        ));
                    }
                    result => drop(result?),
                }
                let content = self.record.describe_content();
                if relation == HistoryRelation::Successor {
                    return Ok(format!("the cluster has a successor of its {content}"));
                }
                let reason = format!(
                    "the restore of a snapshot has returned it to a version before the backup; to undo that, delete it \
                     and pass --undo-deletion, before the next backup replaces the {content}"
                );
                ensure!(!undoes_deletion, reason);
                return Ok(format!("skipped, because {reason}"));
            }
            Some(HistoryRelation::Deleted) if !undoes_deletion => {
                return Ok(
                    "skipped, because it was deleted after the backup (see --undo-deletion)".to_owned()
                );
            }
            Some(HistoryRelation::Recreated) => bail!(
                "it was deleted after the backup and created again, so its restore would overwrite an existing \
                 namespace: delete that and pass --undo-deletion, before the next backup replaces the {}",
                self.record.describe_content()
            ),
            _ => {}
        }
        let backup_checksum = xxh3_64(&seal("", self.record));
        let begin = RestoreChange::Begin { backup_checksum, backup_version, origin_time_ms, undoes_deletion };
        let progress = self.advance_restore(begin).await?;
        ensure!(progress.backup_checksum == backup_checksum, "the restore of another backup has begun");
        let restore_id = progress.id;
        let steps = plan_steps(self.record);
        let first_index = progress.step.map_or(0, |step| step.index);
        for (step, step_index) in steps.iter().zip(0..).skip(first_index as usize) {
            self.import_version(step.version, restore_id, step_index).await?;
            for &(snapshot, erased_version) in &step.snapshots {
                let snapshot = snapshot.clone();
                let change = RestoreChange::AddSnapshot { restore_id, step_index, snapshot, erased_version };
                self.advance_restore(change).await?;
            }
        }
        let step_index = steps.len() as u32 - 1;
        let created_at_ms = self.record.current.metadata.created_at_ms;
        let mut history = self.record.history.clone();
        let snapshot_versions = self.record.snapshots.iter().map(|(snapshot, _)| snapshot.original_version);
        let erased_version = self.record.current.metadata.erased_version;
        history.purge_version =
            choose_purge_version(history.purge_version, erased_version, snapshot_versions.min());
        let finish = RestoreChange::Finish { restore_id, step_index, created_at_ms, history };
        let version = self.send_change(finish).await?.version;
        Ok(format!("restored {} as version {version}", self.record.describe_content()))
    }

    /// Begins or resumes the import of a step, and waits for its publication.
    async fn import_version(
        &self,
        version: &VersionRecord,
        restore_id: u64,
        step_index: u32,
    ) -> anyhow::Result<()> {
        let schema = version.schema.parse_schema()?;
        let declaration = schema.clone().into();
        let receipts = version.metadata.receipts.omit_digests();
        let begin = RestoreChange::BeginStep { restore_id, step_index, declaration, receipts };
        let progress = self.advance_restore(begin).await?;
        let step = progress.step.filter(|step| progress.id == restore_id && step.index == step_index);
        let import_id = step.context("another command is restoring this namespace")?.import_id;
        let job = ImportJob::attach_to_job(
            self.pool.clone(),
            &self.path,
            import_id,
            schema.clone(),
            MAX_PART_BYTES,
        )
        .await;
        if let ImportState::Uploading { parts: stored_parts, max_part_bytes } = job.get_state().await? {
            for receipts in version.metadata.receipts.split_by_bytes(max_part_bytes) {
                self.advance_restore(RestoreChange::AddReceipts { restore_id, step_index, receipts }).await?;
            }
            let get_pack = |name: &String| self.record.packs[name];
            let reads = futures::stream::iter(&version.rows).map(async |(name, positions)| {
                let pack = get_pack(name);
                let rows = pack.read_rows(self.directory, name, positions.clone()).await?;
                ensure!(rows.len() as u64 == positions.len(), "the pack {name} lacks rows of the index");
                Ok(Part::from_rows(rows, schema.clone(), pack.byte_count, name))
            });
            let total_bytes = version.rows.keys().map(|name| get_pack(name).byte_count).sum();
            let stored_parts = stored_parts.into_iter().collect();
            job.upload_and_commit(
                reads.buffered(self.concurrency),
                stored_parts,
                total_bytes,
                self.concurrency,
                None,
            )
            .await?;
        }
        job.wait_until_published().await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_of_format_1_keeps_only_a_purge_that_a_snapshot_blocks() {
        let cases = [(Some(4), Some(9)), (Some(9), Some(9)), (None, Some(3)), (None, Some(9))];
        assert_eq!(cases.map(|(erased, snapshot)| choose_purge_version(5, erased, snapshot)), [4, 5, 5, 0]);
    }
}
