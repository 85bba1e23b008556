//! Decides what a recovery can keep of a bucket that lacks objects. See `journal/complete-versions.md`.

use std::cmp::Reverse;

use pagevec_storage::{Priority, Store, StoreError, retry_on_corruption, unseal};
use rustc_hash::FxHashSet;
use serde::de::DeserializeOwned;

use crate::{
    ArtifactId, Head, HeadContent, IdempotencyArchive, IdempotencyRecord, InlineRecords, Manifest, Pin,
    PublicationKind, Receipts, format_part_key, get_epoch, list_artifacts, parse_artifact_id, read_manifest,
};

/// One listing of the artifacts of a namespace.
pub(crate) struct StoredObjects<'a, R> {
    store: &'a Store,
    namespace: &'a str,
    keys: FxHashSet<String>,
    count_run_parts: fn(&R) -> u32,
}

impl<'a, R: Clone + PartialEq + DeserializeOwned> StoredObjects<'a, R> {
    /// Takes the parameters of [`crate::recover_head`].
    pub async fn list_objects(
        store: &'a Store,
        namespace: &'a str,
        count_run_parts: fn(&R) -> u32,
    ) -> Result<Self, StoreError> {
        let (artifacts, _) = list_artifacts(store, namespace, 0, |_| true).await?;
        Ok(Self { store, namespace, keys: artifacts.into_values().flatten().collect(), count_run_parts })
    }

    /// Returns the epochs of the listed artifacts.
    pub fn list_epochs(&self) -> FxHashSet<u64> {
        self.keys.iter().filter_map(|key| parse_artifact_id(key)).map(get_epoch).collect()
    }

    /// Returns the key of `part` of the artifact `id`, if the bucket lacks it.
    pub fn find_missing_part(&self, (id, part): (ArtifactId, u32)) -> Option<String> {
        Some(format_part_key(self.namespace, id, part)).filter(|key| !self.keys.contains(key))
    }

    /// Returns the key of an object that the rows of `head` need and the bucket lacks.
    pub async fn find_missing_key<S, I>(&self, head: &Head<S, I>) -> Result<Option<String>, StoreError> {
        let manifest: Manifest<R> = match read_manifest(self.store, self.namespace, head).await {
            Err(StoreError::NotFound { key }) => return Ok(Some(key)),
            result => result?,
        };
        // No row depends on an archive. The next import reports a lost one of receipts.
        let is_archive = |id: &ArtifactId| {
            head.import_receipts.archives.iter().any(|archive| archive.id == *id)
                || head.idempotency_archives.iter().any(|archive| archive.id == *id)
        };
        let ids = head.list_artifact_ids().chain(manifest.list_artifact_ids()).filter(|id| !is_archive(id));
        let run_parts = manifest
            .runs
            .iter()
            .flat_map(|run| (1..(self.count_run_parts)(&run.info)).map(|part| (run.id, part)));
        Ok(ids.map(|id| (id, 0)).chain(run_parts).find_map(|part| self.find_missing_part(part)))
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
        let first_missing = head.log.iter().find(|entry| self.find_missing_part((entry.id, 0)).is_some());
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
