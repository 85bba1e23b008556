//! Routes that list, describe, warm and delete namespaces.

use std::time::{Duration, UNIX_EPOCH};

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use pagevec_index::{Attributes, Filter, InvalidInput, RowId, Schema, format_metric};
use pagevec_node::{NamespaceDescription, NamespacePage, Node, Scope};
use serde::Deserialize;
use serde_json::{Value as JsonValue, json};

use super::retention::describe_purge;
use crate::http::principal::Principal;
use crate::http::{ApiError, ApiState, Authenticated, Authorized};
use crate::wire::{FailedNamespace, check_row_count};

const MAX_PAGE_SIZE: usize = 1000;
const DEFAULT_PAGE_SIZE: i64 = 100;

/// The query string of the routes that list namespaces.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PageParameters {
    #[serde(default)]
    pub prefix: String,
    pub cursor: Option<String>,
    pub page_size: Option<i64>,
}

/// Returns one page of the namespaces that `principal` covers.
pub async fn list_covered_namespaces(
    node: &Node,
    principal: &Principal,
    parameters: Result<Query<PageParameters>, QueryRejection>,
) -> Result<NamespacePage, ApiError> {
    let Query(parameters) = parameters.map_err(|rejection| ApiError::invalid(rejection.body_text()))?;
    let page_size =
        check_row_count("page_size", parameters.page_size.unwrap_or(DEFAULT_PAGE_SIZE), MAX_PAGE_SIZE)?;
    let cursor = parameters.cursor.filter(|cursor| !cursor.is_empty());
    let mut page = NamespacePage::default();
    // The prefixes are sorted and disjoint, so their listings concatenate in name order.
    for prefix in principal.intersect_prefix(&parameters.prefix) {
        if page.names.len() == page_size {
            return Ok(NamespacePage { next_cursor: page.names.last().cloned(), ..page });
        }
        let part = node.list_namespaces(&prefix, cursor.as_deref(), page_size - page.names.len()).await?;
        page.names.extend(part.names);
        page.errors.extend(part.errors);
        page.pending_work.extend(part.pending_work);
        page.uncollected_names.extend(part.uncollected_names);
        if part.next_cursor.is_some() {
            return Ok(NamespacePage { next_cursor: part.next_cursor, ..page });
        }
    }
    Ok(page)
}

pub async fn list_namespaces(
    State(state): State<ApiState>,
    Authenticated(principal): Authenticated,
    parameters: Result<Query<PageParameters>, QueryRejection>,
) -> Result<Json<JsonValue>, ApiError> {
    let page = list_covered_namespaces(&state.node, &principal, parameters).await?;
    let describe_name = |name: &String| match page.errors.get(name).filter(|_| principal.row_filter.is_none())
    {
        Some(error) => json!(FailedNamespace::new(name.clone(), error.clone())),
        None => json!({"id": name}),
    };
    let mut body = json!({"namespaces": page.names.iter().map(describe_name).collect::<Vec<_>>()});
    if let Some(cursor) = page.next_cursor {
        body["next_cursor"] = cursor.into();
    }
    Ok(Json(body))
}

pub fn format_time(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

/// Widens an `f32` through its shortest decimal form, so that 0.97 is not printed as 0.9700000286.
pub fn widen_recall(recall: f32) -> f64 {
    recall.to_string().parse().unwrap_or(recall.into())
}

/// Clients poll the metadata and the versions until their writes are indexed, so a small log must not wait.
async fn describe_and_request_flush(
    state: &ApiState,
    scope: &Scope,
) -> Result<NamespaceDescription, ApiError> {
    let description = state.node.describe_namespace(scope).await?;
    state.node.request_flush(scope)?;
    Ok(description)
}

pub async fn get_metadata(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
) -> Result<Json<JsonValue>, ApiError> {
    let description = describe_and_request_flush(&state, &scope).await?;
    let NamespaceDescription { unindexed_bytes, unindexed_row_count, .. } = description;
    let mut index = match unindexed_bytes {
        0 => json!({"status": "up-to-date"}),
        _ => {
            json!({"status": "updating", "unindexed_bytes": unindexed_bytes, "unindexed_rows": unindexed_row_count})
        }
    };
    if description.schema.get_partition_key().is_some() {
        index["unconverted_rows"] = description.unconverted_row_count.into();
    }
    Ok(Json(json!({
        "approx_logical_bytes": description.approximate_logical_bytes,
        "approx_row_count": description.approximate_row_count,
        "created_at": format_time(description.created_at_ms),
        "updated_at": format_time(description.updated_at_ms),
        "schema": description.schema.to_json(),
        "distance_metric": format_metric(description.schema.metric),
        "encryption": {"mode": "default"},
        "index": index,
        "index_version": description.version,
        "run_count": description.run_count,
        "code_bits": description.code_bits,
        "is_settled": description.is_settled,
        "open_import_ids": description.open_import_ids,
        "open_export_ids": description.open_export_ids,
        "erased_through_version": description.purge.erased_through_version,
        "purge": describe_purge(description.purge),
    })))
}

pub async fn get_schema(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
) -> Result<Json<JsonValue>, ApiError> {
    Ok(Json(state.node.describe_namespace(&scope).await?.schema.to_json()))
}

pub async fn list_versions(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
) -> Result<Json<JsonValue>, ApiError> {
    let description = describe_and_request_flush(&state, &scope).await?;
    let versions = description.publications.iter().map(|publication| {
        json!({
            "index_version": publication.version,
            "published_at": format_time(publication.time_ms),
            "kind": publication.kind,
            "recall": publication.recall.map(widen_recall),
            "probe_count": publication.probe_count,
            "mean_query_recall": publication.mean_query_recall.map(widen_recall),
            "perturbed_query_recall": publication.perturbed_query_recall.map(widen_recall),
            "exclusion_query_recall": publication.exclusion_query_recall.map(widen_recall),
            "partition_query_recall": publication.partition_query_recall.map(widen_recall),
            "effort": publication.effort,
            "max_extra_effort": publication.max_extra_effort,
            "alarm": publication.alarm,
            "run_count": publication.run_count,
            "row_count": publication.row_count,
        })
    });
    Ok(Json(json!({"index_version": description.version, "versions": versions.collect::<Vec<_>>()})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WarmingParameters {
    partition_key: Option<String>,
}

/// Returns whether `filter` is false for each row whose partition key is written as `text`.
fn excludes_partition(schema: &Schema, filter: &Filter, text: &str) -> Result<bool, InvalidInput> {
    let (Some(name), Ok(value)) = (schema.get_partition_key(), schema.parse_partition_key(text)) else {
        return Ok(false);
    };
    let attributes = Attributes::from_iter([(name.to_owned(), value)]);
    Ok(evaluate_partially(schema, filter, &attributes)? == Some(false))
}

/// Evaluates `filter` in three-valued logic, in which a condition on the id or on an attribute other than `attributes`
/// is `None`.
fn evaluate_partially(
    schema: &Schema,
    filter: &Filter,
    attributes: &Attributes,
) -> Result<Option<bool>, InvalidInput> {
    match filter {
        Filter::And(children) | Filter::Or(children) => {
            let absorbing_value = matches!(filter, Filter::Or(_));
            let mut result = Some(!absorbing_value);
            for child in children {
                match evaluate_partially(schema, child, attributes)? {
                    Some(value) if value == absorbing_value => return Ok(Some(value)),
                    Some(_) => {}
                    None => result = None,
                }
            }
            Ok(result)
        }
        Filter::Not(child) => Ok(evaluate_partially(schema, child, attributes)?.map(|value| !value)),
        _ if filter.list_attribute_names().iter().any(|name| attributes.get(name).is_some()) => {
            let mut condition = filter.clone();
            schema.conform_filter(&mut condition)?;
            Ok(Some(condition.matches(&RowId::Integer(0), attributes)))
        }
        _ => Ok(None),
    }
}

pub async fn warm_namespace(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    Authenticated(principal): Authenticated,
    parameters: Result<Query<WarmingParameters>, QueryRejection>,
) -> Result<(StatusCode, Json<JsonValue>), ApiError> {
    let Query(parameters) = parameters.map_err(|rejection| ApiError::invalid(rejection.body_text()))?;
    if let (Some(filter), Some(text)) = (scope.get_row_filter(), &parameters.partition_key) {
        let head = state.node.get_retention_service().confirm_head(scope.get_namespace()).await?;
        if let Some(schema) = &head.schema
            && excludes_partition(schema, filter, text)?
        {
            return Err(principal.create_denial("has filters that exclude this partition_key"));
        }
    }
    state.node.warm_namespace(&scope, parameters.partition_key.as_deref()).await?;
    Ok((
        StatusCode::ACCEPTED,
        Json(json!({"status": "ACCEPTED", "message": "the namespace is being loaded"})),
    ))
}
