//! The schemas of committed imports. A namespace adopts one only at its publication, since the import can
//! still be refused or cancelled. Until then, no write may conflict with it.

use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::limits::MAX_FILTERABLE_STRING_BYTES;
use pagevec_index::{AttributeSchema, Filter, Schema, Value, WriteRequest};

use crate::state::{Head, ImportState, find_import, list_committed_imports};

/// Returns the schema of `head` after the publication of its committed imports, or `None` if it has none.
pub fn merge_pending_schemas(head: &Head) -> Result<Option<Schema>> {
    let mut merged = None::<Schema>;
    for (job_id, _) in list_committed_imports(head) {
        let current = merged.as_ref().or(head.schema.as_ref());
        if let Some((current, pending)) = current.zip(find_import(head, job_id)?.schema.as_ref()) {
            merged = Some(current.merge(pending)?);
        }
    }
    Ok(merged)
}

/// Returns whether `request` gives the attribute `name` a string that only an unfilterable attribute can hold.
fn has_long_string(request: &WriteRequest, name: &str) -> bool {
    let rows = request.upserts.attributes.iter().chain(request.list_patches().map(|patch| &patch.values));
    (rows.filter_map(|attributes| attributes.get(name)).flat_map(Value::get_elements))
        .any(|value| matches!(value, Value::Text(text) if text.len() > MAX_FILTERABLE_STRING_BYTES))
}

/// Adds the attributes of `future` to `current`. The imports fix their types, but only those options that the values
/// of `request` need.
fn reserve_types(current: &Schema, future: &Schema, request: &WriteRequest) -> Schema {
    let mut reserved = current.clone();
    for (name, pending) in &future.attributes {
        let attribute = reserved.attributes.entry(name.clone()).or_insert_with(|| {
            // No visible row has the attribute, so its text options are those of a new one, and need no backfill.
            let mut text =
                request.schema.attributes.get(name).map(|declared| declared.text).unwrap_or_default();
            if let Some((options, imported)) =
                text.full_text_search.as_mut().zip(pending.text.full_text_search)
                && text.has_default_revision
            {
                options.revision = imported.revision;
            }
            text.has_default_revision = false;
            let is_unfilterable = std::mem::take(&mut text.has_default_filterable) && !pending.filterable;
            AttributeSchema { filterable: !is_unfilterable, text, ..pending.attribute_type.into() }
        });
        attribute.filterable &= pending.filterable || !has_long_string(request, name);
    }
    reserved
}

/// Fails if `conformed` disables a filter of `current` only because of a committed import, which can still be
/// cancelled. That takes a declaration in `request`, or in the `import_schema` of a part's own import.
fn check_disabled_filters(
    current: &Schema,
    conformed: &Schema,
    request: &WriteRequest,
    import_schema: Option<&Schema>,
) -> Result<()> {
    for (name, attribute) in &current.attributes {
        let stored = import_schema.and_then(|schema| schema.attributes.get(name));
        let mut declarations = stored.into_iter().chain(request.schema.attributes.get(name));
        let is_declared = declarations.any(|declared| !declared.filterable);
        if attribute.filterable && !conformed.attributes[name].filterable && !is_declared {
            let message = format!(
                "attribute {name:?} accepts strings of more than {MAX_FILTERABLE_STRING_BYTES} bytes once a committed \
                 import is published, or if the write declares it with filterable: false"
            );
            return Err(Error::new(ErrorCode::WriteBacklog, message));
        }
    }
    Ok(())
}

/// Validates the rows and the declaration in `request` against `head` and its uploading `import`, and returns the
/// schema of that import after them. That has nothing else of the namespace's schema, which a restore can replace.
pub fn conform_import_part(head: &Head, import: &ImportState, request: &mut WriteRequest) -> Result<Schema> {
    let namespace_schema = match (&head.schema, merge_pending_schemas(head)?) {
        (Some(current), Some(future)) => Some(reserve_types(current, &future, request)),
        (current, _) => current.clone(),
    };
    let known_schema = match (namespace_schema, &import.schema) {
        (Some(namespace_schema), Some(own_schema)) => Some(namespace_schema.merge(own_schema)?),
        (namespace_schema, own_schema) => namespace_schema.or(own_schema.clone()),
    };
    let mut schema = request.conform(known_schema.as_ref())?;
    if let Some(current) = &head.schema {
        check_disabled_filters(current, &schema, request, import.schema.as_ref())?;
    }
    schema.attributes.retain(|name, attribute| {
        let stored = import.schema.as_ref().and_then(|schema| schema.attributes.get(name));
        let mut definitions = stored.into_iter().chain(request.schema.attributes.get(name));
        attribute.filterable = definitions.all(|definition: &AttributeSchema| {
            definition.filterable && (attribute.filterable || !definition.text.has_default_filterable)
        }) && (attribute.filterable || !has_long_string(request, name));
        attribute.is_partition_key = stored
            .into_iter()
            .chain(request.schema.attributes.get(name))
            .any(|definition| definition.is_partition_key);
        stored.is_some() || request.writes_attribute(name)
    });
    Ok(schema)
}

/// Validates `request` against `head` and its committed imports, and returns the namespace's schema after it.
pub fn conform_write(head: &Head, request: &mut WriteRequest) -> Result<Schema> {
    let (Some(current), Some(future)) = (&head.schema, merge_pending_schemas(head)?) else {
        return Ok(request.conform(head.schema.as_ref())?);
    };
    let mut schema = request.conform(Some(&reserve_types(current, &future, request)))?;
    check_disabled_filters(current, &schema, request, None)?;
    let reserved = schema.clone();
    schema
        .attributes
        .retain(|name, _| current.attributes.contains_key(name) || request.writes_attribute(name));
    let future = future.merge(&schema).map_err(|error| error.with_context("in a committed import"))?;
    if !request.filterable_names.is_empty() {
        // The publication would reverse an explicit `filterable: true`.
        let mut declaration =
            WriteRequest { filterable_names: request.filterable_names.clone(), ..Default::default() };
        declaration.conform(Some(&future)).map_err(|error| error.with_context("in a committed import"))?;
    }
    // The filter also applies to imported rows, which have no column for an unfilterable attribute.
    if let Some(filter) = &mut request.delete_filter {
        future.conform_filter(filter).map_err(|error| error.with_context("in a committed import"))?;
        // The visible rows need no backfill for the sake of an import.
        reserved.conform_filter(filter)?;
        check_imported_text_indexes(head, filter)?;
    }
    Ok(schema)
}

/// Fails if a committed import may have been built without a text index that the conformed `filter` reads.
fn check_imported_text_indexes(head: &Head, filter: &Filter) -> Result<()> {
    for (name, required) in filter.list_text_indexes() {
        for (job_id, _) in list_committed_imports(head) {
            let imported =
                find_import(head, job_id)?.schema.as_ref().and_then(|schema| schema.attributes.get(&name));
            if imported.is_some_and(|attribute| !required.subtract(attribute.text.get_indexes()).is_empty()) {
                let message = format!(
                    "import {job_id} was uploaded without the text index of attribute {name:?} that delete_by_filter \
                     needs; the write is accepted once that import is published and indexed, or cancelled"
                );
                return Err(Error::new(ErrorCode::WriteBacklog, message));
            }
        }
    }
    Ok(())
}
