//! The patches of a log. Until a flush stores them in overlays, every read applies them.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use pagevec_error::{Error, ErrorCode, Result};
use rustc_hash::FxHashMap;

use super::LogIndex;
use crate::rows::{
    Attributes, Filter, IdReference, IdSet, Patch, PatchGroup, RewriteCache, RowBatch, RowId, Value,
};

/// Bounds the memory that a rewrite adds to a filter.
const MAX_REWRITE_BYTES: usize = 256 << 20;

/// Copying and sorting this many bytes of ids takes about a millisecond.
const MAX_INLINE_REWRITE_BYTES: usize = 256 << 10;
/// What the lookup tables of an [`IdSet`] take for each id.
const LOOKUP_BYTES_PER_ID: usize = 32;

/// A log object copies only the shards that it changes, so a small one stays cheap after a bulk patch.
const SHARD_COUNT: usize = 256;

type Shard = HashTable<(RowId, Arc<Patch>)>;

/// A table uses the lowest and the highest bits of `hash`.
fn get_shard_index(hash: u64) -> usize {
    (hash >> u32::BITS) as usize % SHARD_COUNT
}

/// The combined patch of each live row that has one since it was last written.
#[derive(Clone, Debug, Default)]
pub struct LogPatches {
    /// Empty before the first patch.
    shards: Vec<Arc<Shard>>,
    row_count: usize,
    /// The memory of the ids in `shards`.
    id_bytes: usize,
    /// The applied [`PatchGroup`]s, also those whose rows have been written since.
    applied_group_count: usize,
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
            let patches = self.begin_change(entry_index);
            if let Entry::Occupied(entry) = patches.get_entry(&id) {
                entry.remove();
                patches.row_count -= 1;
                patches.id_bytes -= id.get_memory_bytes();
            }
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
        let rows = (0..index.count_written_ids())
            .filter_map(|position| self.find_row(index.get_written_id(position)));
        rows.map(|(id, _)| id.clone()).collect()
    }

    fn find_row(&self, id: IdReference<'_>) -> Option<&(RowId, Arc<Patch>)> {
        let hash = self.shards.first().map(|_| id.compute_hash())?;
        self.shards[get_shard_index(hash)].find(hash, |(other, _)| id == other.into())
    }

    fn get_entry(&mut self, id: &RowId) -> Entry<'_, (RowId, Arc<Patch>)> {
        let hash = id.compute_hash();
        self.shards.resize_with(SHARD_COUNT, Arc::default);
        Arc::make_mut(&mut self.shards[get_shard_index(hash)]).entry(
            hash,
            |(other, _)| other == id,
            |(other, _)| other.compute_hash(),
        )
    }

    fn begin_change(self: &mut Arc<Self>, entry_index: usize) -> &mut Self {
        let patches = Arc::make_mut(self);
        (patches.groups, patches.cache, patches.entry_count) =
            (OnceLock::new(), Arc::default(), entry_index + 1);
        patches
    }

    fn insert_group(&mut self, PatchGroup { ids, patch }: &PatchGroup) {
        self.attribute_names.extend(patch.list_changes().map(|(name, _)| name.to_owned()));
        self.applied_group_count += 1;
        // Rows that shared their earlier patch share the combined one. An entry keeps the address of its key in use.
        let mut combined_patches = FxHashMap::default();
        for id in ids {
            match self.get_entry(id) {
                Entry::Occupied(entry) => {
                    let (_, earlier) = entry.into_mut();
                    let (_, combined) = combined_patches
                        .entry(Arc::as_ptr(earlier))
                        .or_insert_with(|| (earlier.clone(), Arc::new(earlier.combine_with(patch))));
                    *earlier = combined.clone();
                }
                Entry::Vacant(entry) => {
                    entry.insert((id.clone(), patch.clone()));
                    self.row_count += 1;
                    self.id_bytes += id.get_memory_bytes();
                }
            }
        }
    }

    /// Returns the length of the shortest prefix of the log that has these patches.
    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    pub fn is_empty(&self) -> bool {
        self.row_count == 0
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the ids of the patched rows.
    pub fn list_ids(&self) -> impl Iterator<Item = &RowId> {
        self.list_patches().map(|(id, _)| id)
    }

    /// Returns the same ids, each with its patch.
    pub fn list_patches(&self) -> impl Iterator<Item = &(RowId, Arc<Patch>)> {
        self.shards.iter().flat_map(|shard| shard.iter())
    }

    pub fn find_patch(&self, id: &RowId) -> Option<&Patch> {
        self.find_row(id.into()).map(|(_, patch)| &**patch)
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

    /// Returns the value that each distinct patch of the attribute `name` assigns. `None` removes the attribute.
    pub fn list_assigned_values(&self, name: &str) -> impl Iterator<Item = Option<&Value>> {
        let groups = if self.attribute_names.contains(name) { self.get_groups() } else { &[] };
        groups.iter().filter_map(move |(_, patch)| patch.get_change(name))
    }

    /// Returns whether [`Self::rewrite_filter`] changes `filter`.
    pub fn affects_filter(&self, filter: &Filter) -> bool {
        !self.is_empty()
            && filter.list_attribute_names().iter().any(|name| self.attribute_names.contains(*name))
    }

    /// Returns the memory of the sets of ids that [`Self::rewrite_filter`] builds for `filter`, with their lookup tables.
    pub fn estimate_rewrite_bytes(&self, filter: &Filter) -> usize {
        // The set of a single patch is shared by all filters.
        if self.applied_group_count < 2 || !self.affects_filter(filter) {
            return 0;
        }
        let row_count = filter.find_required_ids().map_or(usize::MAX, |set| set.get_ids().len());
        row_count.min(self.row_count) * (self.id_bytes / self.row_count + LOOKUP_BYTES_PER_ID)
    }

    /// Returns whether [`Self::rewrite_filter`] takes too long for an I/O thread.
    pub fn is_rewrite_costly(&self, filter: &Filter) -> bool {
        filter.is_costly() || self.estimate_rewrite_bytes(filter) > MAX_INLINE_REWRITE_BYTES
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
            match filter.find_required_ids().filter(|set| set.get_ids().len() < self.row_count) {
                // A conditional write has many such filters, each with many conditions.
                Some(set) => {
                    private_groups =
                        group_ids(set.get_ids().iter().filter_map(|id| self.find_row(id.into())));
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

    /// Builds what all filters on the patched attributes share.
    pub(super) fn build_filter_tables(&self) {
        // The union of several sets has tables of its own.
        if let [(ids, _)] = self.get_groups() {
            ids.build_tables();
        }
    }

    fn get_groups(&self) -> &[(Arc<IdSet>, Arc<Patch>)] {
        self.groups.get_or_init(|| group_ids(self.list_patches()))
    }
}

fn group_ids<'a>(
    patches: impl IntoIterator<Item = &'a (RowId, Arc<Patch>)>,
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
