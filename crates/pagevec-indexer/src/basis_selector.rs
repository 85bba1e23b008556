//! Gives the runs of a namespace one basis, and trains it rarely: a query is projected once for each basis in use.

use std::sync::Arc;

use pagevec_error::Result;
use pagevec_index::Basis;
use pagevec_serving::LoadedIndex;
use serde::{Deserialize, Serialize};

use crate::source::{Size, Source};
use crate::step_runner::{StepMode, StepRunner};
use crate::worker::{SampleRequest, TrainBasis};

/// A new basis is trained once the namespace has grown by this factor.
const RETRAINING_FACTOR: u64 = 32;
/// A flush trains a basis only if it has one row in this many, because the sample takes long to read.
const MAX_ROWS_PER_FLUSHED_ROW: u64 = 4;
const MAX_SAMPLED_RUN_COUNT: usize = 64;

/// An import's plan stores this, so the names of fields are the stored format.
#[derive(Clone, Serialize, Deserialize)]
pub struct TrainedBasis {
    pub basis: Arc<Basis>,
    /// The size of the namespace that the sample was drawn from.
    pub row_count: u64,
}

/// The state of one term.
#[derive(Default)]
pub struct BasisSelector {
    /// The last basis that a job has trained, which may not be published yet.
    trained: parking_lot::Mutex<Option<TrainedBasis>>,
    training_mutex: tokio::sync::Mutex<()>,
}

impl BasisSelector {
    /// Returns the basis for a job that builds the sources of `sample`, with `added_row_count` rows that are not
    /// in `index`. A namespace of fewer than `min_row_count` rows gets no new basis.
    pub async fn select_basis(
        &self,
        steps: &StepRunner,
        index: &LoadedIndex,
        mut sample: SampleRequest,
        added_row_count: u64,
        min_row_count: u64,
    ) -> Result<Option<TrainedBasis>> {
        let row_count = index.live_row_count + added_row_count;
        let needs_training = || {
            let newest = self.find_newest_basis(index);
            row_count
                >= newest.map_or(min_row_count, |newest| newest.row_count.saturating_mul(RETRAINING_FACTOR))
        };
        let guard = match steps.mode {
            StepMode::Urgent
                if Size::from_sources(&sample.sources).row_count * MAX_ROWS_PER_FLUSHED_ROW < row_count =>
            {
                None
            }
            StepMode::Urgent => self.training_mutex.try_lock().ok(),
            _ => Some(self.training_mutex.lock().await),
        };
        if guard.is_some() && needs_training() {
            if added_row_count == 0 {
                sample.sources.clear();
            }
            let run_indexes =
                (0..index.tops.len()).step_by(index.tops.len().div_ceil(MAX_SAMPLED_RUN_COUNT).max(1));
            sample.sources.extend(run_indexes.map(|run_index| Source::from_run(index, run_index)));
            let metric = index.view.get_metric();
            if let Some(basis) =
                steps.call_worker(|header| TrainBasis { header, sample: sample.clone(), metric }).await?
            {
                steps.artifacts.store.get_environment().count_event_if(true, "trained basis");
                *self.trained.lock() = Some(TrainedBasis { basis: Arc::new(basis), row_count });
            }
        }
        Ok(self.find_newest_basis(index))
    }

    fn find_newest_basis(&self, index: &LoadedIndex) -> Option<TrainedBasis> {
        let published = index.manifest.runs.iter().zip(index.view.get_runs()).filter_map(|(run, top)| {
            let basis = top.get_basis().filter(|_| !run.info.has_older_basis())?.clone();
            Some(TrainedBasis { basis, row_count: run.info.basis_row_count })
        });
        let trained = self
            .trained
            .lock()
            .clone()
            .filter(|trained| trained.basis.get_dimension() == index.view.get_dimension());
        published.chain(trained).max_by_key(|trained| trained.row_count)
    }
}
