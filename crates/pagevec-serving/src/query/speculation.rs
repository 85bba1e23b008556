//! Overlaps a read of the cached version with the confirmation of the head.

use std::future::{poll_fn, ready};
use std::sync::Arc;
use std::task::Context;

use futures::FutureExt;
use futures::future::{Either, select};
use pagevec_error::Result;

use super::quota::ReadQuota;
use super::service::QueryService;
use crate::namespace::Namespace;
use crate::versions::LoadedVersion;

impl QueryService {
    /// Like [`Self::run_read`], and passes `attempt` the version that the node holds. An attempt that has exceeded `quota`
    /// with the records of two versions is repeated without the older one.
    pub(super) async fn run_speculative_read<T, F: Future<Output = Result<T>>>(
        &self,
        namespace: &Namespace,
        quota: &ReadQuota,
        attempt: impl Fn(Option<Arc<LoadedVersion>>) -> F,
    ) -> Result<T> {
        let read = || async {
            let mut known = self.version_cache.get_loaded_version(namespace);
            loop {
                quota.release_charges();
                let known_head = known.as_ref().map(|known| known.head.clone());
                let result = attempt(known.take()).await;
                if result.is_ok()
                    || !quota.is_exceeded()
                    || known_head.is_none_or(|head| head.has_same_content(&namespace.get_newest_head()))
                {
                    return result;
                }
            }
        };
        // Each attempt confirms its version.
        self.run_retained_read(read, || ready(Ok(true))).await
    }
}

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
    let output = if confirmed.head.has_same_content(&known.head) { Some(read.await?) } else { None };
    Ok((confirmed, output))
}
