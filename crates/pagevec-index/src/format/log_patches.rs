//! The patches of a log. A patched row stays where it is stored until a flush rewrites it, so every read applies them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use hashbrown::HashTable;
use pagevec_error::{Error, ErrorCode, Result};
use rustc_hash::FxHashMap;

use super::LogIndex;
use crate::rows::{Attributes, Filter, IdSet, Patch, PatchGroup, RewriteCache, RowBatch, RowId};

/// Bounds the memory that a rewrite adds to a filter.
const MAX_REWRITE_BYTES: usize = 256 << 20;

/// The combined patch of each live row that has one since it was last written.
#[derive(Clone, Debug, Default)]
pub struct LogPatches {
    patches_by_id: BTreeMap<RowId, Arc<Patch>>,
    /// Includes every attribute that a patch changes.
    attribute_names: BTreeSet<String>,
    /// Built for the first filter that tests one of them.
    groups: OnceLock<Vec<(Arc<IdSet>, Arc<Patch>)>>,
    cache: Arc<RewriteCache>,
    entry_count: usize,
}

impl LogPatches {
    /// Applies the next log object. `self` stays shared unless the object changes a patch.
    pub(super) fn apply_entry(self: &mut Arc<Self>, index: &LogIndex, entry_index: usize) {
        for id in self.list_rewritten_ids(index) {
            self.begin_change(entry_index).patches_by_id.remove(&id);
        }
        for group in index.get_patches() {
            self.begin_change(entry_index).insert_group(group);
        }
    }

    /// Returns the patched ids that `index` upserts or deletes.
    fn list_rewritten_ids(&self, index: &LogIndex) -> Vec<RowId> {
        if self.is_empty() {
            return Vec::new();
        }
        let mut patched_ids = HashTable::<&RowId>::new();
        for id in self.list_ids() {
            patched_ids.insert_unique(id.compute_hash(), id, |id| id.compute_hash());
        }
        let find_patched_id = |position| {
            let written_id = index.get_written_id(position);
            patched_ids.find(written_id.compute_hash(), |&id| written_id == id.into()).copied()
        };
        (0..index.count_written_ids()).filter_map(find_patched_id).cloned().collect()
    }

    fn begin_change(self: &mut Arc<Self>, entry_index: usize) -> &mut Self {
        let patches = Arc::make_mut(self);
        (patches.groups, patches.cache, patches.entry_count) =
            (OnceLock::new(), Arc::default(), entry_index + 1);
        patches
    }

    fn insert_group(&mut self, PatchGroup { ids, patch }: &PatchGroup) {
        self.attribute_names.extend(patch.list_changes().map(|(name, _)| name.to_owned()));
        // Rows that shared their earlier patch share the combined one. An entry keeps the address of its key in use.
        let mut combined_patches = FxHashMap::default();
        for id in ids {
            let combine = |earlier: &mut Arc<Patch>| {
                let (_, combined) = combined_patches
                    .entry(Arc::as_ptr(earlier))
                    .or_insert_with(|| (earlier.clone(), Arc::new(earlier.combine_with(patch))));
                *earlier = combined.clone();
            };
            self.patches_by_id.entry(id.clone()).and_modify(combine).or_insert_with(|| patch.clone());
        }
    }

    /// Returns the length of the shortest prefix of the log that has these patches.
    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    pub fn is_empty(&self) -> bool {
        self.patches_by_id.is_empty()
    }

    /// Returns the ids of the patched rows in ascending order.
    pub fn list_ids(&self) -> impl ExactSizeIterator<Item = &RowId> {
        self.patches_by_id.keys()
    }

    pub fn find_patch(&self, id: &RowId) -> Option<&Patch> {
        self.patches_by_id.get(id).map(Arc::as_ref)
    }

    /// Turns the stored `attributes` of the live row `id` into its current ones.
    pub fn patch_attributes(&self, id: &RowId, attributes: &mut Attributes) {
        if let Some(patch) = self.find_patch(id) {
            patch.apply_to(attributes);
        }
    }

    /// The same for each of `rows`.
    pub fn patch_rows(&self, rows: &mut RowBatch) {
        rows.ids
            .iter()
            .zip(&mut rows.attributes)
            .for_each(|(id, attributes)| self.patch_attributes(id, attributes));
    }

    /// Returns the filter for the rows whose patch changes any of the attributes `names`, unless there is none.
    pub fn select_patched_rows(&self, names: &[String]) -> Option<Filter> {
        names.iter().find(|name| self.attribute_names.contains(*name))?;
        let groups = self.get_groups().iter();
        let groups = groups.filter(|(_, patch)| names.iter().any(|name| patch.get_change(name).is_some()));
        self.cache.unite_sets(&Vec::from_iter(groups.map(|(ids, _)| ids)))
    }

    /// Returns whether [`Self::rewrite_filter`] changes `filter`.
    pub fn affects_filter(&self, filter: &Filter) -> bool {
        !self.is_empty()
            && filter.list_attribute_names().iter().any(|name| self.attribute_names.contains(*name))
    }

    /// Turns a conformed `filter` on the current attributes into one on the stored attributes. Fails with
    /// `Overloaded` if that is too costly, which the next flush resolves.
    pub fn rewrite_filter(&self, filter: Filter) -> Result<Filter> {
        if !self.affects_filter(&filter) {
            return Ok(filter);
        }
        let (private_groups, private_cache);
        let filter_bytes = filter.get_memory_bytes();
        let (groups, cache) =
            match filter.find_required_ids().filter(|set| set.get_ids().len() < self.patches_by_id.len()) {
                // A conditional write has many such filters, each with many conditions.
                Some(set) => {
                    private_groups =
                        group_ids(set.get_ids().iter().filter_map(|id| self.patches_by_id.get_key_value(id)));
                    private_cache = RewriteCache::default();
                    (&private_groups[..], &private_cache)
                }
                None => (self.get_groups(), &*self.cache),
            };
        filter.try_rewrite_for_patches(groups, cache, MAX_REWRITE_BYTES.max(filter_bytes)).ok_or_else(|| {
            let message = format!(
                "a filter of {filter_bytes} bytes is too large for the {} distinct unindexed patches of its \
                 attributes; divide it, or query a version in which they are indexed",
                groups.len()
            );
            Error::new(ErrorCode::Overloaded, message)
        })
    }

    fn get_groups(&self) -> &[(Arc<IdSet>, Arc<Patch>)] {
        self.groups.get_or_init(|| group_ids(&self.patches_by_id))
    }
}

fn group_ids<'a>(
    patches: impl IntoIterator<Item = (&'a RowId, &'a Arc<Patch>)>,
) -> Vec<(Arc<IdSet>, Arc<Patch>)> {
    let (mut groups, mut group_indexes) = (Vec::new(), FxHashMap::default());
    for (id, patch) in patches {
        let group_index = *group_indexes.entry(Arc::as_ptr(patch)).or_insert_with(|| {
            groups.push((Vec::with_capacity(1), patch.clone()));
            groups.len() - 1
        });
        groups[group_index].0.push(id.clone());
    }
    groups.into_iter().map(|(ids, patch)| (Arc::new(IdSet::new(ids)), patch)).collect()
}
