//! The coordinator: answers each read from one confirmed version.

mod admission;
mod attribute_select;
mod backend;
mod batch;
mod deadline;
mod group_search;
mod quota;
mod read_memo;
mod search;
mod select;
mod service;
mod shared_round;
mod snapshot_reader;
mod speculation;
mod stages;

pub use self::admission::{Admission, QueryPermit};
pub use self::backend::{Backend, ReadSet};
pub(crate) use self::deadline::compute_deadline;
pub use self::quota::ReadQuota;
pub use self::select::read_matches;
pub use self::service::QueryService;
pub use self::snapshot_reader::SnapshotReader;
pub(crate) use self::stages::enter_stage;
pub use self::stages::{Stage, StageDurations, get_stage_durations, measure_stages};
