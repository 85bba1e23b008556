//! Keeps the action `import` from having the effect of `schema`. An import can add attributes, like an upsert, but the
//! options of existing ones and the partition key cannot be changed back.

use std::collections::BTreeMap;

use pagevec_index::{AttributeSchema, Schema};
use pagevec_node::{Node, Scope};

use crate::http::{Action, ApiError, ApiState, Authorization};

/// Fails if the key lacks `schema`, and `attributes` would change an option in the namespace.
pub(super) async fn authorize_declaration(
    state: &ApiState,
    scope: &Scope,
    authorization: &Authorization,
    attributes: &BTreeMap<String, AttributeSchema>,
) -> Result<(), ApiError> {
    let Err(denial) = authorization.get_current_principal()?.require_any_action(&[Action::Schema]) else {
        return Ok(());
    };
    let head = state.node.get_retention_service().confirm_head(scope.get_namespace()).await?;
    // The imports of a restore bring the schemas of the backup's versions.
    check_attributes(head.schema.as_ref().filter(|_| head.restore.is_none()), attributes, denial)
}

/// Like [`authorize_declaration`], for all that the import has declared. The namespace can have got an attribute since.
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
    let schema = head.schema.as_ref().filter(|_| head.restore.is_none());
    let Some(import) = Node::find_uploading_import(&head, job_id) else { return Ok(()) };
    check_attributes(schema, &import.declaration.attributes, denial.clone())?;
    import.schema.as_ref().map_or(Ok(()), |imported| check_attributes(schema, &imported.attributes, denial))
}

/// Like [`authorize_declaration`], for the schema that a copy of `source` declares.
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
    authorize_declaration(state, scope, authorization, &schema.attributes).await
}

fn check_attributes(
    schema: Option<&Schema>,
    attributes: &BTreeMap<String, AttributeSchema>,
    mut denial: ApiError,
) -> Result<(), ApiError> {
    let Some(schema) = schema else { return Ok(()) };
    let changes_option = |(name, declared): &(&String, &AttributeSchema)| match schema.attributes.get(*name) {
        Some(current) => {
            (current.filterable && !declared.filterable)
                || (declared.is_partition_key && !current.is_partition_key)
                || declared.text.get_indexes().subtract(current.text.get_indexes()) != Default::default()
        }
        None => declared.is_partition_key,
    };
    let Some((name, _)) = attributes.iter().find(changes_option) else { return Ok(()) };
    denial.message += &format!(", which an import needs to change the options of attribute {name:?}");
    Err(denial)
}
