//! Removes copies from a training sample. A basis or a splitter outlives its rows, and a center of many copies would
//! be their vector.

use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

/// Applies to a sample in which most rows are copies.
const MIN_DISTINCT_ROWS_PER_CENTER: usize = 32;
/// Two vectors differ only by rounding if nine in ten of their nonzero components agree within this fraction.
const ROUNDING_TOLERANCE: f32 = 0.02;
/// In fewer dimensions, unrelated rows can agree so closely.
const MIN_ROUNDED_DIMENSION: usize = 32;
/// A row is compared with this many distinct rows that precede it in the order of a projection.
const WINDOW_ROW_COUNT: usize = 8;

/// Moves about one copy of each vector to the front of `sample`, and returns those. Returns `None` if too few remain
/// for `center_count` centers.
pub fn select_distinct_vectors(sample: &mut [f32], dimension: usize, center_count: usize) -> Option<&[f32]> {
    let (row_count, mut hashes) = (sample.len() / dimension, FxHashSet::default());
    let is_rounded_copy = find_rounded_copies(sample, dimension);
    for start in (0..row_count).filter(|&index| !is_rounded_copy[index]).map(|index| index * dimension) {
        let distinct_length = hashes.len() * dimension;
        if hashes.insert(xxh3_64(bytemuck::cast_slice(&sample[start..][..dimension]))) {
            (0..dimension).for_each(|axis| sample.swap(distinct_length + axis, start + axis));
        }
    }
    let min_count = (row_count / 2 + 1).clamp(center_count, center_count * MIN_DISTINCT_ROWS_PER_CENTER);
    (hashes.len() >= min_count).then_some(&sample[..hashes.len() * dimension])
}

/// Returns for each row whether it differs only by rounding from a row for which the result is false.
fn find_rounded_copies(sample: &[f32], dimension: usize) -> Vec<bool> {
    let mut is_copy = vec![false; sample.len() / dimension];
    if dimension < MIN_ROUNDED_DIMENSION {
        return is_copy;
    }
    let project_row =
        |row: &[f32]| row.iter().zip(1..).map(|(&value, weight)| f64::from(value) * f64::from(weight)).sum();
    let mut rows: Vec<(f64, _, _)> =
        sample.chunks(dimension).enumerate().map(|(index, row)| (project_row(row), index, row)).collect();
    rows.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut distinct_rows = Vec::<&[f32]>::new();
    for (_, index, row) in rows {
        is_copy[index] =
            distinct_rows.iter().rev().take(WINDOW_ROW_COUNT).any(|other| differs_by_rounding(row, other));
        distinct_rows.extend((!is_copy[index]).then_some(row));
    }
    is_copy
}

fn differs_by_rounding(left: &[f32], right: &[f32]) -> bool {
    let pairs = left.iter().zip(right);
    let nonzero_count = pairs.clone().filter(|&(&left, &right)| left != 0.0 || right != 0.0).count();
    10 * pairs.filter(|&(left, right)| (left - right).abs() > ROUNDING_TOLERANCE * left.abs()).count()
        <= nonzero_count
}

#[cfg(test)]
mod tests {
    use pagevec_storage::Environment;

    use super::*;

    #[tokio::test]
    async fn copies_that_differ_by_rounding_count_once() {
        let environment = Environment::simulated(1);
        let draw_values =
            |count| Vec::from_iter((0..count).map(|_| environment.draw_fraction() as f32 - 0.5));
        let (mut sample, vector) = (draw_values(100 * 64), draw_values(64));
        sample.extend(
            draw_values(900 * 64)
                .iter()
                .zip(vector.iter().cycle())
                .map(|(noise, value)| value + 1e-4 * noise),
        );
        assert_eq!(select_distinct_vectors(&mut sample[100 * 64..], 64, 2), None);
        assert_eq!(select_distinct_vectors(&mut sample, 64, 2).unwrap().len(), 101 * 64);
    }
}
