//! What a node does while it is a standby, and the promotion of its fleet.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use pagevec_catalog::list_namespace_names_after;
use pagevec_error::{Error, Result};
use tokio::time::{Instant, sleep};

use crate::Node;

/// The heads that one call of [`Node::promote_fleet`] fences.
const PAGE_SIZE: usize = 64;
/// Each fence sends 32 listings at once, with the priority of queries. See `journal/standby-fleets.md`.
const FENCE_CONCURRENCY: usize = 4;
/// A fence competes with the commits of the other fleet. Its attempts end this long after the start of the page.
const FENCE_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const FENCE_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The indexers of the active fleet do not tell a standby of their publications, so it polls its open namespaces.
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

/// The result of one call of [`Node::promote_fleet`].
#[derive(Debug, Default)]
pub struct PromotionPage {
    /// The heads that no other fleet can change, those of deleted namespaces included.
    pub fenced_count: usize,
    /// The other heads, by the name of their namespace.
    pub errors: BTreeMap<String, Error>,
    /// The `cursor` of the next call, if heads may remain.
    pub next_cursor: Option<String>,
}

impl Node {
    /// Returns whether this node refuses writes, because its fleet has not been promoted or has been superseded.
    pub fn is_standby(&self) -> bool {
        self.cluster.is_standby()
    }

    /// Like [`Self::is_standby`], and accounts for every promotion before this call.
    pub async fn confirm_standby_state(&self) -> Result<bool> {
        self.cluster.refresh_promotion().await.map(|()| self.is_standby())
    }

    /// See [`pagevec_cluster::Cluster::get_fleet_name`].
    pub fn get_fleet_name(&self) -> Option<&str> {
        self.cluster.get_fleet_name()
    }

    /// Without `cursor`, makes this fleet the active one. Then fences some of the heads that follow `cursor`. Writes do
    /// not wait for that, because each fences its own head first. Every call can be repeated.
    pub async fn promote_fleet(&self, cursor: Option<&str>) -> Result<PromotionPage> {
        match cursor {
            None => self.cluster.activate_fleet().await?,
            Some(_) => _ = self.cluster.confirm_promotion_number().await?,
        }
        let names = list_namespace_names_after(&self.store, cursor, PAGE_SIZE).await?;
        let mut page = PromotionPage { next_cursor: names.get(PAGE_SIZE - 1).cloned(), ..Default::default() };
        let deadline = Instant::now() + FENCE_RETRY_TIMEOUT;
        let fence_head = |name: String| async move { (self.fence_head(&name, deadline).await, name) };
        let mut results = stream::iter(names).map(fence_head).buffer_unordered(FENCE_CONCURRENCY);
        while let Some((result, name)) = results.next().await {
            match result {
                Ok(()) => page.fenced_count += 1,
                Err(error) => _ = page.errors.insert(name, error),
            }
        }
        Ok(page)
    }

    async fn fence_head(&self, name: &str, deadline: Instant) -> Result<()> {
        let namespace = self.serving.namespaces.open(name)?;
        loop {
            match self.serving.head_reader.read_stored_head(&namespace).await {
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    sleep(self.environment.add_jitter(FENCE_RETRY_DELAY)).await;
                }
                result => return result.map(drop),
            }
        }
    }

    /// Starts maintenance as soon as the fleet is active, and keeps the loaded versions current while it is not.
    pub(crate) fn start_fleet_tasks(self: &Arc<Self>) {
        self.indexer.start_fleet_watch();
        let node = self.clone();
        self.cluster.spawn(async move {
            node.cluster.wait_for_standby_state(false).await;
            node.indexer.start_maintenance();
        });
        let node = self.clone();
        self.cluster.spawn(async move {
            loop {
                node.cluster.wait_for_standby_state(true).await;
                sleep(REFRESH_INTERVAL).await;
                node.serving.version_cache.refresh_loaded_namespaces().await;
            }
        });
    }
}
