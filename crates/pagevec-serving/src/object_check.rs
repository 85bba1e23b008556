//! Checks that the bucket has each object of the current and the pinned versions of a namespace.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::{ArtifactId, ArtifactSize, format_part_key, list_artifact_lengths, list_row_artifacts};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::RunInfo;
use pagevec_storage::{Priority, StoreError, retry_on_corruption};
use rustc_hash::FxHashMap;

use crate::metadata::MetadataService;
use crate::namespace::Namespace;
use crate::state::Head;

/// Up to this many reads cost less than a listing, which takes 32 requests.
const MAX_UNLISTED_PART_COUNT: usize = 256;
const READ_CONCURRENCY: usize = 32;
const VERSION_CONCURRENCY: usize = 4;

/// The objects that a check requires.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequiredObjects {
    All,
    /// Omits archives, validation sets and splitters, on which no row depends.
    Rows,
}

type ArtifactSizes = BTreeMap<ArtifactId, ArtifactSize>;

pub(crate) fn measure_run(run: &RunInfo) -> ArtifactSize {
    // The top layer is in the last part.
    ArtifactSize { part_count: run.top.part + 1, byte_count: run.stored_bytes }
}

/// Keeps the greatest size of an artifact that several runs or versions reference.
fn add_sizes(sizes: &mut ArtifactSizes, added: impl IntoIterator<Item = (ArtifactId, ArtifactSize)>) {
    for (id, size) in added {
        sizes.entry(id).and_modify(|known| *known = size.max(*known)).or_insert(size);
    }
}

impl MetadataService {
    /// Fails with `CorruptData` if an object is lost, or shorter than its reference states. It does not verify contents.
    pub async fn check_objects(&self, namespace: &Arc<Namespace>, required: RequiredObjects) -> Result<()> {
        let name = &*namespace.name;
        let sizes = self.list_retained_artifacts(namespace, required).await?;
        let mut lengths = FxHashMap::default();
        // Only a listing shows the total length of several parts.
        if sizes.len() > MAX_UNLISTED_PART_COUNT || sizes.values().any(|size| size.part_count > 1) {
            lengths = list_artifact_lengths(&self.store, name, |id| sizes.contains_key(&id)).await?;
        }
        let (mut unlisted_parts, mut missing_keys) = (Vec::new(), Vec::new());
        for (id, size) in sizes {
            let keys = (0..size.part_count).map(|part| format_part_key(name, id, part));
            let unlisted_keys = Vec::from_iter(keys.filter(|key| !lengths.contains_key(key)));
            if unlisted_keys.is_empty() {
                let incomplete_key = size.find_incomplete_key(name, id, |key| lengths.get(key).copied());
                missing_keys.extend(incomplete_key.map(|key| (id, key)));
            }
            unlisted_parts.extend(unlisted_keys.into_iter().map(|key| (id, key, size.get_min_part_length())));
        }
        // A listing can omit an object, so only a read shows that it is missing.
        let find_missing_key = |(id, key, length): (ArtifactId, String, u64)| async move {
            let read_last_byte = || self.store.get_range(&key, length - 1..length, Priority::Background);
            match retry_on_corruption(StoreError::is_corrupt, read_last_byte).await {
                Err(StoreError::NotFound { .. } | StoreError::Corrupt { .. }) => Ok(Some((id, key))),
                result => result.map(|_| None),
            }
        };
        let reads = stream::iter(unlisted_parts).map(find_missing_key).buffered(READ_CONCURRENCY);
        missing_keys.extend(reads.try_collect::<Vec<_>>().await?.into_iter().flatten());
        if !missing_keys.is_empty() {
            // The others have been retired and collected meanwhile.
            let sizes = self.list_retained_artifacts(namespace, required).await?;
            missing_keys.retain(|(id, _)| sizes.contains_key(id));
        }
        let Some((_, key)) = missing_keys.first() else { return Ok(()) };
        let message = format!(
            "the bucket lacks {} of the objects of the current version and the snapshots, or has them truncated, such as {key}",
            missing_keys.len()
        );
        Err(Error::new(ErrorCode::CorruptData, message))
    }

    /// Each attempt starts from the current head, so a manifest or a pinned head that two of them miss is lost.
    async fn list_retained_artifacts(
        &self,
        namespace: &Arc<Namespace>,
        required: RequiredObjects,
    ) -> Result<ArtifactSizes> {
        let mut missing_object_messages = BTreeSet::new();
        loop {
            let head = self.head_reader.confirm_head(namespace).await?;
            match self.list_head_artifacts(&namespace.name, head, required).await {
                Err(Error { code: ErrorCode::VersionRetired, message }) => {
                    if !missing_object_messages.insert(message.clone()) {
                        return Err(Error::new(ErrorCode::CorruptData, message));
                    }
                }
                result => return result,
            }
        }
    }

    async fn list_head_artifacts(
        &self,
        name: &str,
        head: Arc<Head>,
        required: RequiredObjects,
    ) -> Result<ArtifactSizes> {
        let mut sizes = self.list_version_artifacts(name, &head, required).await?;
        let pins = Vec::from_iter(head.jobs.iter().filter_map(|job| job.get_pin().cloned()));
        let mut versions = stream::iter(pins)
            .map(|pin| async move {
                match pin.read_head(&self.store, name).await {
                    Err(StoreError::NotFound { .. }) if pin.may_lack_head => Ok(ArtifactSizes::new()),
                    result => self.list_version_artifacts(name, &result?, required).await,
                }
            })
            .buffered(VERSION_CONCURRENCY);
        while let Some(pinned_sizes) = versions.try_next().await? {
            add_sizes(&mut sizes, pinned_sizes);
        }
        Ok(sizes)
    }

    async fn list_version_artifacts(
        &self,
        name: &str,
        head: &Head,
        required: RequiredObjects,
    ) -> Result<ArtifactSizes> {
        let manifest = self.version_cache.read_manifest(name, head.get_manifest_id()).await?;
        let mut sizes = ArtifactSizes::new();
        add_sizes(&mut sizes, list_row_artifacts(head, &manifest, measure_run));
        if required == RequiredObjects::All {
            for id in head.list_artifact_ids().chain(manifest.list_artifact_ids()) {
                sizes.entry(id).or_insert(ArtifactSize::SINGLE_OBJECT);
            }
        }
        Ok(sizes)
    }
}
