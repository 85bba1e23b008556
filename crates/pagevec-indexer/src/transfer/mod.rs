//! The client operations that move rows in bulk: imports, exports and namespace copies.

pub mod export_service;
pub mod import_service;
pub mod namespace_copy;
pub mod progress;
pub mod selection;
mod selection_plan;
pub mod staged;
