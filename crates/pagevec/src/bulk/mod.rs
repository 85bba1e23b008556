//! Bulk import and export: the HTTP routes, and the `import` and `export` commands that use them.
//!
//! The commands convert between files and parts, which are encoded row batches. Nodes never open a user's file.

mod backup;
mod bucket;
mod export;
mod formats;
mod import;
mod import_authorization;
mod input;
mod manifest;
mod node_pool;
mod progress;
mod protocol;
mod routes;
mod transfer_window;

pub use backup::{BackupArguments, RestoreArguments, run_backup, run_restore};
pub use export::{ExportArguments, run_export};
#[cfg(feature = "test-support")]
pub use import::read_file_rows;
pub use import::{ImportArguments, run_import};
pub use import_authorization::authorize_copy;

/// Returns the routes of imports, exports, backups and restores.
pub fn list_routes() -> Vec<crate::http::Route> {
    routes::list_routes().into_iter().chain(backup::routes::list_routes()).collect()
}

/// Runs blocking or CPU-heavy work off the I/O threads. It starts at once, before the future is polled.
fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> impl Future<Output = anyhow::Result<T>> {
    let task = tokio::task::spawn_blocking(function);
    async move { task.await? }
}

/// Turns `stop_signal`, a result of `listen_for_stop`, into an error of `future`.
async fn run_until_stopped<T>(
    stop_signal: impl Future<Output = ()>,
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    tokio::select! {
        outcome = future => outcome,
        () = stop_signal => anyhow::bail!("stopped by a signal"),
    }
}
