//! Generated embeddings, `.npy` files and exact search for tests and benchmarks.
//!
//! This crate shares no code with the index, so that its results are an independent reference.
//!
//! ```
//! use pagevec_dataset::{ExactSearch, Generator, Metric};
//!
//! let generator = Generator::new(0);
//! let rows = generator.generate_rows(0..1000);
//! let queries = generator.generate_queries(0..5);
//! let search = ExactSearch::new(&queries, generator.get_dimension(), Metric::Cosine, 10);
//! search.add_rows(0, &rows);
//! assert_eq!(search.into_neighbors()[4].len(), 10);
//! ```

mod archive;
mod codec;
mod exact;
mod generator;
mod mark;
mod matter;
pub mod npy;

pub use archive::{ArchiveAttributes, format_archive_id, parse_archive_id};
pub use codec::{RowDictionary, RowEncoder, read_slice};
pub use exact::{ExactSearch, Metric, Neighbor, compute_recall};
pub use generator::{Generator, GeneratorOptions, LATE_TOPIC};
pub use mark::MARK_DIMENSION;
pub use matter::{MatterAttributes, parse_matter};
