//! Run format, graph build, layout and search steps, without I/O.

mod attribute_select;
mod brute_force;
pub mod build;
pub mod format;
mod fusion;
mod ranking_select;
pub mod rows;
mod run_graph;
pub mod search;
pub mod select;
mod shards;
mod summary;

pub use attribute_select::{
    AttributeOutput, AttributeReply, AttributeSelect, KeyedRow, ReplySize, RowOrder, retain_first_of_groups,
};
pub use brute_force::{ExactQuery, NeighborList, find_exact_neighbors};
pub use format::*;
pub use fusion::RankFusion;
pub use pagevec_text::Bm25Weights;
pub use ranking_select::{BestRows, RankedRow, RankingOutput, RankingReply, RankingSelect};
pub use rows::*;
pub use run_graph::{GraphNode, update_run_graph};
pub use search::*;
pub use select::*;
pub use shards::{
    ObservedLoads, PlacedRun, RunAssignment, Shard, ShardOptions, inherit_shards, optimize_shards,
};
pub use summary::{KeyPage, KeyShard, KeyTable, PatchedAttributes, RequiredKeys, SegmentPruner};
