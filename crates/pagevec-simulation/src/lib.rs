//! Runs real nodes on one thread in virtual time, under faults, and checks every answer against a model.
//!
//! [`run_seed`] runs a random workload. [`run_scenario`] runs a scripted one.
//! `docs/internals/testing.md` is the manual.
#![cfg(feature = "test-support")]

mod attempts;
mod batches;
mod bucket;
mod faults;
mod fleet;
mod jobs;
mod labels;
mod mirror;
mod model;
mod object_store;
mod operator;
mod page_model;
mod promotions;
mod random;
mod ranking_model;
mod read_model;
mod reads;
mod restores;
mod retries;
mod runner;
mod selections;
mod simulation;
mod snapshots;
mod table;
mod topology;
mod workload;
mod write;
mod writes;

pub use bucket::{Access, Interception, StoreFaults, is_membership_key};
pub use labels::{LabelMode, set_label_mode};
pub use mirror::is_mirror_key;
pub use page_model::PageHistory;
pub use random::Random;
pub use ranking_model::check_text_hits;
pub use read_model::{check_read, rank_rows};
pub use reads::Query;
pub use restores::Backup;
pub use runner::{Report, run_scenario};
pub use selections::{ExportOptions, SelectionReport};
pub use simulation::Simulation;
pub use table::{Row, Shape};
pub use topology::Topology;
pub use workload::{run_seed, run_seed_with_labels, run_seed_with_promotions, run_seed_with_restores};
pub use write::{Condition, Patch, Write};
