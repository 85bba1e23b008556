//! Checked imports and exports.

use pagevec_node::{CommitImportRequest, ErrorCode, ExportDescription, Result, Scope};
use pagevec_serving::state::find_import_commit;

use crate::table::{Shape, Table, check_row, create_batch};
use crate::{Simulation, Write};

impl Simulation {
    /// Opens an import through node `index`, and returns its job id.
    pub async fn begin_import(&self, index: usize, name: &'static str, shape: Shape) -> Result<u64> {
        self.begin_keyed_import(index, name, shape, false).await
    }

    /// Like [`Self::begin_import`]. With `declares_partition_key`, the import makes `group` the partition key.
    pub async fn begin_keyed_import(
        &self,
        index: usize,
        name: &'static str,
        shape: Shape,
        declares_partition_key: bool,
    ) -> Result<u64> {
        self.call_node(index, async move |node| {
            node.begin_import(&Scope::anonymous(name), shape.declare_schema(declares_partition_key), None)
                .await
        })
        .await
    }

    /// Uploads one part. Parts must be sent in ascending order, and repeated only with the same `rows`.
    pub async fn put_import_part(
        &self,
        index: usize,
        name: &'static str,
        (job_id, part_index): (u64, u32),
        shape: Shape,
        rows: &Table,
    ) -> Result<()> {
        self.with_namespace(name, |namespace| {
            namespace.import_receipts.parts.entry(job_id).or_default().insert(part_index, rows.clone());
            namespace.imports.entry(job_id).or_default().extend(rows.clone())
        });
        let batch = create_batch(shape, rows);
        self.call_node(index, async move |node| {
            node.put_import_part(&Scope::anonymous(name), job_id, part_index, batch).await
        })
        .await
    }

    /// Hands an import to the indexers.
    pub async fn commit_import(
        &self,
        index: usize,
        name: &'static str,
        job_id: u64,
        part_count: u32,
    ) -> Result<()> {
        self.commit_reimport(index, name, job_id, part_count, None).await
    }

    /// Like [`Self::commit_import`], with a confirmation.
    pub async fn commit_reimport(
        &self,
        index: usize,
        name: &'static str,
        job_id: u64,
        part_count: u32,
        reimport_after: Option<u64>,
    ) -> Result<()> {
        self.with_namespace(name, |namespace| {
            namespace.import_receipts.confirmations.entry(job_id).or_default().extend(reimport_after)
        });
        let request = CommitImportRequest { part_count, reimport_after, ..Default::default() };
        let result = self
            .call_node(index, async move |node| {
                node.get_import_service().commit_import(name, job_id, request, None).await
            })
            .await;
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::RepeatedImport) {
            let shares_part =
                self.with_namespace(name, |namespace| namespace.import_receipts.shares_part(job_id));
            assert!(shares_part, "{name} refused import {job_id}, whose content is new");
            self.count_event("refused reimport");
        }
        result
    }

    /// Imports the same rows several times, with or without deletes between the imports, and with a current, a stale or
    /// no confirmation.
    pub(crate) async fn repeat_import(&self, name: &'static str, shape: Shape, rows: Table) -> Result<()> {
        let mut confirmations = vec![None];
        for _ in 0..3 {
            let job_id = self.begin_import(self.choose_node(), name, shape).await?;
            self.retry_on_random_nodes(|index| self.put_import_part(index, name, (job_id, 0), shape, &rows))
                .await?;
            let reimport_after = self.random.choose(&confirmations);
            if self.commit_reimport(self.choose_node(), name, job_id, 1, reimport_after).await.is_err()
                || self.random.draw_bool(0.2)
            {
                self.cancel_job(self.choose_node(), name, job_id).await?;
            }
            confirmations
                .push(find_import_commit(&self.get_head(name), job_id).ok().map(|commit| commit.version));
            if self.random.draw_bool(0.7) {
                let write = Write::from_deletes(rows.keys().copied().take(1));
                self.write(self.choose_node(), name, shape, write).await?;
            }
        }
        Ok(())
    }

    /// Cancels an import or releases an export.
    pub async fn cancel_job(&self, index: usize, name: &'static str, job_id: u64) -> Result<()> {
        self.call_node(index, async move |node| node.cancel_job(&Scope::anonymous(name), job_id).await).await
    }

    /// Pins the current version.
    pub async fn begin_export(&self, index: usize, name: &'static str) -> Result<ExportDescription> {
        let first_version = self.with_namespace(name, |namespace| namespace.head.version);
        let export =
            self.call_node(index, async move |node| node.begin_export(&Scope::anonymous(name)).await).await?;
        assert!(
            export.version >= first_version,
            "an export began at {first_version} and pinned {}",
            export.version
        );
        Ok(export)
    }

    /// Reads every part of `export` through random nodes, and compares the rows with the pinned version.
    pub async fn read_export(&self, name: &'static str, export: &ExportDescription) -> Result<()> {
        let table = self.with_namespace(name, |namespace| namespace.get_version(export.version).table);
        let (job_id, mut ids) = (export.job_id, Vec::new());
        for part_index in 0..export.part_count {
            let read_part = |index| async move {
                let read = self.call_node(index, async move |node| {
                    node.get_export_part(&Scope::anonymous(name), job_id, part_index).await
                });
                read.await.inspect_err(|error| {
                    let is_lost = matches!(error.code, ErrorCode::VersionRetired | ErrorCode::JobNotFound);
                    assert!(
                        !is_lost || self.get_head(name).find_job(job_id).is_none(),
                        "export {job_id}: {error}"
                    );
                })
            };
            let rows = self.retry_on_random_nodes(read_part).await?;
            let check = |index| {
                check_row(&table, &rows.ids[index], Some(rows.get_vector(index)), rows.attributes.get(index))
            };
            ids.extend((0..rows.len()).map(check));
        }
        ids.sort_unstable();
        assert_eq!(
            ids,
            table.keys().copied().collect::<Vec<_>>(),
            "export {job_id} of {name} has the wrong rows"
        );
        self.count_event("complete export");
        Ok(())
    }

    /// Tries an idempotent `operation` on up to three nodes.
    pub(crate) async fn retry_on_random_nodes<T, F>(&self, operation: impl Fn(usize) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        for _ in 0..2 {
            if let Ok(value) = operation(self.choose_node()).await {
                return Ok(value);
            }
        }
        operation(self.choose_node()).await
    }

    pub(crate) fn choose_node(&self) -> usize {
        self.random.draw_index(self.topology.roles.len())
    }
}
