//! The step that chooses how a region of the partitioned layout is divided. See `journal/partition-key.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagevec_catalog::{KeySplit, RegionPath, is_isolated_region};
use pagevec_cluster::Rpc;
use pagevec_error::Result;
use pagevec_index::hash_partition_key;
use serde::{Deserialize, Serialize};

use super::context::{StepHeader, Worker};
use super::train::{MIN_SAMPLE_ROW_COUNT, SampleRequest, reserve_sample};

#[derive(Serialize, Deserialize)]
pub struct ChooseKeySplit {
    pub header: StepHeader,
    pub sample: SampleRequest,
    pub partition_key: String,
    pub path: RegionPath,
    /// The result if no key has most of the rows.
    pub buckets: KeySplit,
}

impl Rpc for ChooseKeySplit {
    const METHOD: &'static str = "indexer.choose_key_split";
    /// `None` if the region is that of one key, and is divided by its vectors.
    type Reply = Option<KeySplit>;
}

pub async fn choose_key_split(worker: Arc<Worker>, request: ChooseKeySplit) -> Result<Option<KeySplit>> {
    let ChooseKeySplit { header, sample, partition_key, path, buckets } = request;
    let dimension = sample.dimension;
    let artifacts = worker.open_artifacts(&header);
    let (chunks, _memory) = reserve_sample(&worker, &header, sample, MIN_SAMPLE_ROW_COUNT, 0).await;
    let mut row_counts = BTreeMap::<u64, usize>::new();
    for chunk in chunks {
        for attributes in worker.reader.read_rows(&artifacts, chunk, dimension).await?.attributes {
            *row_counts.entry(hash_partition_key(attributes.get(&partition_key))).or_default() += 1;
        }
    }
    let total_count: usize = row_counts.values().sum();
    Ok(match row_counts.into_iter().find(|&(_, row_count)| 2 * row_count > total_count) {
        None => Some(buckets),
        // Even a key that the sample lacks would be spread over all runs of the large one.
        Some((key_hash, _)) => (!is_isolated_region(&path)).then(|| KeySplit::isolate_key(&path, key_hash)),
    })
}
