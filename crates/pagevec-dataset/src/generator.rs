//! Unit vectors that are about as hard to index as 768-dimension text embeddings.
//!
//! A row is the normalized sum of 41 weighted rows of a random table with a decaying spectrum:
//!
//! - 24 terms for 6 paths of 4 Zipf-distributed edges in hashed concept trees;
//! - 12 terms for 6 directions per domain and 6 per topic, with continuous coefficients;
//! - 5 terms for the domain (10), the topic (16 per domain), the global mean, the document and noise.
//!
//! 45% of the rows belong to a shared Zipf-distributed document. The document fixes the topic, and
//! supplies each path and each coefficient with probability 0.72. A row depends only on the options
//! and its index, so any machine can generate any range. `docs/internals/benchmarks.md` has the calibration.

use std::f64::consts::PI;
use std::ops::Range;

use faer::linalg::matmul::matmul;
use faer::{Accum, Mat, Par};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::mark::{MARK_DIMENSION, write_mark};

const TABLE_DIMENSION: usize = 768;
const TABLE_ROW_COUNT: usize = 65536;
const TABLE_CHUNK_ROW_COUNT: usize = 512;
const TERM_COUNT: usize = 41;
const PATH_COUNT: u64 = 6;
const PATH_EDGE_COUNT: u64 = 4;
/// Coordinates whose sums stay in registers while all terms are added.
const TILE_LENGTH: usize = 64;
const CACHE_LINE_BYTES: usize = 64;
const UNIFORM_BITS: u32 = 24;
const DOMAIN_COUNT: u64 = 10;
const TOPICS_PER_DOMAIN: u64 = 16;
const FIRST_QUERY_INDEX: u64 = 1 << 62;
const DUPLICATE_SOURCE_COUNT: u32 = 1000;
/// The weight of the unrelated vector in a near-duplicate is between these values, mostly near the lower one.
const EDIT_WEIGHT_RANGE: Range<f64> = 0.02..0.3;
/// A short query keeps the leading concept paths of a row, and this many leading edges of each.
const SHORT_QUERY_PATH_COUNT: usize = 3;
const SHORT_QUERY_EDGE_COUNT: usize = 2;
/// The weight of the term that a short query shares with no row.
const SHORT_QUERY_NOISE_WEIGHT: f64 = 1.0;

/// The topic that no row has before [`GeneratorOptions::late_topic_first_row`]. Other topics are lower.
pub const LATE_TOPIC: u16 = (DOMAIN_COUNT * TOPICS_PER_DOMAIN) as u16;

/// Parameters of a generated dataset. The defaults give the calibrated distribution.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GeneratorOptions {
    /// Datasets with different seeds are unrelated.
    pub seed: u64,
    /// 1 to 768. A lower dimension keeps the leading coordinates.
    pub dimension: usize,
    /// Fraction of rows that are exact copies of a Zipf-distributed row among the first 1,000.
    pub duplicate_fraction: f64,
    /// Fraction of rows that are such a copy plus a small multiple of an unrelated row.
    #[serde(default)]
    pub near_duplicate_fraction: f64,
    /// Fraction of queries that have only a few general concepts, and so are far from every row.
    #[serde(default)]
    pub short_query_fraction: f64,
    /// If set, the domain frequencies rotate gradually by one domain per this many rows.
    pub drift_row_count: Option<u64>,
    /// If set, [`LATE_TOPIC`] appears from this row index on.
    pub late_topic_first_row: Option<u64>,
    /// Fraction of the rows from `late_topic_first_row` on that have [`LATE_TOPIC`].
    pub late_topic_fraction: f64,
    /// Writes each row's index into low mantissa bits, by which a [`crate::RowEncoder`] finds it.
    #[serde(default)]
    pub marks_rows: bool,
}

impl Default for GeneratorOptions {
    fn default() -> Self {
        Self {
            seed: 0,
            dimension: TABLE_DIMENSION,
            duplicate_fraction: 0.0,
            near_duplicate_fraction: 0.0,
            short_query_fraction: 0.0,
            drift_row_count: None,
            late_topic_first_row: None,
            late_topic_fraction: 0.2,
            marks_rows: false,
        }
    }
}

/// Generates rows and held-out queries. Construction takes about one CPU-second and 50 MB.
pub struct Generator {
    options: GeneratorOptions,
    root_key: u64,
    table: Vec<i8>,
    root_edges: ZipfTable<15>,
    inner_edges: ZipfTable<4>,
}

/// Computes `draw_zipf(key, counter, 1, RANK_COUNT + 1)` without `powf`. Holds for each rank the
/// lowest uniform sample that gives a higher one.
struct ZipfTable<const RANK_COUNT: usize>([u32; RANK_COUNT]);

impl<const RANK_COUNT: usize> ZipfTable<RANK_COUNT> {
    fn new() -> Self {
        Self(std::array::from_fn(|rank| {
            let last_sample = (0..UNIFORM_BITS).rev().fold(0, |sample, bit| {
                let candidate = sample | 1 << bit;
                if compute_zipf_rank(candidate, 1, RANK_COUNT as u32 + 1) <= rank as u64 {
                    candidate
                } else {
                    sample
                }
            });
            last_sample + 1
        }))
    }

    fn get_rank(&self, sample: u32) -> u64 {
        self.0.iter().filter(|&&threshold| sample >= threshold).count() as u64
    }
}

/// The discrete choices that determine one vector.
struct Identity {
    row_key: u64,
    document_key: u64,
    domain_index: u64,
    subtopic_index: u64,
}

impl Identity {
    fn get_topic(&self) -> u16 {
        (self.domain_index * TOPICS_PER_DOMAIN + self.subtopic_index) as u16
    }
}

impl Generator {
    /// Creates a generator of 768-dimension rows with the calibrated distribution.
    pub fn new(seed: u64) -> Self {
        Self::with_options(GeneratorOptions { seed, ..GeneratorOptions::default() })
    }

    /// Creates a generator.
    ///
    /// # Panics
    /// If `options.dimension` is not in 1..=768, or is below [`MARK_DIMENSION`] with `options.marks_rows`.
    pub fn with_options(options: GeneratorOptions) -> Self {
        let dimension = options.dimension;
        assert!((1..=TABLE_DIMENSION).contains(&dimension), "dimension {dimension} is not in 1..=768");
        assert!(
            !options.marks_rows || dimension >= MARK_DIMENSION,
            "marks_rows needs dimension {MARK_DIMENSION}, got {dimension}"
        );
        let root_key = hash_counter(options.seed, 0);
        Self {
            table: build_table(root_key, dimension),
            root_key,
            options,
            root_edges: ZipfTable::new(),
            inner_edges: ZipfTable::new(),
        }
    }

    /// Number of coordinates per vector.
    pub fn get_dimension(&self) -> usize {
        self.options.dimension
    }

    /// Returns the rows in `indices`, row-major. Uses the ambient rayon pool.
    pub fn generate_rows(&self, indices: Range<u64>) -> Vec<f32> {
        self.generate_range(indices, |index, row| self.write_row(index, row))
    }

    /// Returns the held-out queries in `indices`, row-major, distributed like row 0.
    pub fn generate_queries(&self, indices: Range<u64>) -> Vec<f32> {
        self.generate_range(indices, |index, query| self.write_query(index, 0, query))
    }

    /// Returns one row.
    pub fn generate_row(&self, index: u64) -> Vec<f32> {
        let mut row = vec![0.0; self.get_dimension()];
        self.write_row(index, &mut row);
        row
    }

    /// Returns one held-out query with the topic distribution of row `row_index`.
    pub fn generate_query(&self, index: u64, row_index: u64) -> Vec<f32> {
        let mut query = vec![0.0; self.get_dimension()];
        self.write_query(index, row_index, &mut query);
        query
    }

    /// Returns the topic of a row without generating its vector.
    pub fn get_row_topic(&self, index: u64) -> u16 {
        let index = self.find_near_duplicate_source(index).unwrap_or(self.resolve_duplicate(index));
        self.draw_identity(index, index).get_topic()
    }

    /// Returns whether row `index` is a duplicate or a near-duplicate.
    pub fn is_derived_row(&self, index: u64) -> bool {
        self.resolve_duplicate(index) != index || self.find_near_duplicate_source(index).is_some()
    }

    /// Returns the topic of `generate_query(index, row_index)` without generating its vector.
    pub fn get_query_topic(&self, index: u64, row_index: u64) -> u16 {
        self.draw_query_identity(index, row_index).get_topic()
    }

    fn generate_range(&self, indices: Range<u64>, write_vector: impl Fn(u64, &mut [f32]) + Sync) -> Vec<f32> {
        let mut vectors =
            vec![0.0; indices.end.saturating_sub(indices.start) as usize * self.get_dimension()];
        vectors.par_chunks_mut(self.get_dimension()).enumerate().with_min_len(64).for_each(
            |(offset, vector)| {
                write_vector(indices.start + offset as u64, vector);
            },
        );
        vectors
    }

    fn write_row(&self, index: u64, row: &mut [f32]) {
        let index = self.resolve_duplicate(index);
        let identity = self.draw_identity(index, index);
        self.sum_terms(&self.draw_terms(&identity), row);
        if let Some(source_index) = self.find_near_duplicate_source(index) {
            let (Range { start, end }, uniform) = (EDIT_WEIGHT_RANGE, draw_uniform(identity.row_key, 210));
            let weight = (start + (end - start) * uniform * uniform) as f32;
            row.iter_mut()
                .zip(self.generate_row(source_index))
                .for_each(|(value, source)| *value = source + weight * *value);
            let norm = sum_squares_in_lanes(row).sqrt() as f32;
            row.iter_mut().for_each(|value| *value /= norm);
        }
        if self.options.marks_rows {
            write_mark(row, index);
        }
    }

    fn write_query(&self, index: u64, row_index: u64, query: &mut [f32]) {
        let identity = self.draw_query_identity(index, row_index);
        let mut terms = self.draw_terms(&identity);
        if draw_uniform(identity.row_key, 211) < self.options.short_query_fraction {
            for (path_index, path) in
                terms.chunks_mut(PATH_EDGE_COUNT as usize).take(PATH_COUNT as usize).enumerate()
            {
                let kept_count = if path_index < SHORT_QUERY_PATH_COUNT { SHORT_QUERY_EDGE_COUNT } else { 0 };
                path[kept_count..].iter_mut().for_each(|(_, weight)| *weight = 0.0);
            }
            terms[TERM_COUNT - 1].1 = SHORT_QUERY_NOISE_WEIGHT;
        }
        self.sum_terms(&terms, query);
    }

    /// Returns the index of the row that row `index` copies, or `index` if it is no duplicate.
    fn resolve_duplicate(&self, index: u64) -> u64 {
        self.draw_source_row(index, 0.0..self.options.duplicate_fraction).unwrap_or(index)
    }

    /// Returns the index of the row of which row `index` is a near-duplicate, if any.
    fn find_near_duplicate_source(&self, index: u64) -> Option<u64> {
        let start = self.options.duplicate_fraction;
        self.draw_source_row(index, start..start + self.options.near_duplicate_fraction)
    }

    /// Returns a source row if the uniform sample of row `index` is in `sample_range`.
    fn draw_source_row(&self, index: u64, sample_range: Range<f64>) -> Option<u64> {
        let key = hash_counter(hash_counter(self.root_key, 7), index);
        (index >= u64::from(DUPLICATE_SOURCE_COUNT) && sample_range.contains(&draw_uniform(key, 0)))
            .then(|| draw_zipf(key, 1, 1, DUPLICATE_SOURCE_COUNT + 1))
    }

    fn draw_query_identity(&self, index: u64, row_index: u64) -> Identity {
        self.draw_identity(FIRST_QUERY_INDEX + index, row_index)
    }

    /// `row_index` selects the topic distribution, which depends on the drift and the late topic.
    fn draw_identity(&self, index: u64, row_index: u64) -> Identity {
        let row_key = hash_counter(hash_counter(self.root_key, 3), index);
        let document_key = if draw_uniform(row_key, 1) < 0.45 {
            hash_counter(hash_counter(self.root_key, 4), draw_zipf(row_key, 0, 128, 65536))
        } else {
            hash_counter(row_key, 2)
        };
        if self.options.late_topic_first_row.is_some_and(|first_row| row_index >= first_row)
            && draw_uniform(row_key, 200) < self.options.late_topic_fraction
        {
            let document_key = hash_counter(document_key, 200);
            return Identity { row_key, document_key, domain_index: DOMAIN_COUNT, subtopic_index: 0 };
        }
        let rotation = self.options.drift_row_count.map_or(0, |drift_row_count| {
            (row_index as f64 / drift_row_count.max(1) as f64 + draw_uniform(document_key, 201)) as u64
        });
        let domain_index = (draw_zipf(document_key, 0, 4, 14) + rotation) % DOMAIN_COUNT;
        Identity { row_key, document_key, domain_index, subtopic_index: draw_zipf(document_key, 1, 2, 18) }
    }

    /// Returns the (table key, weight) terms of a vector.
    fn draw_terms(&self, identity: &Identity) -> Vec<(u64, f64)> {
        let (root, row, document) = (self.root_key, identity.row_key, identity.document_key);
        let domain = hash_counter(hash_counter(root, 5), identity.domain_index);
        let topic = hash_counter(domain, identity.subtopic_index + 1000);
        let choose_source = |counter| if draw_uniform(row, counter) < 0.72 { document } else { row };
        let mut terms = Vec::with_capacity(TERM_COUNT);
        for path_index in 0..PATH_COUNT {
            let path = hash_counter(choose_source(10 + path_index), 20 + path_index);
            let tree = match draw_uniform(path, 0) {
                scope if scope < 0.58 && path_index > 0 => root,
                scope if scope < 0.72 => domain,
                _ => topic,
            };
            let mut node = hash_counter(tree, 6);
            let mut weight = 0.8f64.powi(path_index as i32) * (0.8 * draw_jitter(path, 1)).exp();
            for depth in 0..PATH_EDGE_COUNT {
                let sample = draw_sample(path, 2 + depth);
                let edge = if depth == 0 {
                    self.root_edges.get_rank(sample)
                } else {
                    self.inner_edges.get_rank(sample)
                };
                node = hash_counter(node, edge);
                terms.push((node, weight * (1.0 + 0.4 * draw_jitter(row, 30 + 4 * path_index + depth))));
                weight *= 0.7;
            }
        }
        let norm = terms.iter().map(|(_, weight)| weight * weight).sum::<f64>().sqrt();
        terms.iter_mut().for_each(|(_, weight)| *weight /= norm);
        for direction in 0..12 {
            let source = choose_source(60 + direction);
            let coefficient =
                draw_uniform(source, 80 + direction) + draw_uniform(source, 100 + direction) - 1.0;
            let (owner, scale) = if direction < 6 { (domain, 0.5) } else { (topic, 0.7) };
            terms.push((hash_counter(owner, 10 + direction), scale * coefficient));
        }
        terms.push((domain, 0.43 * (1.0 + 0.7 * draw_jitter(row, 3))));
        terms.push((topic, 0.26 * (1.0 + 0.7 * draw_jitter(row, 4))));
        terms.extend([(root, 0.35), (document, 0.2), (row, 0.05)]);
        terms
    }

    /// Adds the terms to `vector`, which must be zero, and normalizes it. The order of operations is
    /// fixed, so every instruction set gives the same bits.
    fn sum_terms(&self, terms: &[(u64, f64)], vector: &mut [f32]) {
        let dimension = vector.len();
        let terms: [(&[i8], f32); TERM_COUNT] = std::array::from_fn(|index| {
            let (key, weight) = terms[index];
            (&self.table[key as usize % TABLE_ROW_COUNT * dimension..][..dimension], weight as f32)
        });
        pulp::Arch::new().dispatch(NormalizedSum {
            terms: &terms,
            vector,
            uses_parallel_norm: self.options.marks_rows,
        });
    }
}

/// A struct because a closure of this size is not inlined into the dispatched function, and so gets no AVX2.
struct NormalizedSum<'a> {
    terms: &'a [(&'a [i8], f32)],
    vector: &'a mut [f32],
    uses_parallel_norm: bool,
}

impl pulp::WithSimd for NormalizedSum<'_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: pulp::Simd>(self, _: S) {
        let Self { terms, vector, uses_parallel_norm } = self;
        let dimension = vector.len();
        // Independent loads overlap their cache misses, which the tile loop would take a few at a time.
        let cache_lines = terms.iter().flat_map(|(table_row, _)| table_row.iter().step_by(CACHE_LINE_BYTES));
        std::hint::black_box(cache_lines.fold(0, |checksum, &value| checksum ^ value));
        let (tiles, remainder) = vector.as_chunks_mut::<TILE_LENGTH>();
        for (tile_index, tile) in tiles.iter_mut().enumerate() {
            let mut sums = [0.0; TILE_LENGTH];
            add_terms(terms, tile_index * TILE_LENGTH, &mut sums);
            *tile = sums;
        }
        add_terms(terms, dimension - remainder.len(), remainder);
        // The parallel sum is faster but rounds differently, and unmarked rows must keep their bits.
        let square = if uses_parallel_norm {
            sum_squares_in_lanes(vector)
        } else {
            vector.iter().map(|&value| f64::from(value).powi(2)).sum()
        };
        let norm = square.sqrt() as f32;
        vector.iter_mut().for_each(|value| *value /= norm);
    }
}

/// Adds the weighted table rows of `terms`, from `first_coordinate` on, to `sums`.
#[inline(always)]
fn add_terms(terms: &[(&[i8], f32)], first_coordinate: usize, sums: &mut [f32]) {
    for &(table_row, weight) in terms {
        let values = &table_row[first_coordinate..][..sums.len()];
        for (sum, &value) in sums.iter_mut().zip(values) {
            *sum += weight * f32::from(value);
        }
    }
}

#[inline(always)]
fn sum_squares_in_lanes(vector: &[f32]) -> f64 {
    let (chunks, remainder) = vector.as_chunks::<16>();
    let mut sums = [0.0; 16];
    for chunk in chunks {
        for (sum, &value) in sums.iter_mut().zip(chunk) {
            *sum += f64::from(value).powi(2);
        }
    }
    sums.into_iter().chain(remainder.iter().map(|&value| f64::from(value).powi(2))).sum()
}

/// Returns the first SplitMix64 output from state `key + counter`.
pub(crate) fn hash_counter(key: u64, counter: u64) -> u64 {
    let mut state = key.wrapping_add(counter).wrapping_add(0x9E37_79B9_7F4A_7C15);
    state = (state ^ (state >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    state = (state ^ (state >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    state ^ (state >> 31)
}

/// Uniform in `0..1 << UNIFORM_BITS`.
fn draw_sample(key: u64, counter: u64) -> u32 {
    (hash_counter(key, counter) >> (64 - UNIFORM_BITS)) as u32
}

/// Uniform in [0, 1).
pub(crate) fn draw_uniform(key: u64, counter: u64) -> f64 {
    f64::from(draw_sample(key, counter)) / f64::from(1 << UNIFORM_BITS)
}

/// Uniform in [-1, 1).
fn draw_jitter(key: u64, counter: u64) -> f64 {
    2.0 * draw_uniform(key, counter) - 1.0
}

/// A rank in `0..high - low`, with probability about proportional to `1 / (low + rank)`.
pub(crate) fn draw_zipf(key: u64, counter: u64, low: u32, high: u32) -> u64 {
    compute_zipf_rank(draw_sample(key, counter), low, high)
}

fn compute_zipf_rank(sample: u32, low: u32, high: u32) -> u64 {
    let (low, high) = (f64::from(low), f64::from(high));
    ((low * (high / low).powf(f64::from(sample) / f64::from(1 << UNIFORM_BITS))).floor() - low) as u64
}

/// Multiplies random signs by a permuted DCT-IV basis with a decaying spectrum. All sums are
/// integers below 2^24, so the f32 product is exact in any order.
fn build_table(root_key: u64, dimension: usize) -> Vec<i8> {
    let mut permutation: Vec<u64> = (0..TABLE_DIMENSION as u64).collect();
    permutation.sort_by_key(|&index| hash_counter(hash_counter(root_key, 1), index));
    let basis = Mat::<f32>::from_fn(dimension, TABLE_DIMENSION, |coordinate, frequency| {
        let frequency = frequency as f64;
        let variance = (frequency + 8.0).powf(-0.475) * ((-(frequency / 330.0).powi(2)).exp() + 0.04);
        let angle =
            PI / TABLE_DIMENSION as f64 * ((frequency + 0.5) * (permutation[coordinate] as f64 + 0.5));
        (1900.0 * variance.sqrt() * angle.cos()).round_ties_even() as f32
    });
    let sign_key = hash_counter(root_key, 2);
    let mut table = vec![0; TABLE_ROW_COUNT * dimension];
    table.par_chunks_mut(TABLE_CHUNK_ROW_COUNT * dimension).enumerate().for_each(|(chunk_index, chunk)| {
        let signs = Mat::<f32>::from_fn(TABLE_DIMENSION, TABLE_CHUNK_ROW_COUNT, |frequency, row| {
            let bit_index = (chunk_index * TABLE_CHUNK_ROW_COUNT + row) * TABLE_DIMENSION + frequency;
            2.0 * ((hash_counter(sign_key, bit_index as u64 / 64) >> (bit_index % 64)) & 1) as f32 - 1.0
        });
        let mut sums = Mat::<f32>::zeros(dimension, TABLE_CHUNK_ROW_COUNT);
        matmul(&mut sums, Accum::Replace, &basis, &signs, 1.0, Par::Seq);
        for (row, values) in chunk.chunks_mut(dimension).enumerate() {
            for (value, &sum) in values.iter_mut().zip(sums.col_as_slice(row)) {
                *value = ((sum as i32 + 128) >> 8).clamp(-127, 127) as i8;
            }
        }
    });
    table
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_generator(options: GeneratorOptions) -> Generator {
        Generator::with_options(GeneratorOptions { dimension: 16, ..options })
    }

    #[test]
    fn matches_the_reference_vectors() {
        let generator = Generator::new(0);
        let cases = [
            (generator.generate_row(0), [-0.024540, 0.014638, -0.003428]),
            (generator.generate_rows(999_998..1_000_000).split_off(768), [-0.007328, -0.001823, 0.027762]),
            (generator.generate_queries(7..8), [-0.001797, -0.044259, 0.007017]),
        ];
        for (vector, expected) in cases {
            for (value, expected) in vector.iter().zip(expected) {
                assert!((value - expected).abs() < 1e-6, "{value} differs from {expected}");
            }
        }
        assert_eq!(generator.get_row_topic(0), 0);
    }

    #[test]
    fn zipf_tables_equal_the_formula_for_every_sample() {
        let (root_edges, inner_edges) = (ZipfTable::<15>::new(), ZipfTable::<4>::new());
        for sample in 0..1 << UNIFORM_BITS {
            assert_eq!(root_edges.get_rank(sample), compute_zipf_rank(sample, 1, 16));
            assert_eq!(inner_edges.get_rank(sample), compute_zipf_rank(sample, 1, 5));
        }
    }

    #[test]
    fn marks_change_only_low_mantissa_bits() {
        let [marked, unmarked] = [true, false].map(|marks_rows| {
            create_generator(GeneratorOptions { marks_rows, ..Default::default() }).generate_rows(0..500)
        });
        assert_ne!(marked, unmarked);
        for (marked, unmarked) in marked.iter().zip(unmarked) {
            assert!(
                (marked - unmarked).abs() <= unmarked.abs() / 32768.0,
                "{marked} differs from {unmarked}"
            );
        }
    }

    #[test]
    fn duplicates_are_exact_copies() {
        let generator = create_generator(GeneratorOptions { duplicate_fraction: 0.5, ..Default::default() });
        let source = generator.generate_row(0);
        let copy_count =
            generator.generate_rows(1000..21_000).chunks(16).filter(|row| *row == source).count();
        assert!((800..1200).contains(&copy_count), "copy_count is {copy_count}");
    }

    fn compute_cosine(left: &[f32], right: &[f32]) -> f32 {
        left.iter().zip(right).map(|(left, right)| left * right).sum()
    }

    #[test]
    fn near_duplicates_are_close_to_their_source_and_distinct() {
        let options = GeneratorOptions { dimension: 96, near_duplicate_fraction: 0.5, ..Default::default() };
        let generator = Generator::with_options(options);
        let (source, rows) = (generator.generate_row(0), generator.generate_rows(1000..21_000));
        let near_count = rows.chunks(96).filter(|row| compute_cosine(row, &source) > 0.95).count();
        assert!((800..1200).contains(&near_count), "near_count is {near_count}");
        assert!(rows.chunks(96).all(|row| row != source && (compute_cosine(row, row) - 1.0).abs() < 1e-5));
    }

    #[test]
    fn short_queries_are_farther_from_their_nearest_rows() {
        let [long, short] = [0.0, 1.0].map(|short_query_fraction| {
            let generator = Generator::with_options(GeneratorOptions {
                dimension: 96,
                short_query_fraction,
                ..Default::default()
            });
            let rows = generator.generate_rows(0..5000);
            let find_max_cosine =
                |query| rows.chunks(96).map(|row| compute_cosine(row, query)).fold(0.0, f32::max);
            generator.generate_queries(0..100).chunks(96).map(find_max_cosine).sum::<f32>() / 100.0
        });
        assert!(short < long - 0.05, "the mean cosine is {short} for short queries and {long} for others");
    }

    #[test]
    fn drift_changes_the_most_frequent_domain() {
        let generator =
            create_generator(GeneratorOptions { drift_row_count: Some(100_000), ..Default::default() });
        let find_most_frequent_domain = |first_row: u64| {
            let domains: Vec<u16> =
                (first_row..first_row + 5000).map(|row| generator.get_row_topic(row) / 16).collect();
            (0..10).max_by_key(|&domain| domains.iter().filter(|&&other| other == domain).count())
        };
        assert_eq!(find_most_frequent_domain(0), Some(0));
        assert_eq!(find_most_frequent_domain(300_000), Some(3));
    }

    #[test]
    fn late_topic_starts_at_its_first_row() {
        let generator =
            create_generator(GeneratorOptions { late_topic_first_row: Some(5000), ..Default::default() });
        assert!((0..5000).all(|row| generator.get_row_topic(row) < LATE_TOPIC));
        assert!((5000..5100).any(|row| generator.get_row_topic(row) == LATE_TOPIC));
        assert!((0..100).any(|query| generator.get_query_topic(query, 5000) == LATE_TOPIC));
    }
}
