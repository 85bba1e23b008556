//! Routes that search a namespace.

use std::pin::pin;
use std::time::Instant;

use axum::extract::{Request, State};
use axum::response::Response;
use pagevec_index::limits::MAX_DIMENSION;
use pagevec_index::{Filter, format_metric, round_top_k};
use pagevec_node::{
    BatchOutcome, Cursor, MemoryReservation, OpenSnapshot, QueryPermit, ReadBatch, ReadRequest, ReadVersion,
    RecallSample, Scope,
};
use serde::Serialize;

use crate::http::principal::Principal;
use crate::http::response::ResponseEncoder;
use crate::http::result_memory::{FILTER_COPY_COUNT, QueryResources};
use crate::http::row_filter::RowFilter;
use crate::http::{ApiError, ApiState, AuditDetails, AuditSubject, Authenticated, Authorized};
use crate::wire::{
    ParsedQuery, ParsedRecall, Projection, QueryResponse, QueryResult, ResultSummary, WireRows, parse_query,
    parse_recall,
};

/// Sorting the ids of larger filters would occupy an I/O thread for milliseconds.
const MAX_INLINE_FILTER_BYTES: usize = 512 << 10;

pub async fn query_namespace(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    Authenticated(principal): Authenticated,
    request: Request,
) -> Response {
    state.query_observer.observe_query(pin!(serve_query(&state, scope, &principal, request))).await
}

async fn serve_query(
    state: &ApiState,
    scope: Scope,
    principal: &Principal,
    request: Request,
) -> Result<Response, ApiError> {
    let start_time = Instant::now();
    let encoder = ResponseEncoder::new(request.headers());
    let audit_subject = AuditSubject::from_request(&request);
    let body = state.query_body_reader.read_body(request).await?;
    // Taken after the body has arrived, so that a stalled client holds no permit.
    let permit = state.node.admit_query(&scope)?;
    let answer = pin!(async {
        let namespace = scope.get_namespace().to_owned();
        let parse_body = audit_subject.wrap_parser(move |bytes| parse_query(&namespace, bytes));
        let (mut query, body_reservation) = body.parse(parse_body).await?;
        if let Some(snapshot_name) = &query.snapshot_name {
            audit_subject.snapshot.get_or_init(|| snapshot_name.clone());
        }
        // A row that has left the key's filter is still within it in an earlier version.
        if principal.row_filter.is_some() {
            if query.snapshot_name.is_some() {
                return Err(principal
                    .create_denial("has filters, so it reads only the current version, and no snapshot"));
            }
            query.max_staleness = None;
        }
        if query.max_staleness.is_none() || query.snapshot_name.is_some() {
            permit.check_store_access()?;
        }
        let (scope, filter_bytes) =
            prepare_row_filter(state, scope, principal.row_filter.as_ref(), &query).await?;
        answer_query(
            state,
            &scope,
            query,
            permit,
            body_reservation,
            audit_subject.get_memory_bytes() + filter_bytes,
            start_time,
        )
        .await
    });
    let (response, reservation) = state.node.run_with_query_deadline(answer).await?;
    let details = AuditDetails {
        row_count: Some(response.get_result().count_rows() as u64),
        response: audit_subject.encode_response(&response.get_result().summarize_result())?,
        ..AuditDetails::from_version(response.index_version)
    };
    Ok(details.attach_to(encoder.encode_query_response(&state.codec_pool, response, reservation).await?))
}

/// Returns `scope` with the form of `row_filter` that the I/O threads can copy quickly, and the size of the copies for
/// `query`.
async fn prepare_row_filter(
    state: &ApiState,
    scope: Scope,
    row_filter: Option<&RowFilter>,
    query: &ParsedQuery,
) -> Result<(Scope, usize), ApiError> {
    let Some(row_filter) = row_filter else { return Ok((scope, 0)) };
    let (mut prepared, mut copy_count) = (&row_filter.parsed, FILTER_COPY_COUNT);
    if prepared.memory_bytes > MAX_INLINE_FILTER_BYTES {
        let schema = state.node.describe_namespace(&scope).await?.schema;
        prepared = row_filter.conform_ids(&schema, &state.codec_pool).await?;
        // Only the calls to the owners copy a set of ids.
        copy_count = 1;
    }
    let byte_count = copy_count * query.requests.len() * prepared.memory_bytes;
    Ok((scope.with_row_filter(Some(prepared.filter.clone())), byte_count))
}

/// Returns the response, and the reservation for its rows. `extra_bytes` are reserved with the query.
async fn answer_query(
    state: &ApiState,
    scope: &Scope,
    mut query: ParsedQuery,
    permit: QueryPermit,
    mut body_reservation: MemoryReservation,
    extra_bytes: usize,
    start_time: Instant,
) -> Result<(QueryResponse, Option<MemoryReservation>), ApiError> {
    let snapshot = match &query.snapshot_name {
        Some(snapshot_name) => Some(state.node.open_snapshot(scope, snapshot_name).await?),
        None => None,
    };
    let snapshot_schema = snapshot.as_ref().map(OpenSnapshot::get_schema);
    let (mut row_count, mut dimension) = (0, snapshot_schema.map(|schema| schema.dimension));
    for request in &query.requests {
        match request {
            ReadRequest::Search { request, .. } => {
                row_count += round_top_k(request.top_k);
                dimension = Some(request.vector.len().min(MAX_DIMENSION));
            }
            ReadRequest::TextSearch(search) => row_count += search.top_k,
            ReadRequest::Lookup(lookup) => row_count += lookup.limit,
            ReadRequest::Count(_) | ReadRequest::GroupCounts(_) => {}
        }
    }
    let filters = query.requests.iter().filter_map(ReadRequest::get_filter);
    let filter_bytes: usize = filters.map(Filter::get_memory_bytes).sum();
    let cursor_bytes: usize = query.cursors.iter().flatten().map(Cursor::get_memory_bytes).sum();
    // The executor copies each filter, to add that of the key.
    let restricted_bytes = if scope.get_row_filter().is_some() { filter_bytes } else { 0 };
    let body_bytes = FILTER_COPY_COUNT * (filter_bytes + cursor_bytes) + restricted_bytes + extra_bytes;
    body_reservation.suspend_for_growth(body_bytes / FILTER_COPY_COUNT, body_bytes).await?;
    let resources = QueryResources::new(permit, body_reservation)
        .reserve_rows(state, scope, row_count, dimension)
        .await?;
    if filter_bytes > MAX_INLINE_FILTER_BYTES {
        let schema = match snapshot_schema {
            Some(schema) => schema.clone(),
            None => state.node.get_schema(scope, query.max_staleness).await?,
        };
        let conform_ids = move || {
            let mut filters = query.requests.iter_mut().filter_map(ReadRequest::get_filter_mut);
            filters.try_for_each(|filter| schema.conform_id_conditions(filter))?;
            Ok(query)
        };
        query = state.codec_pool.run_function(conform_ids).await?;
    }

    let execution_start_time = Instant::now();
    let version = match (&snapshot, query.max_staleness) {
        (Some(snapshot), _) => ReadVersion::Snapshot(snapshot),
        (None, Some(max_staleness)) => ReadVersion::Recent { max_staleness },
        (None, None) => ReadVersion::Current,
    };
    let batch = ReadBatch { requests: &query.requests, cursors: &query.cursors, version };
    let (BatchOutcome { version, results, continuations, statistics }, quota) =
        resources.execute_batch(state, scope, batch).await?;
    // The node now holds the schema of the version that was read, or of a later one.
    let head = state.node.get_cached_head(scope)?;
    if let Some(schema) = snapshot_schema.or(head.schema.as_ref()) {
        if let Some(&expected) = query.expected_metrics.iter().find(|&&metric| metric != schema.metric) {
            let expected = format_metric(expected);
            let actual = format_metric(schema.metric);
            return Err(ApiError::invalid(format!(
                "distance_metric is {expected}, but the namespace uses {actual}"
            )));
        }
        query.formats.iter().try_for_each(|format| format.projection.check_names(schema))?;
    }
    let results = results.into_iter().zip(continuations).zip(query.formats);
    let results =
        results.map(|((result, continuation), format)| QueryResult::new(result, continuation, format));
    let mut results = results.collect::<Result<Vec<_>, _>>()?;
    if let Some(fusion) = &query.fusion {
        results = vec![QueryResult::fuse_results(results, fusion)];
    }
    let result = if query.is_multi_query { QueryResult::Results(results) } else { results.swap_remove(0) };
    // The records are freed by now.
    let row_bytes = result.sum_bytes(WireRows::estimate_memory_bytes);
    let reservation = quota.take_reservation(row_bytes);
    drop(quota);
    let mut response =
        QueryResponse::new(result, version, statistics, execution_start_time.elapsed(), start_time.elapsed());
    if scope.get_row_filter().is_some() {
        response.clear_durations();
    }
    Ok((response, reservation))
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
    Authorized(scope): Authorized,
    request: Request,
) -> Result<Response, ApiError> {
    let encoder = ResponseEncoder::new(request.headers());
    let audit_subject = AuditSubject::from_request(&request);
    let body = state.query_body_reader.read_body(request).await?;
    let permit = state.node.admit_query(&scope)?;
    permit.check_store_access()?;
    let (recall, body_reservation) = body.parse(audit_subject.wrap_parser(parse_recall)).await?;
    let ParsedRecall { vector, query_count, top_k, filter, includes_ground_truth } = recall;
    let _resources = QueryResources::new(permit, body_reservation)
        .reserve_rows(&state, &scope, query_count * top_k, None)
        .await?;
    let samples = state.node.measure_recall(&scope, vector, query_count, top_k, filter).await?;
    if samples.is_empty() {
        return Err(ApiError::invalid("the namespace has no rows to use as queries"));
    }

    let compute_mean = |get_value: fn(&RecallSample) -> f64| {
        samples.iter().map(get_value).sum::<f64>() / samples.len() as f64
    };
    let mut response = RecallResponse {
        avg_recall: compute_mean(|sample| sample.recall),
        avg_ann_count: compute_mean(|sample| sample.approximate_hits.len() as f64),
        avg_exhaustive_count: compute_mean(|sample| sample.exact_hits.len() as f64),
        ground_truth: None,
    };
    let (version, mut data_bytes) = (samples[0].version, 0);
    if includes_ground_truth {
        let convert_sample = |sample: RecallSample| {
            let nearest_neighbors = WireRows::new(sample.exact_hits, Projection::default());
            data_bytes += size_of_val(sample.vector.as_slice()) + nearest_neighbors.compute_logical_bytes();
            GroundTruth { query_vector: sample.vector, nearest_neighbors }
        };
        response.ground_truth = Some(samples.into_iter().map(convert_sample).collect());
    }
    let neighbors =
        Vec::from_iter(response.ground_truth.iter().flatten().map(|truth| &truth.nearest_neighbors));
    let summary = ResultSummary::Results(neighbors.iter().map(|rows| rows.summarize_rows()).collect());
    let details = AuditDetails {
        version: Some(version),
        response: audit_subject.encode_response(&summary)?,
        ..AuditDetails::from_row_count(neighbors.iter().map(|rows| rows.count_rows()).sum())
    };
    Ok(details.attach_to(encoder.encode_response(&state.codec_pool, response, data_bytes, None).await?))
}
