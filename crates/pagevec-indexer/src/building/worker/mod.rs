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

use pagevec_cluster::Cluster;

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

pub fn register_worker(cluster: &Cluster, worker: Worker) {
    let worker = &Arc::new(worker);
    cluster.register_method(worker, build::build_run);
    cluster.register_method(worker, partition::partition_rows);
    cluster.register_method(worker, mirror::copy_to_mirror);
    cluster.register_method(worker, scan::scan_rows);
    cluster.register_method(worker, split_keys::choose_key_split);
    cluster.register_method(worker, train::train_basis);
    cluster.register_method(worker, train::train_partitioner);
    cluster.register_method(worker, train::refit_splitter);
    cluster.register_method(worker, deduplicate::describe_parts);
    cluster.register_method(worker, deduplicate::partition_ids);
    cluster.register_method(worker, deduplicate::find_duplicates);
}
