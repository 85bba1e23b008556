//! A manifest is stored whole, or as a delta from another stored manifest. See `journal/large-manifests.md`.

use bytes::Bytes;
use futures::future::try_join_all;
use pagevec_storage::{Priority, Store, StoreError, retry_on_corruption, seal, unseal};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::upgrade::{decode_manifest, recount_deletes};
use crate::{ArtifactId, Manifest, ManifestDelta, format_part_key};

/// The field that only a delta has.
#[derive(Deserialize)]
struct ChainHeader {
    #[serde(default)]
    base_ids: Vec<ArtifactId>,
}

impl<R: Clone + PartialEq + Serialize> Manifest<R> {
    /// Returns the object to store at `key`, and sets `base_ids` to match it. It is a delta from the first of the stored
    /// `bases` that has at least half of the runs, and at least `min_shared_run_count` of them.
    pub fn encode_object<'a>(
        &mut self,
        key: &str,
        bases: impl IntoIterator<Item = (ArtifactId, &'a Self)>,
        min_shared_run_count: usize,
    ) -> Bytes
    where
        R: 'a,
    {
        for (base_id, base) in bases {
            self.base_ids = [&base.base_ids[..], &[base_id]].concat();
            let delta = ManifestDelta::compute(base, self);
            let described_count = delta.count_described_runs();
            if self.runs.len() >= described_count + described_count.max(min_shared_run_count) {
                return seal(key, &delta);
            }
        }
        self.base_ids.clear();
        seal(key, self)
    }
}

impl<R: Clone + PartialEq + DeserializeOwned> Manifest<R> {
    /// Reads the manifest `id`.
    pub async fn read_from_store(
        store: &Store,
        namespace: &str,
        id: ArtifactId,
        priority: Priority,
    ) -> Result<Self, StoreError> {
        let read_object = |key: String| async move {
            Ok(store.get(&key, priority).await?.ok_or(StoreError::NotFound { key })?.0)
        };
        retry_on_corruption(StoreError::is_corrupt, || Self::read_chain(namespace, id, read_object)).await
    }

    /// Reads the manifest `id` with `read_object`, which takes a key. All bases of a delta are read in one round.
    pub async fn read_chain<F: Future<Output = Result<Bytes, StoreError>>>(
        namespace: &str,
        id: ArtifactId,
        read_object: impl Fn(String) -> F,
    ) -> Result<Self, StoreError> {
        let format_key = |id| format_part_key(namespace, id, 0);
        let last_object = read_object(format_key(id)).await?;
        let header: ChainHeader = decode_manifest(&format_key(id), &last_object)?;
        let mut keys: Vec<_> = header.base_ids.into_iter().map(format_key).collect();
        let mut objects = try_join_all(keys.iter().cloned().map(&read_object)).await?;
        keys.push(format_key(id));
        objects.push(last_object);

        let mut manifest: Self = decode_manifest(&keys[0], &objects[0])?;
        recount_deletes(namespace, &mut manifest, read_object).await?;
        for (key, object) in keys.iter().zip(&objects).skip(1) {
            manifest = unseal::<ManifestDelta<R>>(key, object)?.apply(&manifest);
        }
        Ok(manifest)
    }
}
