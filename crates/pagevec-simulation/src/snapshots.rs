//! Checked operations on snapshots, and purges.

use std::sync::Arc;

use pagevec_node::{
    BatchOutcome, ErrorCode, QueryOutcome, ReadRequest, ReadResult, Result, Scope, WriteIdentity,
};
use tokio::time::sleep;

use crate::model::Mutation;
use crate::{Query, Simulation};

const SNAPSHOT_NAME_COUNT: usize = 3;

impl Simulation {
    /// Creates a snapshot through node `index`, and returns its version.
    pub async fn create_snapshot(
        &self,
        index: usize,
        name: &'static str,
        snapshot_name: &str,
    ) -> Result<u64> {
        let (first_version, snapshot_name) = (self.get_head(name).version, snapshot_name.to_owned());
        let create = self.call_node(index, async move |node| {
            node.get_retention_service().create_snapshot(name, &snapshot_name, None).await
        });
        create.await.inspect(|&version| {
            assert!(version >= first_version, "a snapshot began at {first_version} and has {version}")
        })
    }

    /// Releases a snapshot through node `index`.
    pub async fn release_snapshot(
        &self,
        index: usize,
        name: &'static str,
        snapshot_name: &str,
    ) -> Result<u64> {
        let pinned_version = self.find_snapshot_version(name, snapshot_name);
        let snapshot_name = snapshot_name.to_owned();
        self.with_namespace(name, |namespace| {
            namespace.retention.released_names.insert(snapshot_name.clone())
        });
        self.call_node(index, async move |node| {
            node.get_retention_service().release_snapshot(name, &snapshot_name, pinned_version, None).await
        })
        .await
    }

    /// Restores a snapshot through node `index`, and returns the version that did it.
    pub async fn restore_snapshot(
        &self,
        index: usize,
        name: &'static str,
        snapshot_name: &str,
    ) -> Result<u64> {
        let (pinned_version, snapshot_name) =
            (self.find_snapshot_version(name, snapshot_name), snapshot_name.to_owned());
        self.with_namespace(name, |namespace| namespace.retention.restored_names.push(snapshot_name.clone()));
        let restore = self.call_node(index, async move |node| {
            node.get_retention_service().restore_snapshot(name, &snapshot_name, None).await
        });
        let version = restore.await?;
        let get_table = |version| self.with_namespace(name, |namespace| namespace.get_version(version).table);
        assert_eq!(
            Some(get_table(version)),
            pinned_version.map(get_table),
            "version {version} of {name} restored other rows"
        );
        Ok(version)
    }

    fn find_snapshot_version(&self, name: &str, snapshot_name: &str) -> Option<u64> {
        self.get_head(name)
            .list_snapshots()
            .find(|(other, ..)| *other == snapshot_name)
            .map(|(.., pin)| pin.version)
    }

    fn draw_release(&self, name: &str, snapshot_name: String) -> Mutation {
        let pinned_version =
            self.find_snapshot_version(name, &snapshot_name).filter(|_| self.random.draw_bool(0.8));
        Mutation::ReleaseSnapshot { snapshot_name, pinned_version }
    }

    fn list_pinned_versions(&self, name: &str, snapshot_name: &str, first_version: u64) -> Vec<Option<u64>> {
        self.with_namespace(name, |namespace| {
            namespace.retention.list_pinned_versions(snapshot_name, first_version)
        })
    }

    /// Sends `query` for a snapshot to node `index`. The answer must equal every earlier one at that version.
    pub async fn query_snapshot(
        &self,
        index: usize,
        name: &'static str,
        snapshot_name: &str,
        query: Query,
    ) -> Result<()> {
        let (first_version, version) =
            (self.get_head(name).version, self.find_snapshot_version(name, snapshot_name));
        let expected = self.with_namespace(name, |namespace| namespace.get_version(version.unwrap_or(0)));
        let shape = expected.shape.unwrap_or_else(|| self.choose_shape(name));
        let (request, batch) = (query.create_request(shape), self.draw_reads(shape));
        let batch = if expected.lacks_attributes { vec![ReadRequest::Count(None)] } else { batch };
        let (owned_name, sent_batch) = (snapshot_name.to_owned(), batch.clone());
        let read = self.call_node(index, async move |node| {
            let snapshot = node.open_snapshot(&Scope::anonymous(name), &owned_name).await?;
            let requests =
                [ReadRequest::Search { request, offset: 0, group_limit: None }, ReadRequest::Count(None)];
            let BatchOutcome { version, results, statistics, .. } =
                node.read_snapshot(&Scope::anonymous(name), &snapshot, &requests).await?;
            let [ReadResult::Hits(hits), ReadResult::Count(count)] = &results[..] else {
                panic!("{results:?}")
            };
            let batch_outcome = node.read_snapshot(&Scope::anonymous(name), &snapshot, &sent_batch).await?;
            Ok((QueryOutcome { version, hits: hits.clone(), statistics }, *count, batch_outcome))
        });
        let (outcome, row_count, batch_outcome) = read.await.inspect_err(|error| {
            let is_lost = matches!(error.code, ErrorCode::VersionRetired | ErrorCode::SnapshotNotFound);
            assert!(
                !is_lost || self.list_pinned_versions(name, snapshot_name, first_version).contains(&None),
                "{snapshot_name}: {error}"
            );
        })?;
        assert!(
            self.list_pinned_versions(name, snapshot_name, first_version).contains(&Some(outcome.version))
        );
        let expected = self.with_namespace(name, |namespace| namespace.get_version(outcome.version));
        assert_eq!(row_count as usize, expected.table.len());
        self.check_answer(name, &expected, &query, &outcome);
        self.check_batch(name, &expected, &batch, &batch_outcome);
        self.count_event("snapshot query");
        Ok(())
    }

    /// Requests a purge through node `index`, and returns its version.
    pub async fn purge_namespace(&self, index: usize, name: &'static str) -> Result<u64> {
        self.call_node(index, async move |node| {
            node.get_retention_service().purge_namespace(name, None).await
        })
        .await
    }

    /// Deletes the namespace as a client without a key does, and returns the version that did it.
    pub async fn delete_namespace_without_key(&self, index: usize, name: &'static str) -> Result<u64> {
        self.send_deletion(index, name, Some(WriteIdentity::default())).await
    }

    /// Creates, reads, restores or releases a snapshot, or purges.
    pub(crate) async fn run_retention_operation(self: &Arc<Self>, name: &'static str) -> Result<()> {
        let (random, index) = (&self.random, self.choose_node());
        let names: Vec<_> = self.get_head(name).list_snapshots().map(|(name, ..)| name.to_owned()).collect();
        let query = Query { strategy: pagevec_index::Strategy::LookAhead, ..Query::exact(3) };
        let mutation = match random.draw_integer(0..=if names.is_empty() { 4 } else { 12 }) {
            0 | 1 => Mutation::Purge,
            2..=4 => {
                self.query(index, name, query).await?;
                Mutation::CreateSnapshot(format!("hold-{}", random.draw_index(SNAPSHOT_NAME_COUNT)))
            }
            5..=7 => return self.query_snapshot(index, name, &random.choose(&names), query).await,
            8 | 9 => Mutation::RestoreSnapshot(random.choose(&names)),
            10 | 11 => self.draw_release(name, random.choose(&names)),
            _ => {
                let snapshot_name = random.choose(&names);
                let (first_version, owned_name) = (self.get_head(name).version, snapshot_name.clone());
                let export = self
                    .call_node(index, async move |node| {
                        node.begin_snapshot_export(&Scope::anonymous(name), owned_name).await
                    })
                    .await?;
                assert!(
                    self.list_pinned_versions(name, &snapshot_name, first_version)
                        .contains(&Some(export.version))
                );
                self.call_with_retries(name, self.draw_release(name, snapshot_name)).await?;
                sleep(random.draw_duration(100..=3000)).await;
                let result = self.read_export(name, &export).await;
                let result = result.and(self.read_random_selection(name, &export).await);
                return self.cancel_job(index, name, export.job_id).await.and(result);
            }
        };
        self.call_with_retries(name, mutation).await.map(drop)
    }
}
