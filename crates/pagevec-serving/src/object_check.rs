//! Checks that the bucket has each object of the current and the pinned versions of a namespace.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::{ArtifactId, format_part_key, list_artifacts};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_storage::{Priority, StoreError};

use crate::metadata::MetadataService;
use crate::namespace::Namespace;
use crate::state::Head;

/// Up to this many reads cost less than a listing, which takes 32 requests.
const MAX_UNLISTED_PART_COUNT: u32 = 256;
const READ_CONCURRENCY: usize = 32;
const VERSION_CONCURRENCY: usize = 4;

/// The objects that a check requires.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequiredObjects {
    All,
    /// Omits archives, validation sets and splitters, on which no row depends.
    Rows,
}

/// The number of objects of each artifact.
type PartCounts = BTreeMap<ArtifactId, u32>;

impl MetadataService {
    /// Fails with `CorruptData` if an object is lost. It does not verify their contents.
    pub async fn check_objects(&self, namespace: &Arc<Namespace>, required: RequiredObjects) -> Result<()> {
        let name = &*namespace.name;
        let part_counts = self.list_retained_artifacts(namespace, required).await?;
        let mut listing = BTreeMap::new();
        if part_counts.values().sum::<u32>() > MAX_UNLISTED_PART_COUNT {
            (listing, _) = list_artifacts(&self.store, name, 0, |id| part_counts.contains_key(&id)).await?;
        }
        let mut unlisted_keys = Vec::new();
        for (id, part_count) in part_counts {
            let listed_keys = listing.remove(&id).unwrap_or_default();
            if listed_keys.len() != part_count as usize {
                let keys = (0..part_count).map(|part| (id, format_part_key(name, id, part)));
                unlisted_keys.extend(keys.filter(|(_, key)| !listed_keys.contains(key)));
            }
        }
        // A listing can omit an object, so only a read shows that it is missing.
        let find_missing_key = |(id, key): (ArtifactId, String)| async move {
            match self.store.get_range(&key, 0..1, Priority::Background).await {
                Err(StoreError::NotFound { .. }) => Ok(Some((id, key))),
                result => result.map(|_| None),
            }
        };
        let reads = stream::iter(unlisted_keys).map(find_missing_key).buffered(READ_CONCURRENCY);
        let mut missing_keys = Vec::from_iter(reads.try_collect::<Vec<_>>().await?.into_iter().flatten());
        if !missing_keys.is_empty() {
            // The others have been retired and collected meanwhile.
            let part_counts = self.list_retained_artifacts(namespace, required).await?;
            missing_keys.retain(|(id, _)| part_counts.contains_key(id));
        }
        let Some((_, key)) = missing_keys.first() else { return Ok(()) };
        let message = format!(
            "the bucket lacks {} of the objects of the current version and the snapshots, such as {key}",
            missing_keys.len()
        );
        Err(Error::new(ErrorCode::CorruptData, message))
    }

    /// Each attempt starts from the current head, so a manifest or a pinned head that two of them miss is lost.
    async fn list_retained_artifacts(
        &self,
        namespace: &Arc<Namespace>,
        required: RequiredObjects,
    ) -> Result<PartCounts> {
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
    ) -> Result<PartCounts> {
        let mut part_counts = self.list_version_artifacts(name, &head, required).await?;
        let pins = Vec::from_iter(head.jobs.iter().filter_map(|job| job.get_pin().cloned()));
        let mut versions = stream::iter(pins)
            .map(|pin| async move {
                match pin.read_head(&self.store, name).await {
                    Err(StoreError::NotFound { .. }) if pin.may_lack_head => Ok(PartCounts::new()),
                    result => self.list_version_artifacts(name, &result?, required).await,
                }
            })
            .buffered(VERSION_CONCURRENCY);
        while let Some(pinned_counts) = versions.try_next().await? {
            part_counts.extend(pinned_counts);
        }
        Ok(part_counts)
    }

    async fn list_version_artifacts(
        &self,
        name: &str,
        head: &Head,
        required: RequiredObjects,
    ) -> Result<PartCounts> {
        let mut manifest = self.version_cache.read_manifest(name, head.get_manifest_id()).await?;
        let mut ids = Vec::from_iter(head.log.iter().map(|entry| entry.id));
        match required {
            RequiredObjects::All => ids.extend(head.list_artifact_ids()),
            RequiredObjects::Rows => manifest.regions.clear(),
        }
        // The top layer is in the last part of a run.
        let runs = manifest.runs.iter().map(|run| (run.id, run.info.top.part + 1));
        let mut part_counts: PartCounts =
            ids.into_iter().chain(manifest.list_artifact_ids()).map(|id| (id, 1)).collect();
        part_counts.extend(runs);
        Ok(part_counts)
    }
}
