use proptest::prelude::*;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::compute_squared_distance;

fn quantize_rows(values: &[f32], dimension: usize, cpu: Cpu) -> QuantizedMatrix {
    let fill_row =
        |row: usize, output: &mut [f32]| output.copy_from_slice(&values[row * dimension..][..dimension]);
    QuantizedMatrix { cpu, ..QuantizedMatrix::from_fn(values.len() / dimension, dimension, fill_row) }
}

fn compute_all_distances(matrix: &QuantizedMatrix) -> Vec<Vec<f32>> {
    let rows: Vec<u32> = (0..matrix.get_row_count() as u32).collect();
    let mut all_distances = Vec::new();
    PackedMatrix::new(matrix, &rows).visit_distances(matrix, &rows, |_, distances| {
        assert!(distances[rows.len()..].iter().all(|distance| distance.is_infinite()));
        all_distances.push(distances[..rows.len()].to_vec());
    });
    all_distances
}

fn generate_values(count: usize, seed: u64) -> Vec<f32> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    (0..count).map(|_| random.random_range(-1.0..1.0)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn distances_are_accurate_symmetric_and_equal_on_every_instruction_set(
        row_count in 1usize..100, dimension in 1usize..300, seed: u64,
    ) {
        let values = generate_values(row_count * dimension, seed);
        let distances = compute_all_distances(&quantize_rows(&values, dimension, Cpu::detect()));
        for (left, left_values) in values.chunks(dimension).enumerate() {
            prop_assert_eq!(distances[left][left], 0.0);
            for (right, right_values) in values.chunks(dimension).enumerate() {
                let expected = compute_squared_distance(left_values, right_values);
                prop_assert!((distances[left][right] - expected).abs() <= 0.02 * expected + 0.02);
                prop_assert_eq!(distances[left][right], distances[right][left]);
            }
        }
        for cpu in Cpu::list_supported() {
            prop_assert_eq!(&compute_all_distances(&quantize_rows(&values, dimension, cpu)), &distances);
        }
    }

    #[test]
    fn nearest_rows_match_a_full_sort(row_count in 1usize..150, count in 1usize..40, seed: u64) {
        // Rounding produces many ties.
        let values: Vec<f32> = generate_values(row_count * 3, seed).iter().map(|value| value.round()).collect();
        let matrix = quantize_rows(&values, 3, Cpu::detect());
        let (rows, count) = ((0..row_count as u32).collect::<Vec<_>>(), count.min(row_count));
        let nearest = find_nearest_rows(&PackedMatrix::new(&matrix, &rows), &matrix, &rows, count);
        for (distances, nearest) in compute_all_distances(&matrix).iter().zip(nearest.chunks(count)) {
            let mut expected: Vec<_> = rows.iter().map(|&row| Neighbor::new(distances[row as usize], row)).collect();
            expected.sort();
            prop_assert_eq!(nearest, &expected[..count]);
        }
    }
}

#[test]
fn extreme_codes_do_not_saturate() {
    let values = [vec![1.0; 4096], vec![-1.0; 4096]].concat();
    for cpu in Cpu::list_supported() {
        let distances = compute_all_distances(&quantize_rows(&values, 4096, cpu));
        assert_eq!((distances[0][0], distances[0][1].round()), (0.0, 16_384.0));
    }
}

/// The AVX-512 kernel reads its panels without bounds checks.
#[test]
fn tile_with_an_unsupported_panel_count_is_refused() {
    use super::kernel::{LANE_COUNT, MAX_TILE_PANEL_COUNT, TILE_ROW_COUNT, append_panel, multiply_tile};
    let row = [1i8; 2 * QUAD_LENGTH];
    for cpu in Cpu::list_supported() {
        for panel_count in 0..=MAX_TILE_PANEL_COUNT + 1 {
            let mut panels = Vec::new();
            (0..panel_count).for_each(|_| append_panel(cpu, [&row; LANE_COUNT], &mut panels));
            let result = std::panic::catch_unwind(|| {
                let mut products = vec![Default::default(); panel_count];
                multiply_tile(cpu, &panels, [&row; TILE_ROW_COUNT], &mut products);
            });
            let is_supported = (1..=MAX_TILE_PANEL_COUNT).contains(&panel_count);
            assert_eq!(result.is_ok(), is_supported, "{panel_count} panels on {cpu:?}");
        }
    }
}
