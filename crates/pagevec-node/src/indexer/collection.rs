//! When the maintenance leader collects garbage.

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{ArtifactId, Collection, Collector, Retained, list_artifacts};
use pagevec_storage::Priority;
use tokio::time::Instant;

use crate::Node;
use crate::error::Result;
use crate::namespace::Namespace;
use crate::state::{Head, Manifest};

const MIN_INTERVAL: Duration = Duration::from_millis(500);
/// A pass lists every object, so passes over a large namespace are further apart.
const INTERVAL_PER_OBJECT: Duration = Duration::from_millis(1);

/// An ended pass.
pub struct CollectionPass {
    collector: Collector,
    generation: u64,
    /// The version that the pass judged by, and what it found.
    result: Result<(u64, Collection)>,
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
    /// still publish. It must predate the pass's read of the head, or else an artifact that is published in
    /// between would be protected by neither.
    pub fn start_pass<P: Fn(ArtifactId) -> bool>(
        &mut self,
        node: &Arc<Node>,
        namespace: &Arc<Namespace>,
        head: &Head,
        job_id: u64,
        is_in_progress: P,
    ) -> Option<impl Future<Output = CollectionPass> + use<P>> {
        self.get_start_time(head.version).filter(|&start_time| start_time <= Instant::now())?;
        let mut collector = self.collector.take()?;
        let (node, namespace, grace, generation) =
            (node.clone(), namespace.clone(), self.grace, self.generation);
        Some(async move {
            let result = async {
                let mut artifacts = list_artifacts(&node.store, &namespace.name, 0).await?;
                artifacts.retain(move |&id, _| !is_in_progress(id));
                let head = node.confirm_head(&namespace).await?;
                let manifest: Manifest = match head.get_manifest_id() {
                    Some(id) => {
                        node.open_artifacts(&namespace, Priority::Background).read_sealed(id, 0).await?
                    }
                    None => Manifest::default(),
                };
                let retained = Retained::new(&head, &manifest, Some(job_id));
                Ok((head.version, collector.collect(&node.store, artifacts, &retained, grace).await?))
            };
            let result = result.await;
            CollectionPass { collector, generation, result }
        })
    }

    pub fn end_pass(&mut self, pass: CollectionPass) {
        self.collector = Some(pass.collector);
        let mut interval = MIN_INTERVAL.max(self.grace / 2);
        match pass.result {
            Ok((version, collection)) => {
                metrics::counter!("pagevec_collected_objects_total")
                    .increment(collection.deleted_count as u64);
                interval = interval.max(INTERVAL_PER_OBJECT * collection.kept_count as u32);
                let is_clean = !collection.has_waiting_garbage && pass.generation == self.generation;
                self.clean_pass = is_clean.then_some((version, collection));
            }
            Err(error) => tracing::warn!(%error, "garbage collection failed and is tried again"),
        }
        self.next_start = Instant::now() + interval;
    }
}
