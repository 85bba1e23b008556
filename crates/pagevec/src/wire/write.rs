//! The body of a write.

use pagevec_index::{Condition, SchemaUpdate, WriteConditions, WriteRequest, parse_metric};
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::copy::{parse_copy_body, parse_copy_source};
use super::patches::{PatchByFilter, PatchColumns, PatchRows};
use super::upserts::{UpsertColumns, UpsertRows, WireId};
use super::{ExactJson, parse_filter, parse_json};
use crate::http::{Action, ApiError};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WriteBody {
    upsert_rows: Option<UpsertRows>,
    upsert_columns: Option<UpsertColumns>,
    deletes: Option<Vec<WireId>>,
    delete_by_filter: Option<ExactJson>,
    delete_by_filter_allow_partial: Option<bool>,
    patch_rows: Option<PatchRows>,
    patch_columns: Option<PatchColumns>,
    patch_by_filter: Option<PatchByFilter>,
    patch_by_filter_allow_partial: Option<bool>,
    upsert_condition: Option<ExactJson>,
    patch_condition: Option<ExactJson>,
    delete_condition: Option<ExactJson>,
    distance_metric: Option<String>,
    schema: Option<ExactJson>,
    return_affected_ids: Option<bool>,
    create_namespace: Option<bool>,
    disable_backpressure: Option<bool>,
    copy_from_namespace: Option<IgnoredAny>,
    source_namespace: Option<IgnoredAny>,
}

/// A write and the options that shape its handling.
#[derive(Debug, Default)]
pub struct ParsedWrite {
    /// The namespace to copy. If it is set, no other field is.
    pub copy_source: Option<String>,
    pub request: WriteRequest,
    /// The key needs all of them.
    pub required_actions: Vec<Action>,
    pub returns_affected_ids: bool,
    /// Whether to wait for indexing instead of refusing the write when the log is full.
    pub waits_for_backlog: bool,
}

/// Parses a write. Checks that need the namespace's schema are left to the node.
pub fn parse_write(bytes: &[u8]) -> Result<ParsedWrite, ApiError> {
    let body: WriteBody = parse_json(bytes)?;
    if body.copy_from_namespace.is_some() || body.source_namespace.is_some() {
        let parse_source = if body.source_namespace.is_some() { parse_copy_source } else { parse_copy_body };
        return Ok(ParsedWrite {
            copy_source: Some(parse_source(bytes)?),
            required_actions: vec![Action::Import],
            ..ParsedWrite::default()
        });
    }
    let upserts = match (body.upsert_rows, body.upsert_columns) {
        (Some(_), Some(_)) => {
            return Err(ApiError::invalid("upsert_rows and upsert_columns exclude each other"));
        }
        (Some(UpsertRows(batch)), None) | (None, Some(UpsertColumns(batch))) => Some(batch),
        (None, None) => None,
    };
    let patches = match (body.patch_rows, body.patch_columns) {
        (Some(_), Some(_)) => {
            return Err(ApiError::invalid("patch_rows and patch_columns exclude each other"));
        }
        (Some(PatchRows(rows)), None) | (None, Some(PatchColumns(rows))) => Some(rows),
        (None, None) => None,
    };
    let allows_partial_patch = body.patch_by_filter_allow_partial == Some(true);
    let filter_patch =
        body.patch_by_filter.map(|wire| wire.into_filter_patch(allows_partial_patch)).transpose()?;
    let has_patches = patches.is_some() || filter_patch.is_some();
    let used_actions = [
        upserts.is_some().then_some(Action::Upsert),
        has_patches.then_some(Action::Patch),
        (body.deletes.is_some() || body.delete_by_filter.is_some()).then_some(Action::Delete),
        body.schema.is_some().then_some(Action::Schema),
    ];
    let mut required_actions = Vec::from_iter(used_actions.into_iter().flatten());
    if required_actions.is_empty() {
        return Err(ApiError::invalid(
            "a write needs upsert_rows, upsert_columns, patch_rows, patch_columns, patch_by_filter, deletes, \
             delete_by_filter or schema",
        ));
    }
    let conditions = WriteConditions {
        upsert: parse_condition(
            "upsert",
            body.upsert_condition,
            "upsert_rows or upsert_columns",
            upserts.is_some(),
        )?,
        patch: parse_condition(
            "patch",
            body.patch_condition,
            "patch_rows or patch_columns",
            patches.is_some(),
        )?,
        delete: parse_condition("delete", body.delete_condition, "deletes", body.deletes.is_some())?,
    };
    let has_conditions = !conditions.is_empty();
    let mut declaration = body.schema.map(parse_declaration).transpose()?.unwrap_or_default();
    declaration.schema.metric = body.distance_metric.as_deref().map(parse_metric).transpose()?;
    let delete_filter = parse_filter(body.delete_by_filter)?;
    if let Some(filter) = &delete_filter {
        filter.check_has_condition().map_err(|error| error.with_context("delete_by_filter"))?;
    }
    let allows_partial_delete = delete_filter.is_some() && body.delete_by_filter_allow_partial == Some(true);
    let upserts = upserts.unwrap_or_default();
    // Deletes and patches cannot create a namespace. If it is missing, 404 says so better than a schema error.
    let can_create_namespace =
        !upserts.is_empty() || declaration.schema.dimension.is_some() || declaration.schema.id_type.is_some();
    // The counts of the response tell whether rows have the tested values.
    let mut filters = delete_filter.iter().chain(filter_patch.iter().map(|patch| &patch.filter));
    if filters.any(|filter| !filter.list_attribute_names().is_empty())
        || [&conditions.upsert, &conditions.patch, &conditions.delete]
            .into_iter()
            .flatten()
            .any(reads_attribute)
    {
        required_actions.push(Action::Query);
    }
    Ok(ParsedWrite {
        request: WriteRequest {
            upserts,
            requires_existing_namespace: !can_create_namespace || body.create_namespace == Some(false),
            deletes: body.deletes.into_iter().flatten().map(|id| id.0).collect(),
            delete_filter,
            allows_partial_delete,
            patches: patches.unwrap_or_default(),
            filter_patch,
            conditions,
            omits_matched_ids: body.return_affected_ids != Some(true),
            ..declaration
        },
        required_actions,
        copy_source: None,
        returns_affected_ids: body.return_affected_ids == Some(true),
        waits_for_backlog: has_patches
            || has_conditions
            || allows_partial_delete
            || body.disable_backpressure == Some(true),
    })
}

fn reads_attribute(condition: &Condition) -> bool {
    match condition {
        Condition::And(children) | Condition::Or(children) => children.iter().any(reads_attribute),
        Condition::Not(child) => reads_attribute(child),
        Condition::Filter(filter) => !filter.list_attribute_names().is_empty(),
        Condition::Reference { .. } => true,
    }
}

/// Refuses a condition without its `row_fields`, since it does not restrict the operation by filter.
fn parse_condition(
    operation: &str,
    json: Option<ExactJson>,
    row_fields: &str,
    has_rows: bool,
) -> Result<Option<Condition>, ApiError> {
    let Some(ExactJson(json)) = json else { return Ok(None) };
    if !has_rows {
        return Err(ApiError::invalid(format!("{operation}_condition applies only to {row_fields}")));
    }
    Ok(Some(
        Condition::from_json(&json)
            .map_err(|error| error.with_context(format_args!("{operation}_condition")))?,
    ))
}

/// Parses the body of a schema update, which is a write without rows.
pub fn parse_schema_update(bytes: &[u8]) -> Result<WriteRequest, ApiError> {
    Ok(WriteRequest { requires_existing_namespace: true, ..parse_declaration(parse_json(bytes)?)? })
}

fn parse_declaration(ExactJson(json): ExactJson) -> Result<WriteRequest, ApiError> {
    let entries = json.as_object().into_iter().flatten();
    let filterable_names =
        entries.filter(|(_, entry)| entry["filterable"] == true).map(|(name, _)| name.clone()).collect();
    Ok(WriteRequest { schema: SchemaUpdate::from_json(&json)?, filterable_names, ..WriteRequest::default() })
}
