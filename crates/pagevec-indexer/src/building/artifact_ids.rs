//! Allocates the ids of new artifacts.

use std::sync::atomic::{AtomicU32, Ordering};

use pagevec_catalog::{ArtifactId, get_epoch, get_nonce, make_artifact_id};
use pagevec_storage::Environment;

/// Set in the nonce of an import's outputs. Its parts, write sets and checkpoints have smaller nonces.
const IMPORT_OUTPUT_FLAG: u32 = 1 << 31;

/// Ids whose nonce is a fixed prefix and a counter. The counter starts at a random value, so that namespaces with
/// the same history do not share ids, which checksums cover.
pub struct IdAllocator {
    epoch: u64,
    prefix: u32,
    counter: AtomicU32,
}

impl IdAllocator {
    /// Returns ids that the garbage collector retains while the job `job_number` of the term `term_id` runs.
    pub fn for_job(term_id: u64, job_number: u32, environment: &Environment) -> Self {
        Self { epoch: term_id, prefix: job_number, counter: AtomicU32::new(environment.draw_u64() as u32) }
    }

    /// Returns ids that the garbage collector retains while the head lists `import_id`, across terms.
    pub fn for_import(import_id: u64, environment: &Environment) -> Self {
        Self::for_job(import_id, IMPORT_OUTPUT_FLAG | environment.draw_u64() as u32, environment)
    }

    pub fn allocate_id(&self) -> ArtifactId {
        let counter = self.counter.fetch_add(1, Ordering::Relaxed);
        make_artifact_id(self.epoch, (u64::from(self.prefix) << 32) | u64::from(counter))
    }
}

/// Returns the number of the job that allocated `id`, if a job of the term `term_id` did.
pub fn get_job_number(term_id: u64, id: ArtifactId) -> Option<u32> {
    (get_epoch(id) == term_id).then_some((get_nonce(id) >> 32) as u32)
}

/// Returns whether `id` is an output of the build of `import_id`, which another build would replace.
pub fn is_import_output(import_id: u64, id: ArtifactId) -> bool {
    get_job_number(import_id, id).is_some_and(|number| number & IMPORT_OUTPUT_FLAG != 0)
}
