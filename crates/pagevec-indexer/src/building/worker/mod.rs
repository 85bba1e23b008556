//! The steps that any indexer runs for a maintenance leader.
//!
//! A step reads immutable objects and writes at most one new artifact, so a failed step is run again under a new id.

mod build;
mod context;
mod deduplicate;
mod distinct_vectors;
mod mirror;
mod partition;
mod scan;
mod split_keys;
mod train;

use std::sync::Arc;

use pagevec_catalog::get_epoch;
use pagevec_cluster::{Cluster, Rpc};
use pagevec_error::Result;
use pagevec_index::estimate_text_build_factor;

pub use self::build::BuildRun;
pub use self::context::{StepHeader, Worker};
pub use self::deduplicate::{
    DescribeParts, FindDuplicates, ID_BYTES, IdBlock, IdLocation, PartDescription, PartPositions,
    PartitionIds,
};
pub use self::mirror::CopyToMirror;
pub use self::partition::{LeafSources, PartitionRows, RegionTree};
pub use self::scan::ScanRows;
pub use self::split_keys::ChooseKeySplit;
pub use self::train::{
    MIN_SAMPLE_ROW_COUNT, RefitSplitter, SampleRequest, TrainBasis, TrainPartitioner, choose_sampled_sources,
};
use crate::building::artifact_ids::get_job_number;
use crate::building::source::Size;
use crate::collection::revocation::RevocableTasks;

/// A request that `StepRunner` schedules.
pub trait Step: Rpc {
    /// Whether no later step of the job depends on the reply.
    const IS_FINAL: bool = false;

    /// Returns the size to which the duration is proportional, or 0 if it is bounded by a constant.
    fn get_input_bytes(&self) -> u64 {
        0
    }
}

impl Step for ChooseKeySplit {}
impl Step for DescribeParts {}
impl Step for FindDuplicates {}
impl Step for PartitionIds {}
impl Step for RefitSplitter {}
impl Step for TrainBasis {}
impl Step for TrainPartitioner {}

impl Step for BuildRun {
    const IS_FINAL: bool = true;

    fn get_input_bytes(&self) -> u64 {
        let text_factor = estimate_text_build_factor(&self.options.text_indexes);
        Size::from_sources(&self.sources).estimate_build_bytes(self.dimension, text_factor)
    }
}

impl Step for PartitionRows {
    fn get_input_bytes(&self) -> u64 {
        Size::from_sources(&self.sources).byte_count
    }
}

impl Step for ScanRows {
    fn get_input_bytes(&self) -> u64 {
        Size::from_sources(&self.sources).byte_count
    }
}

pub fn register_worker(cluster: &Cluster, tasks: &Arc<RevocableTasks>, worker: Worker) {
    let worker = &Arc::new(worker);
    register_uploading_step(cluster, tasks, worker, build::build_run, |request| &request.header);
    register_uploading_step(cluster, tasks, worker, partition::partition_rows, |request| &request.header);
    register_uploading_step(cluster, tasks, worker, train::train_partitioner, |request| &request.header);
    register_uploading_step(cluster, tasks, worker, train::refit_splitter, |request| &request.header);
    register_uploading_step(cluster, tasks, worker, deduplicate::partition_ids, |request| &request.header);
    cluster.register_method(worker, mirror::copy_to_mirror);
    cluster.register_method(worker, scan::scan_rows);
    cluster.register_method(worker, split_keys::choose_key_split);
    cluster.register_method(worker, train::train_basis);
    cluster.register_method(worker, deduplicate::describe_parts);
    cluster.register_method(worker, deduplicate::find_duplicates);
}

/// Registers a step that stores an artifact, and so must end with the job whose epoch that has.
fn register_uploading_step<R: Rpc, F: Future<Output = Result<R::Reply>> + Send + 'static>(
    cluster: &Cluster,
    tasks: &Arc<RevocableTasks>,
    worker: &Arc<Worker>,
    run_step: impl Fn(Arc<Worker>, R) -> F + Send + Sync + 'static,
    get_header: fn(&R) -> &StepHeader,
) {
    let worker = worker.clone();
    cluster.register_method(tasks, move |tasks, request| {
        let StepHeader { namespace, output_id, .. } = get_header(&request).clone();
        let step = run_step(worker.clone(), request);
        let job_id = get_epoch(output_id);
        async move { tasks.run_task(namespace, job_id, get_job_number(job_id, output_id), step).await }
    });
}
