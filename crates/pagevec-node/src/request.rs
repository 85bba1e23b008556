//! Results of recall measurements, imports and exports.

use pagevec_index::{Hit, Schema};

/// One sampled query of a recall measurement.
#[derive(Clone, Debug)]
pub struct RecallSample {
    /// The query vector: a stored row, which is excluded from both answers.
    pub vector: Vec<f32>,
    /// The answer of the default search.
    pub approximate_hits: Vec<Hit>,
    /// The answer of the exhaustive search.
    pub exact_hits: Vec<Hit>,
    /// Share of `exact_hits` that `approximate_hits` matches.
    pub recall: f64,
}

/// The progress of an import.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ImportStatus {
    /// Parts are accepted.
    Uploading {
        /// Indexes of the stored parts, ascending.
        part_indexes: Vec<u32>,
    },
    /// The import is committed and the indexers are building it.
    Building,
    /// Every row is indexed and published.
    Done {
        /// The version that published the rows.
        version: u64,
    },
}

/// A pinned version that can be read part by part.
#[derive(Clone, Debug)]
pub struct ExportDescription {
    /// The job that pins the version.
    pub job_id: u64,
    /// The exported version.
    pub version: u64,
    /// Number of parts. A part can be empty.
    pub part_count: u32,
    /// The schema at that version.
    pub schema: Schema,
}
