//! Overlaps a read of the cached version with the confirmation of the head.

use std::future::{poll_fn, ready};
use std::sync::Arc;
use std::task::Context;

use futures::FutureExt;
use futures::future::{Either, select};
use pagevec_error::Result;

use crate::versions::LoadedVersion;

/// Awaits `read`, and calls `poll_abandoned_rounds` after each poll of it.
pub async fn drive_abandoned_rounds<T>(
    mut read: impl Future<Output = T> + Unpin,
    poll_abandoned_rounds: impl Fn(&mut Context<'_>),
) -> T {
    poll_fn(|context| {
        let poll = read.poll_unpin(context);
        if poll.is_pending() {
            poll_abandoned_rounds(context);
        }
        poll
    })
    .await
}

/// Runs `read`, which uses the version `known`, concurrently with `confirmation`. Returns the confirmed version,
/// and the result of `read` if both versions have the same content. Otherwise `read` is not polled further.
pub async fn speculate_read<T>(
    confirmation: impl Future<Output = Result<Arc<LoadedVersion>>> + Unpin,
    known: &LoadedVersion,
    read: impl Future<Output = Result<T>> + Unpin,
) -> Result<(Arc<LoadedVersion>, Option<T>)> {
    let (confirmed, read) = match select(confirmation, read).await {
        Either::Left((confirmed, read)) => (confirmed?, Either::Left(read)),
        Either::Right((result, confirmation)) => (confirmation.await?, Either::Right(ready(result))),
    };
    // The last entry determines the log only among committed versions, and `known` may be an announced one.
    let is_same = confirmed.head.has_same_content(&known.head) && confirmed.head.log == known.head.log;
    let output = if is_same { Some(read.await?) } else { None };
    Ok((confirmed, output))
}
