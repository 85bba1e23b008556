//! Lets the caller of a query account for its reads before they start.

use std::sync::Arc;

use pagevec_error::Result;

/// Decides whether a query may read more bytes. The default has no limit.
#[derive(Clone, Default)]
pub struct ReadQuota(Option<Arc<dyn Fn(u64) -> Result<()> + Send + Sync>>);

impl ReadQuota {
    /// Before each read round, `check` receives the total bytes of that round and the earlier ones. Its error fails
    /// the query.
    pub fn new(check: impl Fn(u64) -> Result<()> + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(check)))
    }

    pub(super) fn check_bytes(&self, total_bytes: u64) -> Result<()> {
        self.0.as_ref().map_or(Ok(()), |check| check(total_bytes))
    }
}
