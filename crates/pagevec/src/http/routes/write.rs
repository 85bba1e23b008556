//! Routes that commit a write.

use std::time::Instant;

use axum::Json;
use axum::extract::{Request, State};
use axum::response::Response;
use pagevec_index::RowId;
use pagevec_node::{ErrorCode, MemoryClass, Scope, WriteIdentity};
use serde_json::json;

use crate::http::audit::AuditSubject;
use crate::http::idempotency::AttemptHeaders;
use crate::http::response::ResponseEncoder;
use crate::http::{Action, ApiError, ApiState, AuditDetails, Authorization, Authorized, Code};
use crate::wire::{WriteSummary, parse_schema_update, parse_write};

/// A returned id exists as a value, in the JSON tree and in the encoded response.
const MATCHED_ID_COPY_COUNT: usize = 3;

pub async fn write_rows(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    attempt: AttemptHeaders,
    request: Request,
) -> Result<Response, ApiError> {
    let start_time = Instant::now();
    let encoder = ResponseEncoder::new(request.headers());
    let audit_subject = AuditSubject::from_request(&request);
    let authorization = Authorization::from_request(&request)?;
    let parser_authorization = authorization.clone();
    let parse_body = move |bytes: &[u8]| {
        let write = parse_write(bytes)?;
        let source =
            write.copy_source.as_ref().map(|source| audit_subject.source.get_or_init(|| source.clone()));
        let principal = parser_authorization.get_current_principal()?;
        write.required_actions.iter().try_for_each(|&action| principal.require_any_action(&[action]))?;
        let source_scope =
            source.map(|source| principal.authorize_scope(source, &[Action::Export])).transpose()?;
        Ok((write, source_scope, attempt.identify_write(bytes)))
    };
    let ((write, source_scope, identity), mut reservation) =
        state.read_body(request).await?.parse(parse_body).await?;
    // The write is encoded for the committer.
    let byte_count = 2 * write.request.get_memory_bytes();
    reservation.wait_for_growth(byte_count).await?;
    reservation.resize_to(byte_count)?;
    if let Some(source_scope) = source_scope {
        return copy_namespace(&state, &scope, &authorization, &source_scope, identity).await;
    }
    let summary = WriteSummary::new(&write.request, write.returns_affected_ids);

    let result = if write.waits_for_backlog {
        state.node.write_after_backlog(&scope, write.request, Some(identity)).await
    } else {
        state.node.write_with_identity(&scope, write.request, Some(identity)).await
    };
    let outcome = result?;
    let (version, details) = (outcome.version, AuditDetails::from_write(&outcome));
    let _matched_id_memory = match outcome.matched_ids.as_ref().filter(|ids| !ids.is_empty()) {
        Some(ids) => {
            let byte_count =
                MATCHED_ID_COPY_COUNT * (ids.get_memory_bytes() + ids.len() * size_of::<RowId>());
            // The write is committed, so it must not be refused.
            Some(state.node.get_memory_pool().wait_for_bytes(MemoryClass::Match, byte_count).await)
        }
        None => None,
    };
    let (body, id_count) = summary.build_response(outcome, start_time.elapsed());
    let response =
        encoder.encode_response(&state.codec_pool, body, id_count * size_of::<RowId>(), Some(version));
    Ok(details.attach_to(response.await?))
}

async fn copy_namespace(
    state: &ApiState,
    scope: &Scope,
    authorization: &Authorization,
    source: &Scope,
    identity: WriteIdentity,
) -> Result<Response, ApiError> {
    let outcome = match crate::bulk::authorize_copy(state, scope, authorization, source).await {
        Ok(()) => state.node.copy_namespace(scope, source, identity).await?,
        // The source's schema can have changed since an earlier attempt was authorized.
        Err(error) => state.node.wait_for_earlier_copy(scope, source, identity).await?.ok_or(error)?,
    };
    let body = json!({
        "status": "OK",
        "message": "the namespace is copied",
        "index_version": outcome.version,
        "rows_affected": outcome.row_count,
        "billing": {"billable_logical_bytes_written": 0},
    });
    Ok(AuditDetails { row_count: Some(outcome.row_count), ..AuditDetails::from_version(outcome.version) }
        .attach_to(Json(body)))
}

pub async fn update_schema(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    attempt: AttemptHeaders,
    request: Request,
) -> Result<Response, ApiError> {
    let parse_body = move |bytes: &[u8]| Ok((parse_schema_update(bytes)?, attempt.identify_write(bytes)));
    let ((write, identity), _reservation) = state.read_body(request).await?.parse(parse_body).await?;
    let declaration = write.schema.to_json();
    let version = state.node.write_with_identity(&scope, write, Some(identity)).await?.version;
    let schema = match state.node.describe_namespace(&scope).await {
        Ok(description) => description.schema.to_json(),
        // A deletion has followed the update.
        Err(error) if error.code == ErrorCode::NamespaceNotFound => declaration,
        Err(error) => {
            let message = format!("the update is committed, but reading the schema failed: {error}");
            return Err(ApiError::new(Code::Node(ErrorCode::OutcomeUnknown), message));
        }
    };
    Ok(AuditDetails::from_version(version).attach_to(Json(schema)))
}
