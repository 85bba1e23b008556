//! The versions whose writes a restore has undone. The idempotency records of those writes outlive them.

use std::ops::Range;

use crate::{HISTORY_FEATURE, Head, Pin};

/// Bounds the size of the head. Beyond it, the oldest versions between two ranges count as discarded too, except those
/// around one of [`Head::finished_imports`].
const MAX_RANGE_COUNT: usize = 256;

impl<S, I> Head<S, I> {
    /// Returns whether a restore has undone the writes of `version`.
    pub fn is_version_discarded(&self, version: u64) -> bool {
        self.discarded_versions.iter().any(|range| range.contains(&version))
    }

    /// Records that this version undoes all writes after `kept_version`.
    pub fn discard_versions_after(&mut self, kept_version: u64) {
        let ranges = &mut self.discarded_versions;
        let overlapping = ranges.extract_if(.., |range| range.end > kept_version);
        let start = overlapping.map(|range| range.start).fold(kept_version + 1, u64::min);
        ranges.push(start..self.version);
        let has_no_import = |[older, newer]: &[Range<u64>; 2]| {
            self.finished_imports.iter().all(|(_, version)| !(older.end..newer.start).contains(version))
        };
        if ranges.len() > MAX_RANGE_COUNT
            && let Some(index) = ranges.array_windows().position(has_no_import)
        {
            let Range { start, .. } = ranges.remove(index);
            ranges[index].start = start;
        }
        self.features.writer.insert(HISTORY_FEATURE.to_owned());
    }

    /// Records that this version has the rows of `pinned`, the head of `pin`. That can bring discarded writes back.
    pub fn restore_discarded_versions(&mut self, pin: &Pin, pinned: &Self) {
        self.discarded_versions = pinned.discarded_versions.clone();
        // The snapshot of a backup can be of another history than the versions of this head.
        self.discard_versions_after(if pin.original_version.is_some() { 0 } else { pin.version });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_snapshot_brings_discarded_versions_back_and_the_ranges_are_bounded() {
        let list_discarded = |head: &Head<(), ()>| {
            Vec::from_iter((0..12).filter(|&version| head.is_version_discarded(version)))
        };
        let mut head = Head { version: 8, ..Head::default() };
        head.restore_discarded_versions(&Pin::new(2, None, 0), &Head::default());
        assert_eq!(list_discarded(&head), [3, 4, 5, 6, 7]);
        head.version = 10;
        head.restore_discarded_versions(&Pin::new(5, None, 0), &Head::default());
        assert_eq!(list_discarded(&head), [6, 7, 8, 9]);
        let mut restored = head.clone();
        restored
            .restore_discarded_versions(&Pin { original_version: Some(4), ..Pin::new(5, None, 0) }, &head);
        assert_eq!(list_discarded(&restored), Vec::from_iter(1..10));
        head.finished_imports.push_back((22, 25));
        for version in (20..4000).step_by(10) {
            head.version = version;
            head.discard_versions_after(version - 2);
        }
        assert_eq!(head.discarded_versions.len(), MAX_RANGE_COUNT);
        assert!((19..3999).step_by(10).all(|version| head.is_version_discarded(version)));
        assert!([5, 25, 3005, 3985].iter().all(|&version| !head.is_version_discarded(version)));
    }
}
