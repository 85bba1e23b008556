//! Finds what the nodes of a superseded fleet have left behind. See `journal/superseded-fleets.md`.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::list_namespace_names;
use pagevec_cluster::Role;
use pagevec_error::Result;
use pagevec_serving::state::HeadPair;
use pagevec_serving::{Control, LATE_SWAP_DELAY};
use pagevec_storage::Priority;
use tokio::time::sleep;

use super::Supervisor;
use super::head_scan::SCAN_CONCURRENCY;

impl Supervisor {
    /// Each time that the nodes of other fleets have stopped writing, looks for their work and their uploads.
    pub(crate) async fn clean_up_after_other_fleets(self: Arc<Self>) {
        loop {
            self.cluster.wait_for_foreign_writers().await;
            self.cluster.wait_for_exclusive_write_access().await;
            let cleanup = async {
                self.scan_heads_until_success().await;
                while let Err(error) = self.collect_foreign_uploads().await {
                    tracing::warn!(%error, "cannot scan the bucket for the uploads of other fleets");
                    sleep(self.environment.add_jitter(LATE_SWAP_DELAY)).await;
                }
            };
            tokio::select! {
                biased;
                () = self.cluster.wait_for_foreign_writers() => {}
                () = cleanup => {}
            }
        }
    }

    async fn collect_foreign_uploads(self: &Arc<Self>) -> Result<()> {
        let mut names = list_namespace_names(&self.catalog.store).await?;
        names.retain(|name| {
            self.cluster.rank(name, Role::Indexer).iter().take(2).any(|member| self.cluster.is_local(member))
        });
        let relist = async |name: String| match self.relist_purged_namespace(&name).await {
            // The supervisor reports an unreadable head, which must not keep the scan from the other namespaces.
            Err(error) if !error.is_transient() => Ok(()),
            result => result,
        };
        stream::iter(names).map(Ok).try_for_each_concurrent(SCAN_CONCURRENCY, relist).await?;
        self.scan_failed_first_writes().await
    }

    /// A node that was paused until its heartbeat expired can have stored rows after a proof. Any control operation
    /// leads to another listing.
    async fn relist_purged_namespace(&self, name: &str) -> Result<()> {
        let pair = HeadPair::read(&self.catalog.store, name, Priority::Background).await?;
        if pair.get_newest_head().purge.proven_at_ms.is_some() {
            self.catalog.commit_client.commit_control(&self.namespaces.open(name)?, Control::Advance).await?;
        }
        Ok(())
    }
}
