//! Chooses the byte ranges that cover the most probable neighbors at the least cost.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::SearchParameters;
use super::math::get_sort_key;
use crate::Extent;

/// About this many of the ranges that start within one range are evaluated.
const STARTS_PER_RANGE: usize = 16;

/// Returns the index of that of the disjoint and ascending `ranges` which contains `record`.
pub(super) fn find_range(ranges: &[Extent], record: &Extent) -> Option<usize> {
    let end = ranges.partition_point(|range| *range <= Extent { length: u64::MAX, ..*record });
    end.checked_sub(1).filter(|&index| ranges[index].contains(record))
}

/// Sorts `ranges`, and removes those that another one contains.
pub(super) fn remove_nested_ranges(ranges: &mut Vec<Extent>) {
    ranges.sort_unstable_by_key(|range| (range.artifact_id, range.part, range.offset, Reverse(range.length)));
    ranges.dedup_by(|range, previous| previous.contains(range));
}

/// How the bucket that serves an item is read.
#[derive(Clone, Copy)]
pub(super) struct ReadProfile {
    /// The cost of a read, as a fraction of [`SearchParameters::read_cost`]. It divides the value of a range, so that
    /// the gains of all ranges are comparable.
    pub cost_fraction: f32,
    max_range_bytes: u32,
}

impl ReadProfile {
    pub fn new(is_mirrored: bool, parameters: &SearchParameters) -> Self {
        match is_mirrored {
            false => Self { cost_fraction: 1.0, max_range_bytes: parameters.max_range_bytes },
            true => Self {
                cost_fraction: parameters.mirror_cost_fraction,
                max_range_bytes: parameters.max_mirror_range_bytes,
            },
        }
    }
}

/// A row with its records, or a range that is read anyway.
pub(super) struct CoverItem<'a> {
    pub value: f32,
    pub extents: &'a [Extent],
    pub profile: ReadProfile,
}

/// A weighted set cover of items by ranges.
pub(super) struct RangeCover {
    byte_cost: f32,
    /// That of each item.
    profiles: Vec<ReadProfile>,
    /// Each extent of each item, in storage order.
    locations: Vec<(Extent, usize)>,
    /// The value of each item in expected neighbors, or 0 once it is covered.
    pub values: Vec<f32>,
    /// The last evaluation that counted each item, so that two copies in one range count once.
    visits: Vec<u32>,
    visit_count: u32,
    /// The locations by the last known gain of the best range that starts there.
    queue: BinaryHeap<(i32, Reverse<usize>)>,
}

impl RangeCover {
    /// `byte_cost` is in the unit of the values.
    pub fn new<'a>(items: impl Iterator<Item = CoverItem<'a>>, byte_cost: f32) -> Self {
        let (mut locations, mut values) = (Vec::new(), Vec::new());
        let mut profiles = Vec::new();
        for (item, CoverItem { value, extents, profile }) in items.enumerate() {
            locations.extend(extents.iter().map(|&extent| (extent, item)));
            values.push(value);
            profiles.push(profile);
        }
        locations.sort_unstable();
        let visits = vec![0; values.len()];
        let mut cover =
            Self { byte_cost, profiles, locations, values, visits, visit_count: 0, queue: [].into() };
        // Ranges with many locations hardly differ from their neighbors, so only some are evaluated. The others rank last.
        let (mut keys, mut first) = (vec![i32::MIN; cover.locations.len()], 0);
        while first < keys.len() {
            let (gain, last) = cover.find_best_range(first);
            keys[first] = get_sort_key(gain);
            first += 1 + (last - first) / STARTS_PER_RANGE;
        }
        Self { queue: keys.into_iter().zip((0..).map(Reverse)).collect(), ..cover }
    }

    /// Covers the range with the most value net of its bytes, and returns it with that gain. Calls `visit` with each
    /// newly covered item and its value.
    pub fn take_best_range(&mut self, mut visit: impl FnMut(usize, f32)) -> Option<(Extent, f32)> {
        // Lazy greedy: the gain of a range only falls as others are chosen.
        loop {
            let Reverse(first) = self.queue.pop()?.1;
            let (start, first_item) = self.locations[first];
            if self.values[first_item] == 0.0 {
                continue;
            }
            let (gain, last) = self.find_best_range(first);
            if self.queue.peek().is_some_and(|&(key, _)| key > get_sort_key(gain)) {
                self.queue.push((get_sort_key(gain), Reverse(first)));
                continue;
            }
            let items = self.locations[first..=last]
                .iter()
                .map(|&(_, item)| (item, std::mem::take(&mut self.values[item])));
            items.filter(|&(_, value)| value > 0.0).for_each(|(item, value)| visit(item, value));
            return Some((Extent { length: self.locations[last].0.get_end() - start.offset, ..start }, gain));
        }
    }

    /// Returns the best value net of bytes of a range that starts at location `first`, and its last location.
    fn find_best_range(&mut self, first: usize) -> (f32, usize) {
        self.visit_count += 1;
        let (start, first_item) = self.locations[first];
        let ReadProfile { cost_fraction, max_range_bytes } = self.profiles[first_item];
        let window = Extent { length: start.length.max(max_range_bytes.into()), ..start };
        let (mut value, mut best) = (0.0, (f32::NEG_INFINITY, first));
        let locations = self.locations[first..].iter().take_while(|(extent, _)| window.contains(extent));
        for (last, &(extent, item)) in (first..).zip(locations) {
            if std::mem::replace(&mut self.visits[item], self.visit_count) != self.visit_count {
                value += self.values[item];
            }
            let gain = value / cost_fraction - self.byte_cost * (extent.get_end() - start.offset) as f32;
            best = if gain > best.0 { (gain, last) } else { best };
        }
        best
    }
}
