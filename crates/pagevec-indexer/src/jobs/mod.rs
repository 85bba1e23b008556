//! The three kinds of jobs. Each is a task that builds runs and then passes them to the publisher.

mod compaction;
mod context;
mod flush;
mod import;
mod import_conflicts;
mod import_publication;
mod width_change;

pub use self::compaction::run_compactions;
pub use self::context::{Job, JobFactory, JobKind, JobServices};
pub use self::flush::run_flush;
pub use self::import::run_import;
pub use self::width_change::run_width_change;
