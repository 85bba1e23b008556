//! Routes that search a namespace.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Request, State};
use axum::response::Response;
use pagevec_index::format_metric;
use pagevec_index::limits::MAX_DIMENSION;
use pagevec_node::{QueryPermit, QueryStatistics, RecallSample};
use serde::Serialize;

use crate::http::response::ResponseEncoder;
use crate::http::{ApiError, ApiState, ReadAccess, Reservation};
use crate::wire::{
    Operation, ParsedRecall, Projection, QueryResponse, QueryResult, ResultRow, WireRows, parse_query,
    parse_recall,
};

/// Queries for at most this many rows are bounded by the number of permits alone.
const SMALL_RESULT_ROW_COUNT: usize = 100;
/// Covers the records that a search reads per returned row, up to `BASE_DIMENSION`. Beyond it, the estimate
/// grows in proportion to the dimension. See `journal/http-layer.md`.
const BASE_BYTES_PER_RESULT_ROW: usize = 32 << 10;
const BASE_DIMENSION: usize = 768;

pub async fn query_namespace(
    State(state): State<ApiState>,
    ReadAccess(namespace): ReadAccess,
    request: Request,
) -> Result<Response, ApiError> {
    let start_time = Instant::now();
    let encoder = ResponseEncoder::new(request.headers());
    let body = state.read_body(request).await?;
    // Taken after the body has arrived, so that a stalled client holds no permit.
    let permit = state.node.admit_query()?;
    let (query, _body_reservation) = body.parse(parse_query).await?;
    let dimension = match &query.operation {
        Operation::Search(search) => Some(search.vector.len().min(MAX_DIMENSION)),
        _ => None,
    };
    let (_permit, reservation) =
        reserve_result(&state, permit, &namespace, query.operation.get_row_limit(), dimension).await?;
    if let Some(expected) = query.expected_metric {
        let actual = state.node.describe_namespace(&namespace).await?.schema.metric;
        if actual != expected {
            let (expected, actual) = (format_metric(expected), format_metric(actual));
            return Err(ApiError::invalid(format!(
                "distance_metric is {expected}, but the namespace uses {actual}"
            )));
        }
    }

    // Called after the query, when the node holds the schema of the version that was read, or of a later one.
    let check_projection = |projection: &Projection| {
        let head = state.node.get_cached_head(&namespace)?;
        head.schema.as_ref().map_or(Ok(()), |schema| projection.check_names(schema))
    };
    let execution_start_time = Instant::now();
    let (version, result, statistics) = match query.operation {
        Operation::Search(search) => {
            let outcome = state.node.query_page(&namespace, search, query.offset).await?;
            check_projection(&query.projection)?;
            let rows = project_rows(outcome.hits, 0, query.projection);
            (outcome.version, QueryResult::Rows(rows), outcome.statistics)
        }
        Operation::Lookup(lookup) => {
            let outcome = state.node.lookup(&namespace, lookup).await?;
            check_projection(&query.projection)?;
            let rows = project_rows(outcome.rows, query.offset, query.projection);
            (outcome.version, QueryResult::Rows(rows), outcome.statistics)
        }
        Operation::Count { filter, labels } => {
            let outcome = state.node.count(&namespace, filter).await?;
            let counts = labels.into_iter().map(|label| (label, outcome.count)).collect();
            (outcome.version, QueryResult::Aggregations(counts), QueryStatistics::default())
        }
    };
    let response =
        QueryResponse::new(result, version, statistics, execution_start_time.elapsed(), start_time.elapsed());
    encoder.encode_query_response(&state.codec_pool, response, reservation).await
}

/// Reserves memory for a result of `row_count` rows. A query releases its permit while it waits, so that
/// large queries cannot lock out small ones. `dimension` is that of the query vector, if there is one.
async fn reserve_result(
    state: &ApiState,
    permit: QueryPermit,
    namespace: &str,
    row_count: usize,
    dimension: Option<usize>,
) -> Result<(QueryPermit, Reservation), ApiError> {
    if row_count <= SMALL_RESULT_ROW_COUNT {
        return Ok((permit, state.result_budget.reserve_bytes(0).await?));
    }
    let dimension = match dimension {
        Some(dimension) => dimension,
        None => state.node.get_dimension(namespace).await?,
    };
    drop(permit);
    let row_bytes = BASE_BYTES_PER_RESULT_ROW * dimension.max(BASE_DIMENSION) / BASE_DIMENSION;
    let reservation = state.result_budget.reserve_bytes(row_count * row_bytes).await?;
    Ok((state.node.admit_query()?, reservation))
}

fn project_rows(rows: Vec<impl Into<ResultRow>>, offset: usize, projection: Projection) -> WireRows {
    WireRows {
        rows: rows.into_iter().skip(offset).map(Into::into).collect(),
        projection: Arc::new(projection),
    }
}

#[derive(Serialize)]
struct RecallResponse {
    avg_recall: f64,
    avg_ann_count: f64,
    avg_exhaustive_count: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    ground_truth: Option<Vec<GroundTruth>>,
}

#[derive(Serialize)]
struct GroundTruth {
    query_vector: Vec<f32>,
    nearest_neighbors: WireRows,
}

pub async fn measure_recall(
    State(state): State<ApiState>,
    ReadAccess(namespace): ReadAccess,
    request: Request,
) -> Result<Response, ApiError> {
    let encoder = ResponseEncoder::new(request.headers());
    let body = state.read_body(request).await?;
    let permit = state.node.admit_query()?;
    let (recall, _body_reservation) = body.parse(parse_recall).await?;
    let ParsedRecall { vector, query_count, top_k, filter, includes_ground_truth } = recall;
    let _reservation = reserve_result(&state, permit, &namespace, query_count * top_k, None).await?;
    let samples = state.node.measure_recall(&namespace, vector, query_count, top_k, filter).await?;

    let compute_mean = |get_value: fn(&RecallSample) -> f64| {
        (!samples.is_empty()).then(|| samples.iter().map(get_value).sum::<f64>() / samples.len() as f64)
    };
    let mut response = RecallResponse {
        avg_recall: compute_mean(|sample| sample.recall).unwrap_or(1.0),
        avg_ann_count: compute_mean(|sample| sample.approximate_hits.len() as f64).unwrap_or(0.0),
        avg_exhaustive_count: compute_mean(|sample| sample.exact_hits.len() as f64).unwrap_or(0.0),
        ground_truth: None,
    };
    let mut data_bytes = 0;
    if includes_ground_truth {
        let convert_sample = |sample: RecallSample| {
            let nearest_neighbors = project_rows(sample.exact_hits, 0, Projection::default());
            data_bytes += size_of_val(sample.vector.as_slice()) + nearest_neighbors.compute_logical_bytes();
            GroundTruth { query_vector: sample.vector, nearest_neighbors }
        };
        response.ground_truth = Some(samples.into_iter().map(convert_sample).collect());
    }
    encoder.encode_response(&state.codec_pool, response, data_bytes, None).await
}
