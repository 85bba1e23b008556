//! Load generation, history checking and fault scenarios for pagevec.
//!
//! The crate reaches pagevec only over HTTP and by starting its binaries. A run records a history of
//! all requests (`load`, `history`). Afterwards the history is checked against the promises and
//! against exact search (`check`), and summarized (`report`). `docs/internals/benchmarks.md` is the manual.

pub mod benchmark;
mod check;
mod client;
mod cluster;
mod dataset;
mod filter;
pub mod filter_sweep;
pub mod generate;
mod history;
mod load;
mod node_usage;
pub mod remote;
mod report;
mod retry;
pub mod scenario;
pub mod store;
mod target;
mod testbed;
mod upload;
mod wire_id;
