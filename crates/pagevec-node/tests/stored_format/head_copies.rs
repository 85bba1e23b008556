//! Heads of formats 1 to 4, in which the swap of the head committed, and their recovery.

use std::sync::LazyLock;

use pagevec_catalog::{RecoveryError, format_head_copy_key, format_head_key};
use pagevec_node::{Scope, recover_head};
use pagevec_serving::state::{HeadContent, HeadPair};
use pagevec_storage::seal;

use super::*;
use crate::rows::LONG_IDS;

const NAME: &str = LONG_IDS.name;
static SCOPE: LazyLock<Scope> = LazyLock::new(|| Scope::anonymous(NAME));

async fn read_pair(deployment: &Deployment) -> HeadPair {
    HeadPair::read(&deployment.store, NAME, Priority::Head).await.unwrap()
}

/// Returns a proposal of format 4 for `version` that deletes the namespace.
fn propose_deletion(base: &StoredHead, version: u64) -> HeadContent {
    let head = Head { version, swap_id: 77, base_swap_id: base.head.swap_id, ..Head::default() };
    (Arc::new(head), base.receipts.clone())
}

async fn put_copy(deployment: &Deployment, content: &HeadContent) {
    let key = format_head_copy_key(NAME);
    deployment.store.put(&key, seal(&key, content), Priority::Head).await.unwrap();
}

async fn count_rows(deployment: &Deployment) -> pagevec_node::Result<u64> {
    Ok(deployment.start_query_node().await.count(&SCOPE, None).await?.count)
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_holds_a_losing_proposal_is_replaced() {
    for (format_version, should_recover) in [(3, false), (3, true), (4, false), (4, true)] {
        let expected_count =
            count_rows(&Deployment::load_namespace(format_version, NAME).await).await.unwrap();
        let deployment = Deployment::load_namespace(format_version, NAME).await;
        let base = read_pair(&deployment).await.stored;
        put_copy(&deployment, &propose_deletion(&base, base.head.version)).await;
        if should_recover {
            recover_head(&deployment.store, NAME, false).await.unwrap();
        }
        let node = deployment.start_query_node().await;
        for _ in 0..2 {
            assert_eq!(node.count(&SCOPE, None).await.unwrap().count, expected_count);
            node.begin_export(&SCOPE).await.unwrap();
        }
        assert!(read_pair(&deployment).await.get_swap_base().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_proposal_in_the_copy_is_served_only_after_its_swap() {
    let deployment = Deployment::load_namespace(4, NAME).await;
    let base = read_pair(&deployment).await.stored;
    let proposal = propose_deletion(&base, base.head.version + 1);
    put_copy(&deployment, &proposal).await;
    assert_eq!(count_rows(&deployment).await.unwrap_err().code, pagevec_node::ErrorCode::NamespaceNotFound);
    assert_eq!(read_pair(&deployment).await.stored.head, proposal.0);
}

#[tokio::test(start_paused = true)]
async fn an_older_committer_cannot_commit_once_the_copy_decides() {
    let deployment = Deployment::load_namespace(4, NAME).await;
    let pair = read_pair(&deployment).await;
    let base = pair.stored.clone();
    assert!(pair.get_swap_base().is_none());
    pair.prepare_swap(&deployment.store, NAME).await.unwrap().unwrap().get_swap_base().unwrap();
    let proposal = propose_deletion(&base, base.head.version + 1);
    assert!(base.swap(&deployment.store, NAME, &proposal).await.unwrap().is_none());
    // Its swap of the copy succeeds if it falls between the two swaps of the upgrade.
    put_copy(&deployment, &proposal).await;
    assert!(count_rows(&deployment).await.unwrap() > 0);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_releases_a_snapshot_without_its_objects_only_on_request() {
    let deployment = Deployment::load_namespace(4, NAME).await;
    let head = read_pair(&deployment).await.stored.head;
    let pin = head.list_snapshots().next().unwrap().2.clone();
    let key = format_part_key(NAME, pin.head_id, 0);
    deployment.store.delete(vec![key.clone(), format_head_key(NAME)]).await.unwrap();
    let expected = RecoveryError::IncompletePin { pinned_version: pin.version, key };
    assert_eq!(recover_head(&deployment.store, NAME, false).await, Err(expected));
    assert_eq!(recover_head(&deployment.store, NAME, true).await.unwrap().released_pins, [pin]);

    let node = deployment.start_query_node().await;
    deployment.start_indexer(&LONG_IDS).await;
    wait_until_settled(&node, NAME).await;
    assert_eq!(read_pair(&deployment).await.stored.head.list_snapshots().count(), 0);
}
