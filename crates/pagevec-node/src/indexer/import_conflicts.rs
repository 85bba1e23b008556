//! The check of an import that must not replace rows.
//!
//! It runs before the build, when every write and import before the commit is in the index. No conflict can
//! arise afterwards, because an import never replaces a row that was written after its commit.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use pagevec_error::Result;
use pagevec_serving::Snapshot;
use pagevec_serving::later_writes::read_later_writes;
use pagevec_serving::state::find_import_commit;
use pagevec_storage::Environment;
use rustc_hash::FxHashSet;

use super::delete_resolver::DeleteResolver;
use super::retry_transient;

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Returns a lower bound on the rows that the import `job_id` would replace, and 0 only if there are none.
///
/// Each batch calls `confirm_snapshot`, because compactions retire runs during the check.
pub async fn count_conflicts<F: Future<Output = Result<Arc<Snapshot>>>>(
    resolver: DeleteResolver<'_>,
    environment: &Environment,
    confirm_snapshot: impl Fn() -> F,
    job_id: u64,
    part_count: u32,
) -> Result<u64> {
    let mut imported_ids = resolver.read_imported_ids(job_id, part_count);
    loop {
        let mut existing_ids = FxHashSet::default();
        while existing_ids.len() < resolver.config.max_select_id_count
            && let Some(batch) = resolver.read_batch(&mut imported_ids).await?
        {
            let find_rows =
                || async { resolver.find_ids(&confirm_snapshot().await?.index.run_set, 0, &batch.ids).await };
            let matches = retry_transient(environment, RETRY_DELAY, find_rows).await?;
            existing_ids.extend(matches.into_iter().map(|found| found.id));
        }
        if existing_ids.is_empty() {
            return Ok(0);
        }
        let snapshot = confirm_snapshot().await?;
        let commit = find_import_commit(&snapshot.head, job_id)?;
        let mut later_writes = read_later_writes(resolver.artifacts, &snapshot, job_id, commit).await?;
        while let Some(writes) = later_writes.try_next().await? {
            for id in &writes.ids {
                existing_ids.remove(id);
            }
        }
        if !existing_ids.is_empty() {
            return Ok(existing_ids.len() as u64);
        }
    }
}
