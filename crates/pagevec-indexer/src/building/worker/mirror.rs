//! The step that copies the records of one part of a run to the record mirror.

use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use pagevec_catalog::format_mirror_key;
use pagevec_cluster::Rpc;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{Extent, verify_checksums};
use pagevec_serving::Artifacts;
use pagevec_storage::Priority;
use serde::{Deserialize, Serialize};

use super::context::Worker;

#[derive(Clone, Serialize, Deserialize)]
pub struct CopyToMirror {
    pub namespace: Arc<str>,
    /// Starts at offset 0, so that each record has the same offset in both buckets.
    pub extent: Extent,
    /// The mirror that the leader has registered, and that it deletes from.
    pub mirror_location: String,
}

impl Rpc for CopyToMirror {
    const METHOD: &'static str = "indexer.copy_to_mirror";
    type Reply = ();
}

pub async fn copy_to_mirror(worker: Arc<Worker>, request: CopyToMirror) -> Result<()> {
    let CopyToMirror { namespace, extent, mirror_location } = request;
    let Some(mirror) = worker.store.get_mirror().filter(|mirror| mirror.location == mirror_location) else {
        let message = format!("this indexer does not have the record mirror {mirror_location}");
        return Err(Error::new(ErrorCode::StoreUnavailable, message));
    };
    let _memory = worker.budget.reserve_mirror_memory(extent.length).await;
    let verify = |bytes: Bytes| ready(verify_checksums(&extent, &bytes).map(|()| bytes).map_err(Error::from));
    let artifacts = Artifacts::new(&worker.store, &namespace, Priority::Background);
    let bytes = artifacts.read_decoded(extent, verify).await?;
    let key = format_mirror_key(&namespace, (extent.artifact_id, extent.part));
    Ok(mirror.store.put(&key, bytes, Priority::Background).await?)
}
