//! The targets.

mod files;
mod frames;
mod messages;
mod objects;
mod pages;
mod requests;

pub use files::FILES;
pub use frames::FRAMES;
pub use messages::MESSAGES;
pub use objects::OBJECTS;
pub use pages::{PAGES, query_artifact};
pub use requests::{FILTERS, REQUESTS};

pub const TARGETS: [crate::Target; 7] = [FILES, FILTERS, FRAMES, MESSAGES, OBJECTS, PAGES, REQUESTS];
