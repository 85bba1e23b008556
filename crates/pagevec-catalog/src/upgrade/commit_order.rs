//! Formats 1 to 4 committed by the swap of the head, so their copy can be older than it, or a proposal that has lost.
//!
//! Decoding cannot convert that state: a node of those formats may still swap the head, and only a swap excludes it.
//! Until then [`Head::commits_in_copy`] is false, and the head protocol does not take the copy for committed.

use std::sync::Arc;

use pagevec_storage::{Store, SwapError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::UpgradeImports;
use crate::{Head, HeadPair};

/// A committer of formats 3 and 4 stored the head as an artifact with this nonce if it could not replace the copy.
pub(crate) const COPY_ARTIFACT_NONCE: u64 = u64::MAX;

/// Sets [`Head::commits_in_copy`] in the head object of `pair`, without a new version. Nodes of formats 1 to 4 can
/// neither read nor swap it afterwards. Returns `None` if another request has replaced the head first.
pub(crate) async fn upgrade_commit_order<S, I>(
    store: &Store,
    namespace: &str,
    pair: HeadPair<S, I>,
) -> Result<Option<HeadPair<S, I>>, SwapError>
where
    S: Clone + Serialize + DeserializeOwned,
    I: Clone + Serialize + UpgradeImports,
{
    if pair.stored.head.version == 0 || pair.stored.head.commits_in_copy {
        return Ok(Some(pair));
    }
    let receipts = if pair.is_copy_ahead() { &pair.copy.receipts } else { &pair.stored.receipts };
    let head = Head { commits_in_copy: true, ..Head::clone(pair.get_newest_head()) };
    let stored = pair.stored.swap(store, namespace, &(Arc::new(head), receipts.clone())).await?;
    Ok(stored.map(|stored| HeadPair { stored, ..pair }))
}
