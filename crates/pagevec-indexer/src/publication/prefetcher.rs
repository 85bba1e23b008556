//! Has the query nodes load the segments that a manifest adds, before it is published.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagevec_catalog::{ArtifactId, ManifestDelta};
use pagevec_cluster::{BROADCAST_CONCURRENCY, Cluster, Member, MemberState, Role};
use pagevec_error::Result;
use pagevec_serving::state::Manifest;
use pagevec_serving::{Derivation, IndexVersion, LoadedIndex, Namespace, Prepare, VersionCache};
use pagevec_storage::Environment;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

/// Limits a prefetch for which no other job waits.
pub const BACKGROUND_PREFETCH_TIMEOUT: Duration = Duration::from_secs(3600);
/// A node continues to load for this long after the leader has stopped waiting for it.
const LATE_LOAD_TIMEOUT: Duration = Duration::from_secs(30);
const DISCONNECTION_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A call counts toward `BROADCAST_CONCURRENCY` for this long, which suffices to send its request.
const SEND_DURATION: Duration = Duration::from_secs(1);

pub struct Prefetcher {
    pub cluster: Arc<Cluster>,
    pub environment: Environment,
    pub version_cache: Arc<VersionCache>,
    pub namespace: Arc<Namespace>,
    /// The manifest of the last request of this job.
    pub requested_manifest_id: Mutex<Option<ArtifactId>>,
}

/// The next [`Prepare::released_manifest_ids`] of a namespace.
#[derive(Default)]
struct ReleasedManifests(Mutex<Vec<ArtifactId>>);

impl Drop for Prefetcher {
    fn drop(&mut self) {
        self.namespace
            .get_state::<ReleasedManifests>()
            .0
            .lock()
            .extend(self.requested_manifest_id.get_mut().take());
    }
}

impl Prefetcher {
    /// Returns `manifest` with its top layers, most of which `base` and `known` have.
    pub async fn load_manifest(
        &self,
        base: &IndexVersion,
        manifest_id: ArtifactId,
        manifest: Manifest,
        known: Option<Arc<LoadedIndex>>,
    ) -> Result<Arc<LoadedIndex>> {
        let (schema, known) = (base.get_schema(), known.into_iter().chain([base.index.clone()]));
        let loaded = self.version_cache.list_loaded_indexes(&self.namespace, schema, known);
        self.version_cache.create_index(&self.namespace, schema, Some(manifest_id), manifest, loaded).await
    }

    /// Describes `manifest`, which follows `base`, to the query nodes.
    pub fn create_request(
        &self,
        base: &IndexVersion,
        manifest_id: ArtifactId,
        manifest: &Manifest,
    ) -> Prepare {
        let delta = ManifestDelta::compute(&base.index.manifest, manifest).into();
        let mut released_manifest_ids =
            std::mem::take(&mut *self.namespace.get_state::<ReleasedManifests>().0.lock());
        released_manifest_ids.extend(self.requested_manifest_id.lock().replace(manifest_id));
        Prepare {
            released_manifest_ids,
            namespace: self.namespace.name.clone(),
            schema: base.get_schema().clone(),
            manifest_id,
            derivation: Derivation { base_manifest_id: base.index.manifest_id, delta },
        }
    }

    /// Waits up to `timeout` for the query nodes that take traffic. A node that misses it loads segments on demand.
    pub async fn prefetch_segments(&self, request: Prepare, timeout: Duration) {
        let members = self.cluster.list_members_with_role(Role::Query);
        let (joining, serving) = members.into_iter().partition(|member| member.state == MemberState::Joining);
        drop(self.spawn_broadcast(joining, request.clone()));
        let prefetch = tokio::time::timeout(timeout, self.spawn_broadcast(serving, request)).await;
        self.environment.count_event_if(prefetch.is_err(), "missed prefetch deadline");
    }

    /// Returns a receiver that completes when all of `members` have answered, failed or lost the store.
    fn spawn_broadcast(&self, members: Vec<Member>, request: Prepare) -> oneshot::Receiver<()> {
        let ((mut sender, receiver), cluster) = (oneshot::channel(), self.cluster.clone());
        self.cluster.spawn(async move {
            let expiration = async {
                sender.closed().await;
                tokio::time::sleep(LATE_LOAD_TIMEOUT).await;
            };
            let prepare_member = |member: Member| {
                let (cluster, request) = (&cluster, request.clone());
                async move {
                    let mut call = pin!(cluster.call(&member, request, BACKGROUND_PREFETCH_TIMEOUT));
                    while !cluster.is_disconnected(&member)
                        && tokio::time::timeout(DISCONNECTION_POLL_INTERVAL, &mut call).await.is_err()
                    {
                    }
                }
            };
            tokio::select! {
                biased;
                () = join_long_calls(members.into_iter().map(prepare_member).collect()) => {}
                () = expiration => {}
            }
        });
        receiver
    }
}

/// Waits for all `calls`. Only their starts are limited, because a node answers after it has loaded for minutes.
async fn join_long_calls(calls: Vec<impl Future<Output = ()>>) {
    let start_permits = &Semaphore::new(BROADCAST_CONCURRENCY);
    let run_call = |call| async move {
        let mut call = pin!(call);
        let permit = start_permits.acquire().await.expect("the semaphore is never closed");
        if tokio::time::timeout(SEND_DURATION, &mut call).await.is_err() {
            drop(permit);
            call.await;
        }
    };
    join_all(calls.into_iter().map(run_call)).await;
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn all_nodes_of_a_large_fleet_load_concurrently() {
        const NODE_COUNT: usize = 2 * BROADCAST_CONCURRENCY + 4;
        let load_duration = Duration::from_secs(180);
        let start_time = Instant::now();
        let start_delays = RefCell::new(Vec::new());
        let load_segments = |_| async {
            start_delays.borrow_mut().push(start_time.elapsed());
            tokio::time::sleep(load_duration).await;
        };

        join_long_calls((0..NODE_COUNT).map(load_segments).collect()).await;

        let start_delays = start_delays.into_inner();
        assert_eq!(start_delays.len(), NODE_COUNT);
        assert_eq!(start_delays.iter().filter(|delay| delay.is_zero()).count(), BROADCAST_CONCURRENCY);
        assert_eq!(start_time.elapsed(), load_duration + 2 * SEND_DURATION);
    }
}
