//! Checked restores of backups, with the requests of `pagevec restore`.

use std::sync::Arc;
use std::time::Duration;

use pagevec_node::{
    BackupSnapshot, BackupStatus, ErrorCode, ImportStatus, NamespaceHistory, RestoreChange, RestoreProgress,
    Result, Scope,
};
use tokio::time::{Instant, sleep};

use crate::table::{Shape, Table};
use crate::{Simulation, Write};

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The content of a namespace in a backup.
#[derive(Clone)]
pub struct Backup {
    /// Tells backups apart, and is their origin time too.
    pub checksum: u64,
    /// The last version.
    pub version: u64,
    /// The shape and the rows of the snapshots `hold-0`, `hold-1` and so on, and then of the current version.
    pub contents: Vec<(Shape, Table)>,
}

impl Simulation {
    /// Sends one request of a restore to a random node.
    pub async fn change_restore(&self, name: &'static str, change: RestoreChange) -> Result<BackupStatus> {
        self.with_namespace(name, |namespace| namespace.has_recovery_request = true);
        self.call_node(self.choose_node(), async move |node| {
            node.get_retention_service().change_restore(name, change).await
        })
        .await
    }

    /// Begins or resumes the restore of `backup`, and stops before the step `end_index`, or at the first error.
    pub async fn restore_backup(&self, name: &'static str, backup: &Backup, end_index: u32) -> Result<()> {
        let origin_time_ms = backup.checksum;
        let begin = RestoreChange::Begin {
            backup_checksum: backup.checksum,
            backup_version: backup.version,
            origin_time_ms,
            undoes_deletion: false,
        };
        let RestoreProgress { id: restore_id, step, .. } =
            get_progress(self.change_restore(name, begin).await?)?;
        let last_index = backup.contents.len() as u32 - 1;
        for step_index in step.map_or(0, |step| step.index)..end_index.min(last_index + 1) {
            let (shape, rows) = &backup.contents[step_index as usize];
            let declaration = shape.declare_schema(false);
            let begin = RestoreChange::BeginStep {
                restore_id,
                step_index,
                declaration,
                receipts: Default::default(),
            };
            let step = get_progress(self.change_restore(name, begin).await?)?.step.expect("a step has begun");
            self.complete_import(name, step.import_id, *shape, rows).await?;
            let snapshot = BackupSnapshot {
                name: format!("hold-{step_index}"),
                version: step_index.into(),
                original_version: step_index.into(),
                created_at_ms: 1,
            };
            let change = match step_index == last_index {
                true => RestoreChange::Finish {
                    restore_id,
                    step_index,
                    created_at_ms: 1,
                    history: NamespaceHistory { origin_time_ms, ..Default::default() },
                },
                false => RestoreChange::AddSnapshot {
                    restore_id,
                    step_index,
                    snapshot,
                    erased_version: Some(step_index.into()),
                },
            };
            self.change_restore(name, change).await?;
        }
        Ok(())
    }

    async fn complete_import(
        &self,
        name: &'static str,
        job_id: u64,
        shape: Shape,
        rows: &Table,
    ) -> Result<()> {
        loop {
            let get_status = async move |node: Arc<pagevec_node::Node>| {
                node.get_import(&Scope::anonymous(name), job_id).await
            };
            match self.call_node(self.choose_node(), get_status).await? {
                ImportStatus::Uploading { .. } => {
                    self.put_import_part(self.choose_node(), name, (job_id, 0), shape, rows).await?;
                    self.commit_import(self.choose_node(), name, job_id, 1).await?;
                }
                ImportStatus::Building { .. } => sleep(RETRY_DELAY).await,
                ImportStatus::Done { .. } => return Ok(()),
            }
        }
    }

    /// Repeats the restore of `backup` until it is finished, with random faults for `fault_duration`. Meanwhile clients
    /// read, and try to write. Then compares the namespace with `backup`.
    pub async fn restore_backup_under_faults(
        self: &Arc<Self>,
        name: &'static str,
        backup: &Backup,
        fault_duration: Duration,
    ) {
        let is_finished = || self.get_head(name).origin_time_ms == Some(backup.checksum);
        let inject_faults = async {
            self.set_store_faults(self.draw_store_faults());
            self.clone().inject_faults(Instant::now() + fault_duration).await;
            self.set_store_faults(Default::default());
        };
        let restore = async {
            while !is_finished() {
                if self.restore_backup(name, backup, u32::MAX).await.is_err() {
                    self.count_event("interrupted restore");
                    sleep(RETRY_DELAY).await;
                }
            }
        };
        let (shape, rows) = backup.contents.last().expect("a backup has a current version");
        let run_client = async {
            while !is_finished() {
                self.look_up(self.choose_node(), name, None, 1000).await.ok();
                if self.get_head(name).restore.is_some() {
                    self.write(self.choose_node(), name, *shape, Write::from_deletes([u32::MAX.into()]))
                        .await
                        .ok();
                }
                sleep(RETRY_DELAY).await;
            }
        };
        futures::join!(inject_faults, restore, run_client);
        let head = self.get_head(name);
        let get_table = |version| self.with_namespace(name, |namespace| namespace.get_version(version).table);
        assert!(head.version > backup.version && *get_table(head.version) == *rows);
        assert_eq!(head.list_snapshots().count(), backup.contents.len() - 1);
        for ((.., pin), (_, rows)) in head.list_snapshots().zip(&backup.contents) {
            assert!(
                pin.version > backup.version && *get_table(pin.version) == *rows,
                "{pin:?} has other rows"
            );
        }
    }
}

fn get_progress(status: BackupStatus) -> Result<RestoreProgress> {
    status.restore.ok_or_else(|| pagevec_node::Error::new(ErrorCode::Conflict, "the restore has ended"))
}
