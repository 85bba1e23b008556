//! The requests that the benchmark sends to nodes and to the test store. Nothing is retried here.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use pagevec_dataset::{ArchiveAttributes, MatterAttributes};
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap, RETRY_AFTER};
use reqwest::{Method, RequestBuilder};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::dataset::{Dataset, METRIC_NAME, RowAttributes};
use crate::history::{Answer, Change, Failure, Hit, Performance, StoreCounters};
use crate::retry::retry_request;
use crate::wire_id::WireId;

/// Longer than the nodes' own query and write timeouts, so that their errors are the ones recorded.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(40);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// Shorter than the servers' idle timeout, so that no request races with a closing connection.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// The test store counts requests by access key; indexers use this one.
pub const INDEXER_ACCESS_KEY: &str = "indexer";

/// A reported `index_version` and a response, or the reason for their absence.
pub type Versioned<T> = Result<(u64, T), Failure>;

/// Sends `request` and parses its JSON response.
pub async fn send_request<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, Failure> {
    #[derive(Deserialize)]
    struct ErrorBody {
        code: String,
        error: String,
    }
    let convert_error = |error: reqwest::Error| {
        let code = match &error {
            error if error.is_connect() => Failure::NOT_SENT,
            error if error.is_timeout() => "timeout",
            _ => "transport",
        };
        Failure::new(code, format!("{:#}", anyhow::Error::new(error)))
    };
    let response = request.send().await.map_err(convert_error)?;
    let (status, has_retry_after) = (response.status(), response.headers().contains_key(RETRY_AFTER));
    let body = response.bytes().await.map_err(convert_error)?;
    if status.is_success() {
        return serde_json::from_slice(&body)
            .map_err(|error| Failure::new(Failure::MALFORMED_RESPONSE, error));
    }
    Err(match serde_json::from_slice::<ErrorBody>(&body) {
        Ok(body) => {
            Failure { status: Some(status.as_u16()), code: body.code, message: body.error, has_retry_after }
        }
        Err(_) => Failure::new("foreign_error", format!("{status}: {}", String::from_utf8_lossy(&body))),
    })
}

/// A client of one namespace. Each method takes the base URL of the node to use.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    namespace: String,
}

impl Client {
    /// Creates a client that sends `api_key` as its bearer token.
    pub fn new(namespace: &str, api_key: Option<&str>) -> Result<Self> {
        let mut headers = HeaderMap::new();
        if let Some(api_key) = api_key {
            headers.insert(AUTHORIZATION, format!("Bearer {api_key}").parse().context("invalid API key")?);
        }
        let builder = reqwest::Client::builder().no_proxy().default_headers(headers).timeout(REQUEST_TIMEOUT);
        Ok(Self {
            http: builder.pool_idle_timeout(IDLE_CONNECTION_TIMEOUT).build()?,
            namespace: namespace.into(),
        })
    }

    /// Starts a request to `/v{api_version}/namespaces/{namespace}{suffix}`.
    pub fn build_request(&self, method: Method, url: &str, api_version: u8, suffix: &str) -> RequestBuilder {
        self.http.request(method, format!("{url}/v{api_version}/namespaces/{}{suffix}", self.namespace))
    }

    /// Sends a vector query. The vector goes as a JSON array, as the stock SDKs send it.
    pub async fn query(&self, url: &str, vector: &[f32], other_fields: &Value) -> Versioned<Answer> {
        #[derive(Serialize)]
        struct Request<'a> {
            rank_by: (&'a str, &'a str, &'a [f32]),
            #[serde(flatten)]
            other_fields: &'a Value,
        }
        #[derive(Deserialize)]
        struct Response {
            index_version: u64,
            rows: Vec<Hit>,
            performance: Performance,
        }
        let body = Request { rank_by: ("vector", "ANN", vector), other_fields };
        let response: Response =
            send_request(self.build_request(Method::POST, url, 2, "/query").json(&body)).await?;
        Ok((response.index_version, Answer { rows: response.rows, performance: response.performance }))
    }

    /// Sends a body from [`encode_write`].
    pub async fn write(&self, url: &str, body: bytes::Bytes) -> Versioned<()> {
        #[derive(Deserialize)]
        struct Response {
            index_version: u64,
        }
        let request = self.build_request(Method::POST, url, 2, "").header(CONTENT_TYPE, "application/json");
        Ok((send_request::<Response>(request.body(body)).await?.index_version, ()))
    }

    /// Sends one step of a deletion by `filter`. Returns the number of deleted rows, and whether any remain.
    pub async fn delete_by_filter(&self, url: &str, filter: &Value, key: &str) -> Versioned<(u64, bool)> {
        #[derive(Deserialize)]
        struct Response {
            index_version: u64,
            rows_deleted: u64,
            #[serde(default)]
            rows_remaining: bool,
        }
        let body = json!({"delete_by_filter": filter, "delete_by_filter_allow_partial": true});
        let request = self.build_request(Method::POST, url, 2, "").header("Idempotency-Key", key);
        let response: Response = send_request(request.json(&body)).await?;
        Ok((response.index_version, (response.rows_deleted, response.rows_remaining)))
    }

    /// Returns the source row of each of `ids` that exists.
    pub async fn look_up(&self, url: &str, dataset: &Dataset, ids: &[u64]) -> Versioned<BTreeMap<u64, u64>> {
        #[derive(Deserialize)]
        struct Row {
            #[serde(deserialize_with = "crate::wire_id::deserialize_id")]
            id: u64,
            /// Imported rows lack it, and their id is their source row.
            source_row: Option<u64>,
        }
        #[derive(Deserialize)]
        struct Response {
            index_version: u64,
            rows: Vec<Row>,
        }
        let ids: Vec<_> = ids.iter().map(|&id| WireId::new(dataset, id)).collect();
        let body =
            json!({"filters": ["id", "In", ids], "limit": ids.len(), "exclude_attributes": ["vector"]});
        let response: Response =
            send_request(self.build_request(Method::POST, url, 2, "/query").json(&body)).await?;
        Ok((
            response.index_version,
            response.rows.iter().map(|row| (row.id, row.source_row.unwrap_or(row.id))).collect(),
        ))
    }

    /// Counts all rows.
    pub async fn count(&self, url: &str) -> Versioned<u64> {
        let body = json!({"aggregate_by": {"count": ["Count"]}});
        let response: Value =
            send_request(self.build_request(Method::POST, url, 2, "/query").json(&body)).await?;
        let fields = response["index_version"].as_u64().zip(response["aggregations"]["count"].as_u64());
        fields.ok_or_else(|| Failure::new(Failure::MALFORMED_RESPONSE, response))
    }

    /// Fetches `/v1/namespaces/{namespace}{suffix}` with a short timeout.
    pub async fn poll_namespace(&self, url: &str, suffix: &str) -> Result<Value, Failure> {
        send_request(self.build_request(Method::GET, url, 1, suffix).timeout(POLL_TIMEOUT)).await
    }

    /// Returns the namespace's entry in `/v1/status`.
    pub async fn get_namespace_status(&self, url: &str) -> Result<Value> {
        let status: Value = retry_request(|| send_request(self.http.get(format!("{url}/v1/status")))).await?;
        let mut namespaces = status["namespaces"].as_array().into_iter().flatten();
        let entry = namespaces.find(|entry| entry["id"] == self.namespace).cloned();
        entry.with_context(|| format!("the status of {url} does not list namespace {}", self.namespace))
    }

    /// Returns whether the node answers `/readyz` with success.
    pub async fn is_ready(&self, url: &str) -> bool {
        let response = self.http.get(format!("{url}/readyz")).timeout(POLL_TIMEOUT).send().await;
        response.is_ok_and(|response| response.status().is_success())
    }

    /// Returns a node's Prometheus metrics, if it answers.
    pub async fn get_metrics(&self, url: &str) -> Option<String> {
        self.http.get(format!("{url}/metrics")).timeout(POLL_TIMEOUT).send().await.ok()?.text().await.ok()
    }
}

#[derive(Serialize)]
struct WireRow {
    id: WireId,
    vector: String,
    #[serde(flatten)]
    attributes: Option<RowAttributes>,
    #[serde(flatten)]
    archive_attributes: Option<ArchiveAttributes>,
    #[serde(flatten)]
    matter_attributes: Option<MatterAttributes>,
}

impl WireRow {
    fn new(dataset: &Dataset, id: u64, source_row: u64, is_imported: bool) -> Result<Self> {
        let attributes = dataset.get_attributes(source_row);
        Ok(Self {
            id: WireId::new(dataset, id),
            vector: BASE64_STANDARD.encode(bytemuck::cast_slice(&dataset.read_row(source_row)?)),
            matter_attributes: attributes.matter_attributes,
            attributes: (!is_imported).then_some(attributes),
            archive_attributes: dataset
                .get_options()
                .archive_rows
                .then(|| ArchiveAttributes::generate(source_row)),
        })
    }
}

/// Returns the JSON body of an import part. `rows` yields each id with its source row.
pub fn encode_import_part(dataset: &Dataset, rows: impl Iterator<Item = (u64, u64)>) -> Result<Vec<u8>> {
    let rows = rows.map(|(id, source_row)| WireRow::new(dataset, id, source_row, true));
    Ok(serde_json::to_vec(&BTreeMap::from([("upsert_rows", rows.collect::<Result<Vec<_>>>()?)]))?)
}

/// Returns the body of a write request, with base64 vectors.
pub fn encode_write(dataset: &Dataset, changes: &[Change]) -> Result<bytes::Bytes> {
    #[derive(Serialize)]
    struct Request {
        upsert_rows: Vec<WireRow>,
        deletes: Vec<WireId>,
        distance_metric: &'static str,
    }
    let mut request = Request { upsert_rows: Vec::new(), deletes: Vec::new(), distance_metric: METRIC_NAME };
    for &Change { id, source_row } in changes {
        match source_row {
            Some(source_row) => request.upsert_rows.push(WireRow::new(dataset, id, source_row, false)?),
            None => request.deletes.push(WireId::new(dataset, id)),
        }
    }
    Ok(serde_json::to_vec(&request)?.into())
}

/// The document at the test store's `/_admin/stats`.
#[derive(Deserialize)]
pub struct StoreStatistics {
    #[serde(flatten)]
    pub total: StoreCounters,
    pub prefixes: BTreeMap<String, StoreCounters>,
    /// Counters by access key.
    #[serde(default)]
    pub clients: BTreeMap<String, StoreCounters>,
}

/// The test store's administration routes.
#[derive(Clone)]
pub struct StoreAdmin {
    http: reqwest::Client,
    url: String,
}

impl StoreAdmin {
    /// Creates a client of the store at `url`.
    pub fn new(url: &str) -> Result<Self> {
        Ok(Self {
            http: reqwest::Client::builder().no_proxy().timeout(REQUEST_TIMEOUT).build()?,
            url: url.into(),
        })
    }

    /// Returns the cumulative counters.
    pub async fn get_statistics(&self) -> Result<StoreStatistics, Failure> {
        send_request(self.http.get(format!("{}/_admin/stats", self.url))).await
    }

    /// Changes the given fields of the configuration.
    pub async fn configure(&self, fields: &Value) -> Result<()> {
        let request = self.http.post(format!("{}/_admin/config", self.url)).json(fields);
        send_request::<Value>(request).await.map(drop).with_context(|| format!("the store refused {fields}"))
    }
}
