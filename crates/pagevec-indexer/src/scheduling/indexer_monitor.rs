//! Detects an indexer that is still a member but is silent, is starved or has lost the store.
//!
//! Without a further write, no other indexer knows of the namespaces that it leads. Each indexer checks its successors
//! in the order of the members up to the first available one, so a healthy cluster needs one call per indexer.

use std::collections::BTreeSet;
use std::sync::Arc;

use pagevec_cluster::{Cluster, MemberState, NodeId, Role, Rpc};
use pagevec_serving::WAKE_TIMEOUT;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::scheduling::supervisor::STANDBY_INTERVAL;

#[derive(Serialize, Deserialize)]
struct ProbeIndexer;

impl Rpc for ProbeIndexer {
    const METHOD: &'static str = "indexer.probe";
    type Reply = ();
}

/// Tells an indexer that another one has become unavailable.
#[derive(Clone, Serialize, Deserialize)]
struct ReportFailedIndexer;

impl Rpc for ReportFailedIndexer {
    const METHOD: &'static str = "indexer.report_failure";
    type Reply = ();
}

/// Returns a signal that is notified whenever an indexer becomes unavailable.
pub fn spawn_indexer_monitor(cluster: &Arc<Cluster>) -> Arc<Notify> {
    let indexer_failed = Arc::new(Notify::new());
    cluster.register(async |ProbeIndexer| Ok(()));
    cluster.register_method(&indexer_failed, async |indexer_failed, ReportFailedIndexer| {
        indexer_failed.notify_one();
        Ok(())
    });
    cluster.spawn(monitor_successors(cluster.clone()));
    indexer_failed
}

async fn monitor_successors(cluster: Arc<Cluster>) {
    let mut reported_ids = BTreeSet::new();
    loop {
        sleep(STANDBY_INTERVAL).await;
        let failed_ids = find_failed_successors(&cluster).await;
        if !failed_ids.is_subset(&reported_ids) {
            let indexers = cluster.list_members_with_role(Role::Indexer);
            cluster.broadcast(indexers, ReportFailedIndexer, WAKE_TIMEOUT).await;
        }
        reported_ids = failed_ids;
    }
}

async fn find_failed_successors(cluster: &Arc<Cluster>) -> BTreeSet<NodeId> {
    let indexers = cluster.list_members_with_role(Role::Indexer);
    let mut failed_ids = BTreeSet::new();
    let Some(local_index) = indexers.iter().position(|member| cluster.is_local(member)) else {
        return failed_ids;
    };
    let successors = indexers[local_index + 1..].iter().chain(&indexers[..local_index]);
    // An indexer that is joining has no handler yet.
    for indexer in successors.filter(|indexer| indexer.state != MemberState::Joining) {
        let probe = cluster.call_with_response_timeout(indexer, ProbeIndexer, WAKE_TIMEOUT, STANDBY_INTERVAL);
        if !cluster.is_disconnected(indexer) && !cluster.is_starved(indexer) && probe.await.is_ok() {
            break;
        }
        failed_ids.insert(indexer.id);
    }
    failed_ids
}
