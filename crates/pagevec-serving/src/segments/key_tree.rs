//! Finds the runs that can hold a partition key, without testing the region of every run.

use std::collections::BTreeMap;

use pagevec_catalog::can_region_hold_key;

/// A region, with its runs and the regions below it that have runs.
#[derive(Default)]
pub(super) struct KeyTree {
    run_indexes: Vec<usize>,
    /// By their last path element.
    children: BTreeMap<u16, KeyTree>,
}

impl KeyTree {
    /// Takes the index and the region of each run.
    pub fn new<'a>(runs: impl Iterator<Item = (usize, &'a [u16])>) -> Self {
        let mut root = Self::default();
        for (run_index, region) in runs {
            let node = region.iter().fold(&mut root, |node, &child| node.children.entry(child).or_default());
            node.run_indexes.push(run_index);
        }
        root
    }

    /// Returns the ascending indexes of the runs that can hold a key with one of `key_hashes`.
    pub fn find_runs(&self, key_hashes: &[u64]) -> Vec<usize> {
        let mut run_indexes = Vec::new();
        self.visit_regions(&mut Vec::new(), key_hashes, &mut |node| run_indexes.extend(&node.run_indexes));
        run_indexes.sort_unstable();
        run_indexes
    }

    /// Calls `visit` for this region, which has `path`, and for those below it, if they can hold one of the keys.
    fn visit_regions(&self, path: &mut Vec<u16>, key_hashes: &[u64], visit: &mut impl FnMut(&Self)) {
        let key_hashes =
            Vec::from_iter(key_hashes.iter().copied().filter(|&hash| can_region_hold_key(path, hash)));
        if key_hashes.is_empty() {
            return;
        }
        visit(self);
        for (&child, node) in &self.children {
            path.push(child);
            node.visit_regions(path, &key_hashes, visit);
            path.pop();
        }
    }
}

#[cfg(test)]
mod tests {
    use pagevec_catalog::{KeySplit, Layout};

    use super::*;

    /// Returns runs in the root, in inner regions and in leaves. The key 7 is isolated, and divided by its vectors.
    fn create_regions() -> Vec<Vec<u16>> {
        let root = vec![Layout::PARTITIONED_CHILD_INDEX];
        let divide = |path: &[u16], children: Vec<u16>| {
            Vec::from_iter(children.into_iter().map(|child| [path, &[child]].concat()))
        };
        let list_buckets = |bucket_count| KeySplit::Buckets { bucket_count }.list_children();
        let halves = divide(&root, KeySplit::isolate_key(&root, 7).list_children());
        let buckets = divide(&halves[1], list_buckets(64));
        let leaves = Vec::from_iter(buckets.iter().flat_map(|bucket| divide(bucket, list_buckets(32))));
        [leaves.clone(), divide(&halves[0], (0..9).collect()), leaves, buckets, vec![root, Vec::new()]]
            .concat()
    }

    #[test]
    fn tree_finds_the_runs_of_a_full_scan_and_visits_no_other_region() {
        let regions = create_regions();
        let tree = KeyTree::new(regions.iter().map(Vec::as_slice).enumerate());
        for key_hashes in (0..200).map(|first| Vec::from_iter(first..first + first % 5)).chain([vec![7]]) {
            let can_hold_key =
                |&index: &usize| key_hashes.iter().any(|&hash| can_region_hold_key(&regions[index], hash));
            let expected_indexes = Vec::from_iter((0..regions.len()).filter(can_hold_key));
            assert_eq!(tree.find_runs(&key_hashes), expected_indexes);
            let mut visit_count = 0;
            tree.visit_regions(&mut Vec::new(), &key_hashes, &mut |_| visit_count += 1);
            assert!(visit_count <= expected_indexes.len() + 2, "{visit_count} regions for {key_hashes:?}");
        }
    }
}
