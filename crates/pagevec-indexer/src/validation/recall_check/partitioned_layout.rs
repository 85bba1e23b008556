//! The recall of searches that a filter confines to one partition key. They load cold segments, so only the larger
//! scopes of the check measure it.

use pagevec_error::Result;
use pagevec_index::{EffortBoost, MAX_EFFORT, SearchOutput};

use super::{
    FilterKind, REQUIRED_RECALL, ROW_LIMITS, RecallCheck, SearchSettings, Searcher, choose_effort_step,
};
use crate::validation::QueryClass;

/// The result of one search of the partitioned layout.
pub struct PartitionAnswer {
    pub output: SearchOutput,
    /// Those of the nearest rows with the same key, in ascending order.
    pub exact_distances: Vec<f32>,
}

impl<S: Searcher> RecallCheck<'_, S> {
    /// Returns the recall of the partitioned layout, if there is one, and fails unless it is the required one. Both
    /// layouts share `effort`, so it is raised only for a recall below that.
    pub(super) async fn raise_partition_effort(&self, effort: &mut u8) -> Result<Option<f64>> {
        if !self.searcher.has_partitioned_layout() {
            return Ok(None);
        }
        let mut minimum = REQUIRED_RECALL;
        loop {
            let settings = SearchSettings { effort: *effort, boost: EffortBoost::default() };
            let measurement = self
                .measure_class((QueryClass::Exclusion, FilterKind::PartitionKey), settings, minimum)
                .await?;
            if !measurement.needs_more_effort(minimum) || *effort == MAX_EFFORT {
                let Some(recall) = measurement.compute_mean() else { return Ok(None) };
                measurement.require_recall(self.row_count, *effort)?;
                return Ok(Some(recall));
            }
            *effort = (*effort + choose_effort_step(&measurement)).min(MAX_EFFORT);
            minimum = ROW_LIMITS.target;
        }
    }
}
