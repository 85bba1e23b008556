//! The vectors and attributes of a workload, from the generator or from `.npy` files.
//!
//! A *source row* is an index into the dataset. The initial rows have ids equal to their source
//! rows. Every later upsert uses a source row of its own, which identifies the write in an answer.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use pagevec_dataset::npy::NpyFile;
use pagevec_dataset::{ExactSearch, Generator, GeneratorOptions, MARK_DIMENSION, MatterAttributes, Metric};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// The metric of every benchmark namespace.
pub const METRIC: Metric = Metric::Cosine;
/// The wire name of [`METRIC`].
pub const METRIC_NAME: &str = "cosine_distance";

const DEFAULT_GENERATED_ROW_COUNT: u64 = 1_000_000;
/// The first queries of `queries.npy` are reserved for tuning and are never measured.
const TUNING_QUERY_COUNT: u64 = 2000;
/// Generated queries are unlimited; this many are grouped by topic for skewed traffic.
const GENERATED_TOPIC_POOL_LENGTH: u64 = 1 << 23;
const FILE_TOPIC_COUNT: u64 = 64;
const SHARD_COUNT: u64 = 1000;

/// Selects the data.
#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
#[command(next_help_heading = "Dataset")]
pub struct DatasetOptions {
    /// Directory with base.npy and queries.npy [default: generated data]
    #[arg(long)]
    pub dataset: Option<PathBuf>,
    /// An .npy file to use instead of the dataset's queries, such as questions.npy
    #[arg(long, requires = "dataset")]
    pub queries: Option<PathBuf>,
    /// Initial row count [default: all of base.npy, or 1000000 generated rows]
    #[arg(long)]
    pub rows: Option<u64>,
    /// Seed of generated data
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Dimension of generated data
    #[arg(long, default_value_t = 768, value_parser = clap::value_parser!(u16).range(1..=768))]
    pub dimension: u16,
    /// Fraction of generated rows that are exact copies of one of the first 1,000
    #[arg(long, default_value_t = 0.0)]
    pub duplicate_fraction: f64,
    /// Fraction of generated rows that are slightly changed copies of one of the first 1,000
    #[arg(long, default_value_t = 0.0)]
    pub near_duplicate_fraction: f64,
    /// Fraction of generated queries that are short: they have few concepts, and are far from every row
    #[arg(long, default_value_t = 0.0)]
    pub short_query_fraction: f64,
    /// Rotates the topic mix of generated data by a tenth per this many rows
    #[arg(long)]
    pub drift_rows: Option<u64>,
    /// From this row on, a fifth of the generated rows and queries have a new topic
    #[arg(long)]
    pub late_topic_row: Option<u64>,
    /// Writes each generated row's index into low mantissa bits, for the codec of the store command
    #[arg(long, conflicts_with = "dataset")]
    pub mark_rows: bool,
    /// Gives each row a 42-byte string id, six attributes and 1,500 bytes of text
    #[arg(long)]
    pub archive_rows: bool,
    /// Gives each row one of 5,000 Zipf-distributed matters and a date, also in an import
    #[arg(long, conflicts_with = "archive_rows")]
    pub matters: bool,
    /// Declares the matter as the partition key when an import begins
    #[arg(long, requires = "matters")]
    #[serde(default)]
    pub partition_key: bool,
}

impl DatasetOptions {
    /// Builds the generator that these options describe.
    pub fn create_generator(&self) -> Result<Generator> {
        let dimension = usize::from(self.dimension);
        ensure!(
            !self.mark_rows || dimension >= MARK_DIMENSION,
            "--mark-rows needs a --dimension of at least {MARK_DIMENSION}, got {dimension}"
        );
        Ok(Generator::with_options(GeneratorOptions {
            seed: self.seed,
            dimension,
            duplicate_fraction: self.duplicate_fraction,
            near_duplicate_fraction: self.near_duplicate_fraction,
            short_query_fraction: self.short_query_fraction,
            drift_row_count: self.drift_rows,
            late_topic_first_row: self.late_topic_row,
            marks_rows: self.mark_rows,
            ..GeneratorOptions::default()
        }))
    }
}

/// Identifies a query vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum QueryVector {
    /// A held-out query. Generated ones have the topic distribution of source row `row_index`.
    HeldOut { index: u64, row_index: u64 },
    /// The vector of a source row.
    SourceRow(u64),
}

/// The attributes of a row that is sent through the write API.
#[derive(Serialize)]
pub struct RowAttributes {
    /// The row's index in the dataset.
    pub source_row: u64,
    /// Correlated with the vector. Zero for datasets from files.
    pub topic: u16,
    /// Uniform in 0..1000 and independent of the vector.
    pub shard: u64,
    /// Set with [`DatasetOptions::matters`]. Imported rows have these too, so they are serialized separately.
    #[serde(skip)]
    pub matter_attributes: Option<MatterAttributes>,
}

enum Source {
    Generated(Generator),
    /// Source rows past `base` cycle through the `spare_rows` of `held_out`, which are not queries.
    Files {
        base: NpyFile,
        held_out: NpyFile,
        spare_rows: Range<u64>,
        queries: NpyFile,
        query_rows: Range<u64>,
    },
}

/// Random access to source rows and queries.
pub struct Dataset {
    options: DatasetOptions,
    source: Source,
    initial_row_count: u64,
}

impl Dataset {
    /// Opens the files, or builds the generator.
    pub fn open(options: &DatasetOptions) -> Result<Self> {
        let Some(directory) = &options.dataset else {
            let generator = options.create_generator()?;
            let initial_row_count = options.rows.unwrap_or(DEFAULT_GENERATED_ROW_COUNT);
            return Ok(Self {
                options: options.clone(),
                source: Source::Generated(generator),
                initial_row_count,
            });
        };
        let base = NpyFile::open(directory.join("base.npy"))?;
        let held_out = NpyFile::open(directory.join("queries.npy"))?;
        let queries = NpyFile::open(options.queries.clone().unwrap_or(directory.join("queries.npy")))?;
        let spare_rows = held_out.get_row_count() * 3 / 4..held_out.get_row_count();
        let query_rows = match options.queries {
            Some(_) => 0..queries.get_row_count(),
            None => TUNING_QUERY_COUNT.min(spare_rows.start / 2)..spare_rows.start,
        };
        ensure!(
            !query_rows.is_empty() && !spare_rows.is_empty(),
            "{} has too few queries",
            directory.display()
        );
        for file in [&held_out, &queries] {
            let (expected, found) = (base.get_dimension(), file.get_dimension());
            ensure!(found == expected, "the queries have dimension {found}, but base.npy has {expected}");
        }
        let initial_row_count = options.rows.unwrap_or(base.get_row_count());
        ensure!(
            initial_row_count <= base.get_row_count(),
            "--rows exceeds the {} rows of base.npy",
            base.get_row_count()
        );
        let source = Source::Files { base, held_out, spare_rows, queries, query_rows };
        Ok(Self { options: options.clone(), source, initial_row_count })
    }

    /// The options that opened this dataset.
    pub fn get_options(&self) -> &DatasetOptions {
        &self.options
    }

    /// Number of rows that are loaded before a run.
    pub fn get_initial_row_count(&self) -> u64 {
        self.initial_row_count
    }

    /// Number of coordinates per vector.
    pub fn get_dimension(&self) -> usize {
        match &self.source {
            Source::Generated(generator) => generator.get_dimension(),
            Source::Files { base, .. } => base.get_dimension(),
        }
    }

    /// Number of distinct held-out queries.
    pub fn get_query_count(&self) -> u64 {
        match &self.source {
            Source::Generated(_) => 1 << 60,
            Source::Files { query_rows, .. } => query_rows.end - query_rows.start,
        }
    }

    /// Returns the vector of a source row.
    pub fn read_row(&self, source_row: u64) -> Result<Vec<f32>> {
        Ok(match &self.source {
            Source::Generated(generator) => generator.generate_row(source_row),
            Source::Files { base, .. } if source_row < base.get_row_count() => {
                base.read_rows(source_row..source_row + 1)?
            }
            Source::Files { held_out, spare_rows, .. } => {
                let index = spare_rows.start + source_row % (spare_rows.end - spare_rows.start);
                held_out.read_rows(index..index + 1)?
            }
        })
    }

    /// Returns the vectors of `source_rows`, row-major.
    pub fn read_rows(&self, source_rows: impl IntoIterator<Item = u64>) -> Result<Vec<f32>> {
        let source_rows = source_rows.into_iter();
        let mut vectors = Vec::with_capacity(source_rows.size_hint().0 * self.get_dimension());
        for source_row in source_rows {
            vectors.extend_from_slice(&self.read_row(source_row)?);
        }
        Ok(vectors)
    }

    /// Returns the attributes of a source row.
    pub fn get_attributes(&self, source_row: u64) -> RowAttributes {
        let topic = match &self.source {
            Source::Generated(generator) => generator.get_row_topic(source_row),
            Source::Files { .. } => 0,
        };
        let matter_attributes = self.options.matters.then(|| MatterAttributes::generate(source_row, topic));
        RowAttributes { source_row, topic, shard: source_row % SHARD_COUNT, matter_attributes }
    }

    /// Returns a query vector.
    pub fn read_query(&self, vector: QueryVector) -> Result<Vec<f32>> {
        match (vector, &self.source) {
            (QueryVector::SourceRow(source_row), _) => self.read_row(source_row),
            (QueryVector::HeldOut { index, row_index }, Source::Generated(generator)) => {
                Ok(generator.generate_query(index, row_index))
            }
            (QueryVector::HeldOut { index, .. }, Source::Files { queries, query_rows, .. }) => {
                let row = query_rows.start + index % self.get_query_count();
                Ok(queries.read_rows(row..row + 1)?)
            }
        }
    }

    /// Returns query vectors, row-major.
    pub fn read_queries(&self, vectors: impl IntoIterator<Item = QueryVector>) -> Result<Vec<f32>> {
        Ok(vectors.into_iter().map(|vector| self.read_query(vector)).collect::<Result<Vec<_>>>()?.concat())
    }

    /// Returns whether the generator made `source_row` as a duplicate or a near-duplicate.
    pub fn is_derived_row(&self, source_row: u64) -> bool {
        matches!(&self.source, Source::Generated(generator) if generator.is_derived_row(source_row))
    }

    /// Returns whether a query has the generator's late topic.
    pub fn has_late_topic(&self, vector: QueryVector) -> bool {
        matches!((vector, &self.source), (QueryVector::HeldOut { index, row_index }, Source::Generated(generator))
            if generator.get_query_topic(index, row_index) == pagevec_dataset::LATE_TOPIC)
    }

    /// Returns held-out query indices by topic, largest topic first.
    ///
    /// Files have no query labels, so a topic is the set of queries nearest to one of the first 64.
    pub fn group_queries_by_topic(&self) -> Result<Vec<Vec<u64>>> {
        let topics: Vec<u64> = match &self.source {
            Source::Generated(generator) => (0..GENERATED_TOPIC_POOL_LENGTH)
                .into_par_iter()
                .map(|index| generator.get_query_topic(index, 0).into())
                .collect(),
            Source::Files { queries, query_rows, .. } => {
                let vectors = queries.read_rows(query_rows.clone())?;
                let search = ExactSearch::new(&vectors, self.get_dimension(), METRIC, 1);
                search.add_rows(
                    0,
                    &vectors[..FILE_TOPIC_COUNT.min(self.get_query_count()) as usize * self.get_dimension()],
                );
                search.into_neighbors().iter().map(|neighbors| neighbors[0].id).collect()
            }
        };
        let mut groups = vec![Vec::new(); topics.iter().max().map_or(0, |&topic| topic as usize + 1)];
        for (index, topic) in (0..).zip(topics) {
            groups[topic as usize].push(index);
        }
        groups.retain(|group| !group.is_empty());
        groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
        Ok(groups)
    }
}
