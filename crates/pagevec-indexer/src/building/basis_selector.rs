//! Gives the runs of a namespace one basis, and trains it rarely: a query is projected once for each basis in use.

use std::sync::Arc;

use pagevec_error::Result;
use pagevec_index::{Basis, RunInfo};
use pagevec_serving::LoadedIndex;
use pagevec_serving::state::Manifest;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::building::source::{Size, Source};
use crate::building::step_runner::{StepMode, StepRunner};
use crate::building::worker::{SampleRequest, TrainBasis, choose_sampled_sources};

/// A new basis is trained once the namespace has grown by this factor.
const RETRAINING_FACTOR: u64 = 32;
/// A flush trains a basis only if it has one row in this many, because the sample takes long to read.
const MAX_ROWS_PER_FLUSHED_ROW: u64 = 4;
/// Near-duplicates that are one in this many rows of a sample determine half of the components of its median.
const ROWS_PER_TOLERATED_DELETE: u64 = 3;

/// Returns whether the center of a basis may be the common vector of rows that `manifest` has deleted. The basis was
/// trained on `row_count` distinct rows, at a [`Manifest::total_delete_count`] of `delete_count`.
fn is_basis_stale(manifest: &Manifest, row_count: u64, delete_count: u64) -> bool {
    row_count > 0
        && manifest.total_delete_count.saturating_sub(delete_count) * ROWS_PER_TOLERATED_DELETE >= row_count
}

/// Schedules the erasure of each run of `manifest` that has a stale basis, unless it had one in `base`. The deletes
/// that have made it stale are no older than `version` and `time_ms`.
pub fn mark_stale_bases(base: &Manifest, manifest: &mut Manifest, version: u64, time_ms: u64) {
    let list_stale_ids = |manifest: &Manifest| -> FxHashSet<_> {
        let infos = manifest.runs.iter().map(|run| &run.info);
        let is_stale = |info: &&RunInfo| {
            is_basis_stale(
                manifest,
                info.basis_row_count.saturating_sub(info.basis_duplicate_count),
                info.basis_delete_count,
            )
        };
        infos.filter(is_stale).map(|info| info.id).collect()
    };
    let run_ids = &list_stale_ids(manifest) - &list_stale_ids(base);
    for run in manifest.runs.iter_mut().filter(|run| run_ids.contains(&run.id)) {
        run.deletes.require_erasure(version, time_ms);
    }
}

/// An import's plan stores this, so the names of fields are the stored format.
#[derive(Clone, Serialize, Deserialize)]
pub struct TrainedBasis {
    pub basis: Arc<Basis>,
    /// The size of the namespace that the sample was drawn from.
    pub row_count: u64,
    /// Its [`Manifest::total_delete_count`].
    #[serde(default)]
    pub delete_count: u64,
    /// See [`RunInfo::basis_duplicate_count`].
    #[serde(default)]
    pub duplicate_count: u64,
}

/// The state of one term.
#[derive(Default)]
pub struct BasisSelector {
    /// The last basis that a job has trained on published rows, which may not be published yet.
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
            sample.sources.extend(Source::list_global_runs(index));
            sample.sources = choose_sampled_sources(&sample.sources, Basis::MAX_SAMPLE_ROW_COUNT as u64);
            let metric = index.view.get_metric();
            if let Some((basis, duplicate_fraction)) =
                steps.call_worker(|header| TrainBasis { header, sample: sample.clone(), metric }).await?
            {
                steps.artifacts.store.get_environment().count_event_if(true, "trained basis");
                let delete_count = index.manifest.total_delete_count;
                let duplicate_count = (row_count as f64 * duplicate_fraction) as u64;
                let trained =
                    TrainedBasis { basis: Arc::new(basis), row_count, delete_count, duplicate_count };
                // Rows that are never published, as those of a cancelled import, never count as deleted.
                if added_row_count > 0 {
                    return Ok(Some(trained));
                }
                *self.trained.lock() = Some(trained);
            }
        }
        Ok(self.find_newest_basis(index))
    }

    fn find_newest_basis(&self, index: &LoadedIndex) -> Option<TrainedBasis> {
        let published = index.run_set.get_runs().iter().filter_map(|run| {
            let basis = run.top.get_basis().filter(|_| !run.info.has_older_basis())?.clone();
            Some(TrainedBasis {
                basis,
                row_count: run.info.basis_row_count,
                delete_count: run.info.basis_delete_count,
                duplicate_count: run.info.basis_duplicate_count,
            })
        });
        let trained = self
            .trained
            .lock()
            .clone()
            .filter(|trained| trained.basis.get_dimension() == index.view.get_dimension());
        published
            .chain(trained)
            .filter(|trained| {
                !is_basis_stale(
                    &index.manifest,
                    trained.row_count.saturating_sub(trained.duplicate_count),
                    trained.delete_count,
                )
            })
            .max_by_key(|trained| trained.row_count)
    }
}
