//! Decides what a recovery can keep of a bucket that lacks objects. See `journal/complete-versions.md`.

use std::cmp::Reverse;

use pagevec_storage::{Priority, Store, StoreError, retry_on_corruption, unseal};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::de::DeserializeOwned;

use crate::pins::parse_pinned_version;
use crate::{
    ArtifactId, ArtifactSize, Head, HeadContent, IdempotencyArchive, IdempotencyRecord, InlineRecords,
    Manifest, Pin, PublicationKind, Receipts, format_part_key, get_epoch, list_artifact_lengths,
    list_row_artifacts, parse_artifact_id, read_manifest,
};

/// One listing of the artifacts of a namespace. An object that is empty, or shorter than its reference states, counts
/// as missing.
pub(crate) struct StoredObjects<'a, R> {
    store: &'a Store,
    namespace: &'a str,
    /// The length of each object by its key.
    lengths: FxHashMap<String, u64>,
    measure_run: fn(&R) -> ArtifactSize,
}

impl<'a, R: Clone + PartialEq + DeserializeOwned> StoredObjects<'a, R> {
    /// Takes the parameters of [`crate::recover_head`].
    pub async fn list_objects(
        store: &'a Store,
        namespace: &'a str,
        measure_run: fn(&R) -> ArtifactSize,
    ) -> Result<Self, StoreError> {
        let lengths = list_artifact_lengths(store, namespace, |_| true).await?;
        Ok(Self { store, namespace, lengths, measure_run })
    }

    /// Returns the epochs of the listed artifacts.
    pub fn list_epochs(&self) -> FxHashSet<u64> {
        self.list_ids().map(get_epoch).collect()
    }

    fn list_ids(&self) -> impl Iterator<Item = ArtifactId> {
        self.lengths.keys().filter_map(|key| parse_artifact_id(key))
    }

    /// Returns the versions that the swaps after `version` have pinned, or proposed to pin, in ascending order.
    pub fn list_later_pinned_versions(&self, version: u64) -> Vec<u64> {
        let later_ids = self.list_ids().filter(|&id| get_epoch(id) > version);
        let mut versions = Vec::from_iter(later_ids.filter_map(parse_pinned_version));
        versions.sort_unstable();
        versions
    }

    fn find_incomplete_key(&self, id: ArtifactId, size: ArtifactSize) -> Option<String> {
        size.find_incomplete_key(self.namespace, id, |key| self.lengths.get(key).copied())
    }

    /// Returns the key of `part` of the artifact `id`, if the bucket lacks it.
    pub fn find_missing_part(&self, (id, part): (ArtifactId, u32)) -> Option<String> {
        Some(format_part_key(self.namespace, id, part))
            .filter(|key| self.lengths.get(key).is_none_or(|&length| length == 0))
    }

    /// Returns the key of an object that the rows of `head` need and the bucket lacks.
    pub async fn find_missing_key<S, I>(&self, head: &Head<S, I>) -> Result<Option<String>, StoreError> {
        let manifest: Manifest<R> = match read_manifest(self.store, self.namespace, head).await {
            Err(StoreError::NotFound { key }) => return Ok(Some(key)),
            result => result?,
        };
        let artifacts = list_row_artifacts(head, &manifest, self.measure_run);
        Ok(artifacts.into_iter().find_map(|(id, size)| self.find_incomplete_key(id, size)))
    }

    /// Like [`Self::find_missing_key`], for the version of `pin`.
    pub async fn find_missing_key_of_pin<S: DeserializeOwned, I: DeserializeOwned>(
        &self,
        pin: &Pin,
    ) -> Result<Option<String>, StoreError> {
        match pin.read_head::<S, I>(self.store, self.namespace).await {
            Err(StoreError::NotFound { key }) => Ok((!pin.may_lack_head).then_some(key)),
            result => self.find_missing_key(&result?).await,
        }
    }

    /// Returns the newest complete version up to `source` that one of `candidates` has, or a prefix of its log. Its
    /// imports can be newer than that prefix.
    pub async fn find_complete_version<S: Clone, I: Clone>(
        &self,
        source: &Head<S, I>,
        mut candidates: Vec<HeadContent<S, I>>,
    ) -> Result<Option<(Head<S, I>, Receipts)>, StoreError> {
        // No recovery undoes the deletion of a namespace, or deletes one.
        candidates.retain(|(head, _)| {
            head.version <= source.version
                && head.deleted_at_ms == source.deleted_at_ms
                && head.schema.is_some()
        });
        candidates.sort_by_key(|(head, _)| Reverse(head.version));
        let now_ms = self.store.get_environment().get_unix_time_ms();
        for (head, receipts) in candidates {
            let mut head = Head::clone(&head);
            self.truncate_log(&mut head);
            if self.find_missing_key(&head).await?.is_some() {
                continue;
            }
            head.features.inherit_features(&source.features);
            // Copies and backups identify the content by this time.
            head.updated_at_ms = now_ms.max(source.updated_at_ms + 1);
            // A later snapshot can be complete too, and a released one stays released.
            head.jobs.retain(|job| job.get_pin().is_none());
            head.jobs.extend(source.jobs.iter().filter(|job| job.get_pin().is_some()).cloned());
            head.jobs.sort_by_key(|job| job.id);
            head.lost_snapshots = source.lost_snapshots.clone();
            head.backup_marks = source.backup_marks.clone();
            head.unversioned_release_keys = source.unversioned_release_keys.clone();
            head.promotion_number = source.promotion_number;
            return Ok(Some((head, receipts)));
        }
        Ok(None)
    }

    /// Returns `head` to the version before its first missing log object, if only writes have changed its rows since.
    fn truncate_log<S, I>(&self, head: &mut Head<S, I>) {
        let first_missing = head
            .log
            .iter()
            .find(|entry| self.find_incomplete_key(entry.id, entry.get_artifact_size()).is_some());
        let Some(end_version) = first_missing.map(|entry| entry.version) else { return };
        let has_replaced_rows = head.publications.iter().any(|publication| {
            publication.version >= end_version
                && matches!(publication.kind, PublicationKind::Import | PublicationKind::Restore)
        });
        let is_first_content = head.index.is_none() && head.log[0].version == end_version;
        if has_replaced_rows || is_first_content {
            return;
        }
        head.log.retain(|entry| entry.version < end_version);
        head.version = end_version - 1;
        head.recovered_version = head.recovered_version.map(|version| version.min(head.version));
    }

    /// Leaves `head` and `inline` with the idempotency records of the versions up to that of `head`: the repetition of a
    /// discarded write must be executed, and that of any other must not. Returns the keys of the missing archives.
    pub async fn recover_idempotency_records<S, I>(
        &self,
        head: &mut Head<S, I>,
        inline: &mut InlineRecords,
    ) -> Result<Vec<String>, StoreError> {
        let (mut records, mut missing_keys) = (Vec::new(), Vec::new());
        for archive in std::mem::take(&mut head.idempotency_archives) {
            if let Some(key) = self.find_missing_part((archive.id, 0)) {
                missing_keys.push(key);
                inline.record_missing_archive(&archive);
            } else if get_epoch(archive.id) <= head.version {
                head.idempotency_archives.push(archive);
            } else {
                records.extend(self.read_records(&archive).await?);
            }
        }
        records.append(&mut inline.records);
        records.retain(|record| record.version <= head.version);
        records.sort_by_key(|record| record.version);
        inline.records = records;
        Ok(missing_keys)
    }

    async fn read_records(&self, archive: &IdempotencyArchive) -> Result<Vec<IdempotencyRecord>, StoreError> {
        let key = format_part_key(self.namespace, archive.id, 0);
        retry_on_corruption(StoreError::is_corrupt, || async {
            let object = self.store.get(&key, Priority::Head).await?;
            unseal(&key, &object.ok_or_else(|| StoreError::NotFound { key: key.clone() })?.0)
        })
        .await
    }
}
