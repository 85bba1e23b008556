//! Loads the initial rows, through the import routes or through the write API.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use pagevec_dataset::npy;
use reqwest::Method;
use serde_json::{Value, json};

use crate::client::{encode_import_part, encode_write, send_request};
use crate::dataset::METRIC_NAME;
use crate::history::Change;
use crate::retry::{retry_request, wait_until};
use crate::target::Target;

const PART_BYTES: u64 = 32 << 20;
/// Room for an id and attributes in JSON, which dominate at low dimensions.
const ROW_OVERHEAD_BYTES: u64 = 128;
const ARCHIVE_ROW_OVERHEAD_BYTES: u64 = 2000;
const WRITE_ROW_COUNT: u64 = 1000;
const REQUEST_CONCURRENCY: usize = 8;
const BUILD_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// An import whose part `k` holds the ids from `first_id + k * part_row_count`, so that any machine can
/// upload any part.
pub struct Import<'a> {
    target: &'a Target,
    id: String,
    first_id: u64,
}

impl<'a> Import<'a> {
    /// Starts an import.
    pub async fn begin(target: &'a Target) -> Result<Self> {
        let schema = target
            .dataset
            .get_options()
            .partition_key
            .then(|| json!({"matter": {"type": "string", "partition_key": true}}));
        Self::begin_with_schema(target, schema.into()).await
    }

    /// Starts an import that declares attribute types.
    pub async fn begin_with_schema(target: &'a Target, schema: Value) -> Result<Self> {
        let body = json!({"distance_metric": METRIC_NAME, "schema": schema});
        let response = send_import_request(target, Method::POST, "", Some(&body)).await?;
        let id = match &response["import_id"] {
            Value::String(id) => id.clone(),
            Value::Number(id) => id.to_string(),
            _ => bail!("the response {response} has no import_id"),
        };
        Ok(Self { target, id, first_id: 0 })
    }

    /// Refers to an import that another process started.
    pub fn resume(target: &'a Target, id: String, first_id: u64) -> Self {
        Self { target, id, first_id }
    }

    /// The id that [`Import::resume`] takes.
    pub fn get_id(&self) -> &str {
        &self.id
    }

    fn get_part_row_count(&self) -> u64 {
        let dataset = &self.target.dataset;
        let overhead_bytes =
            if dataset.get_options().archive_rows { ARCHIVE_ROW_OVERHEAD_BYTES } else { ROW_OVERHEAD_BYTES };
        PART_BYTES / (4 * dataset.get_dimension() as u64 + overhead_bytes)
    }

    /// Returns the number of parts that hold `row_count` rows.
    pub fn count_parts(&self, row_count: u64) -> u64 {
        row_count.div_ceil(self.get_part_row_count())
    }

    /// Uploads `parts` of `row_count` ids. `get_source_row` maps an id to its vector.
    pub async fn upload_parts(
        &self,
        parts: Range<u64>,
        row_count: u64,
        get_source_row: impl Fn(u64) -> u64 + Send + Sync + 'static,
    ) -> Result<()> {
        let dataset = self.target.dataset.clone();
        let encode_part = move |ids: Range<u64>| {
            if dataset.get_options().archive_rows || dataset.get_options().matters {
                return Ok((
                    String::new(),
                    encode_import_part(&dataset, ids.map(|id| (id, get_source_row(id))))?,
                ));
            }
            let query_string = format!("?first_id={}", ids.start);
            Ok((
                query_string,
                npy::encode_rows(&dataset.read_rows(ids.map(&get_source_row))?, dataset.get_dimension()),
            ))
        };
        self.upload_encoded_parts(parts, row_count, encode_part).await
    }

    /// Uploads `parts` of `row_count` ids. `encode_part` maps ids to a query string and a body.
    pub async fn upload_encoded_parts(
        &self,
        parts: Range<u64>,
        row_count: u64,
        encode_part: impl Fn(Range<u64>) -> Result<(String, Vec<u8>)> + Send + Sync + 'static,
    ) -> Result<()> {
        let encode_part = Arc::new(encode_part);
        let upload_part = async |part_index: u64| {
            let first_id = self.first_id + part_index * self.get_part_row_count();
            let ids = first_id..(self.first_id + row_count).min(first_id + self.get_part_row_count());
            let encode_part = encode_part.clone();
            let (query_string, body) = tokio::task::spawn_blocking(move || encode_part(ids)).await??;
            let body = Bytes::from(body);
            let suffix = format!("/imports/{}/parts/{part_index}{query_string}", self.id);
            let send_part = || {
                let request =
                    self.target.client.build_request(Method::PUT, &self.target.pick_node().url, 1, &suffix);
                send_request::<Value>(request.body(body.clone()))
            };
            retry_request(send_part)
                .await
                .map(drop)
                .with_context(|| format!("cannot upload part {part_index}"))
        };
        futures::stream::iter(parts)
            .map(upload_part)
            .buffer_unordered(REQUEST_CONCURRENCY)
            .try_collect()
            .await
    }

    /// Commits the parts of `row_count` rows and waits until they are published.
    pub async fn commit(&self, row_count: u64) -> Result<()> {
        let body = json!({"part_count": self.count_parts(row_count)});
        send_import_request(self.target, Method::POST, &format!("/{}/commit", self.id), Some(&body)).await?;
        wait_until("the import is published", BUILD_TIMEOUT, async || {
            tokio::time::sleep(Duration::from_millis(400)).await;
            let status =
                send_import_request(self.target, Method::GET, &format!("/{}", self.id), None).await?;
            ensure!(
                status["state"] == "building" || status["state"] == "done",
                "the import's status is {status}"
            );
            self.target.monitor.check_processes()?;
            Ok(status["state"] == "done")
        })
        .await
    }
}

async fn send_import_request(
    target: &Target,
    method: Method,
    suffix: &str,
    body: Option<&Value>,
) -> Result<Value> {
    let suffix = format!("/imports{suffix}");
    let send = || {
        let request = target.client.build_request(method.clone(), &target.pick_node().url, 1, &suffix);
        send_request(if let Some(body) = body { request.json(body) } else { request })
    };
    retry_request(send).await.with_context(|| format!("{method} {suffix} failed"))
}

/// Imports the ids `0..row_count`, and waits until they are published.
pub async fn import_rows(
    target: &Target,
    row_count: u64,
    get_source_row: impl Fn(u64) -> u64 + Send + Sync + 'static,
) -> Result<()> {
    let import = Import::begin(target).await?;
    import.upload_parts(0..import.count_parts(row_count), row_count, get_source_row).await?;
    import.commit(row_count).await
}

/// Upserts the initial rows with their attributes, as fast as the cluster accepts them.
pub async fn write_initial_rows(target: &Target) -> Result<()> {
    let row_count = target.dataset.get_initial_row_count();
    let write_batch = async |first_id: u64| {
        let ids = first_id..row_count.min(first_id + WRITE_ROW_COUNT);
        let changes: Vec<_> = ids.map(|id| Change { id, source_row: Some(id) }).collect();
        let body = encode_write(&target.dataset, &changes)?;
        let send = || async { target.client.write(&target.pick_node().url, body.clone()).await };
        retry_request(send)
            .await
            .map(drop)
            .with_context(|| format!("cannot write the rows from id {first_id}"))
    };
    let first_ids = futures::stream::iter((0..row_count).step_by(WRITE_ROW_COUNT as usize));
    first_ids.map(write_batch).buffer_unordered(REQUEST_CONCURRENCY).try_collect().await
}
