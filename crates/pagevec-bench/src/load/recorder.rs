//! Sends requests and appends them to the history.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use super::QueryOptions;
use super::writer::Writer;
use crate::client::{INDEXER_ACCESS_KEY, Versioned, encode_write};
use crate::cluster::Role;
use crate::dataset::QueryVector;
use crate::history::{Change, Failure, History, Operation, QueryClass, QueryRequest, Sample, get_time};
use crate::retry::retry_request;
use crate::target::Target;

/// Each query in flight holds a connection. Queries past this bound fail at the client.
const MAX_QUERIES_IN_FLIGHT: usize = 8192;
const PROBED_ID_COUNT: usize = 4;
const AUDIT_BATCH_LENGTH: usize = 256;
const AUDIT_LOOKUPS_PER_NODE: usize = 2;
/// The audit looks up a sample of each write if all writes have more ids than this.
const MAX_AUDITED_ID_COUNT: usize = 100_000;

/// The state that the request tasks of one run share.
pub struct Recorder {
    pub target: Arc<Target>,
    pub history: Mutex<History>,
    pub(super) writer: Mutex<Writer>,
    query_fields: Value,
    query_permits: Semaphore,
}

impl Recorder {
    pub(super) fn new(
        target: Arc<Target>,
        options: &QueryOptions,
        earlier_histories: &[History],
    ) -> Result<Self> {
        Ok(Self {
            history: Mutex::new(History::new(target.dataset.get_options().clone(), options.clone())),
            writer: Mutex::new(Writer::new(target.dataset.get_initial_row_count(), earlier_histories)),
            query_fields: options.encode_fields().context("invalid --filter or --query-fields")?,
            query_permits: Semaphore::new(MAX_QUERIES_IN_FLIGHT),
            target,
        })
    }

    /// Times `send`, which receives the URL of the next node in rotation.
    async fn time_operation<Request, Response, F: Future<Output = Versioned<Response>>>(
        &self,
        request: Request,
        scheduled_time: f64,
        send: impl FnOnce(Arc<str>) -> F,
    ) -> Operation<Request, Response> {
        let (endpoint, send_time) = (self.target.pick_node(), get_time());
        let result = send(endpoint.url).await;
        Operation {
            request,
            node_index: endpoint.node_index,
            scheduled_time,
            send_time,
            finish_time: get_time(),
            result,
        }
    }

    /// Sends and records a vector query.
    pub async fn record_query(&self, request: QueryRequest, scheduled_time: f64) {
        let vector = self.target.dataset.read_query(request.vector);
        let send = |url: Arc<str>| async move {
            let vector = vector.map_err(|error| Failure::new(Failure::NOT_SENT, error))?;
            let _permit = self.query_permits.try_acquire().map_err(|_| {
                Failure::new(Failure::NOT_SENT, format!("{MAX_QUERIES_IN_FLIGHT} queries are in flight"))
            })?;
            self.target.client.query(&url, &vector, &self.query_fields).await
        };
        let query = self.time_operation(request, scheduled_time, send).await;
        self.history.lock().queries.push(query);
    }

    /// Sends and records a write, then reads some of its rows through other nodes.
    pub(super) async fn record_write(
        &self,
        changes: Vec<Change>,
        scheduled_time: f64,
    ) -> Result<(), Failure> {
        let probed: Vec<Change> = changes.sample(&mut rand::rng(), PROBED_ID_COUNT).copied().collect();
        let mut probed_rows: Vec<u64> =
            probed.iter().filter_map(|change| change.source_row).take(1).collect();
        {
            let writer = self.writer.lock();
            probed_rows.extend(
                changes
                    .iter()
                    .find(|change| change.source_row.is_none())
                    .map(|it| writer.get_source_row(it.id)),
            );
        }
        let body = tokio::task::block_in_place(|| encode_write(&self.target.dataset, &changes));
        let send = |url: Arc<str>| async move {
            self.target
                .client
                .write(&url, body.map_err(|error| Failure::new(Failure::NOT_SENT, error))?)
                .await
        };
        let write = self.time_operation(changes, scheduled_time, send).await;
        let result = write.result.clone().map(drop);
        self.writer.lock().finish_write(&write);
        self.history.lock().writes.push(write);
        let queries = probed_rows.into_iter().map(|source_row| {
            let request =
                QueryRequest { vector: QueryVector::SourceRow(source_row), class: QueryClass::WrittenRow };
            self.record_query(request, get_time())
        });
        // A failed lookup is in the history, and is no reason to report the write as failed.
        let lookup = self.record_lookup(probed.iter().map(|change| change.id).collect());
        let _ = tokio::join!(futures::future::join_all(queries), lookup);
        result
    }

    /// Deletes `ids`, except those that another write has locked.
    pub async fn record_deletes(&self, ids: impl IntoIterator<Item = u64>) -> Result<(), Failure> {
        let changes = self.writer.lock().plan_deletes(ids);
        if changes.is_empty() { Ok(()) } else { self.record_write(changes, get_time()).await }
    }

    /// Deletes the initial ids that match `filter`, in as many steps as it takes. No other write may name such an id.
    pub async fn record_filter_deletion(&self, filter: &str) -> Result<()> {
        let is_initial_id = json!(["id", "Lt", self.target.dataset.get_initial_row_count()]);
        let filter = &json!(["And", [serde_json::from_str::<Value>(filter)?, is_initial_id]]);
        let mut has_remaining_rows = true;
        while has_remaining_rows {
            let key = &format!("{:032x}", rand::random::<u128>());
            let send = async |_| {
                let send_attempt = || async {
                    let url = self.target.pick_node().url;
                    let result = self.target.client.delete_by_filter(&url, filter, key).await;
                    result.inspect_err(|failure| println!("a step of the deletion failed: {failure}"))
                };
                let (version, (row_count, rows_remaining)) = retry_request(send_attempt).await?;
                has_remaining_rows = rows_remaining;
                Ok((version, row_count))
            };
            let step = self.time_operation(filter.to_string(), get_time(), send).await;
            let (_, row_count) = step.result.clone().context("the deletion failed")?;
            println!("deleted {row_count} rows in {:.0} ms", step.get_latency_ms());
            self.history.lock().filter_deletes.push(step);
        }
        Ok(())
    }

    async fn record_lookup(&self, ids: Vec<u64>) -> Result<(), Failure> {
        let ids = &ids;
        let send =
            |url: Arc<str>| async move { self.target.client.look_up(&url, &self.target.dataset, ids).await };
        let lookup = self.time_operation(ids.clone(), get_time(), send).await;
        let result = lookup.result.as_ref().map(drop).map_err(Failure::clone);
        self.history.lock().lookups.push(lookup);
        result
    }

    async fn record_count(&self) -> Result<(), Failure> {
        let send = |url: Arc<str>| async move { self.target.client.count(&url).await };
        let count = self.time_operation((), get_time(), send).await;
        let result = count.result.clone().map(drop);
        self.history.lock().counts.push(count);
        result
    }

    /// Audits the ids that this run has written. Requires that no write is in flight.
    pub(super) async fn audit_writes(&self) -> Result<()> {
        let ids: Vec<u64> = {
            let history = self.history.lock();
            let id_count: usize = history.writes.iter().map(|write| write.request.len()).sum();
            let step = id_count.div_ceil(MAX_AUDITED_ID_COUNT).max(1);
            let changes = history.writes.iter().flat_map(|write| write.request.iter().step_by(step));
            changes.map(|change| change.id).collect()
        };
        if ids.is_empty() { Ok(()) } else { self.audit_ids(&ids).await }
    }

    /// Looks up `ids` and counts the rows.
    pub(super) async fn audit_ids(&self, ids: &[u64]) -> Result<()> {
        let lookups = futures::stream::iter(ids.chunks(AUDIT_BATCH_LENGTH))
            .map(|batch| retry_request(|| self.record_lookup(batch.to_vec())));
        lookups
            .buffer_unordered(AUDIT_LOOKUPS_PER_NODE * self.target.count_nodes())
            .try_collect::<()>()
            .await
            .context("the final lookup failed")?;
        retry_request(|| self.record_count()).await.context("the final count failed")
    }

    /// Records the store's counters and the processes' usage, unless the store does not answer.
    pub(super) async fn record_sample(&self) {
        let mut sample = Sample::default();
        if let Some(store) = &self.target.store {
            let Ok(statistics) = store.get_statistics().await else { return };
            sample.store = statistics.total;
            [sample.head_store, sample.membership_store] = ["heads/", "nodes/"].map(|directory| {
                let entries = statistics.prefixes.iter().filter(|(prefix, _)| prefix.ends_with(directory));
                entries.map(|(_, counters)| *counters).sum()
            });
            sample.indexer_store = statistics.clients.get(INDEXER_ACCESS_KEY).copied().unwrap_or_default();
        }
        sample.time = get_time();
        [sample.query_nodes, sample.indexers, sample.store_process, sample.client] =
            [Role::Query, Role::Indexer, Role::Store, Role::Client]
                .map(|role| self.target.monitor.read_usage(role));
        self.history.lock().samples.push(sample);
    }

    /// Records the indexing backlog and the recent publications, if the next node answers.
    pub(super) async fn record_index_state(&self) {
        let (client, url) = (&self.target.client, self.target.pick_node().url);
        if let Ok(metadata) = client.poll_namespace(&url, "/metadata").await {
            self.history
                .lock()
                .backlog
                .push((get_time(), metadata["index"]["unindexed_rows"].as_u64().unwrap_or(0)));
        }
        if let Ok(response) = client.poll_namespace(&url, "/versions").await {
            let publications = response["versions"].as_array().into_iter().flatten();
            self.history
                .lock()
                .publications
                .extend(publications.filter_map(|entry| entry["index_version"].as_u64()));
        }
    }
}
