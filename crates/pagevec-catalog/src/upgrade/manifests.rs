//! The manifests of format 1.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagevec_storage::{StoreError, unseal, unseal_upgrading};
use serde::de::DeserializeOwned;

use super::version_1;
use crate::{Manifest, format_part_key};

const BITMAP_READ_CONCURRENCY: usize = 64;

/// Decodes the fields of `T` from a stored manifest. Only [`Manifest::read_chain`] returns valid delete counts.
pub fn decode_manifest<T: DeserializeOwned>(key: &str, bytes: &[u8]) -> Result<T, StoreError> {
    unseal_upgrading::<version_1::Manifest, T>(key, bytes)
}

/// The delete counts of format 1 can be too high, so this reads its bitmaps with `read_object` and counts them.
pub(crate) async fn recount_deletes<R, F: Future<Output = Result<Bytes, StoreError>>>(
    namespace: &str,
    manifest: &mut Manifest<R>,
    read_object: impl Fn(String) -> F,
) -> Result<(), StoreError> {
    let mut reads = Vec::new();
    for run in &mut manifest.runs {
        if let Some(bitmap_id) = run.deletes.get_uncounted_bitmap_id() {
            let key = format_part_key(namespace, bitmap_id, 0);
            let read = read_object(key.clone());
            reads.push(async move {
                run.deletes.set_stored_bitmap(bitmap_id, &unseal(&key, &read.await?)?);
                Ok(())
            });
        }
    }
    stream::iter(reads).buffer_unordered(BITMAP_READ_CONCURRENCY).try_collect().await
}
