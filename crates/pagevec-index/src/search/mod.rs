//! Nearest-neighbor search over runs and a log. `docs/internals/search.md` explains the steps.
//!
//! The answer is a pure function of the index, the log, the request and the effort. So every threshold
//! comes from the query or from within one segment, replies are merged in a fixed order, and arithmetic
//! uses only correctly rounded operations.

mod backend;
mod batch_scan;
mod beam;
mod block_frontier;
mod boost;
mod candidates;
mod context;
mod density;
mod descent;
mod driver;
mod error_model;
mod group_plan;
mod log_mask;
mod log_scan;
mod look_ahead;
mod match_scan;
mod math;
#[cfg(feature = "test-support")]
mod memory;
mod model;
mod nearest_runs;
pub(crate) mod packed;
mod parameters;
mod pool;
mod protocol;
mod range_cover;
mod read_plan;
mod region_tree;
mod remainder;
mod request;
mod rerank;
mod rotated_queries;
mod router;
mod row_selection;
mod scan_filter;
mod scored_range;
mod segment_scan;
mod segment_traversal;
mod selectivity;
mod sign_scan;
mod steps;
#[cfg(feature = "test-support")]
mod synthetic;
mod task_execution;
mod ties;
mod traversal;
mod view;

pub use backend::SearchBackend;
pub use boost::EffortBoost;
#[cfg(feature = "test-support")]
pub use descent::trace_descent;
pub use driver::Search;
pub use group_plan::{GroupAnswer, GroupCandidates};
pub use log_mask::LogMask;
#[cfg(feature = "test-support")]
pub use memory::{MemoryIndex, MemoryTraffic};
pub(crate) use model::RADIUS_WEIGHT;
pub use parameters::{DEFAULT_EFFORT, MAX_EFFORT, SearchParameters};
pub use protocol::{ScanQuery, ScanReply, SegmentTask};
pub use request::{EstimatedRow, Estimates, Hit, SearchOutput, SearchRequest, Strategy};
pub(crate) use rotated_queries::RotatedQueries;
pub(crate) use router::{LikelyVisit, list_likely_visits};
pub use scan_filter::ScanFilter;
pub use scored_range::{RangeRead, RangeScorer, ScoredRange};
pub use steps::round_top_k;
pub use task_execution::execute_scan;
pub use ties::{compute_tie_tolerance, estimate_robust_norm};
pub use traversal::Traversal;
pub(crate) use view::SegmentKey;
pub use view::{IndexView, RunShards};
