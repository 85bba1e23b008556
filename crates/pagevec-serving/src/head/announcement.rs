//! Announces a swap that changes the index to the query nodes, and then its outcome.
//!
//! A search starts before its version is confirmed, and is repeated if that version has another index. With the
//! announcement it starts on the new index instead. See `journal/publication-announcements.md`.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use pagevec_cluster::{Role, Rpc};
use pagevec_storage::SharedLoad;
use serde::{Deserialize, Serialize};

use super::reader::HeadReader;
use crate::namespace::Namespace;
use crate::state::Head;

/// The time from the announcement to the swap. It lets the earlier searches confirm the previous version. Together with
/// the swap it takes about as long as a search, so the later searches rarely wait for the outcome.
const SWAP_DELAY: Duration = Duration::from_millis(30);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Tells a query node that the swap of `head` is about to start. It may never be committed.
#[derive(Serialize, Deserialize)]
pub struct AnnounceSwap {
    pub namespace: Arc<str>,
    pub head: Arc<Head>,
}

impl Rpc for AnnounceSwap {
    const METHOD: &'static str = "namespace.announce_swap";
    type Reply = ();
}

/// Tells a query node the outcome of an announced swap.
#[derive(Serialize, Deserialize)]
pub struct ReportSwap {
    pub namespace: Arc<str>,
    pub version: u64,
    pub swap_id: u64,
    /// False also if the outcome is unknown.
    pub is_committed: bool,
}

impl Rpc for ReportSwap {
    const METHOD: &'static str = "namespace.report_swap";
    type Reply = ();
}

/// Reports the announced swap as not committed if it is dropped.
pub(super) struct SwapAnnouncement(oneshot::Sender<()>);

impl SwapAnnouncement {
    pub fn report_commit(self) {
        _ = self.0.send(());
    }
}

impl HeadReader {
    /// Announces `proposed` if it has another index than `base`, and returns when the swap may start. It waits for no node.
    pub(super) async fn announce_swap(
        &self,
        namespace: &Namespace,
        base: &Head,
        proposed: &Arc<Head>,
    ) -> Option<SwapAnnouncement> {
        if proposed.index.is_none() || proposed.index == base.index {
            return None;
        }
        self.store.get_environment().count_event_if(true, "announced swap");
        let (sender, receiver) = oneshot::channel();
        let (cluster, name, head) = (self.cluster.clone(), namespace.name.clone(), proposed.clone());
        self.cluster.spawn(async move {
            let (members, outcome) = (cluster.list_members_with_role(Role::Query), SharedLoad::new(receiver));
            let calls = members.iter().map(|member| async {
                let announcement = AnnounceSwap { namespace: name.clone(), head: head.clone() };
                cluster.call_if_responsive(member, announcement, CALL_TIMEOUT).await?;
                let report = ReportSwap {
                    namespace: name.clone(),
                    version: head.version,
                    swap_id: head.swap_id,
                    is_committed: outcome.clone().await.is_ok(),
                };
                cluster.call_if_responsive(member, report, CALL_TIMEOUT).await
            });
            join_all(Vec::from_iter(calls)).await;
        });
        tokio::time::sleep(SWAP_DELAY).await;
        Some(SwapAnnouncement(sender))
    }
}
