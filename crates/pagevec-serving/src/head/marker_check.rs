//! Detecting a rollback of both the head and its copy, from the version in the marker.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use futures::FutureExt;
use futures::future::{Either, MaybeDone, maybe_done, ready, select};
use pagevec_catalog::{StoredMarker, find_artifact_version};
use pagevec_error::Result;
use pagevec_storage::StoreError;
use tokio::time::timeout;

use super::guard::{HeadRead, SECOND_OBJECT_TIMEOUT};
use super::reader::HeadReader;
use crate::namespace::Namespace;

/// Head reads that are closer than this miss a version only if it is committed and rolled back within this time.
const MAX_READ_GAP_MS: u64 = 1000;

#[derive(Default)]
struct ObservationTime(AtomicU64);

/// Whether a read of the marker continues in the background after its timeout.
#[derive(Default)]
struct BackgroundRead(AtomicBool);

/// Returns a fleet time such that [`Namespace::get_min_version`] covers each earlier acknowledgement, or 0.
pub fn get_observation_time(namespace: &Namespace) -> u64 {
    namespace.get_state::<ObservationTime>().0.load(Ordering::SeqCst)
}

pub fn record_observation_time(namespace: &Namespace, time_ms: u64) {
    namespace.get_state::<ObservationTime>().0.fetch_max(time_ms, Ordering::SeqCst);
}

impl HeadReader {
    /// Reads the marker, and records that its version has been published.
    pub(super) async fn observe_marker(&self, namespace: &Namespace) -> Result<StoredMarker, StoreError> {
        let start_ms = self.election.get_fleet_time_ms();
        let marker = StoredMarker::read(&self.store, &namespace.name).await?;
        namespace.observe_published_version(marker.get_version());
        record_observation_time(namespace, start_ms);
        Ok(marker)
    }

    /// Reads the committed head, and after a gap in those reads also the marker. If the marker does not answer, the
    /// head and its copy suffice unless the bucket has an artifact of a later version. A late answer counts for the next read.
    pub(super) async fn read_head_and_marker(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
    ) -> Result<HeadRead> {
        let (start_ms, observation_ms) = (self.election.get_fleet_time_ms(), get_observation_time(namespace));
        let read_head = Box::pin(self.guard.read_committed_head(namespace));
        if observation_ms > 0 && start_ms.abs_diff(observation_ms) < MAX_READ_GAP_MS {
            return read_head.await.inspect(|_| record_observation_time(namespace, start_ms));
        }
        let read_marker = Box::pin({
            let (reader, namespace) = (self.clone(), namespace.clone());
            async move { reader.observe_marker(&namespace).await.map(|marker| marker.get_version()) }
        });
        let (read, read_marker) = match select(read_head, read_marker).await {
            Either::Left((read, read_marker)) => (read?, read_marker.left_future()),
            Either::Right((result, read_head)) => (read_head.await?, ready(result).right_future()),
        };
        let version = match &read {
            HeadRead::Pair(pair) => pair.get_newest_head().version,
            HeadRead::Single(head) => head.version,
        };
        let mut read_marker = maybe_done(read_marker);
        timeout(SECOND_OBJECT_TIMEOUT, &mut read_marker).await.ok();
        if !matches!(read_marker, MaybeDone::Done(Ok(_)))
            && self.is_last_proposed_version(namespace, version).await
        {
            if !namespace.get_state::<BackgroundRead>().0.swap(true, Ordering::SeqCst) {
                let namespace = namespace.clone();
                self.cluster.spawn(async move {
                    read_marker.await;
                    namespace.get_state::<BackgroundRead>().0.store(false, Ordering::SeqCst);
                });
            }
            return Ok(read);
        }
        (&mut read_marker).await;
        let marker_version = Pin::new(&mut read_marker).take_output().expect("the read has ended")?;
        // The marker may be of a version that was committed after the reads of both objects.
        if marker_version > version {
            Box::pin(self.guard.read_committed_head(namespace)).await
        } else {
            Ok(read)
        }
    }

    /// Returns whether a listing shows that no artifact has an epoch above `version`.
    async fn is_last_proposed_version(&self, namespace: &Namespace, version: u64) -> bool {
        // An artifact proves the version before its epoch.
        let listing = find_artifact_version(&self.store, &namespace.name, version.saturating_sub(1)).await;
        listing.is_ok_and(|proven_version| proven_version < version.max(1))
    }
}
