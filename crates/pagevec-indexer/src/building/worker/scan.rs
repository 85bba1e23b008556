//! The step that compares stored rows with validation queries.

use std::sync::Arc;

use pagevec_cluster::Rpc;
use pagevec_error::Result;
use pagevec_index::{ExactQuery, Metric, NeighborList};
use serde::{Deserialize, Serialize};

use super::context::{StepHeader, Worker};
use crate::building::source::Source;
use crate::validation::RowScanner;

#[derive(Serialize, Deserialize)]
pub struct ScanRows {
    pub header: StepHeader,
    pub sources: Vec<Source>,
    pub dimension: usize,
    pub metric: Metric,
    pub queries: Vec<ExactQuery>,
}

impl Rpc for ScanRows {
    const METHOD: &'static str = "indexer.scan_rows";
    /// The neighbors of each query.
    type Reply = Vec<NeighborList>;
}

pub async fn scan_rows(worker: Arc<Worker>, request: ScanRows) -> Result<Vec<NeighborList>> {
    let ScanRows { header, sources, dimension, metric, mut queries } = request;
    let scanner = RowScanner {
        environment: worker.store.get_environment().clone(),
        budget: worker.budget.clone(),
        reader: worker.reader.clone(),
        is_urgent: header.is_urgent,
    };
    let artifacts = &worker.open_artifacts(&header);
    scanner.scan_sources(artifacts, metric, dimension, sources, queries.iter_mut().collect(), |_| {}).await?;
    Ok(queries.into_iter().map(|query| query.neighbors).collect())
}
