use std::sync::LazyLock;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::{Cpu, Metric, compute_squared_distance};

const NO_LIMIT: ScanLimit = ScanLimit { squared_distance: f32::INFINITY, error_multiple: 0.0 };

const BLOCK_ROW_COUNTS: [usize; 9] = [150, 1, 15, 16, 17, 33, 64, 65, 97];
/// The dimension of the samples that have a basis. The last band is partial.
const BASIS_DIMENSION: usize = 500;

/// Returns the standard deviation of an axis.
type Spectrum = fn(usize) -> f32;

const FLAT: Spectrum = |_| 1.0;
const DECAYING: Spectrum = |axis| 0.995f32.powi((axis * 7 % BASIS_DIMENSION) as i32);
const REVERSED: Spectrum = |axis| 0.08 / DECAYING(axis);

static BASIS: LazyLock<Basis> = LazyLock::new(|| {
    let mut random = StdRng::seed_from_u64(1);
    let rows: Vec<f32> =
        (0..3_000).flat_map(|_| draw_near(&[0.0; BASIS_DIMENSION], 1.0, DECAYING, &mut random)).collect();
    Basis::train(&rows, BASIS_DIMENSION, Metric::EuclideanSquared)
});

fn draw_near(center: &[f32], spread: f32, spectrum: Spectrum, random: &mut StdRng) -> Vec<f32> {
    (0..)
        .zip(center)
        .map(|(axis, value)| value + spread * spectrum(axis) * random.random_range(-1.0..1.0))
        .collect()
}

fn create_projection(dimension: usize, basis: Option<&Basis>) -> Projection<'_> {
    Projection { metric: Metric::EuclideanSquared, dimension, basis }
}

/// Blocks of 1 to 150 rows, each within `spread` of a center, and a query beside the first row.
struct Sample {
    rows: Vec<Vec<f32>>,
    vector: Vec<f32>,
    query: RotatedQuery,
    codes: BlockCodes,
}

impl Sample {
    fn generate(dimension: usize, spread: f32, code_bits: u8) -> Self {
        Self::encode(create_projection(dimension, None), spread, CodeWidth::from_bits(code_bits), [FLAT; 3])
    }

    /// `spectra` are those of the query, of the first block and of the other blocks.
    fn generate_with_basis(spread: f32, width: CodeWidth, spectra: [Spectrum; 3]) -> Self {
        let mut sample =
            Self::encode(create_projection(BASIS_DIMENSION, Some(&BASIS)), spread, CodeWidth::Full, spectra);
        sample.codes.narrow_to(width);
        assert!(sample.codes.is_valid());
        sample
    }

    fn encode(projection: Projection, spread: f32, width: CodeWidth, spectra: [Spectrum; 3]) -> Self {
        let random = &mut StdRng::seed_from_u64(projection.dimension as u64);
        let (mut blocks, mut vector) = (Vec::<Vec<Vec<f32>>>::new(), Vec::new());
        for row_count in BLOCK_ROW_COUNTS {
            let spectrum = spectra[1 + blocks.len().min(1)];
            let center = draw_near(&vec![0.0; projection.dimension], 1.0, spectrum, random);
            blocks.push((0..row_count).map(|_| draw_near(&center, spread, spectrum, random)).collect());
            if vector.is_empty() {
                vector = draw_near(&center, spread, spectra[0], random);
            }
        }
        let list_vectors = |block: usize| blocks[block].iter().map(Vec::as_slice);
        let mut codes = BlockCodes::fit(projection, width, &[], blocks.len(), |block| {
            projection.center_rows(list_vectors(block))
        });
        for rows in (0..blocks.len()).map(|block| projection.project_rows(list_vectors(block))) {
            codes.push_block(&rows, &CellSummary::from_rows(&rows, codes.get_dimension()));
        }
        assert!(codes.is_valid());
        Self { rows: blocks.concat(), query: RotatedQuery::new(projection, &vector), vector, codes }
    }

    /// Returns the root mean square of the errors, and that and the maximum of the errors in standard errors.
    fn measure_errors(&self) -> [f32; 3] {
        let estimates = self.scan(Cpu::detect(), NO_LIMIT, u64::MAX);
        assert_eq!(estimates.len(), self.rows.len());
        let [mut squared_error, mut squared_score, mut max_score] = [0.0f32; 3];
        for estimate in &estimates {
            let error = (estimate.squared_distance - self.get_distance(estimate.row)).abs();
            squared_error += error.powi(2) / estimates.len() as f32;
            squared_score += (error / estimate.error).powi(2) / estimates.len() as f32;
            max_score = max_score.max(error / estimate.error);
        }
        [squared_error.sqrt(), squared_score.sqrt(), max_score]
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
        compute_squared_distance(&self.vector, &self.rows[row as usize])
    }
}

#[test]
fn rotation_preserves_distances_and_spreads_a_basis_vector() {
    for dimension in [1, 3, 128, 384, 768, 1_000, 4_096] {
        let (mut basis, ramp) = (vec![0.0; dimension], (0..dimension).map(|i| i as f32).collect::<Vec<_>>());
        basis[dimension / 2] = 1.0;
        let rotated = create_projection(dimension, None).project_rows([&basis[..], &ramp]);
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
            let [_, deviation, worst] = Sample::generate(dimension, spread, code_bits).measure_errors();
            let context = format!("dimension {dimension}, spread {spread}, {code_bits} bits");
            assert!(worst < 5.0, "{context}: an estimate is off by {worst} standard errors");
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
    let samples = [(5, 1.0, 2), (768, 1.0, 1), (768, 0.01, 2), (4_096, 1.0, 2)]
        .map(|(dimension, spread, code_bits)| Sample::generate(dimension, spread, code_bits));
    let fitted_samples =
        CodeWidth::ALL.map(|width| Sample::generate_with_basis(1.0, width, [FLAT, REVERSED, DECAYING]));
    for sample in samples.into_iter().chain(fitted_samples) {
        let dimension = sample.vector.len();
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
    for sample in
        [Sample::generate(384, 0.5, 1), Sample::generate_with_basis(2.0, CodeWidth::Full, [DECAYING; 3])]
    {
        let query = QuantizedQuery::new(sample.query.get_values(), &[], Cpu::detect());
        let (centroids, dimension) = (sample.codes.get_centroids(), sample.vector.len());
        assert!(centroids.dimension <= 384);
        let check_cell = |block: usize, cell: CellDistance| {
            let rows = sample.codes.get_block_rows(block);
            let summary = CellSummary::from_rows(
                &sample.rows[rows.start as usize..rows.end as usize].concat(),
                dimension,
            );
            let expected = compute_squared_distance(&sample.vector, &summary.centroid);
            assert!(
                (cell.squared_distance - expected).abs() < 0.03 * expected + 4.0 * cell.error,
                "{cell:?}"
            );
            assert_eq!(centroids.get_row_count(block) as usize, rows.len());
        };
        centroids.measure_cells(&query, 0..centroids.len(), |cell| cell, check_cell);
    }
}

#[test]
fn a_projection_is_invertible_and_equal_on_all_instruction_sets() {
    let rows = Sample::generate(BASIS_DIMENSION, 1.0, 1).rows;
    for projection in [None, Some(&*BASIS)].map(|basis| create_projection(BASIS_DIMENSION, basis)) {
        let expected: Vec<_> = rows[..7].iter().map(|row| projection.project_rows([&row[..]])).collect();
        assert!(compute_squared_distance(&projection.restore_vector(&expected[0]), &rows[0]) < 1e-5);
        for cpu in Cpu::list_supported() {
            let centered = projection.center_rows(rows[..7].iter().map(Vec::as_slice));
            assert_eq!(projection.rotate_rows(&centered, cpu), expected.concat(), "{cpu:?}");
        }
    }
}

#[test]
fn a_basis_of_degenerate_rows_preserves_distances() {
    let rows = Sample::generate(200, 1.0, 1).rows;
    let one_dominant_axis = rows.iter().flat_map(|row| [&[1e9 * row[0]], &row[1..]].concat()).collect();
    for sample in [vec![0.0; 200], rows[0].repeat(9), rows[..3].concat(), one_dominant_axis] {
        let basis = Basis::train(&sample, 200, Metric::EuclideanSquared);
        let rotated = create_projection(200, Some(&basis)).rotate_rows(&rows[5..7].concat(), Cpu::detect());
        let ratio = compute_squared_distance(&rotated[..256], &rotated[256..])
            / compute_squared_distance(&rows[5], &rows[6]);
        assert!((ratio - 1.0).abs() < 1e-4, "ratio {ratio}");
    }
}

#[test]
fn the_center_of_a_basis_is_no_row_of_its_sample() {
    let (rows, mut random) = (Sample::generate(200, 1.0, 1).rows, StdRng::seed_from_u64(1));
    for (noise, other_count) in [(0.0, 0), (0.0, 40), (1e-3, 0), (1e-3, 40)] {
        let mut sample = rows[0].repeat(60);
        sample.iter_mut().for_each(|value| *value *= 1.0 + noise * random.random::<f32>());
        sample.extend(rows[1..][..other_count].concat());
        let basis = Basis::train(&sample, 200, Metric::EuclideanSquared);
        let center = create_projection(200, Some(&basis)).restore_vector(&[0.0; 256]);
        assert!(
            compute_squared_distance(&center, &rows[0]) > 0.1 * compute_squared_distance(&rows[0], &rows[1])
        );
    }
}

#[test]
fn sparse_rows_keep_equal_bits_in_all_bands() {
    let mut random = StdRng::seed_from_u64(1);
    let mut rows = vec![0.0; 3_000 * BASIS_DIMENSION];
    for row in rows.chunks_mut(BASIS_DIMENSION) {
        for _ in 0..4 {
            let axis = random.random::<f32>().powi(20) * BASIS_DIMENSION as f32;
            row[axis as usize] += random.random_range(0.1..1.0);
        }
    }
    let basis = Basis::train(&rows, BASIS_DIMENSION, Metric::EuclideanSquared);
    assert!(!create_projection(BASIS_DIMENSION, Some(&basis)).orders_bands());
    assert!(create_projection(BASIS_DIMENSION, Some(&BASIS)).orders_bands());
}

#[test]
fn allocated_bits_are_more_accurate_than_uniform_bits() {
    let uniform =
        Sample::encode(create_projection(BASIS_DIMENSION, None), 1.0, CodeWidth::Full, [DECAYING; 3]);
    let samples = CodeWidth::ALL.map(|width| Sample::generate_with_basis(1.0, width, [DECAYING; 3]));
    let [narrow, medium, full] =
        samples.each_ref().map(|sample| sample.measure_errors()[0] / uniform.measure_errors()[0]);
    assert!(full < 0.8 && full < medium && medium < narrow, "{narrow}, {medium}, {full}");
    for (sample, width) in samples.iter().zip(CodeWidth::ALL) {
        let freed_bytes = (CodeWidth::Full.get_row_bytes(BASIS_DIMENSION)
            - width.get_row_bytes(BASIS_DIMENSION))
            * sample.rows.len();
        assert_eq!(sample.codes.get_memory_bytes() + freed_bytes, samples[2].codes.get_memory_bytes());
        assert!(sample.codes.tiles.len() < uniform.codes.tiles.len());
    }
}

#[test]
fn reported_errors_hold_for_rows_and_queries_that_the_basis_does_not_fit() {
    let cases = [
        [DECAYING; 3],
        [FLAT, DECAYING, DECAYING],
        [REVERSED, DECAYING, DECAYING],
        [REVERSED, REVERSED, DECAYING],
        [DECAYING, FLAT, DECAYING],
        [FLAT; 3],
        [REVERSED; 3],
    ];
    for (case_index, spectra) in cases.into_iter().enumerate() {
        for (width, spread) in
            CodeWidth::ALL.into_iter().flat_map(|width| [2.0, 0.4, 1e-3].map(|spread| (width, spread)))
        {
            let mut sample = Sample::generate_with_basis(spread, width, spectra);
            for _ in 0..2 {
                let [_, deviation, worst] = sample.measure_errors();
                assert!(
                    deviation < 1.25 && worst < 5.0,
                    "case {case_index}, {width:?}, spread {spread}: {deviation}, {worst}"
                );
                sample.query = CompactQuery::new(&sample.query).decode();
            }
        }
    }
}

#[test]
fn a_block_of_another_spectrum_falls_back_to_uniform_bits() {
    let sample = Sample::generate_with_basis(1.0, CodeWidth::Full, [REVERSED, REVERSED, DECAYING]);
    assert_eq!([0, 8].map(|block| sample.codes.blocks[block].uses_fallback), [1, 0]);
    for estimate in
        sample.scan(Cpu::detect(), NO_LIMIT, u64::MAX).iter().filter(|estimate| estimate.row < 150)
    {
        assert!(estimate.error < 0.04 * sample.get_distance(estimate.row), "{estimate:?}");
    }
}

#[test]
fn the_worst_case_bias_covers_a_query_that_matches_a_row_only_in_bands_without_planes() {
    let mut sample = Sample::generate_with_basis(2.0, CodeWidth::Narrow, [DECAYING; 3]);
    let projection = create_projection(BASIS_DIMENSION, Some(&BASIS));
    let mut rotated = projection.project_rows([&sample.rows[0][..]]);
    sample
        .codes
        .allocation
        .planes
        .iter()
        .for_each(|plane| rotated[usize::from(plane.band) * 128..][..128].fill(0.0));
    sample.vector = projection.restore_vector(&rotated.iter().map(|value| 30.0 * value).collect::<Vec<_>>());
    let create_scanner = || Scanner::new(&RotatedQuery::new(projection, &sample.vector), &[], Cpu::detect());
    let [plain_score, score] =
        [create_scanner(), create_scanner().with_worst_case_bias(2.0)].map(|mut scanner| {
            let mut estimates = Vec::new();
            scanner.scan_blocks(&sample.codes, &[0], NO_LIMIT, |_, _| 1, &mut estimates);
            (estimates[0].squared_distance - sample.get_distance(0)) / estimates[0].error
        });
    assert!(plain_score < 4.0 && score < plain_score, "{plain_score}, {score}");
}

#[test]
fn a_sign_scan_finds_the_block_of_a_residual_in_every_layout() {
    const STEEP: Spectrum = |axis| DECAYING(axis).powi(2);
    let mut samples = Vec::from([128, 768].map(|dimension| (None, Sample::generate(dimension, 1.0, 2))));
    for width in CodeWidth::ALL {
        for spectra in [[DECAYING; 3], [STEEP; 3], [STEEP, REVERSED, STEEP], [DECAYING, REVERSED, DECAYING]] {
            samples.push((Some(&*BASIS), Sample::generate_with_basis(1.0, width, spectra)));
        }
    }
    let mut layouts = std::collections::BTreeSet::new();
    for (basis, Sample { rows, codes, .. }) in &samples {
        let blocks = Vec::from_iter(0..codes.get_block_count() as u32);
        // The first and last rows of tiles of several lengths.
        for row in [0, 63, 64, 149, 151, 165, codes.get_row_count() - 1] {
            let block = codes.find_block(row);
            layouts.insert((codes.separate_signs.is_empty(), codes.blocks[block].uses_fallback));
            let mut residual =
                create_projection(rows[0].len(), *basis).project_rows([&rows[row as usize][..]]);
            codes.centroids.subtract_centroid(block, &mut residual);
            for index in codes.blocks[block].get_corrections() {
                codes.corrections.subtract_centroid(index, &mut residual);
            }
            for cpu in Cpu::list_supported() {
                let query = QuantizedQuery::new(&residual, &[], cpu);
                let expected = [SignMatch { block: block as u32, distance: 0 }];
                assert_eq!(codes.find_sign_matches(&query, &blocks, 10, |_| true), expected);
                assert_eq!(codes.find_sign_matches(&query, &blocks, 10, |other| other != row), []);
            }
        }
    }
    assert_eq!(layouts.len(), 4, "the samples cover only {layouts:?}");
}

#[test]
fn separating_the_sign_plane_changes_no_estimate_and_adds_no_memory() {
    let projection = create_projection(BASIS_DIMENSION, Some(&BASIS));
    let spectra: [Spectrum; 2] = [|axis| DECAYING(axis).powi(2), |axis| DECAYING(axis).powi(3)];
    for spectrum in spectra {
        let mut sample = Sample::encode(projection, 1.0, CodeWidth::Full, [spectrum; 3]);
        let expected_estimates = sample.scan(Cpu::detect(), NO_LIMIT, u64::MAX);
        let expected_bytes = sample.codes.get_memory_bytes();
        sample.codes.narrow_to(CodeWidth::Full);
        assert_eq!(sample.codes.separate_signs.len(), sample.rows.len());
        assert_eq!(sample.scan(Cpu::detect(), NO_LIMIT, u64::MAX), expected_estimates);
        assert_eq!(sample.codes.get_memory_bytes(), expected_bytes);
    }
}

#[test]
fn sparse_tiles_give_the_estimates_of_whole_tiles() {
    // With the smaller spread, blocks are local. With one bit, the first pass gives the final estimate.
    for spread in [0.5, 1e-4] {
        let samples = [
            Sample::generate(384, spread, 1),
            Sample::generate_with_basis(spread, CodeWidth::Full, [DECAYING; 3]),
        ];
        for sample in samples {
            let all_estimates = sample.scan(Cpu::detect(), NO_LIMIT, u64::MAX);
            for mask in [1, 1 << 15, 1 << 63, 0b11 << 15, 1 << 2 | 1 << 32 | 1 << 47 | 1 << 62] {
                let is_selected = |estimate: &Estimate| {
                    let first_row = sample.codes.get_block_rows(estimate.block_index as usize).start;
                    mask >> ((estimate.row - first_row) % 64) & 1 == 1
                };
                let expected = Vec::from_iter(all_estimates.iter().copied().filter(is_selected));
                for cpu in Cpu::list_supported() {
                    assert_eq!(sample.scan(cpu, NO_LIMIT, mask), expected, "{cpu:?}, mask {mask:#x}");
                }
            }
        }
    }
}

#[test]
fn stored_tiles_are_word_major() {
    let sample = Sample::generate(256, 1.0, 2);
    let (codes, stored_tiles) = (&sample.codes, sample.codes.create_stored_tiles());
    for rows in (0..codes.get_block_count() as u32).flat_map(|block| codes.list_tiles(block)) {
        let start = rows.start * codes.get_tile_words_per_row();
        let tile = kernels::Tile { words: &codes.tiles[start..], row_count: rows.len() };
        for (row, word) in (0..rows.len()).flat_map(|row| (0..8).map(move |word| (row, word))) {
            assert_eq!(
                stored_tiles[start + word * rows.len() + row],
                tile.get_plane(word / 4, row)[word % 4]
            );
        }
    }
    assert_eq!(BlockCodes { tiles: stored_tiles, ..codes.clone() }.convert_stored_tiles().tiles, codes.tiles);
}

#[test]
fn a_scan_of_many_blocks_gives_the_estimates_of_single_blocks() {
    // With the smaller spread, blocks are local. The masks mix dense, sparse and empty tiles.
    let masks = [u64::MAX, 1 << 1 | 1 << 9, 0, 1, 0b111, 1 << 40];
    let select_rows = |first_row: u32, row_count: u32| masks[(first_row + row_count) as usize % masks.len()];
    for spread in [0.5, 1e-4] {
        let sample = Sample::generate_with_basis(spread, CodeWidth::Full, [FLAT, REVERSED, DECAYING]);
        let blocks = Vec::from_iter((0..100).map(|index| index % sample.codes.get_block_count() as u32));
        let scanner = &mut Scanner::new(&sample.query, &[], Cpu::detect());
        let (mut estimates, mut expected) = (Vec::new(), Vec::new());
        scanner.scan_blocks(&sample.codes, &blocks, NO_LIMIT, select_rows, &mut estimates);
        estimates.sort_by_key(|estimate| estimate.block_index);
        for (block_index, &block) in (0..).zip(&blocks) {
            let mut rows = Vec::new();
            scanner.scan_blocks(&sample.codes, &[block], NO_LIMIT, select_rows, &mut rows);
            expected.extend(rows.into_iter().map(|row| Estimate { block_index, ..row }));
        }
        assert_eq!(estimates, expected);
        // One sparse row of each tile, in more blocks than the kernel sums together.
        let (mut sparse_estimates, mut all_estimates) = (Vec::new(), Vec::new());
        scanner.scan_blocks(&sample.codes, &blocks, NO_LIMIT, |_, _| 1, &mut sparse_estimates);
        scanner.scan_blocks(&sample.codes, &blocks, NO_LIMIT, |_, _| 0b111, &mut all_estimates);
        assert!(sparse_estimates.len() > blocks.len());
        assert!(sparse_estimates.iter().all(|estimate| all_estimates.contains(estimate)));
    }
}

#[test]
fn find_blocks_equals_a_binary_search_per_row() {
    let mut codes = BlockCodes::new(128, CodeWidth::Full);
    for block in 0..300 {
        let first_row = codes.get_row_count();
        codes.blocks.push(BlockHeader { first_row, row_count: 1 + block * 7 % 90, ..Zeroable::zeroed() });
    }
    for stride in [1, 45, 1_500, codes.get_row_count() as usize - 1] {
        let rows = Vec::from_iter((0..codes.get_row_count()).step_by(stride));
        let mut expected = Vec::from_iter(rows.iter().map(|&row| codes.find_block(row) as u32));
        expected.dedup();
        assert_eq!(codes.find_blocks(&rows), expected);
    }
}
