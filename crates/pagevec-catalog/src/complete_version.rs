//! Finds the newest version of which a bucket has every object. See `journal/backups.md`.

use std::cmp::Reverse;

use pagevec_storage::{Store, StoreError};
use rustc_hash::FxHashSet;
use serde::de::DeserializeOwned;

use crate::recovery::check_artifacts;
use crate::{
    ArtifactId, Head, HeadContent, JobKind, Manifest, PublicationKind, Receipts, format_part_key, get_epoch,
    list_artifacts,
};

/// One listing of the artifacts of a namespace.
pub(crate) struct StoredObjects<'a, P, R> {
    store: &'a Store,
    namespace: &'a str,
    ids: FxHashSet<ArtifactId>,
    keys: FxHashSet<String>,
    list_import_parts: P,
    count_run_parts: fn(&R) -> u32,
}

impl<'a, P, R: Clone + PartialEq + DeserializeOwned> StoredObjects<'a, P, R> {
    /// Takes the parameters of [`crate::recover_head`].
    pub async fn list_objects(
        store: &'a Store,
        namespace: &'a str,
        list_import_parts: P,
        count_run_parts: fn(&R) -> u32,
    ) -> Result<Self, StoreError> {
        let (artifacts, _) = list_artifacts(store, namespace, 0, |_| true).await?;
        let ids = artifacts.keys().copied().collect();
        let keys = artifacts.into_values().flatten().collect();
        Ok(Self { store, namespace, ids, keys, list_import_parts, count_run_parts })
    }

    /// Returns the key of an object that `head` needs and the bucket lacks. It ignores pins.
    pub async fn find_missing_key<S, I>(&self, head: &Head<S, I>) -> Result<Option<String>, StoreError>
    where
        P: Fn(&Head<S, I>) -> Vec<(ArtifactId, u32)>,
    {
        let manifest: Manifest<R> = match check_artifacts(self.store, self.namespace, head, &self.ids).await {
            Err(StoreError::NotFound { key }) => return Ok(Some(key)),
            result => result?,
        };
        let run_parts = manifest
            .runs
            .iter()
            .flat_map(|run| (0..(self.count_run_parts)(&run.info)).map(|part| (run.id, part)));
        let parts = run_parts.chain((self.list_import_parts)(head));
        let mut keys = parts.map(|(id, part)| format_part_key(self.namespace, id, part));
        Ok(keys.find(|key| !self.keys.contains(key)))
    }

    /// Returns the newest complete version up to `source` that one of `candidates` has, or a prefix of its log.
    pub async fn find_complete_version<S: Clone, I: Clone>(
        &self,
        source: &Head<S, I>,
        mut candidates: Vec<HeadContent<S, I>>,
    ) -> Result<Option<(Head<S, I>, Receipts)>, StoreError>
    where
        P: Fn(&Head<S, I>) -> Vec<(ArtifactId, u32)>,
    {
        // No recovery undoes the deletion of a namespace, or deletes one.
        candidates.retain(|(head, _)| {
            head.version <= source.version
                && head.deleted_at_ms == source.deleted_at_ms
                && head.schema.is_some()
        });
        candidates.sort_by_key(|(head, _)| Reverse(head.version));
        let now_ms = self.store.get_environment().get_unix_time_ms();
        for (head, mut receipts) in candidates {
            let mut head = Head::clone(&head);
            self.truncate_log(&mut head, &mut receipts, now_ms);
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
            return Ok(Some((head, receipts)));
        }
        Ok(None)
    }

    /// Returns `head` to the version before its first missing log object, if only writes have changed its rows since.
    /// Drops the missing idempotency archives too.
    fn truncate_log<S, I>(&self, head: &mut Head<S, I>, receipts: &mut Receipts, now_ms: u64) {
        if let Some(end_version) =
            head.log.iter().find(|entry| !self.ids.contains(&entry.id)).map(|entry| entry.version)
        {
            let has_replaced_rows = head.publications.iter().any(|publication| {
                publication.version >= end_version
                    && matches!(publication.kind, PublicationKind::Import | PublicationKind::Restore)
            });
            let has_import = head.jobs.iter().any(|job| matches!(job.kind, JobKind::Import(_)));
            let is_first_content = head.index.is_none() && head.log[0].version == end_version;
            if has_replaced_rows || has_import || is_first_content {
                return;
            }
            head.log.retain(|entry| entry.version < end_version);
            head.version = end_version - 1;
            head.recovered_version = head.recovered_version.map(|version| version.min(head.version));
        }
        // The repetition of a discarded write must not get its first result.
        receipts.idempotency.records.retain(|record| record.version <= head.version);
        let archive_count = head.idempotency_archives.len();
        head.idempotency_archives
            .retain(|archive| get_epoch(archive.id) <= head.version && self.ids.contains(&archive.id));
        if head.idempotency_archives.len() < archive_count {
            receipts.idempotency.unrecorded_through_ms = Some(now_ms);
        }
    }
}
