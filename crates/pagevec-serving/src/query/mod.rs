//! The coordinator: answers each read from one confirmed version.

mod admission;
mod attribute_scan;
mod backend;
mod deadline;
mod executor;
mod forms;
mod quota;
mod read_memo;
mod scan_stages;
mod select;
mod service;
mod shared_round;
mod snapshot;
mod speculation;
mod stages;
mod stored_keys;
mod version_reader;

pub use self::admission::{Admission, QueryPermit};
pub use self::backend::{Backend, ReadSet};
pub(crate) use self::deadline::compute_deadline;
pub use self::executor::{ReadBatch, ReadVersion};
pub use self::quota::ReadQuota;
pub(crate) use self::select::read_records;
pub use self::select::{read_current_records, read_current_rows};
pub use self::service::QueryService;
pub use self::snapshot::OpenSnapshot;
pub(crate) use self::stages::enter_stage;
pub use self::stages::{Stage, StageDurations, get_stage_durations, measure_stages};
pub(crate) use self::stored_keys::pack_key_batches;
