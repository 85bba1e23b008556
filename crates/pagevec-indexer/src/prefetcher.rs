//! Has the query nodes load the segments that a manifest adds, before it is published.

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{ArtifactId, ManifestDelta};
use pagevec_cluster::{Cluster, Member, MemberState, Role};
use pagevec_error::Result;
use pagevec_serving::state::Manifest;
use pagevec_serving::{Derivation, LoadedIndex, Namespace, Prepare, Snapshot, SnapshotCache};
use pagevec_storage::Environment;
use tokio::sync::oneshot;

/// Limits a prefetch for which no other job waits.
pub const BACKGROUND_PREFETCH_TIMEOUT: Duration = Duration::from_secs(3600);
/// A node continues to load for this long after the leader has stopped waiting for it.
const LATE_LOAD_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Prefetcher {
    pub cluster: Arc<Cluster>,
    pub environment: Environment,
    pub snapshot_cache: Arc<SnapshotCache>,
    pub namespace: Arc<Namespace>,
}

impl Prefetcher {
    /// Loads `manifest`, which is stored as `manifest_id` and follows `base`, with the top layers that `known` has.
    /// Waits up to `timeout` for the query nodes that take traffic. A node that misses it loads segments on demand.
    pub async fn prefetch_manifest(
        &self,
        base: &Snapshot,
        manifest_id: ArtifactId,
        manifest: &Manifest,
        known: Option<Arc<LoadedIndex>>,
        timeout: Duration,
    ) -> Result<Arc<LoadedIndex>> {
        let (schema, delta) =
            (base.get_schema(), ManifestDelta::compute(&base.index.manifest, manifest).into());
        let derivation = Derivation { base_manifest_id: base.index.manifest_id, delta };
        let request = Prepare {
            namespace: self.namespace.name.clone(),
            schema: schema.clone(),
            manifest_id,
            derivation,
        };
        let mut members = self.cluster.list_members_with_role(Role::Query);
        members.retain(|member| !self.cluster.is_disconnected(member));
        let (joining, serving) = members.into_iter().partition(|member| member.state == MemberState::Joining);
        drop(self.spawn_broadcast(joining, request.clone()));
        // This node reads the manifest back, so that a damaged upload is never published.
        let (index, prefetch) = futures::join!(
            self.snapshot_cache.load_index(&self.namespace, schema, Some(manifest_id), known, None),
            tokio::time::timeout(timeout, self.spawn_broadcast(serving, request))
        );
        self.environment.count_event_if(prefetch.is_err(), "missed prefetch deadline");
        index
    }

    /// Returns a receiver that completes when all of `members` have answered or failed.
    fn spawn_broadcast(&self, members: Vec<Member>, request: Prepare) -> oneshot::Receiver<()> {
        let ((mut sender, receiver), cluster) = (oneshot::channel(), self.cluster.clone());
        self.cluster.spawn(async move {
            let expiration = async {
                sender.closed().await;
                tokio::time::sleep(LATE_LOAD_TIMEOUT).await;
            };
            tokio::select! {
                biased;
                _ = cluster.broadcast(members, request, BACKGROUND_PREFETCH_TIMEOUT) => {}
                () = expiration => {}
            }
        });
        receiver
    }
}
