//! Tells indexers which parts of the record mirror queries have found missing or damaged, so that no idle namespace
//! has to list the mirror.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use pagevec_catalog::{PartId, parse_mirror_key};
use pagevec_cluster::Rpc;
use pagevec_index::{Extent, verify_checksums};
use pagevec_storage::{MirrorFault, Priority, RecordMirror};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::indexer_notifier::{IndexerNotifier, WAKE_TIMEOUT};
use crate::namespace::NamespaceRegistry;
use crate::versions::VersionCache;

/// The time between a fault and its second check. A small run enters the mirror sooner after its publication.
const CHECK_DELAY: Duration = Duration::from_secs(5);
const CHECK_CONCURRENCY: usize = 16;

/// Has the mirror of a namespace listed and refilled. It is not repeated, because further queries cause another one.
#[derive(Serialize, Deserialize)]
pub struct RepairMirror {
    pub namespace: Arc<str>,
    /// A listing does not show that these must be replaced.
    pub damaged_parts: Vec<PartId>,
}

impl Rpc for RepairMirror {
    const METHOD: &'static str = "indexer.repair_mirror";
    type Reply = ();
}

pub(crate) struct MirrorReporter {
    pub mirror: Arc<RecordMirror>,
    pub namespaces: Arc<NamespaceRegistry>,
    pub version_cache: Arc<VersionCache>,
    pub indexer_notifier: Arc<IndexerNotifier>,
}

impl MirrorReporter {
    pub async fn report_faults(self) {
        loop {
            let suspect_ranges = self.mirror.take_suspect_ranges();
            sleep(CHECK_DELAY).await;
            let checks = stream::iter(suspect_ranges).map(|(key, range)| self.confirm_fault(key, range));
            let faults: Vec<_> = checks.buffered(CHECK_CONCURRENCY).collect().await;
            let mut damaged_parts = BTreeMap::<_, Vec<_>>::new();
            for (name, part_id, fault) in faults.into_iter().flatten() {
                damaged_parts
                    .entry(name)
                    .or_default()
                    .extend((fault == MirrorFault::Damaged).then_some(part_id));
            }
            let requests = (damaged_parts.into_iter())
                .map(|(namespace, damaged_parts)| RepairMirror { namespace, damaged_parts });
            let calls = stream::iter(requests).map(|request| self.send_request(request));
            calls.buffer_unordered(CHECK_CONCURRENCY).count().await;
        }
    }

    /// Reads `range` of `key` again, and returns its namespace, its part and its fault if that needs a repair.
    async fn confirm_fault(&self, key: String, range: Range<u64>) -> Option<(Arc<str>, PartId, MirrorFault)> {
        let (name, (artifact_id, part)) = parse_mirror_key(&key)?;
        let namespace = self.namespaces.open(name).ok()?;
        // The mirror holds only the runs of the current version, and a snapshot can have others.
        self.version_cache.get_loaded_version(&namespace)?.index.run_set.find_run_index(artifact_id)?;
        let extent = Extent { artifact_id, part, offset: range.start, length: range.end - range.start };
        let is_intact = |bytes: &[u8]| verify_checksums(&extent, bytes).is_ok();
        let fault = self.mirror.read_verified(&key, range, Priority::Background, is_intact).await.err()?;
        (fault != MirrorFault::Unavailable).then(|| (namespace.name.clone(), (artifact_id, part), fault))
    }

    async fn send_request(&self, request: RepairMirror) -> Option<()> {
        let namespace = self.namespaces.open(&request.namespace).ok()?;
        let indexer = self.indexer_notifier.find_indexer(&namespace)?;
        self.indexer_notifier.cluster.call(&indexer, request, WAKE_TIMEOUT).await.ok()
    }
}
