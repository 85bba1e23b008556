//! The checks of the ids of an import against those of its namespace.
//!
//! They start when every write and import before the commit is in the index. No conflict can
//! arise afterwards, because an import never replaces a row that was written after its commit.

use futures::{StreamExt, TryStreamExt};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::RowId;
use pagevec_serving::later_writes::read_later_writes;
use pagevec_serving::state::find_import_commit;
use rustc_hash::FxHashSet;

use super::context::Job;
use super::pending_conflicts::{SharedIds, format_step_name, list_earlier_imports, open_shared_ids};
use crate::publication::delete_resolver::WriteStream;

/// Ids in their shortest form.
type IdBatch = FxHashSet<RowId>;

pub struct ConflictCheck<'a> {
    pub job: &'a Job,
    pub import_id: u64,
    pub part_count: u32,
}

impl ConflictCheck<'_> {
    /// Returns a lower bound on the rows that the import would replace, and 0 only if there are none.
    pub async fn count_replaced_rows(&self) -> Result<u64> {
        let mut imported_ids = self.read_imported_ids();
        while let Some(mut ids) = self.find_indexed_ids(&mut imported_ids, 1).await? {
            let mut later_writes = self.read_later_writes().await?;
            // An indexed row with the id of a logged write is a replaced one, which a purge must erase.
            later_writes.try_next().await?;
            while let Some(writes) = later_writes.try_next().await? {
                for id in writes.ids {
                    ids.remove(&id.into_shortest_form());
                }
            }
            if !ids.is_empty() {
                return Ok(ids.len() as u64);
            }
        }
        Ok(0)
    }

    /// Returns a lower bound on the ids of the import that had a row at its commit, and 0 only if there are none.
    pub async fn count_conflicts(&self) -> Result<u64> {
        // The last pending import with an id decides whether it had a row.
        let page_names = self.list_shared_id_pages().await?;
        for (index, page_name) in page_names.iter().enumerate() {
            let mut ids = IdBatch::from_iter(self.read_shared_ids(page_name).await?.live_ids);
            self.remove_deleted_ids(&mut ids, &page_names[index + 1..]).await?;
            if !ids.is_empty() {
                return Ok(ids.len() as u64);
            }
        }
        let (mut imported_ids, batch_id_count) =
            (self.read_imported_ids(), self.job.config.max_select_id_count);
        while let Some(mut ids) = self.find_indexed_ids(&mut imported_ids, batch_id_count).await? {
            self.remove_deleted_ids(&mut ids, &page_names).await?;
            if let count @ 1.. = self.count_rows_at_commit(ids).await? {
                return Ok(count);
            }
        }
        // Any other such row has left the index with a flush, whose write set names it.
        let mut later_writes = self.read_later_writes().await?.fuse().boxed();
        later_writes.try_next().await?;
        loop {
            let mut removed_ids = IdBatch::default();
            while removed_ids.len() < batch_id_count
                && let Some(mut writes) = later_writes.try_next().await?
            {
                removed_ids.extend(writes.take_preexisting_ids());
            }
            if removed_ids.is_empty() {
                return Ok(0);
            }
            let (mut imported_ids, mut ids) = (self.read_imported_ids(), IdBatch::default());
            while let Some(batch) = imported_ids.try_next().await? {
                ids.extend(batch.ids.into_iter().filter_map(|id| removed_ids.take(&id.into_shortest_form())));
            }
            self.remove_deleted_ids(&mut ids, &page_names).await?;
            if let count @ 1.. = self.count_rows_at_commit(ids).await? {
                return Ok(count);
            }
        }
    }

    /// Returns the names of the [`SharedIds`] of the imports that were pending at the commit, in their order.
    async fn list_shared_id_pages(&self) -> Result<Vec<String>> {
        let (head, mut page_names) = (self.job.term.confirm_head().await?, Vec::new());
        for import_id in
            Vec::from_iter(list_earlier_imports(&head, find_import_commit(&head, self.import_id)?))
        {
            let step_name = format_step_name(import_id);
            if open_shared_ids(self.job, self.import_id).has_result(&step_name).await? {
                page_names.extend(self.read_shared_ids(&step_name).await?.page_names);
                page_names.push(step_name);
            }
        }
        Ok(page_names)
    }

    async fn read_shared_ids(&self, page_name: &str) -> Result<SharedIds> {
        let message = format!("checkpoint {page_name} of import {} is missing", self.import_id);
        let checkpoints = open_shared_ids(self.job, self.import_id);
        checkpoints.run_once(page_name, async { Err(Error::new(ErrorCode::CorruptData, message)) }).await
    }

    /// Removes the [`SharedIds::deleted_ids`] of `page_names` from `ids`.
    async fn remove_deleted_ids(&self, ids: &mut IdBatch, page_names: &[String]) -> Result<()> {
        for page_name in page_names {
            if ids.is_empty() {
                break;
            }
            for id in self.read_shared_ids(page_name).await?.deleted_ids {
                ids.remove(&id);
            }
        }
        Ok(())
    }

    /// Each of `ids` has had a row at some version since the commit. The first write set with an id tells whether that
    /// was so at the commit. Without one, nothing has created the row since.
    async fn count_rows_at_commit(&self, ids: IdBatch) -> Result<u64> {
        let (mut existing_ids, mut later_writes) = (ids.clone(), self.read_later_writes().await?);
        // The logged writes have not changed the index.
        later_writes.try_next().await?;
        while let Some(mut writes) = later_writes.try_next().await? {
            let preexisting_ids = writes.take_preexisting_ids();
            for id in writes.ids {
                existing_ids.remove(&id.into_shortest_form());
            }
            existing_ids.extend(preexisting_ids.into_iter().filter(|id| ids.contains(id)));
        }
        Ok(existing_ids.len() as u64)
    }

    /// Consumes `imported_ids` until `min_count` of them have a row in the current index. Returns those, if any.
    async fn find_indexed_ids(
        &self,
        imported_ids: &mut WriteStream<'_>,
        min_count: usize,
    ) -> Result<Option<IdBatch>> {
        let (job, mut ids) = (self.job, IdBatch::default());
        while ids.len() < min_count
            && let Some(batch) = imported_ids.try_next().await?
        {
            // Compactions retire runs during the check.
            let find_rows = || async {
                job.resolver.find_ids(&job.term.confirm_version().await?.index.global_runs, &batch.ids).await
            };
            ids.extend(
                job.retry_step(find_rows).await?.into_iter().map(|found| found.id.into_shortest_form()),
            );
        }
        Ok(Some(ids).filter(|ids| !ids.is_empty()))
    }

    fn read_imported_ids(&self) -> WriteStream<'_> {
        self.job.resolver.read_imported_ids(self.import_id, self.part_count)
    }

    /// Streams the logged writes since the commit, and then the stored write sets, newest first.
    async fn read_later_writes(&self) -> Result<WriteStream<'_>> {
        let snapshot = self.job.term.load_log(&*self.job.term.confirm_version().await?).await?;
        let commit = find_import_commit(&snapshot.head, self.import_id)?;
        read_later_writes(
            &self.job.resolver.artifacts,
            &snapshot,
            self.import_id,
            commit,
            None,
            self.job.config.max_select_filter_count,
        )
        .await
    }
}
