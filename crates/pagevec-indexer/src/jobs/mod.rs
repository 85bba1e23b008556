//! The kinds of jobs. Each is a task that prepares a change of the index and then passes it to the publisher.

mod compaction;
mod context;
mod flush;
mod flush_input;
mod import;
mod import_conflicts;
mod import_publication;
mod pending_conflicts;
mod placement;
mod splitters;
mod validation;

pub use self::compaction::run_compactions;
pub use self::context::{Job, JobFactory, JobKind, JobServices};
pub use self::flush::run_flush;
pub use self::import::run_import;
pub use self::placement::run_placement;
pub use self::splitters::{list_stale_regions, run_splitter_refit};
pub use self::validation::{is_validation_due, run_validation};
