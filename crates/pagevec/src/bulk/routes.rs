//! The import and export routes. Any node serves any request of any job.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, Request, State};
use axum::response::Response;
use bytes::Bytes;
use pagevec_index::{PartId, RowBatch, VersionSide};
use pagevec_node::{
    BaseSnapshot, Control, ExportDescription, ImportRequest, ImportStatus, MatchingReceipts, MemoryClass,
    MemoryReservation, Role, RowSelection, Scope, SelectionDescription,
};
use serde::Deserialize;
use serde_json::{Value as JsonValue, json};

use super::backup::routes::ImportAccess;
use super::formats::Matrix;
use super::import_authorization::{authorize_commit, authorize_declaration};
use super::input::InputFile;
use super::protocol::*;
use crate::http::{
    ApiError, ApiState, AttemptHeaders, AuditDetails, AuditSubject, Authorization, Authorized, Code, Route,
};
use crate::wire::{ExactJson, UpsertRows, parse_filter, parse_json};

#[rustfmt::skip]
pub fn list_routes() -> Vec<Route> {
    use crate::http::Action::{Export, Import, Metadata, Query};
    vec![
        Route::post("/v1/namespaces/{namespace}/imports", &[Import], begin_import).audit_change("begin_import"),
        Route::post("/v1/namespaces/{namespace}/imports/receipts", &[Metadata, Import], find_receipts),
        Route::get("/v1/namespaces/{namespace}/imports/{job_id}", &[Metadata, Import], get_import),
        Route::delete("/v1/namespaces/{namespace}/imports/{job_id}", &[Import], cancel_import)
            .audit_change("cancel_import"),
        Route::get("/v1/namespaces/{namespace}/imports/{job_id}/parts/{part_index}", &[Metadata, Import], describe_import_part),
        Route::put("/v1/namespaces/{namespace}/imports/{job_id}/parts/{part_index}", &[Import], put_import_part)
            .audit_change("put_import_part"),
        Route::post("/v1/namespaces/{namespace}/imports/{job_id}/schema", &[Import], extend_import_schema)
            .audit_change("extend_import_schema"),
        Route::post("/v1/namespaces/{namespace}/imports/{job_id}/abort", &[Import], abort_import)
            .audit_change("cancel_import"),
        Route::post("/v1/namespaces/{namespace}/imports/{job_id}/commit", &[Import], commit_import)
            .audit_change("commit_import"),
        Route::post("/v1/namespaces/{namespace}/exports", &[Export], begin_export).audit_change("begin_export"),
        Route::post("/v1/namespaces/{namespace}/exports/find", &[Metadata, Export], find_exports),
        Route::get("/v1/namespaces/{namespace}/exports/{job_id}", &[Metadata, Export], get_export),
        Route::delete("/v1/namespaces/{namespace}/exports/{job_id}", &[Export], finish_export)
            .audit_change("finish_export"),
        Route::get("/v1/namespaces/{namespace}/exports/{job_id}/parts/{part_index}", &[Query, Export], get_export_part)
            .audit_export("get_export_part"),
        Route::post("/v1/namespaces/{namespace}/exports/{job_id}/selection", &[Query, Export], describe_selection),
        Route::post("/v1/namespaces/{namespace}/exports/{job_id}/selection/parts/{part_index}", &[Query, Export], get_selection_part)
            .audit_export("get_export_part"),
    ]
}

#[derive(Deserialize)]
pub(super) struct JobParameters {
    pub job_id: u64,
    #[serde(default)]
    part_index: u32,
}

pub(super) type JobPath = Result<Path<JobParameters>, PathRejection>;

pub(super) fn parse_job_path(path: JobPath) -> Result<JobParameters, ApiError> {
    path.map(|path| path.0).map_err(|rejection| ApiError::invalid(rejection.body_text()))
}

async fn begin_import(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    attempt: AttemptHeaders,
    request: Request,
) -> Result<Response, ApiError> {
    let authorization = Authorization::from_request(&request)?;
    let (
        BeginImportRequest { distance_metric, schema, resume_key, part_layout, joined_import_ids },
        identity,
    ) = attempt.parse_request(&state, request).await?;
    let request = ImportRequest {
        filterable_names: schema.as_ref().map(list_filterable_names).unwrap_or_default(),
        declaration: WireSchema { distance_metric, schema }.parse_update()?,
        resume_key: resume_key.map(hash_key),
        part_layout,
        joined_import_ids,
    };
    authorize_declaration(&state, &scope, &authorization, &request.declaration.attributes, identity).await?;
    let import_id =
        state.node.get_import_service().begin_import(scope.get_namespace(), request, identity).await?;
    let details = AuditDetails { job_id: Some(import_id), ..AuditDetails::default() };
    Ok(details.attach_to(Json(BeginImportResponse { import_id, max_part_bytes: get_max_part_bytes(&state) })))
}

async fn find_receipts(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    request: Request,
) -> Result<Json<MatchingReceipts>, ApiError> {
    let (FindReceiptsRequest { content_digests }, _reservation) =
        state.read_body(request).await?.parse(parse_json).await?;
    Ok(Json(state.node.get_import_service().find_receipts(scope.get_namespace(), &content_digests).await?))
}

fn hash_key(key: String) -> u128 {
    xxhash_rust::xxh3::xxh3_128(key.as_bytes())
}

fn get_max_part_bytes(state: &ApiState) -> usize {
    state.body_reader.get_guaranteed_body_bytes().min(MAX_PART_BYTES)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ExtendSchemaRequest {
    distance_metric: Option<String>,
    schema: Option<JsonValue>,
}

async fn extend_import_schema(
    State(state): State<ApiState>,
    _: ImportAccess,
    Authorized(scope): Authorized,
    attempt: AttemptHeaders,
    path: JobPath,
    request: Request,
) -> Result<Json<JsonValue>, ApiError> {
    let authorization = Authorization::from_request(&request)?;
    let (ExtendSchemaRequest { distance_metric, schema }, identity) =
        attempt.parse_request(&state, request).await?;
    let (job_id, schema) =
        (parse_job_path(path)?.job_id, WireSchema { distance_metric, schema }.parse_schema()?);
    authorize_declaration(&state, &scope, &authorization, &schema.attributes, identity).await?;
    state
        .node
        .get_import_service()
        .extend_import_schema(scope.get_namespace(), job_id, schema, identity)
        .await?;
    Ok(Json(json!({"status": "OK"})))
}

async fn describe_import_part(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    path: JobPath,
    parameters: Result<Query<EmptyRequest>, QueryRejection>,
) -> Result<Json<PartResponse>, ApiError> {
    parameters.map_err(|rejection| ApiError::invalid(rejection.body_text()))?;
    let JobParameters { job_id, part_index } = parse_job_path(path)?;
    let (row_count, digest) = state
        .node
        .get_import_service()
        .describe_import_part(scope.get_namespace(), job_id, part_index)
        .await?;
    Ok(Json(PartResponse { row_count, digest: digest.map(format_digest) }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PartParameters {
    /// Marks the body as an `.npy` file and gives the id of its first row.
    first_id: Option<u64>,
}

async fn put_import_part(
    State(state): State<ApiState>,
    _: ImportAccess,
    Authorized(scope): Authorized,
    path: JobPath,
    parameters: Result<Query<PartParameters>, QueryRejection>,
    request: Request,
) -> Result<Response, ApiError> {
    let JobParameters { job_id, part_index } = parse_job_path(path)?;
    let first_id = parameters.map_err(|rejection| ApiError::invalid(rejection.body_text()))?.first_id;
    let is_query_node = state.node.get_local_member().role.includes(Role::Query);
    let memory_class = if is_query_node { MemoryClass::Body } else { MemoryClass::ImportPart };
    let body = state.body_reader.with_memory_class(memory_class).read_body(request).await?;
    let (rows, mut reservation) = body.parse(move |bytes| decode_part(bytes, first_id)).await?;
    // The rows are encoded for the store.
    let byte_count = 2 * rows.get_memory_bytes();
    reservation.wait_for_growth(byte_count).await?;
    reservation.resize_to(byte_count)?;
    let row_count = rows.len();
    state.node.put_import_part(&scope, job_id, part_index, rows).await?;
    Ok(AuditDetails::from_row_count(row_count)
        .attach_to(Json(json!({"status": "OK", "row_count": row_count}))))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonPart {
    upsert_rows: UpsertRows,
}

/// A part is an `.npy` file, a JSON object, or the encoded batch that `pagevec import` sends.
fn decode_part(bytes: &[u8], first_id: Option<u64>) -> Result<RowBatch, ApiError> {
    let check_size = |description: &str, actual: u64, limit: usize| match actual <= limit as u64 {
        true => Ok(()),
        false => Err(ApiError::new(
            Code::BodyTooLarge,
            format!("{description} has {actual} bytes, the limit is {limit}"),
        )),
    };
    check_size("the part", bytes.len() as u64, MAX_PART_BYTES)?;
    let Some(first_id) = first_id else {
        if bytes.trim_ascii_start().starts_with(b"{") {
            return Ok(parse_json::<JsonPart>(bytes)?.upsert_rows.0);
        }
        return Ok(RowBatch::decode(bytes).map_err(|error| {
            error.with_context("the part is not JSON, and an .npy body needs ?first_id=")
        })?);
    };
    let describe_error = |error: anyhow::Error| ApiError::invalid(format!(".npy body: {error:#}"));
    let matrix = Matrix::open_npy(InputFile::from_bytes("body", Bytes::copy_from_slice(bytes)))
        .map_err(describe_error)?;
    let row_count = matrix.row_count;
    check_size("the decoded part", row_count * matrix.get_decoded_row_bytes() as u64, 4 * MAX_PART_BYTES)?;
    if first_id.checked_add(row_count.saturating_sub(1)).is_none() {
        return Err(ApiError::invalid(format!(
            "the ids of {row_count} rows from first_id {first_id} overflow"
        )));
    }
    matrix.read_rows(0..row_count, first_id).map_err(describe_error)
}

async fn commit_import(
    State(state): State<ApiState>,
    _: ImportAccess,
    Authorized(scope): Authorized,
    attempt: AttemptHeaders,
    path: JobPath,
    request: Request,
) -> Result<Json<JsonValue>, ApiError> {
    let authorization = Authorization::from_request(&request)?;
    let (request, identity) = attempt.parse_request(&state, request).await?;
    let job_id = parse_job_path(path)?.job_id;
    authorize_commit(&state, &scope, &authorization, job_id).await?;
    state.node.get_import_service().commit_import(scope.get_namespace(), job_id, request, identity).await?;
    Ok(Json(json!({"status": "OK"})))
}

async fn get_import(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    path: JobPath,
) -> Result<Json<ImportState>, ApiError> {
    Ok(Json(match state.node.get_import(&scope, parse_job_path(path)?.job_id).await? {
        ImportStatus::Uploading { part_indexes } => {
            ImportState::Uploading { parts: part_indexes, max_part_bytes: get_max_part_bytes(&state) }
        }
        ImportStatus::Building { progress } => ImportState::Building { progress },
        ImportStatus::Done { version } => ImportState::Done { index_version: version },
    }))
}

async fn cancel_import(
    State(state): State<ApiState>,
    _: ImportAccess,
    Authorized(scope): Authorized,
    attempt: AttemptHeaders,
    path: JobPath,
) -> Result<Json<JsonValue>, ApiError> {
    let (job_id, identity) = (parse_job_path(path)?.job_id, Some(attempt.identify_write(&[])));
    state.node.get_import_service().cancel_import(scope.get_namespace(), job_id, identity).await?;
    Ok(Json(json!({"status": "OK"})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyRequest {}

async fn abort_import(
    State(state): State<ApiState>,
    _: ImportAccess,
    Authorized(scope): Authorized,
    attempt: AttemptHeaders,
    path: JobPath,
    request: Request,
) -> Result<Json<JsonValue>, ApiError> {
    let (EmptyRequest {}, identity) = attempt.parse_request(&state, request).await?;
    state
        .node
        .get_import_service()
        .abort_import(scope.get_namespace(), parse_job_path(path)?.job_id, identity)
        .await?;
    Ok(Json(json!({"status": "OK"})))
}

fn describe_export(state: &ApiState, scope: &Scope, export: ExportDescription) -> Json<ExportResponse> {
    let ExportDescription { job_id, version, part_count, schema } = export;
    Json(ExportResponse {
        export_id: job_id,
        index_version: version,
        part_count,
        digest_key: Some(
            state.node.compute_bucket_id(&format!("export {job_id} of {}", scope.get_namespace())),
        ),
        schema: WireSchema::new(&schema),
    })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BeginExportRequest {
    snapshot: Option<String>,
    output_key: Option<String>,
    #[serde(default)]
    shares_output: bool,
    /// Loading the version can fail or take long, and only a client with the job id can release the export then.
    #[serde(default)]
    omit_description: bool,
}

/// A read-only key cannot do this, because an export delays erasure and takes one of the namespace's job slots.
async fn begin_export(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    attempt: AttemptHeaders,
    request: Request,
) -> Result<Response, ApiError> {
    let (BeginExportRequest { snapshot, output_key, shares_output, omit_description }, identity) = attempt
        .parse_snapshot_request(&state, request, |body: &BeginExportRequest| body.snapshot.clone())
        .await?;
    let (service, output_key) = (state.node.get_export_service(), output_key.map(hash_key));
    let control =
        Control::BeginExport { snapshot_name: snapshot, copy_destination: None, output_key, shares_output };
    if omit_description {
        let (job_id, version) = service.pin_version(scope.get_namespace(), control, identity).await?;
        let details = AuditDetails { job_id: Some(job_id), version, ..AuditDetails::default() };
        return Ok(details.attach_to(Json(ExportId { export_id: job_id })));
    }
    let export = service.open_export(scope.get_namespace(), control, identity).await?;
    let details = AuditDetails { job_id: Some(export.job_id), ..AuditDetails::from_version(export.version) };
    Ok(details.attach_to(describe_export(&state, &scope, export)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FindExportsRequest {
    output_key: String,
}

async fn find_exports(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    request: Request,
) -> Result<Json<FindExportsResponse>, ApiError> {
    let (FindExportsRequest { output_key }, _reservation) =
        state.read_body(request).await?.parse(parse_json).await?;
    let export_ids =
        state.node.get_export_service().find_exports(scope.get_namespace(), hash_key(output_key)).await?;
    Ok(Json(FindExportsResponse { export_ids }))
}

async fn get_export(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    path: JobPath,
) -> Result<Json<ExportResponse>, ApiError> {
    Ok(describe_export(&state, &scope, state.node.get_export(&scope, parse_job_path(path)?.job_id).await?))
}

/// A response body that counts toward the memory pool until it has been sent.
struct ReservedBytes {
    bytes: Vec<u8>,
    _reservation: MemoryReservation,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Returns the version of an export whose part this node has just read, unless the export has ended since.
fn find_export_version(state: &ApiState, scope: &Scope, job_id: u64) -> Option<u64> {
    Some(state.node.get_cached_head(scope).ok()?.find_job(job_id)?.get_pin()?.version)
}

async fn get_export_part(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    path: JobPath,
) -> Result<Response, ApiError> {
    let JobParameters { job_id, part_index } = parse_job_path(path)?;
    let (rows, mut reservation) = state.node.get_reserved_export_part(&scope, job_id, part_index).await?;
    let details = AuditDetails {
        version: find_export_version(&state, &scope, job_id),
        ..AuditDetails::from_row_count(rows.len())
    };
    let bytes = state.codec_pool.run_function(move || Ok(rows.encode())).await?;
    let body = ReservedBytes { _reservation: reservation.split_off(bytes.len()), bytes };
    Ok(details.attach_to(Bytes::from_owner(body)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SelectionRequest {
    filters: Option<ExactJson>,
    #[serde(default)]
    exclude_attributes: BTreeSet<String>,
    since: Option<String>,
}

impl SelectionRequest {
    fn parse_selection(self, since_version: Option<u64>) -> Result<RowSelection, ApiError> {
        Ok(RowSelection {
            filter: parse_filter(self.filters)?,
            excluded_attributes: self.exclude_attributes,
            base: self.since.map(|name| BaseSnapshot { name, version: since_version }),
        })
    }
}

async fn describe_selection(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    path: JobPath,
    request: Request,
) -> Result<Json<SelectionResponse>, ApiError> {
    let job_id = parse_job_path(path)?.job_id;
    let parse_body = |bytes: &[u8]| parse_json::<SelectionRequest>(bytes)?.parse_selection(None);
    let (selection, _reservation) = state.read_body(request).await?.parse(parse_body).await?;
    let service = state.node.get_export_service();
    let SelectionDescription { target, base } =
        service.describe_selection(scope.get_namespace(), job_id, &selection).await?;
    let Json(export) = describe_export(&state, &scope, target);
    let since = base.map(|base| SinceResponse { index_version: base.version, part_count: base.part_count });
    Ok(Json(SelectionResponse { export, since }))
}

async fn get_selection_part(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    path: JobPath,
    request: Request,
) -> Result<Response, ApiError> {
    let JobParameters { job_id, part_index } = parse_job_path(path)?;
    let parse_body = |bytes: &[u8]| {
        let SelectionPartRequest::<SelectionRequest> { selection, since_version, side, output, row_indexes } =
            parse_json(bytes)?;
        if selection.since.is_some() != since_version.is_some() {
            return Err(ApiError::invalid(
                "since_version is required if and only if the selection has since",
            ));
        }
        Ok((selection.parse_selection(since_version)?, side, output, row_indexes))
    };
    let audit_subject = AuditSubject::from_request(&request);
    let parse_body = audit_subject.wrap_parser(parse_body);
    let ((selection, side, output, row_indexes), _body_reservation) =
        state.read_body(request).await?.parse(parse_body).await?;
    let base = selection.base.as_ref().filter(|_| side == VersionSide::Base);
    if let Some(base) = base {
        audit_subject.snapshot.get_or_init(|| base.name.clone());
    }
    let part = PartId { side, index: part_index };
    let (mut rows, mut reservation) = state
        .node
        .get_export_service()
        .get_selection_part(scope.get_namespace(), job_id, &selection, part)
        .await?;
    let row_count = rows.len();
    if let Some(indexes) = &row_indexes
        && !(indexes.is_sorted_by(|left, right| left < right)
            && indexes.iter().all(|&index| (index as usize) < row_count))
    {
        return Err(ApiError::invalid(format!(
            "row_indexes must be ascending and below the part's row count, {row_count}"
        )));
    }
    let details = AuditDetails {
        version: base.map_or_else(|| find_export_version(&state, &scope, job_id), |base| base.version),
        ..AuditDetails::from_row_count(row_indexes.as_ref().map_or(row_count, Vec::len))
    };
    let encode_rows = move || {
        if let Some(indexes) = row_indexes {
            rows.retain_rows(|index| indexes.binary_search(&(index as u32)).is_ok());
        }
        Ok(match output {
            PartOutput::Rows => rows.encode(),
            PartOutput::Digests => encode_digests(&selection.compute_digests(&rows)),
        })
    };
    let bytes = state.codec_pool.run_function(encode_rows).await?;
    let body = ReservedBytes { _reservation: reservation.split_off(bytes.len()), bytes };
    Ok(details.attach_to(Bytes::from_owner(body)))
}

async fn finish_export(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    attempt: AttemptHeaders,
    path: JobPath,
) -> Result<Json<JsonValue>, ApiError> {
    let (job_id, identity) = (parse_job_path(path)?.job_id, Some(attempt.identify_write(&[])));
    state.node.get_export_service().finish_export(scope.get_namespace(), job_id, identity).await?;
    Ok(Json(json!({"status": "OK"})))
}
