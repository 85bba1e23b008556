//! Run format, graph build, layout and search steps, without I/O.

pub mod build;
pub mod rows;

pub use rows::*;
