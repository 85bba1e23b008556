//! Keeps the action `import` from having the effect of `schema`. An import can add attributes, like an upsert, but the
//! options of existing ones and the partition key cannot be changed back.

use std::collections::BTreeMap;

use pagevec_index::{AttributeSchema, Schema};
use pagevec_node::{Head, Node, Scope, WriteIdentity};

use crate::http::{Action, ApiError, ApiState, Authorization};

/// Like [`authorize_attributes`], unless the request `identity` only repeats the result of an earlier attempt.
pub(super) async fn authorize_declaration(
    state: &ApiState,
    scope: &Scope,
    authorization: &Authorization,
    attributes: &BTreeMap<String, AttributeSchema>,
    identity: Option<WriteIdentity>,
) -> Result<(), ApiError> {
    let Err(error) = authorize_attributes(state, scope, authorization, attributes).await else {
        return Ok(());
    };
    let has_result =
        state.node.get_import_service().has_earlier_result(scope.get_namespace(), identity).await?;
    if has_result { Ok(()) } else { Err(error) }
}

/// Fails if the key lacks `schema`, and `attributes` would change an option in the namespace.
async fn authorize_attributes(
    state: &ApiState,
    scope: &Scope,
    authorization: &Authorization,
    attributes: &BTreeMap<String, AttributeSchema>,
) -> Result<(), ApiError> {
    let Err(denial) = authorization.get_current_principal()?.require_any_action(&[Action::Schema]) else {
        return Ok(());
    };
    let head = state.node.get_retention_service().confirm_head(scope.get_namespace()).await?;
    check_future_schema(&head, attributes, denial)
}

/// Like [`authorize_attributes`], for all that the import has declared. The namespace can have got an attribute since.
pub(super) async fn authorize_commit(
    state: &ApiState,
    scope: &Scope,
    authorization: &Authorization,
    job_id: u64,
) -> Result<(), ApiError> {
    let Err(denial) = authorization.get_current_principal()?.require_any_action(&[Action::Schema]) else {
        return Ok(());
    };
    let head = state.node.get_retention_service().confirm_head(scope.get_namespace()).await?;
    let Some(import) = Node::find_uploading_import(&head, job_id) else { return Ok(()) };
    check_possible_schemas(&head, &import.declaration.attributes, denial.clone())?;
    import
        .schema
        .as_ref()
        .map_or(Ok(()), |imported| check_possible_schemas(&head, &imported.attributes, denial))
}

/// Like [`authorize_attributes`], for the schema that a copy of `source` declares.
pub async fn authorize_copy(
    state: &ApiState,
    scope: &Scope,
    authorization: &Authorization,
    source: &Scope,
) -> Result<(), ApiError> {
    if authorization.get_current_principal()?.require_any_action(&[Action::Schema]).is_ok() {
        return Ok(());
    }
    let head = state.node.get_retention_service().confirm_head(source.get_namespace()).await?;
    let Some(schema) = &head.schema else { return Ok(()) };
    authorize_attributes(state, scope, authorization, &schema.attributes).await
}

/// Checks the schema after the publication of the committed imports.
fn check_future_schema(
    head: &Head,
    attributes: &BTreeMap<String, AttributeSchema>,
    denial: ApiError,
) -> Result<(), ApiError> {
    // The imports of a restore bring the schemas of the backup's versions.
    let schema = Node::compute_future_schema(head)?.filter(|_| head.restore.is_none());
    check_attributes(schema.as_ref(), attributes, denial)
}

/// Like [`check_future_schema`], and also checks the schemas that remain if committed imports are cancelled.
fn check_possible_schemas(
    head: &Head,
    attributes: &BTreeMap<String, AttributeSchema>,
    denial: ApiError,
) -> Result<(), ApiError> {
    check_future_schema(head, attributes, denial.clone())?;
    let Some(current) = head.schema.as_ref().filter(|_| head.restore.is_none()) else { return Ok(()) };
    // A provisional namespace ends with its imports.
    check_attributes(Some(current).filter(|_| !head.is_provisional), attributes, denial.clone())?;
    Node::list_pending_schemas(head).try_for_each(|pending| {
        let mut attributes = attributes.clone();
        attributes.retain(|name, _| {
            pending.attributes.contains_key(name) && !current.attributes.contains_key(name)
        });
        check_attributes(Some(pending), &attributes, denial.clone())
    })
}

fn check_attributes(
    schema: Option<&Schema>,
    attributes: &BTreeMap<String, AttributeSchema>,
    mut denial: ApiError,
) -> Result<(), ApiError> {
    let Some(schema) = schema else { return Ok(()) };
    let mut updated = schema.clone();
    let changes_option = |&(name, &declared): &(&String, &AttributeSchema)| match schema.attributes.get(name)
    {
        // The import itself reports a declaration that conflicts with the attribute.
        Some(current) => {
            updated.declare_attribute(name, declared).is_ok()
                && get_options(&updated.attributes[name]) != get_options(current)
        }
        None => declared.is_partition_key,
    };
    let Some((name, _)) = attributes.iter().find(changes_option) else { return Ok(()) };
    denial.message += &format!(", which an import needs to change the options of attribute {name:?}");
    Err(denial)
}

/// Returns `attribute` without the state of its backfill, which is no option.
fn get_options(attribute: &AttributeSchema) -> AttributeSchema {
    let mut options = *attribute;
    options.text.backfilled = Default::default();
    options
}
