//! When the maintenance leader collects garbage.

use std::time::Duration;

use pagevec_catalog::{ArtifactId, Collection, Collector, Retained};
use pagevec_storage::StoreError;
use tokio::time::Instant;

use crate::Node;
use crate::namespace::Namespace;
use crate::state::{Head, Manifest};

const MIN_INTERVAL: Duration = Duration::from_millis(500);
/// A pass lists every object, so passes over a large namespace are further apart.
const INTERVAL_PER_OBJECT: Duration = Duration::from_millis(1);

/// An ended pass.
pub struct CollectionPass {
    collector: Collector,
    generation: u64,
    /// The version that the pass judged by.
    version: u64,
    result: Result<Collection, StoreError>,
}

/// Runs one pass at a time, for as long as there may be garbage.
pub struct CollectionSchedule {
    grace: Duration,
    /// `None` while a pass runs.
    collector: Option<Collector>,
    next_start: Instant,
    /// Counts the ends of tasks, which make garbage without changing the version.
    generation: u64,
    /// The last pass, if it left no garbage and no task has ended since it began.
    clean_pass: Option<(u64, Collection)>,
}

impl CollectionSchedule {
    pub fn new(grace: Duration) -> Self {
        let next_start = Instant::now() + MIN_INTERVAL.max(grace / 2);
        Self { grace, collector: Some(Collector::default()), next_start, generation: 0, clean_pass: None }
    }

    pub fn invalidate(&mut self) {
        self.generation += 1;
        self.clean_pass = None;
    }

    pub fn is_clean_at(&self, version: u64) -> bool {
        self.clean_pass.is_some_and(|(clean_version, _)| clean_version == version)
    }

    pub fn has_undecided_log(&self) -> bool {
        self.clean_pass.is_some_and(|(_, collection)| collection.has_undecided_log)
    }

    /// Returns when the next pass starts, unless one is running or none is needed at `version`.
    pub fn get_start_time(&self, version: u64) -> Option<Instant> {
        (self.collector.is_some() && !self.is_clean_at(version)).then_some(self.next_start)
    }

    /// Returns a pass to run, if one is due. `is_in_progress` tells the artifacts that the job `job_id` may
    /// still publish. Those that it has published must be in `head` and its `manifest`, or else they would be
    /// protected by neither.
    pub fn start_pass<P: Fn(ArtifactId) -> bool>(
        &mut self,
        node: &Node,
        namespace: &Namespace,
        head: &Head,
        manifest: &Manifest,
        job_id: u64,
        is_in_progress: P,
    ) -> Option<impl Future<Output = CollectionPass> + use<P>> {
        self.get_start_time(head.version).filter(|&start_time| start_time <= Instant::now())?;
        let mut collector = self.collector.take()?;
        let (store, name, version) = (node.store.clone(), namespace.name.clone(), head.version);
        let (retained, grace, generation) =
            (Retained::new(head, manifest, Some(job_id)), self.grace, self.generation);
        Some(async move {
            let result = collector.collect(&store, &name, &retained, is_in_progress, grace).await;
            CollectionPass { collector, generation, version, result }
        })
    }

    pub fn end_pass(&mut self, pass: CollectionPass) {
        self.collector = Some(pass.collector);
        let mut interval = MIN_INTERVAL.max(self.grace / 2);
        match pass.result {
            Ok(collection) => {
                metrics::counter!("pagevec_collected_objects_total")
                    .increment(collection.deleted_count as u64);
                interval = interval.max(INTERVAL_PER_OBJECT * collection.kept_count as u32);
                let is_clean = !collection.has_waiting_garbage && pass.generation == self.generation;
                self.clean_pass = is_clean.then_some((pass.version, collection));
            }
            Err(error) => tracing::warn!(%error, "garbage collection failed and is tried again"),
        }
        self.next_start = Instant::now() + interval;
    }
}
