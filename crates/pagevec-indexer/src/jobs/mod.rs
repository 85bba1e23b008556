//! The kinds of jobs. Each is a task that prepares a change of the index and then passes it to the publisher.

mod compaction;
pub mod context;
mod flush;
mod flush_input;
mod flush_pipeline;
mod import;
mod import_conflicts;
mod import_publication;
mod maintenance_job;
mod pending_conflicts;
mod placement;
mod splitters;
mod validation;

pub use self::context::{JobFactory, JobServices};
pub use self::maintenance_job::{EndedJob, JobLauncher, MaintenanceJob};

/// Returns all kinds, in the order in which they take the free job slots.
pub fn create_job_kinds() -> Vec<Box<dyn MaintenanceJob>> {
    vec![
        Box::new(flush_pipeline::FlushJob::default()),
        Box::new(placement::PlacementJob),
        Box::new(import::ImportBuildJob::default()),
        Box::new(compaction::CompactionJob::default()),
        Box::new(splitters::SplitterRefitJob),
        Box::new(validation::ValidationJob::default()),
    ]
}
