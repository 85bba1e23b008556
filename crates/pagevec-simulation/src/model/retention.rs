//! The model of pinned versions, restores and erasure proofs.

use std::collections::{BTreeMap, BTreeSet};

use pagevec_catalog::{ArtifactId, Job, PublicationKind};
use pagevec_serving::state::Head;

use super::NamespaceModel;

/// A row's id, and the serial number of the request that upserted it.
pub type RowIdentity = (u64, u64);

#[derive(Default)]
pub struct RetentionModel {
    /// The snapshots whose release a client has requested.
    pub released_names: BTreeSet<String>,
    /// The snapshots whose restore a client has requested, once per request that has not been applied.
    pub restored_names: Vec<String>,
    /// For each version that has restored other content, the snapshots that have this content.
    pub restore_sources: BTreeMap<u64, Vec<String>>,
    /// The head of version 0.
    initial_head: Head,
    /// The head and the artifacts of each version, without those of its pins and idempotency records.
    contents: BTreeMap<u64, (Head, BTreeSet<ArtifactId>)>,
    /// The rows that were live in each log object and run at some version.
    pub artifact_rows: BTreeMap<ArtifactId, BTreeSet<RowIdentity>>,
}

impl RetentionModel {
    /// Returns the newest head up to `version`.
    pub fn get_head(&self, version: u64) -> &Head {
        self.contents.range(..=version).next_back().map_or(&self.initial_head, |(_, (head, _))| head)
    }

    /// Returns the head of `first_version` and the later heads.
    pub fn list_heads(&self, first_version: u64) -> impl Iterator<Item = &Head> {
        let later_heads = self.contents.range(first_version + 1..).map(|(_, (head, _))| head);
        std::iter::once(self.get_head(first_version)).chain(later_heads)
    }

    /// Returns the version that `snapshot_name` pins in each head from `first_version` on.
    pub fn list_pinned_versions(&self, snapshot_name: &str, first_version: u64) -> Vec<Option<u64>> {
        let find_version = |head: &Head| {
            head.list_snapshots().find(|(name, ..)| *name == snapshot_name).map(|(.., pin)| pin.version)
        };
        self.list_heads(first_version).map(find_version).collect()
    }

    /// Returns whether a head from `first_version` on references the artifact `id` itself.
    pub fn is_referenced_since(&self, id: ArtifactId, first_version: u64) -> bool {
        self.contents.range(first_version..).any(|(_, (_, ids))| ids.contains(&id))
    }

    /// Checks the snapshots of `head` against its predecessor, and returns the version that it restores, if any.
    pub fn observe_snapshots(&mut self, name: &str, previous: &Head, head: &Head) -> Option<u64> {
        let version = head.version;
        for (snapshot_name, job, _) in previous.list_snapshots() {
            let is_abandoned =
                previous.restore.is_some() && head.restore.is_none_or(|restore| restore.step.is_none());
            let may_end = job.expires_at_ms.is_some()
                || (is_abandoned && head.schema.is_none())
                || self.released_names.contains(snapshot_name);
            assert!(
                head.find_job(job.id).map_or(may_end, |current| current == job),
                "version {version} of {name} has lost or changed the snapshot {snapshot_name}"
            );
        }
        let get_content = |head: &Head| {
            (
                head.index,
                head.log.clone(),
                head.schema.as_ref().map(|schema| (schema.dimension, schema.metric)),
            )
        };
        let is_explained = head.schema.is_none()
            || get_content(head) == get_content(previous)
            || (previous.schema.is_none() && head.index.is_none() && head.log.is_empty())
            || head.log.last().is_some_and(|entry| entry.version == version)
            || head
                .publications
                .back()
                .is_some_and(|last| last.version == version && last.kind != PublicationKind::Restore);
        if is_explained {
            return None;
        }
        let find_request = |(snapshot_name, _, pin): (&str, _, &pagevec_catalog::Pin)| {
            let index = self.restored_names.iter().position(|requested| requested == snapshot_name)?;
            (get_content(&self.contents[&pin.version].0) == get_content(head)).then_some((index, pin.version))
        };
        let (index, restored_version) = (head.list_snapshots().find_map(find_request))
            .unwrap_or_else(|| panic!("version {version} of {name} has replaced the rows without a request"));
        self.restored_names.remove(index);
        let sources = (head.list_snapshots())
            .filter(|(.., pin)| get_content(&self.contents[&pin.version].0) == get_content(head));
        self.restore_sources.insert(version, sources.map(|(name, ..)| name.to_owned()).collect());
        Some(restored_version)
    }

    /// Records `ids`, which `head` references itself, and adds the artifacts of its pins to them.
    pub fn add_pinned_ids(&mut self, head: &Head, ids: &mut BTreeSet<ArtifactId>) {
        let mut content_ids = ids.clone();
        content_ids.retain(|id| head.idempotency_archives.iter().all(|archive| archive.id != *id));
        self.contents.insert(head.version, (head.clone(), content_ids));
        for pin in head.jobs.iter().filter_map(Job::get_pin) {
            ids.extend(self.contents[&pin.version].1.iter().chain([&pin.head_id]));
        }
    }
}

/// Panics if `head` begins the restore of a backup over existing rows, or if a client changes an unfinished one.
pub(super) fn check_restore_progress(name: &str, previous: &Head, head: &Head) {
    let Some(restore) = head.restore else { return };
    let version = head.version;
    assert!(
        previous.restore.is_some() || previous.schema.is_none(),
        "{name} was overwritten at version {version}"
    );
    assert!(head.log.is_empty(), "{name} accepted a write during its restore, at version {version}");
    assert!(head.schema.is_none() || version > restore.backup_version, "{name} reuses the version {version}");
}

impl NamespaceModel {
    /// Panics if an artifact still holds a row that no version has from `erased_through_version` on.
    pub(super) fn check_erasure(&self, name: &str) {
        let erased_version = self.head.purge.proof.erased_through_version;
        let mut live_rows = BTreeSet::new();
        for version in self.list_versions(erased_version) {
            live_rows.extend(version.table.iter().map(|(id, row)| (*id, row.serial)));
        }
        for (id, rows) in
            self.retention.artifact_rows.iter().filter(|(id, _)| !self.collected_ids.contains(id))
        {
            let row = rows.difference(&live_rows).next();
            assert_eq!(
                row, None,
                "{name} is erased through version {erased_version}, but {id:032x} has a deleted row"
            );
        }
    }
}
