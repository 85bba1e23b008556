//! How the owners of segments learn the runs and the log of a namespace.

use std::sync::Arc;

use futures::future::BoxFuture;
use pagevec_error::Result;
use pagevec_index::{Extent, LogView};

use super::run_set::RunSet;

/// A change of the runs that a node has loaded.
pub enum RunSetChange {
    /// These are now the runs of their namespace.
    Replaced(Arc<RunSet>),
    /// The namespace with this name was deleted or closed.
    Removed(Arc<str>),
}

/// The sender of [`RunSetChange`]s.
pub trait RunSetSource: Send + Sync {
    /// Reads the current manifest of the namespace `name`, and sends any change before it returns.
    fn refresh_run_set<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>>;

    /// Returns a log of the namespace `name` that starts with the objects whose index sections are at `extents`.
    fn load_log_prefix(self: Arc<Self>, name: Arc<str>, extents: &[Extent])
    -> BoxFuture<'_, Result<LogView>>;
}
