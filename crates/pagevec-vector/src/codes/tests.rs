use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::{Cpu, Metric, compute_squared_distance};

const NO_LIMIT: ScanLimit = ScanLimit { squared_distance: f32::INFINITY, error_multiple: 0.0 };

/// Rotated blocks of 1 to 150 rows, each within `spread` of a center, and a query beside the first row.
struct Sample {
    rows: Vec<f32>,
    query: Vec<f32>,
    codes: BlockCodes,
}

impl Sample {
    fn generate(dimension: usize, spread: f32, code_bits: u8) -> Self {
        let mut random = StdRng::seed_from_u64(dimension as u64);
        let mut draw_near = |center: &[f32], spread: f32| -> Vec<f32> {
            center.iter().map(|value| value + spread * random.random_range(-1.0..1.0)).collect()
        };
        let mut rotation = Rotation::new(Metric::EuclideanSquared, dimension);
        let mut codes = BlockCodes::new(get_rotated_dimension(dimension), code_bits);
        let (mut rows, mut query) = (Vec::new(), Vec::new());
        for row_count in [150, 1, 15, 16, 17, 33, 64, 65, 97] {
            let center = draw_near(&vec![0.0; dimension], 1.0);
            let start = rows.len();
            (0..row_count).for_each(|_| rotation.append_rotated(&draw_near(&center, spread), &mut rows));
            codes.push_block(&rows[start..], &CellSummary::from_rows(&rows[start..], codes.get_dimension()));
            if query.is_empty() {
                rotation.append_rotated(&draw_near(&center, spread), &mut query);
            }
        }
        assert!(codes.is_valid());
        Self { rows, query, codes }
    }

    fn scan(&self, cpu: Cpu, limit: ScanLimit, mask: u64) -> Vec<Estimate> {
        let blocks: Vec<u32> = (0..self.codes.get_block_count() as u32).collect();
        let mut estimates = Vec::new();
        Scanner::new(&self.query, &[], cpu).scan_blocks(
            &self.codes,
            &blocks,
            limit,
            |_, _| mask,
            &mut estimates,
        );
        estimates
    }

    fn get_distance(&self, row: u32) -> f32 {
        compute_squared_distance(
            &self.query,
            &self.rows[row as usize * self.query.len()..][..self.query.len()],
        )
    }
}

#[test]
fn rotation_preserves_distances_and_spreads_a_basis_vector() {
    for dimension in [1, 3, 128, 384, 768, 1_000, 4_096] {
        let mut rotation = Rotation::new(Metric::EuclideanSquared, dimension);
        let (mut basis, ramp) = (vec![0.0; dimension], (0..dimension).map(|i| i as f32).collect::<Vec<_>>());
        basis[dimension / 2] = 1.0;
        let mut rotated = Vec::new();
        rotation.append_rotated(&basis, &mut rotated);
        rotation.append_rotated(&ramp, &mut rotated);
        let (rotated_basis, rotated_ramp) = rotated.split_at(rotated.len() / 2);
        let ratio =
            compute_squared_distance(rotated_basis, rotated_ramp) / compute_squared_distance(&basis, &ramp);
        assert!((ratio - 1.0).abs() < 1e-5, "dimension {dimension}: ratio {ratio}");
        let kurtosis =
            rotated_basis.iter().map(|value| value.powi(4)).sum::<f32>() * rotated_basis.len() as f32;
        assert!(kurtosis < 4.0, "dimension {dimension}: kurtosis {kurtosis}");
    }
}

#[test]
fn reported_errors_bound_the_true_errors() {
    for dimension in [1, 2, 7, 128, 768, 4_096] {
        for (spread, code_bits) in [(1.0, 1), (1.0, 2), (0.3, 2), (0.01, 1), (1e-4, 2), (0.0, 2)] {
            let sample = Sample::generate(dimension, spread, code_bits);
            let estimates = sample.scan(Cpu::detect(), NO_LIMIT, u64::MAX);
            assert_eq!(estimates.len(), sample.codes.get_row_count() as usize);
            let scores =
                estimates.iter().map(|row| (row.squared_distance - sample.get_distance(row.row)) / row.error);
            let context = format!("dimension {dimension}, spread {spread}, {code_bits} bits");
            let worst = scores.clone().fold(0.0, |worst: f32, score| worst.max(score.abs()));
            assert!(worst < 5.0, "{context}: an estimate is off by {worst} standard errors");
            let deviation = (scores.map(|score| score * score).sum::<f32>() / estimates.len() as f32).sqrt();
            assert!(
                dimension < 128 || spread < 0.3 || (0.75..1.15).contains(&deviation),
                "{context}: {deviation}"
            );
        }
    }
}

#[test]
fn near_duplicates_are_resolved_relative_to_their_own_spread() {
    let sample = Sample::generate(768, 0.002, 2);
    for estimate in
        sample.scan(Cpu::detect(), NO_LIMIT, u64::MAX).iter().filter(|estimate| estimate.row < 150)
    {
        assert!(estimate.error < 0.03 * sample.get_distance(estimate.row), "{estimate:?}");
    }
}

#[test]
fn instruction_sets_agree_bit_for_bit() {
    for (dimension, spread, code_bits) in [(5, 1.0, 2), (768, 1.0, 1), (768, 0.01, 2), (4_096, 1.0, 2)] {
        let sample = Sample::generate(dimension, spread, code_bits);
        let limit = ScanLimit { squared_distance: sample.get_distance(200), error_multiple: 1.0 };
        let mask = 0xF0F0_FFFF_0F0F_FFFD;
        let expected = sample.scan(Cpu::detect(), limit, mask);
        assert!(!expected.is_empty() && expected.iter().all(|estimate| estimate.row != 1));
        for cpu in Cpu::list_supported() {
            assert_eq!(sample.scan(cpu, limit, mask), expected, "{cpu:?}, dimension {dimension}");
        }
    }
}

#[test]
fn cell_distances_are_within_their_errors() {
    let sample = Sample::generate(384, 0.5, 1);
    let query = QuantizedQuery::new(&sample.query, &[], Cpu::detect());
    sample.codes.get_centroids().measure_cells(
        &query,
        0..sample.codes.get_block_count(),
        |cell| cell,
        |block, cell| {
            let rows = sample.codes.get_block_rows(block);
            let summary =
                CellSummary::from_rows(&sample.rows[rows.start as usize * 384..rows.end as usize * 384], 384);
            let expected = compute_squared_distance(&sample.query, &summary.centroid);
            assert!(
                (cell.squared_distance - expected).abs() < 0.03 * expected + 4.0 * cell.error,
                "{cell:?}"
            );
            assert_eq!(sample.codes.get_centroids().get_row_count(block) as usize, rows.len());
        },
    );
}
