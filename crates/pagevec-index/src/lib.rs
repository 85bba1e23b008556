//! Run format, graph build, layout and search steps, without I/O.

pub mod build;
pub mod format;
pub mod rows;
pub mod search;
pub mod select;

pub use format::*;
pub use rows::*;
pub use search::*;
pub use select::*;
