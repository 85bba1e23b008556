//! Deletes the objects that no version references, and proves erasure.

pub mod garbage_collector;
pub mod mirror;
pub mod purge;
pub mod revocation;
