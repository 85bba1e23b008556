//! The versions of namespaces that are loaded for queries.

mod announced;
mod cache;
mod candidates;
mod detached_load;
mod layout_choice;
mod load_limits;
mod loaded;
mod log_prefix;
mod log_preload;
mod log_residency;
mod log_sections;
mod pinned;
mod recent_check;
mod recent_logs;
mod tops;

pub use self::announced::AnnouncedVersion;
pub use self::cache::{Derivation, Prepare, Refresh, VersionCache};
pub(crate) use self::load_limits::LoadLimits;
pub use self::loaded::{IndexVersion, LoadedIndex, LoadedVersion};
pub use self::pinned::PinnedVersion;
pub use self::recent_logs::{LogFetcher, SectionBytes, make_upload_nonce};
