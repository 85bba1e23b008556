//! Compares each kernel with its portable version, on random inputs and on those with the largest sums.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::*;

/// The bands of the largest dimension.
const MAX_BAND_COUNT: usize = 32;

fn assert_equal_on_all_cpus<T: PartialEq + std::fmt::Debug>(mut run_kernel: impl FnMut(Cpu) -> T) {
    let cpus = Cpu::list_supported();
    let expected = run_kernel(cpus[0]);
    cpus[1..].iter().for_each(|&cpu| assert_eq!(run_kernel(cpu), expected, "{cpu:?}"));
}

#[test]
fn table_sums_are_equal_for_every_row_count() {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(1);
    for row_count in 1..=TILE_ROW_COUNT {
        for (word_count, min_entry) in [(0, 0), (4, 0), (68, 0), (64, 127), (132, 127)] {
            let words: Vec<u32> = random.random_iter().take(word_count * row_count + TILE_PADDING).collect();
            let mut tables = vec![[0; TABLE_BYTES_PER_WORD]; word_count];
            tables.as_flattened_mut().fill_with(|| random.random_range(min_entry..=127));
            assert_equal_on_all_cpus(|cpu| {
                let (tile, mut sums) = (Tile { words: &words, row_count }, [-1; TILE_ROW_COUNT]);
                sum_table_entries(cpu, tile, tables.as_chunks().0, &mut Prefetcher::new(&words), &mut sums);
                sums[..row_count].to_vec()
            });
        }
    }
}

#[test]
fn dot_products_are_equal_for_every_band_count() {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(2);
    for band_count in 1..=MAX_BAND_COUNT {
        for (min_word, value_range) in [(0, -127..=127), (u32::MAX, 127..=127), (u32::MAX, -127..=-127)] {
            let (mut words, mut values) = (vec![0; 16 * 16 * band_count], vec![0i8; 128 * band_count]);
            words.fill_with(|| random.random_range(min_word..=u32::MAX));
            values.fill_with(|| random.random_range(value_range.clone()));
            let (codes, indexes) =
                (bytemuck::cast_slice(&words), [(); 16].map(|()| random.random_range(0..16)));
            let planes = Vec::from_iter((0..2 * band_count).map(|_| WeightedBand {
                band: random.random_range(0..band_count as u8),
                weight: random.random(),
            }));
            assert_equal_on_all_cpus(|cpu| compute_nibble_dot(cpu, &codes[..64 * band_count], &values));
            assert_equal_on_all_cpus(|cpu| compute_nibble_dots(cpu, codes, band_count, &indexes, &values));
            assert_equal_on_all_cpus(|cpu| sum_selected_values(cpu, &words, &planes, &values));
        }
    }
}

#[test]
fn selections_are_equal_with_ties_and_special_values() {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(3);
    let numbers = [f32::NEG_INFINITY, -1.0, -0.0, 0.0, 1e-45, 0.5, f32::MAX, f32::INFINITY, f32::NAN];
    for limit in numbers.repeat(20) {
        let values = [(); TILE_ROW_COUNT].map(|()| numbers[random.random_range(0..numbers.len())]);
        assert_equal_on_all_cpus(|cpu| select_at_most(cpu, &values, limit));
    }
}

#[test]
fn min_sign_distances_are_equal_for_every_row_count() {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(4);
    for row_count in (0..=TILE_ROW_COUNT).flat_map(|row_count| [row_count; 8]) {
        let [signs, mask]: [PlaneWords; 2] = random.random();
        // The rows behind the tile equal the signs, and must not count.
        let mut rows = [signs; TILE_ROW_COUNT];
        rows[..row_count].fill_with(|| random.random());
        assert_equal_on_all_cpus(|cpu| find_min_sign_distance(cpu, &rows[..row_count], signs, mask));
    }
}
