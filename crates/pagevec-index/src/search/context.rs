//! The inputs that all steps of a search share.

use super::{IndexView, SearchRequest};
use crate::LogView;

/// What stays the same during one run of a search.
pub(super) struct Context<'a, B> {
    pub index: &'a IndexView,
    pub log: &'a LogView,
    /// Its filter has moved to the [`ScanQuery`](super::ScanQuery).
    pub request: &'a SearchRequest,
    pub backend: &'a B,
}
