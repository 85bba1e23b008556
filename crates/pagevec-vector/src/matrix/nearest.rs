//! Selection of the nearest rows from a stream of distances.

use super::{PackedMatrix, QuantizedMatrix, list_indexes_within_limits};

/// A distance and an index in one integer, ordered by distance and then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Neighbor(u64);

impl Neighbor {
    /// Orders after every neighbor of finite distance.
    pub const NONE: Self = Self::new(f32::MAX, u32::MAX);

    /// Combines a non-negative `distance` with an `index`.
    #[inline(always)]
    pub const fn new(distance: f32, index: u32) -> Self {
        Self((distance.to_bits() as u64) << 32 | index as u64)
    }

    /// Returns the distance.
    #[inline(always)]
    pub fn get_distance(self) -> f32 {
        f32::from_bits((self.0 >> 32) as u32)
    }

    /// Returns the index.
    #[inline(always)]
    pub fn get_index(self) -> u32 {
        self.0 as u32
    }

    /// Inserts this neighbor into the sorted `list` and drops the last entry, unless it is already present.
    #[inline(always)]
    pub fn insert_into<const LENGTH: usize>(self, list: &mut [Self; LENGTH]) {
        if list.iter().fold(false, |is_present, entry| is_present | (entry.0 == self.0)) {
            return;
        }
        // Each entry becomes the median of itself, its predecessor and the new one, which vectorizes.
        let previous = *list;
        list[0].0 = previous[0].0.min(self.0);
        for index in 1..LENGTH {
            list[index].0 = previous[index].0.min(previous[index - 1].0.max(self.0));
        }
    }

    /// Returns the least of `neighbors` that is greater than `previous`, without branches.
    #[inline(always)]
    pub(crate) fn find_successor(neighbors: impl Iterator<Item = Self>, previous: Option<Self>) -> Self {
        // The subtraction wraps everything up to `previous` around to the top of the range.
        let lower_bound = previous.map_or(0, |previous| previous.0 + 1);
        let least = neighbors.map(|neighbor| neighbor.0.wrapping_sub(lower_bound)).fold(u64::MAX, u64::min);
        Self(least.wrapping_add(lower_bound))
    }
}

/// Returns, for each of the `columns`, its `count` nearest among the rows `candidates` of `matrix`.
///
/// The result has `count` entries per column, nearest first, whose indexes refer to `candidates`. `count` must
/// be in `1..=candidates.len()`. The search is fastest if near candidates come first.
pub fn find_nearest_rows(
    columns: &PackedMatrix,
    matrix: &QuantizedMatrix,
    candidates: &[u32],
    count: usize,
) -> Vec<Neighbor> {
    assert!((1..=candidates.len()).contains(&count), "count {count} exceeds {} candidates", candidates.len());
    if count == 1 {
        return find_nearest_row(columns, matrix, candidates);
    }
    // Each column appends to a buffer of twice `count` entries, and halves it when it is full.
    let capacity = (2 * count).min(candidates.len() + 1);
    let mut buffers = vec![Neighbor::NONE; columns.get_column_count() * capacity];
    let mut lengths = vec![0; columns.get_column_count()];
    let mut limits = vec![f32::MAX; columns.get_lane_count()];
    let mut accepted_columns = Vec::new();
    columns.visit_distances(
        matrix,
        candidates,
        #[inline(always)]
        |index, distances| {
            list_indexes_within_limits(distances, &limits, 0.0, &mut accepted_columns);
            for &column in &accepted_columns {
                let buffer = &mut buffers[column * capacity..][..capacity];
                buffer[lengths[column]] = Neighbor::new(distances[column], index as u32);
                lengths[column] += 1;
                if lengths[column] == capacity {
                    limits[column] = buffer.select_nth_unstable(count - 1).1.get_distance();
                    lengths[column] = count;
                }
            }
        },
    );
    let mut nearest = Vec::with_capacity(columns.get_column_count() * count);
    for (buffer, length) in buffers.chunks_mut(capacity).zip(lengths) {
        buffer[..length].select_nth_unstable(count - 1).0.sort_unstable();
        nearest.extend_from_slice(&buffer[..count]);
    }
    nearest
}

fn find_nearest_row(columns: &PackedMatrix, matrix: &QuantizedMatrix, candidates: &[u32]) -> Vec<Neighbor> {
    let mut nearest = vec![Neighbor::NONE; columns.get_column_count()];
    columns.visit_distances(
        matrix,
        candidates,
        #[inline(always)]
        |index, distances| {
            for (nearest, &distance) in nearest.iter_mut().zip(distances) {
                nearest.0 = nearest.0.min(Neighbor::new(distance, index as u32).0);
            }
        },
    );
    nearest
}
