//! The operator who deletes a namespace and restores a backup in its place.

use std::sync::Arc;

use pagevec_node::Result;
use tokio::time::{Instant, sleep, timeout_at};

use crate::model::Mutation;
use crate::{Backup, Simulation};

impl Simulation {
    /// Begins restores until `end`, and completes the last one. Clients can delete an unfinished one, or create the
    /// namespace first.
    pub(super) async fn restore_backups_until(
        self: Arc<Self>,
        name: &'static str,
        end: Instant,
        max_id: u64,
    ) {
        let mut checksum = 0;
        while timeout_at(end, sleep(self.random.draw_duration(500..=6000))).await.is_ok() {
            checksum += 1;
            let draw_content = |_| {
                let (shape, last_id) = (self.choose_shape(name), self.random.draw_integer(0..=max_id));
                (shape, self.generate_upserts(shape, 0..=last_id).upserts)
            };
            let contents = (0..self.random.draw_integer(1..=2)).map(draw_content).collect();
            let version = self.get_head(name).version + self.random.draw_integer(0..=100);
            let backup = Backup { checksum, version, contents };
            let mut result = self.replace_namespace(name, &backup).await;
            while result.is_err() && self.get_head(name).restore.is_some() {
                self.count_event("interrupted restore");
                sleep(self.random.draw_duration(100..=1000)).await;
                result = self.restore_backup(name, &backup, u32::MAX).await;
            }
            if result.is_ok() {
                self.count_event("finished restore");
            }
        }
    }

    async fn replace_namespace(self: &Arc<Self>, name: &'static str, backup: &Backup) -> Result<()> {
        for (snapshot_name, _, pin) in self.get_head(name).list_snapshots() {
            let (snapshot_name, pinned_version) = (snapshot_name.to_owned(), Some(pin.version));
            self.call_with_retries(name, Mutation::ReleaseSnapshot { snapshot_name, pinned_version }).await?;
        }
        if self.get_head(name).schema.is_some() {
            self.call_with_retries(name, Mutation::DeleteNamespace).await?;
        }
        self.restore_backup(name, backup, u32::MAX).await
    }
}
