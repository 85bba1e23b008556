//! Changes to some attributes of existing rows.
//!
//! The order of fields is the stored format: see `docs/internals/format.md`.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Attributes, Filter, RowId, Value, ValueKey};

/// New values for some attributes. The vector and all other attributes stay as they are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Patch {
    pub values: Attributes,
    /// The attributes that the row loses. `values` has none of them.
    pub removed_names: Vec<Arc<str>>,
}

/// A patch of the rows that match a filter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FilterPatch {
    pub filter: Filter,
    pub patch: Patch,
    /// Whether it patches only some rows, instead of failing, if too many match for one write.
    pub allows_partial: bool,
}

/// The rows that get one patch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PatchGroup {
    pub ids: Vec<RowId>,
    pub patch: Arc<Patch>,
}

impl Patch {
    /// Sets the attribute `name`, or removes it if `value` is `None`.
    pub fn set_attribute(&mut self, name: &str, value: Option<Value>) {
        self.removed_names.retain(|other| &**other != name);
        if let Some(value) = value {
            self.values.insert(name, value);
        } else {
            self.values.retain(|other| other != name);
            self.removed_names.push(name.into());
        }
    }

    /// Returns `None` if the patch keeps the attribute `name`, and `Some(None)` if it removes it.
    pub fn get_change(&self, name: &str) -> Option<Option<&Value>> {
        self.values.get(name).map(Some).or_else(|| self.removes_attribute(name).then_some(None))
    }

    fn removes_attribute(&self, name: &str) -> bool {
        self.removed_names.iter().any(|other| &**other == name)
    }

    /// Returns each changed attribute with its new value, if it has one.
    pub fn list_changes(&self) -> impl Iterator<Item = (&str, Option<&Value>)> {
        let removals = self.removed_names.iter().map(|name| (&**name, None));
        self.values.iter().map(|(name, value)| (name, Some(value))).chain(removals)
    }

    /// The result shares the values of the patch.
    pub fn apply_to(&self, attributes: &mut Attributes) {
        attributes.retain(|name| !self.removes_attribute(name));
        attributes.insert_shared(&self.values);
    }

    /// Returns the patch with the effect of `self` and then `later`. It shares their names and values.
    pub fn combine_with(&self, later: &Self) -> Self {
        let kept_removals = self.removed_names.iter().filter(|name| later.get_change(name).is_none());
        let removed_names = kept_removals.chain(&later.removed_names).cloned().collect();
        let mut values = self.values.clone();
        later.apply_to(&mut values);
        Self { values, removed_names }
    }

    /// Like [`Self::apply_to`], for the `keys` of the attributes `names`.
    pub fn apply_to_keys(&self, names: &[String], keys: &mut [ValueKey]) {
        for (name, key) in names.iter().zip(keys) {
            if let Some(value) = self.get_change(name) {
                *key = ValueKey::from_value(value);
            }
        }
    }

    /// Estimated bytes of memory that the patch occupies, heap included.
    pub fn get_memory_bytes(&self) -> usize {
        let name_bytes: usize =
            self.removed_names.iter().map(|name| 2 * size_of::<Arc<str>>() + name.len()).sum();
        size_of::<Self>() + self.values.get_memory_bytes() + name_bytes
    }
}

impl FilterPatch {
    /// Returns whether the patch changes an attribute that the filter tests.
    pub fn changes_matches(&self) -> bool {
        self.filter.list_attribute_names().iter().any(|name| self.patch.get_change(name).is_some())
    }
}

impl PatchGroup {
    /// Groups `rows` by equal patches.
    pub fn from_rows(rows: impl IntoIterator<Item = (RowId, Patch)>) -> Vec<Self> {
        group_ids_by_value(rows).into_iter().map(|(ids, patch)| Self { ids, patch: patch.into() }).collect()
    }

    /// Estimated bytes of memory that the group occupies in a log: a log object, the table by id and a set for
    /// filters each hold the ids. Each row can have a combined patch of its own, with a pointer to each change.
    pub fn get_memory_bytes(&self) -> usize {
        let id_bytes: usize = self.ids.iter().map(|id| id.get_memory_bytes() + size_of::<usize>()).sum();
        let pointer_bytes =
            self.patch.values.len() * size_of::<usize>() + size_of_val(self.patch.removed_names.as_slice());
        3 * id_bytes + self.ids.len() * pointer_bytes + self.patch.get_memory_bytes()
    }
}

/// Returns each distinct value with its ids, in the order of first occurrence.
pub(super) fn group_ids_by_value<T: Serialize>(
    rows: impl IntoIterator<Item = (RowId, T)>,
) -> Vec<(Vec<RowId>, T)> {
    let (mut groups, mut group_indexes) = (Vec::new(), FxHashMap::default());
    for (id, value) in rows {
        let key = postcard::to_allocvec(&value).expect("values serialize without error");
        let group_index = *group_indexes.entry(key).or_insert_with(|| {
            groups.push((Vec::with_capacity(1), value));
            groups.len() - 1
        });
        groups[group_index].0.push(id);
    }
    groups
}
