//! Overlaps a read of the cached version with the confirmation of the head.

use std::future::ready;
use std::sync::Arc;

use futures::future::{Either, select};
use pagevec_error::Result;

use crate::snapshot::Snapshot;

/// Runs `read`, which uses the version `known`, concurrently with `confirmation`. Returns the confirmed version,
/// and the result of `read` if both versions have the same content. Otherwise `read` is not polled further.
pub async fn speculate_read<T>(
    confirmation: impl Future<Output = Result<Arc<Snapshot>>> + Unpin,
    known: &Snapshot,
    read: impl Future<Output = Result<T>> + Unpin,
) -> Result<(Arc<Snapshot>, Option<T>)> {
    let (confirmed, read) = match select(confirmation, read).await {
        Either::Left((confirmed, read)) => (confirmed?, Either::Left(read)),
        Either::Right((result, confirmation)) => (confirmation.await?, Either::Right(ready(result))),
    };
    let output = if confirmed.head.has_same_content(&known.head) { Some(read.await?) } else { None };
    Ok((confirmed, output))
}
