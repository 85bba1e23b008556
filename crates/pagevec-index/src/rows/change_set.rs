//! The rows that differ between two versions, found by a join of their digests. See `journal/changes-between-versions.md`.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::{InvalidInput, RowDigest};

/// One of the two versions that are compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VersionSide {
    /// The version that the changes lead to.
    #[default]
    Target,
    /// The version that they apply to.
    Base,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeType {
    Insert,
    Update,
    Delete,
}

/// Names a batch of rows of one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PartId {
    pub side: VersionSide,
    pub index: u32,
}

/// The digest of a row, and its location.
#[derive(Clone, Copy, Debug, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct JoinEntry {
    digest: RowDigest,
    /// 0 or 1. Its width leaves the entry without padding.
    is_base: u64,
    part_index: u32,
    row_index: u32,
}

impl JoinEntry {
    pub fn new(digest: RowDigest, part: PartId, row_index: u32) -> Self {
        Self { digest, is_base: u64::from(part.side == VersionSide::Base), part_index: part.index, row_index }
    }

    fn get_part(&self) -> PartId {
        let side = if self.is_base == 1 { VersionSide::Base } else { VersionSide::Target };
        PartId { side, index: self.part_index }
    }
}

/// The changed rows of one part. Those of a part of the base are deleted.
#[derive(Clone, Debug, Default)]
pub struct PartChanges {
    pub row_indexes: RoaringBitmap,
    /// Those of `row_indexes` whose id both versions have.
    updated_indexes: RoaringBitmap,
}

impl PartChanges {
    /// Returns the type for each of `row_indexes`, in a part of `side`.
    pub fn list_change_types(&self, side: VersionSide) -> impl Iterator<Item = ChangeType> {
        self.row_indexes.iter().map(move |row_index| match side {
            VersionSide::Base => ChangeType::Delete,
            VersionSide::Target if self.updated_indexes.contains(row_index) => ChangeType::Update,
            VersionSide::Target => ChangeType::Insert,
        })
    }
}

/// The parts that have changes. It takes about one bit per row of those parts.
#[derive(Clone, Debug, Default)]
pub struct ChangeSet {
    pub parts: BTreeMap<PartId, PartChanges>,
}

impl ChangeSet {
    /// Adds the changes among `entries`. The entries of one id must be passed in the same call.
    pub fn join_entries(&mut self, entries: &mut [JoinEntry]) -> Result<(), InvalidInput> {
        entries.sort_unstable_by_key(|entry| (entry.digest.id_hash, entry.is_base));
        for group in entries.chunk_by(|left, right| left.digest.id_hash == right.digest.id_hash) {
            let (entry, is_update) = match group {
                [entry] => (entry, false),
                [target, base] if target.is_base < base.is_base && target.digest == base.digest => continue,
                [target, base] if target.is_base < base.is_base => (target, true),
                _ => {
                    let parts = Vec::from_iter(group.iter().map(JoinEntry::get_part));
                    return Err(InvalidInput::new(format!("one version has an id twice, in {parts:?}")));
                }
            };
            let changes = self.parts.entry(entry.get_part()).or_default();
            changes.row_indexes.insert(entry.row_index);
            changes.updated_indexes.extend(is_update.then_some(entry.row_index));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RowId;

    fn create_entries(side: VersionSide, rows: &[(u64, f32)]) -> Vec<JoinEntry> {
        let create_entry = |(row_index, &(id, component))| {
            let digest = RowDigest::new(&RowId::Integer(id), &[component], &Default::default());
            JoinEntry::new(digest, PartId { side, index: 0 }, row_index)
        };
        (0..).zip(rows).map(create_entry).collect()
    }

    #[test]
    fn a_join_reports_each_differing_id_once() {
        let mut entries = create_entries(VersionSide::Base, &[(1, 1.0), (2, 1.0), (3, 1.0)]);
        entries.extend(create_entries(VersionSide::Target, &[(4, 1.0), (1, 1.0), (2, 2.0)]));
        let mut changes = ChangeSet::default();
        changes.join_entries(&mut entries).unwrap();
        let actual = (changes.parts.iter())
            .flat_map(|(part, changes)| changes.row_indexes.iter().zip(changes.list_change_types(part.side)));
        let expected = [(0, ChangeType::Insert), (2, ChangeType::Update), (2, ChangeType::Delete)];
        assert_eq!(Vec::from_iter(actual), expected);
    }

    #[test]
    fn a_join_refuses_a_version_that_has_an_id_twice() {
        let mut entries = create_entries(VersionSide::Target, &[(1, 1.0), (1, 1.0)]);
        assert!(ChangeSet::default().join_entries(&mut entries).is_err());
    }
}
