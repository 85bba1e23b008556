//! Writes as the model executes them, and their conversion to requests.

use std::collections::{BTreeMap, BTreeSet};

use pagevec_index::{FilterPatch, Operator, RowId, Value, WriteConditions, WriteRequest};

use crate::labels::{create_label, create_min_label_filter};
use crate::model::RowCounts;
use crate::table::{Row, Shape, Table, create_batch, create_group_filter};

/// New attributes for a row.
#[derive(Clone, Copy, Debug)]
pub struct Patch {
    /// `None` keeps the group.
    pub group: Option<u64>,
    /// `None` keeps the serial.
    pub serial: Option<u64>,
}

impl Patch {
    fn create_request(self) -> pagevec_index::Patch {
        let values = [("group", self.group), ("serial", self.serial)].into_iter();
        let values = values
            .filter_map(|(name, value)| Some((name, Value::Int(value? as i64))))
            .chain(self.group.and_then(create_label))
            .collect();
        pagevec_index::Patch { values, removed_names: Vec::new() }
    }

    fn apply_to(self, row: &mut Row) {
        (row.group, row.serial) = (self.group.unwrap_or(row.group), self.serial.unwrap_or(row.serial));
    }
}

/// A condition on the stored row.
#[derive(Clone, Copy, Debug)]
pub enum Condition {
    /// Its group is at least this.
    MinGroup(u64),
    /// Its group is less than the written one, of which there must be one.
    BelowNewGroup,
}

impl Condition {
    fn create_request(self) -> pagevec_index::Condition {
        use pagevec_index::{Condition, Filter};
        match self {
            Self::MinGroup(group) => Condition::Filter(
                create_min_label_filter(group)
                    .unwrap_or_else(|| Filter::compare("group", Operator::Gte, Value::Int(group as i64))),
            ),
            Self::BelowNewGroup => Condition::Reference {
                attribute: "group".into(),
                operator: Operator::Lt,
                new_attribute: "group".into(),
            },
        }
    }
}

fn is_satisfied(condition: Option<Condition>, stored: &Row, new_group: Option<u64>) -> bool {
    match condition {
        None => true,
        Some(Condition::MinGroup(group)) => stored.group >= group,
        Some(Condition::BelowNewGroup) => Some(stored.group) < new_group,
    }
}

/// One atomic write.
#[derive(Clone, Debug, Default)]
pub struct Write {
    /// Rows to insert or replace.
    pub upserts: Table,
    /// Changes to existing rows, disjoint from `upserts`.
    pub patches: BTreeMap<u64, Patch>,
    /// Ids to delete, disjoint from both.
    pub deletes: Vec<u64>,
    /// Deletes the rows of this group first.
    pub deleted_group: Option<u64>,
    /// Patches the rows of this group second.
    pub patched_group: Option<(u64, Patch)>,
    /// Restricts `upserts`.
    pub upsert_condition: Option<Condition>,
    /// Restricts `patches`.
    pub patch_condition: Option<Condition>,
    /// Restricts `deletes`.
    pub delete_condition: Option<Condition>,
    /// Whether the write must fail instead of creating the namespace.
    pub requires_existing_namespace: bool,
    /// Whether the write makes `group` the partition key.
    pub declares_partition_key: bool,
}

/// The ids that each part of a write has changed.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Effects {
    pub matched_ids: Vec<u64>,
    pub filter_patched_ids: Vec<u64>,
    pub upserted_ids: Vec<u64>,
    pub patched_ids: Vec<u64>,
    pub deleted_ids: Vec<u64>,
}

impl Effects {
    /// A row that both the filter and its id select counts once.
    pub fn count_patched_rows(&self) -> u64 {
        BTreeSet::from_iter(self.filter_patched_ids.iter().chain(&self.patched_ids)).len() as u64
    }

    /// Returns the lists other than `matched_ids`.
    pub fn get_targets(&self) -> [&[u64]; 4] {
        [&self.filter_patched_ids, &self.upserted_ids, &self.patched_ids, &self.deleted_ids]
    }
}

impl Write {
    /// Returns a write that only deletes `ids`.
    pub fn from_deletes(ids: impl IntoIterator<Item = u64>) -> Self {
        Self { deletes: ids.into_iter().collect(), ..Self::default() }
    }

    /// Returns a write that only applies `patch` to `ids`.
    pub fn from_patch(ids: impl IntoIterator<Item = u64>, patch: Patch) -> Self {
        Self { patches: ids.into_iter().map(|id| (id, patch)).collect(), ..Self::default() }
    }

    /// Returns the request for a namespace of `shape`.
    pub fn create_request(&self, shape: Shape) -> WriteRequest {
        let create_filter_patch = |(group, patch): (u64, Patch)| {
            let filter = create_group_filter(Some(group))?;
            Some(FilterPatch { filter, patch: patch.create_request(), allows_partial: false })
        };
        let [upsert, patch, delete] = [self.upsert_condition, self.patch_condition, self.delete_condition]
            .map(|condition| condition.map(Condition::create_request));
        WriteRequest {
            upserts: create_batch(shape, &self.upserts),
            patches: self.patches.iter().map(|(&id, patch)| (id.into(), patch.create_request())).collect(),
            deletes: self.deletes.iter().copied().map(RowId::Integer).collect(),
            delete_filter: create_group_filter(self.deleted_group),
            filter_patch: self.patched_group.and_then(create_filter_patch),
            conditions: WriteConditions { upsert, patch, delete },
            requires_existing_namespace: self.requires_existing_namespace,
            schema: shape.declare_schema(self.declares_partition_key),
            ..WriteRequest::default()
        }
    }

    /// Returns the counts of a response that reports `effects`. The request also deletes a marker.
    pub(crate) fn count_rows(&self, effects: &Effects) -> RowCounts {
        let deleted_count = effects.deleted_ids.iter().filter(|id| !effects.matched_ids.contains(id)).count()
            + usize::from(self.delete_condition.is_none())
            + effects.matched_ids.len();
        [effects.upserted_ids.len() as u64, effects.count_patched_rows(), deleted_count as u64]
    }

    pub(crate) fn apply(&self, table: &mut Table) -> Effects {
        let matches = table.extract_if(.., |_, row| Some(row.group) == self.deleted_group);
        let mut effects = Effects { matched_ids: matches.map(|(id, _)| id).collect(), ..Effects::default() };
        for (&id, row) in table.iter_mut() {
            if let Some((_, patch)) = self.patched_group.filter(|(group, _)| *group == row.group) {
                patch.apply_to(row);
                effects.filter_patched_ids.push(id);
            }
            if let Some(patch) =
                self.patches.get(&id).filter(|patch| is_satisfied(self.patch_condition, row, patch.group))
            {
                patch.apply_to(row);
                effects.patched_ids.push(id);
            }
        }
        for (&id, row) in &self.upserts {
            if table
                .get(&id)
                .is_none_or(|stored| is_satisfied(self.upsert_condition, stored, Some(row.group)))
            {
                table.insert(id, row.clone());
                effects.upserted_ids.push(id);
            }
        }
        for id in &self.deletes {
            let condition = self.delete_condition;
            if table.get(id).map_or(condition.is_none(), |stored| is_satisfied(condition, stored, None)) {
                table.remove(id);
                effects.deleted_ids.push(*id);
            }
        }
        effects.deleted_ids.sort_unstable();
        effects
    }
}
