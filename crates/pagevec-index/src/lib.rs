//! Run format, graph build, layout and search steps, without I/O.

pub mod build;
