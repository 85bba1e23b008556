//! Checked imports and exports.

use pagevec_node::{ConflictPolicy, ErrorCode, ExportDescription, Result, Scope};

use crate::Simulation;
use crate::table::{Shape, Table, check_row, create_batch};

impl Simulation {
    /// Opens an import through node `index`, and returns its job id.
    pub async fn begin_import(&self, index: usize, name: &'static str, shape: Shape) -> Result<u64> {
        self.call_node(index, async move |node| {
            node.begin_import(&Scope::anonymous(name), shape.declare_schema(), None).await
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
        self.call_node(index, async move |node| {
            node.commit_import(&Scope::anonymous(name), job_id, part_count, ConflictPolicy::Replace).await
        })
        .await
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
