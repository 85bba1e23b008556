//! The rows and queries of a study: generated, or read from `.npy` files.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::Result;
use pagevec_dataset::npy::NpyFile;
use pagevec_dataset::{Generator, GeneratorOptions};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// Far from the queries that the benchmarks send.
pub const FIRST_QUERY_INDEX: u64 = 1 << 50;
/// The number of held-out queries whose mean is one query of the class `blended_queries`.
const BLENDED_QUERY_COUNT: u64 = 3;
const SOURCE_FILE_NAME: &str = "source";

/// A query and its ground truth.
#[derive(Clone, Serialize, Deserialize)]
pub struct Query {
    /// `queries` for held-out rows. Other classes are unlike the rows.
    pub class: String,
    /// The index within the class.
    pub index: u64,
    /// The generator's topic, or 0.
    pub topic: u16,
    /// See [`crate::attributes`]. `build` sets it.
    pub subject: u32,
    pub vector: Vec<f32>,
    pub neighbor_ids: Vec<u64>,
}

/// Selects the rows of a study.
#[derive(clap::Args, Serialize, Deserialize)]
pub struct DatasetSource {
    #[arg(long)]
    pub row_count: u64,
    /// A directory of real embeddings from `tools/embed_corpus.py`. Without it, rows are generated.
    #[arg(long)]
    dataset: Option<PathBuf>,
    /// The names of the files with queries in that directory.
    #[arg(long, value_delimiter = ',', default_value = "queries,short_queries,questions")]
    query_classes: Vec<String>,
    /// The seed of generated rows.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

impl DatasetSource {
    pub fn read(study_directory: &Path) -> Result<Self> {
        Ok(serde_json::from_slice(&fs::read(study_directory.join(SOURCE_FILE_NAME))?)?)
    }

    pub fn write(&self, study_directory: &Path) -> Result<()> {
        Ok(fs::write(study_directory.join(SOURCE_FILE_NAME), serde_json::to_vec(self)?)?)
    }

    pub fn open_dataset(&self) -> Result<Dataset> {
        let Some(directory) = &self.dataset else { return Ok(Dataset::generate(self.seed)) };
        let open_file = |name: &str| NpyFile::open(directory.join(format!("{name}.npy")));
        let read_class = |class: &String| {
            let file = open_file(class)?;
            Ok((class.clone(), file.read_rows(0..file.get_row_count())?))
        };
        let base = open_file("base")?;
        Ok(Dataset::Files {
            dimension: base.get_dimension(),
            rows: base.read_rows(0..self.row_count)?,
            query_classes: self.query_classes.iter().map(read_class).collect::<Result<_>>()?,
        })
    }
}

pub enum Dataset {
    /// The second generator has the same rows, and short queries.
    Generated(Box<[Generator; 2]>),
    Files {
        dimension: usize,
        rows: Vec<f32>,
        query_classes: Vec<(String, Vec<f32>)>,
    },
}

impl Dataset {
    pub fn generate(seed: u64) -> Self {
        let options = [0.0, 1.0].map(|short_query_fraction| GeneratorOptions {
            seed,
            short_query_fraction,
            ..Default::default()
        });
        Self::Generated(options.map(Generator::with_options).into())
    }

    pub fn get_dimension(&self) -> usize {
        match self {
            Self::Generated(generators) => generators[0].get_dimension(),
            Self::Files { dimension, .. } => *dimension,
        }
    }

    /// Returns the row-major vectors of `ids`.
    pub fn gather_rows(&self, ids: &[u64]) -> Vec<f32> {
        let dimension = self.get_dimension();
        let mut vectors = vec![0.0; ids.len() * dimension];
        vectors.par_chunks_mut(dimension).zip(ids).with_min_len(1024).for_each(|(vector, &id)| match self {
            Self::Generated(generators) => vector.copy_from_slice(&generators[0].generate_row(id)),
            Self::Files { rows, .. } => vector.copy_from_slice(&rows[id as usize * dimension..][..dimension]),
        });
        vectors
    }

    pub fn read_range(&self, ids: Range<u64>) -> Vec<f32> {
        self.gather_rows(&ids.collect::<Vec<_>>())
    }

    /// Returns query `index` of each class that has one, without neighbors.
    pub fn list_queries(&self, index: u64) -> Vec<Query> {
        let create_query = |class: &str, topic, vector| Query {
            class: class.into(),
            index,
            topic,
            subject: 0,
            vector,
            neighbor_ids: Vec::new(),
        };
        match self {
            Self::Generated(generators) => {
                let [generator, short_generator] = &**generators;
                let first = FIRST_QUERY_INDEX + index * (1 + BLENDED_QUERY_COUNT);
                let mut blend = vec![0.0; generator.get_dimension()];
                for vector in
                    (1..=BLENDED_QUERY_COUNT).map(|offset| generator.generate_query(first + offset, 0))
                {
                    blend.iter_mut().zip(vector).for_each(|(sum, value)| *sum += value);
                }
                let (topic, vector) =
                    (generator.get_query_topic(first, 0), generator.generate_query(first, 0));
                vec![
                    create_query("queries", topic, vector),
                    create_query("blended_queries", 0, blend),
                    create_query("short_queries", topic, short_generator.generate_query(first, 0)),
                ]
            }
            Self::Files { dimension, query_classes, .. } => (query_classes.iter())
                .filter_map(|(class, vectors)| Some((class, vectors.chunks(*dimension).nth(index as usize)?)))
                .map(|(class, vector)| create_query(class, 0, vector.to_vec()))
                .collect(),
        }
    }
}
