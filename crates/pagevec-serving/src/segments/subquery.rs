//! The requests that a coordinator sends to the owners of segments.

use std::collections::BTreeSet;
use std::sync::Arc;

use pagevec_catalog::ArtifactId;
use pagevec_cluster::Rpc;
use pagevec_error::Result;
use pagevec_index::{
    Extent, Filter, FormatError, IdProbe, LogMask, PageLister, PageStage, RankingOutput, ScanFilter,
    ScanQuery, ScanReply, SegmentData, SegmentTask, SelectMode, SelectQuery, SelectReply,
    execute_probed_select, execute_scan,
};
use roaring::RoaringBitmap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::pages::{NamespaceKey, SegmentPage};
use crate::query_costs::{SchedulingTag, SubqueryCost};

/// A traversal costs about one default task per this many nearest rows that it looks for.
const ROWS_PER_TASK_COST: usize = 30;
/// Likewise per this many conditions of its filter.
const CONDITIONS_PER_TASK_COST: usize = 4;
const MIN_HEAVY_TASK_COST: usize = 16;

/// Work that is done segment by segment. The merged outputs do not depend on how the segments are
/// divided among calls of [`SegmentOperation::execute`].
pub trait SegmentOperation: PageLister + Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: &'static str;
    /// See [`Rpc::IS_POSITIONAL`].
    const IS_POSITIONAL: bool = false;
    /// The parameters for one segment.
    type Task: Serialize + DeserializeOwned + Clone + Send + Sync + 'static;
    type Output: Serialize + DeserializeOwned + Send + 'static;

    /// The attributes whose overlay pages the owner must supply. `None` stands for all.
    fn list_used_attributes(&self) -> Option<BTreeSet<&str>>;

    /// The source of that filter, if the owner may have to supply a log for it.
    fn get_scan_filter(&self) -> Option<&ScanFilter> {
        None
    }

    /// The unindexed deletes and overwrites to apply, whose log the owner supplies.
    fn get_log_mask(&self) -> Option<&LogMask> {
        None
    }

    /// The codes that a search has scanned for `output`.
    fn count_scanned_codes(_output: &Self::Output) -> u64 {
        0
    }

    /// Whether it reads whole segments. Such work runs in batches on the compute pool.
    fn is_long(&self) -> bool;

    /// For a pass of a keyword search, the number of tokens whose postings it reads instead of whole segments.
    fn count_ranked_tokens(&self) -> Option<u64> {
        None
    }

    /// Whether it waits for its segments in batches, instead of being refused while many are loading.
    fn is_background(&self) -> bool {
        false
    }

    /// The cost of one task, in tasks of a default query.
    fn estimate_task_cost(&self) -> usize {
        1
    }

    /// Whether the number of its tasks is a bound on their time.
    fn has_bounded_tasks(&self) -> bool {
        self.get_filter().is_none() && !self.is_long()
    }

    /// Whether its tasks are so expensive that those of ordinary queries must not queue behind them.
    fn is_heavy(&self) -> bool {
        self.estimate_task_cost() >= MIN_HEAVY_TASK_COST
    }

    fn execute(&self, inputs: Vec<(Self::Task, SegmentData)>) -> Result<Self::Output>;

    /// Combines `outputs`, if each of them can be as large as the result.
    fn merge_outputs(&self, outputs: Vec<Self::Output>) -> Vec<Self::Output> {
        outputs
    }
}

impl SegmentOperation for ScanQuery {
    const METHOD: &'static str = "segments.scan";
    const IS_POSITIONAL: bool = true;
    type Task = SegmentTask;
    type Output = ScanReply;

    fn count_scanned_codes(output: &ScanReply) -> u64 {
        output.list_visits().map(|(_, _, code_count)| code_count).sum()
    }

    fn list_used_attributes(&self) -> Option<BTreeSet<&str>> {
        Some(
            self.filter.iter().flat_map(|filter| filter.get_source_filter().list_attribute_names()).collect(),
        )
    }

    fn get_scan_filter(&self) -> Option<&ScanFilter> {
        self.filter.as_deref()
    }

    fn get_log_mask(&self) -> Option<&LogMask> {
        self.log_mask.as_deref()
    }

    fn is_long(&self) -> bool {
        self.parameters.is_exhaustive
    }

    fn is_background(&self) -> bool {
        self.parameters.is_background
    }

    fn estimate_task_cost(&self) -> usize {
        let condition_count = self.get_filter().map_or(0, Filter::count_conditions);
        (self.get_width() / ROWS_PER_TASK_COST + condition_count / CONDITIONS_PER_TASK_COST).max(1)
    }

    fn execute(&self, inputs: Vec<(SegmentTask, SegmentData)>) -> Result<ScanReply> {
        Ok(execute_scan(self, &inputs)?)
    }
}

/// A select on the rows that `log_mask` leaves.
#[derive(Serialize, Deserialize)]
pub struct MaskedSelect {
    pub query: SelectQuery,
    pub log_mask: Option<LogMask>,
}

impl MaskedSelect {
    fn apply_mask(&self, mut data: SegmentData) -> Result<SegmentData, FormatError> {
        if let Some(mask) = &self.log_mask {
            data.deleted.extend(mask.find_masked_positions(&data)?);
        }
        Ok(data)
    }
}

impl PageLister for MaskedSelect {
    fn list_pages(&self, stage: PageStage, data: &SegmentData) -> Result<Vec<Extent>, FormatError> {
        match &self.log_mask {
            Some(mask) if stage == PageStage::Mask => Ok(mask.list_id_pages(data)),
            Some(_) if self.query.has_costly_page_list(stage, data) => {
                self.query.list_pages(stage, &self.apply_mask(data.clone())?)
            }
            _ => self.query.list_pages(stage, data),
        }
    }

    fn get_filter(&self) -> Option<&Filter> {
        self.query.filter.as_ref()
    }

    fn has_costly_page_list(&self, stage: PageStage, data: &SegmentData) -> bool {
        match &self.log_mask {
            Some(mask) if stage == PageStage::Mask => mask.is_costly(data),
            _ => self.is_long() && self.query.has_costly_page_list(stage, data),
        }
    }
}

impl SegmentOperation for MaskedSelect {
    const METHOD: &'static str = "segments.select";
    /// Empty for a whole segment.
    type Task = Vec<IdProbe>;
    type Output = SelectReply;

    fn list_used_attributes(&self) -> Option<BTreeSet<&str>> {
        let mut names = self.query.filter.as_ref().map(Filter::list_attribute_names).unwrap_or_default();
        if let SelectMode::Attributes(select) = &self.query.mode {
            names.extend(select.attributes.iter().map(String::as_str));
        }
        if let SelectMode::Ranking(select) = &self.query.mode {
            names.extend(select.ranking.list_attribute_names());
        }
        Some(names)
    }

    fn get_log_mask(&self) -> Option<&LogMask> {
        self.log_mask.as_ref()
    }

    fn is_long(&self) -> bool {
        self.query.get_positions().is_none()
    }

    fn count_ranked_tokens(&self) -> Option<u64> {
        let SelectMode::Ranking(select) = &self.query.mode else { return None };
        // Profiles are returned for any number of rows.
        (select.output != RankingOutput::Profiles).then(|| select.ranking.count_tokens() as u64)
    }

    fn execute(&self, inputs: Vec<(Self::Task, SegmentData)>) -> Result<SelectReply> {
        let inputs = inputs.into_iter().map(|(probes, data)| Ok((probes, self.apply_mask(data)?)));
        let (probes, segments): (Vec<_>, Vec<_>) = inputs.collect::<Result<_>>()?;
        Ok(execute_probed_select(&self.query, &segments, &probes)?)
    }

    fn merge_outputs(&self, outputs: Vec<SelectReply>) -> Vec<SelectReply> {
        vec![SelectReply::merge(outputs, &self.query.mode)]
    }
}

/// What an owner does about a segment that is not resident.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MissPolicy {
    /// Report it, so that the coordinator tries another replica.
    Report,
    /// Load it and then execute. The receiver is its first replica.
    Load,
    /// The same, but fail unless it fits beside the assigned pages. The first replica has failed.
    LoadWithoutEviction,
    /// Load it without evicting a resident segment, and then execute. It belongs to the partitioned layout.
    LoadTransient,
}

/// Names immutable pages and the deletes to apply, so an owner needs to know no version.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Subquery<O: SegmentOperation> {
    pub namespace: NamespaceKey,
    pub tag: SchedulingTag,
    /// Whether the admission has spared the query. The owner then accepts it despite a standing queue.
    pub is_spared: bool,
    pub operation: Arc<O>,
    pub runs: Vec<RunDeletes>,
    pub items: Vec<SubqueryItem<O::Task>>,
}

/// The deleted positions of one run.
#[derive(Serialize, Deserialize)]
pub struct RunDeletes {
    pub stored: Option<ArtifactId>,
    pub pending: Option<Arc<RoaringBitmap>>,
}

#[derive(Serialize, Deserialize)]
pub struct SubqueryItem<T> {
    pub task: T,
    pub page: SegmentPage,
    /// The overlay pages of the attributes that the operation uses, oldest layer first.
    pub overlay_pages: Vec<Extent>,
    /// An index into [`Subquery::runs`].
    pub run_index: usize,
    pub miss_policy: MissPolicy,
}

#[derive(Serialize, Deserialize)]
pub struct SubqueryReply<T> {
    /// Covers every item that is not in `missed_indexes`.
    pub outputs: Vec<T>,
    /// Indexes into [`Subquery::items`].
    pub missed_indexes: Vec<usize>,
    /// Whether the owner waited for a segment, in which case the latency says nothing about its load.
    pub has_loaded: bool,
    pub cost: SubqueryCost,
}

impl<O: SegmentOperation> Rpc for Subquery<O> {
    const METHOD: &'static str = O::METHOD;
    const IS_POSITIONAL: bool = O::IS_POSITIONAL;
    type Reply = SubqueryReply<O::Output>;
}
