//! The loaded tables of one key index shard, and the policy that adds, merges and drops them. No I/O.

use std::sync::Arc;

use pagevec_index::{KeyPage, KeyTable};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::packing::pack_by_bytes;

/// Enough for the published manifest, its predecessor, a candidate and a pinned version.
const MAX_VIEW_COUNT: usize = 4;
/// A lookup probes every table. Above this count, the `MERGED_TABLE_COUNT` smallest are read again as one.
const MAX_TABLE_COUNT: usize = 24;
const MERGED_TABLE_COUNT: usize = 8;
/// A table is read again if one in this many of its entries is in no view.
const OBSOLETE_ENTRY_DIVISOR: u64 = 4;
/// The size of a table of runs that were not loaded. Its build takes three times as much.
const MAX_NEW_TABLE_BYTES: u64 = 32 << 20;

/// A key block that may have the value with one of the requested hashes.
#[derive(Serialize, Deserialize)]
pub struct KeyMatch {
    pub hash_index: u32,
    pub run_index: u32,
    pub block: u32,
}

/// The tables as they apply to one list of runs.
pub struct ShardView {
    run_list_hash: u128,
    /// One per run; `None` for a run without a key index of the field.
    pages: Arc<Vec<Option<KeyPage>>>,
    run_indexes: FxHashMap<u128, u32>,
    tables: Vec<Arc<KeyTable>>,
    /// The runs that no table covers.
    pub uncovered_run_indexes: Vec<u32>,
}

fn get_run_id(page: &KeyPage) -> u128 {
    page.extent.artifact_id
}

impl ShardView {
    fn new(run_list_hash: u128, pages: Arc<Vec<Option<KeyPage>>>, tables: &[Arc<KeyTable>]) -> Arc<Self> {
        let covered_ids: FxHashSet<_> =
            tables.iter().flat_map(|table| table.get_pages()).map(get_run_id).collect();
        let run_ids = || pages.iter().map(|page| page.as_ref().map(get_run_id)).zip(0..);
        let run_indexes = run_ids().filter_map(|(id, index)| Some((id?, index))).collect();
        let uncovered = run_ids().filter(|(id, _)| id.is_none_or(|id| !covered_ids.contains(&id)));
        let uncovered_run_indexes = uncovered.map(|(_, index)| index).collect();
        Arc::new(Self { run_list_hash, pages, run_indexes, tables: tables.to_vec(), uncovered_run_indexes })
    }

    /// Returns the matches of `hashes` in the covered runs, or `None` if there are more than `max_match_count`.
    pub fn find_matches(&self, hashes: &[u64], max_match_count: usize) -> Option<Vec<KeyMatch>> {
        let mut matches = Vec::new();
        for table in &self.tables {
            for (hash_index, &hash) in (0..).zip(hashes) {
                matches.extend(table.find_blocks(hash).filter_map(|(run_id, block)| {
                    Some(KeyMatch { hash_index, run_index: *self.run_indexes.get(&run_id)?, block })
                }));
                if matches.len() > max_match_count {
                    return None;
                }
            }
        }
        Some(matches)
    }
}

/// The pages of a new table, and the tables that it replaces.
pub struct TableLoad {
    pub pages: Vec<KeyPage>,
    replaced_tables: Vec<Arc<KeyTable>>,
}

impl TableLoad {
    /// Returns the expected growth of [`ShardTables::get_memory_bytes`].
    pub fn estimate_added_bytes(&self) -> u64 {
        if self.replaced_tables.is_empty() {
            self.pages.iter().map(KeyTable::estimate_memory_bytes).sum()
        } else {
            0
        }
    }
}

#[derive(Default)]
pub struct ShardTables {
    tables: Vec<Arc<KeyTable>>,
    /// The most recently used is the first.
    views: Vec<Arc<ShardView>>,
}

impl ShardTables {
    /// Returns the view of a list of runs, or `None` if that list is unknown and `pages` is absent.
    pub fn open_view(
        &mut self,
        run_list_hash: u128,
        pages: Option<Vec<Option<KeyPage>>>,
    ) -> Option<Arc<ShardView>> {
        match self.views.iter().position(|view| view.run_list_hash == run_list_hash) {
            Some(index) => self.views[..=index].rotate_right(1),
            None => self.views.insert(0, ShardView::new(run_list_hash, Arc::new(pages?), &self.tables)),
        }
        self.views.truncate(MAX_VIEW_COUNT);
        Some(self.views[0].clone())
    }

    /// Returns the next load for the most recently used view. The runs of other views may have been collected.
    pub fn plan_load(&self) -> Option<TableLoad> {
        let view = self.views.first()?;
        let is_current = |page: &&KeyPage| view.run_indexes.contains_key(&get_run_id(page));
        let is_obsolete =
            |page: &&KeyPage| self.views.iter().all(|view| !view.run_indexes.contains_key(&get_run_id(page)));
        let needs_rebuild = |table: &&Arc<KeyTable>| {
            let pages = table.get_pages().iter();
            let obsolete_bytes: u64 =
                pages.clone().filter(is_obsolete).map(KeyTable::estimate_memory_bytes).sum();
            obsolete_bytes * OBSOLETE_ENTRY_DIVISOR >= pages.map(KeyTable::estimate_memory_bytes).sum()
        };
        let mut replaced_tables: Vec<_> = self.tables.iter().filter(needs_rebuild).take(1).cloned().collect();
        if replaced_tables.is_empty() && self.tables.len() > MAX_TABLE_COUNT {
            replaced_tables.clone_from(&self.tables);
            replaced_tables.sort_by_key(|table| table.get_pages().len());
            replaced_tables.truncate(MERGED_TABLE_COUNT);
        }
        let pages = if replaced_tables.is_empty() {
            let uncovered_pages =
                view.uncovered_run_indexes.iter().filter_map(|&index| view.pages[index as usize]);
            pack_by_bytes(uncovered_pages, MAX_NEW_TABLE_BYTES, KeyTable::estimate_memory_bytes)
                .into_iter()
                .next()?
        } else {
            replaced_tables.iter().flat_map(|table| table.get_pages()).filter(is_current).copied().collect()
        };
        Some(TableLoad { pages, replaced_tables })
    }

    /// Adds `table`, which has those pages of `load` that could be read.
    pub fn finish_load(&mut self, load: &TableLoad, table: KeyTable) {
        self.tables.retain(|table| !load.replaced_tables.iter().any(|replaced| Arc::ptr_eq(table, replaced)));
        self.tables.extend((!table.get_pages().is_empty()).then(|| Arc::new(table)));
        for view in &mut self.views {
            *view = ShardView::new(view.run_list_hash, view.pages.clone(), &self.tables);
        }
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.get_memory_bytes()).sum()
    }
}

#[cfg(test)]
mod tests {
    use pagevec_index::{Extent, KeyShard};

    use super::*;

    #[test]
    fn tables_and_reads_stay_bounded_while_runs_are_replaced() {
        const RUN_COUNT: usize = 300;
        const PUBLICATION_COUNT: usize = 1500;
        let compute_hash = |run_id: u128| xxhash_rust::xxh3::xxh3_64(&run_id.to_le_bytes()) << 20;
        let create_page = |artifact_id| {
            let extent = Extent { artifact_id, ..Extent::default() };
            Some(KeyPage { extent, block_count: 1, estimated_entry_count: 1 })
        };
        let mut run_ids: Vec<u128> = (0..RUN_COUNT as u128).collect();
        let (mut shard, mut read_count) = (ShardTables::default(), 0);
        for run_id in (RUN_COUNT as u128..).take(PUBLICATION_COUNT) {
            run_ids[(compute_hash(run_id) >> 20) as usize % RUN_COUNT] = run_id;
            assert!(shard.open_view(run_id, None).is_none());
            shard.open_view(run_id, Some(run_ids.iter().copied().map(create_page).collect()));
            while let Some(load) = shard.plan_load() {
                let pages: Vec<_> =
                    load.pages.iter().map(|page| (*page, vec![compute_hash(get_run_id(page))])).collect();
                read_count += pages.len();
                shard.finish_load(&load, KeyTable::build(KeyShard { bit_count: 0, index: 0 }, &pages));
            }
            let page_count: usize = shard.tables.iter().map(|table| table.get_pages().len()).sum();
            assert!(
                shard.tables.len() <= MAX_TABLE_COUNT && page_count <= (RUN_COUNT + MAX_VIEW_COUNT) * 4 / 3
            );
            let view = shard.open_view(run_id, None).unwrap();
            let hashes: Vec<_> = run_ids.iter().copied().map(compute_hash).collect();
            let matches = view.find_matches(&hashes, RUN_COUNT).unwrap();
            assert_eq!(matches.iter().filter(|found| found.hash_index == found.run_index).count(), RUN_COUNT);
            assert!(
                view.uncovered_run_indexes.is_empty() && view.find_matches(&hashes, RUN_COUNT - 1).is_none()
            );
        }
        println!("{read_count} reads");
        assert!(read_count <= 8 * PUBLICATION_COUNT, "{read_count} reads");
    }
}
