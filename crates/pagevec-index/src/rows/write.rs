//! Write requests and their validation.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::limits::{
    MAX_DELETE_COUNT, MAX_FILTER_ID_COUNT, MAX_FILTERABLE_STRING_BYTES, MAX_PATCH_BYTES, MAX_PATCH_COUNT,
    MAX_ROW_ATTRIBUTE_BYTES,
};
use super::{
    AttributeSchema, AttributeType, Attributes, Condition, Filter, FilterPatch, InvalidInput, Metric, Patch,
    RowBatch, RowId, ScalarType, Schema, SchemaUpdate, TextCondition, Value, WriteConditions,
    abbreviate_text, ensure_input,
};

/// One atomic write. `delete_filter` applies first, then `filter_patch`, and then the operations that name ids.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WriteRequest {
    /// Rows that replace any existing row with the same id.
    pub upserts: RowBatch,
    pub deletes: Vec<RowId>,
    pub delete_filter: Option<Filter>,
    /// Whether `delete_filter` deletes only some rows, instead of failing, if it matches too many for one write.
    pub allows_partial_delete: bool,
    /// Whether the outcome omits the ids that `delete_filter` matches. The log can then hold digests of long ones.
    pub omits_matched_ids: bool,
    /// Whether the write fails, instead of creating the namespace, if that is missing at its commit.
    pub requires_existing_namespace: bool,
    /// Changes to existing rows. An absent id is skipped.
    pub patches: Vec<(RowId, Patch)>,
    pub filter_patch: Option<FilterPatch>,
    pub conditions: WriteConditions,
    pub schema: SchemaUpdate,
    /// The attributes that the client declares with an explicit `filterable: true`. A declaration without that
    /// option keeps an existing attribute unfilterable.
    pub filterable_names: Vec<String>,
}

impl WriteRequest {
    /// Estimated bytes of memory that the rows, the ids and the filter occupy.
    pub fn get_memory_bytes(&self) -> usize {
        self.upserts.get_memory_bytes()
            + self.deletes.iter().map(RowId::get_memory_bytes).sum::<usize>()
            + self.delete_filter.as_ref().map_or(0, Filter::get_memory_bytes)
            + self.filter_patch.as_ref().map_or(0, |patch| patch.filter.get_memory_bytes())
            + self.conditions.get_memory_bytes()
            + self.get_patch_bytes()
    }

    /// Returns the memory for building the text indexes of the upserts in a namespace with the `current` schema.
    pub fn estimate_text_build_bytes(&self, current: Option<&Schema>) -> usize {
        let attributes = current.iter().flat_map(|schema| &schema.attributes).chain(&self.schema.attributes);
        let attributes = attributes.filter(|(_, attribute)| !attribute.text.get_indexes().is_empty());
        let estimate_bytes = |(name, attribute): (&String, &AttributeSchema)| {
            let factor = attribute.text.get_indexes().estimate_build_factor() as usize;
            let rows = self.upserts.attributes.iter();
            let strings = rows.filter_map(|row| row.get(name)).flat_map(Value::list_strings);
            factor * strings.map(str::len).sum::<usize>()
        };
        attributes.collect::<BTreeMap<_, _>>().into_iter().map(estimate_bytes).sum()
    }

    fn get_patch_bytes(&self) -> usize {
        self.list_patches().map(Patch::get_memory_bytes).sum::<usize>()
            + self.patches.iter().map(|(id, _)| id.get_memory_bytes()).sum::<usize>()
    }

    /// Validates the request against the namespace's `current` schema and returns the schema after it.
    ///
    /// Values are converted in place to the schema's types, and a second call changes nothing. A new namespace
    /// uses the cosine metric unless the request declares another.
    pub fn conform(&mut self, current: Option<&Schema>) -> Result<Schema, InvalidInput> {
        self.upserts.check_shape()?;
        let delete_count = self.deletes.len();
        ensure_input!(
            delete_count <= MAX_DELETE_COUNT,
            "deletes has {delete_count} ids, the limit is {MAX_DELETE_COUNT}"
        );
        let mut schema = match current {
            Some(schema) => schema.clone(),
            None => self.infer_initial_schema()?,
        };
        schema.apply_update(&self.schema)?;
        for name in &self.filterable_names {
            ensure_input!(
                schema.attributes.get(name).is_none_or(|attribute| attribute.filterable),
                "attribute {name:?} has filterable: false and cannot change to filterable: true; write its values \
                 to a new attribute"
            );
        }
        infer_attributes(&mut schema, self.list_values())?;
        if self.upserts.is_empty() {
            self.upserts.dimension = schema.dimension;
        }
        for index in 0..self.upserts.len() {
            conform_row(&schema, &mut self.upserts, index).map_err(|error| InvalidInput {
                row_index: Some(index),
                ..error
                    .with_context(format_args!("row with id {}", abbreviate_text(&self.upserts.ids[index])))
            })?;
        }
        for id in &mut self.deletes {
            id.conform(schema.id_type)
                .map_err(|error| error.with_context(format_args!("deleted id {}", abbreviate_text(&id))))?;
        }
        let id_count = self.upserts.len() + self.patches.len() + delete_count;
        ensure_input!(
            id_count <= MAX_FILTER_ID_COUNT || !self.depends_on_rows(),
            "a write with a patch or a condition names {id_count} ids, the limit is {MAX_FILTER_ID_COUNT}"
        );
        self.conform_patches(&schema)?;
        self.conditions.check_against(&schema)?;
        self.check_distinct_ids()?;
        if let Some(filter) = &mut self.delete_filter {
            schema.conform_filter(filter)?;
        }
        Ok(schema)
    }

    /// Returns whether the request changes any row by its id.
    pub fn names_rows(&self) -> bool {
        self.list_named_ids().next().is_some()
    }

    /// Returns the upserted, patched and deleted ids.
    pub fn list_named_ids(&self) -> impl Iterator<Item = &RowId> {
        self.upserts.ids.iter().chain(self.patches.iter().map(|(id, _)| id)).chain(&self.deletes)
    }

    /// Returns those of them whose change depends on the stored row.
    pub fn list_tested_ids(&self) -> impl Iterator<Item = &RowId> {
        let upserted_ids = self.upserts.ids.iter().filter(|_| self.conditions.upsert.is_some());
        let deleted_ids = self.deletes.iter().filter(|_| self.conditions.delete.is_some());
        upserted_ids.chain(self.patches.iter().map(|(id, _)| id)).chain(deleted_ids)
    }

    pub fn list_patches(&self) -> impl Iterator<Item = &Patch> {
        self.patches
            .iter()
            .map(|(_, patch)| patch)
            .chain(self.filter_patch.iter().map(|by_filter| &by_filter.patch))
    }

    fn list_values(&self) -> impl Iterator<Item = &Attributes> {
        self.upserts.attributes.iter().chain(self.list_patches().map(|patch| &patch.values))
    }

    /// Returns whether a filter selects any of the changed rows.
    pub fn has_filter(&self) -> bool {
        self.delete_filter.is_some() || self.filter_patch.is_some()
    }

    /// Returns whether a filter or a condition has a pattern.
    pub fn has_pattern(&self) -> bool {
        let WriteConditions { upsert, patch, delete } = &self.conditions;
        let patch_filter = self.filter_patch.as_ref().map(|patch| &patch.filter);
        self.delete_filter.iter().chain(patch_filter).any(Filter::has_pattern)
            || [upsert, patch, delete].into_iter().flatten().any(Condition::has_pattern)
    }

    /// Applies [`Filter::detach_patterns`] to all filters and conditions.
    pub fn detach_patterns(&mut self) -> Vec<Arc<TextCondition>> {
        let WriteConditions { upsert, patch, delete } = &mut self.conditions;
        let patch_filter = self.filter_patch.as_mut().map(|patch| &mut patch.filter);
        (self.delete_filter.iter_mut().chain(patch_filter).flat_map(Filter::detach_patterns))
            .chain([upsert, patch, delete].into_iter().flatten().flat_map(Condition::detach_patterns))
            .collect()
    }

    /// Returns whether the request has a patch or a condition.
    pub fn depends_on_rows(&self) -> bool {
        self.list_patches().next().is_some() || !self.conditions.is_empty()
    }

    fn conform_patches(&mut self, schema: &Schema) -> Result<(), InvalidInput> {
        let (row_count, byte_count) = (self.patches.len(), self.get_patch_bytes());
        ensure_input!(
            row_count <= MAX_PATCH_COUNT,
            "the write patches {row_count} ids, the limit is {MAX_PATCH_COUNT}"
        );
        ensure_input!(
            byte_count <= MAX_PATCH_BYTES,
            "the decoded patches have {byte_count} bytes, the limit is {MAX_PATCH_BYTES}"
        );
        for (id, patch) in &mut self.patches {
            (id.conform(schema.id_type).and_then(|()| conform_patch(schema, patch)))
                .map_err(|error| error.with_context(format_args!("patch of id {}", abbreviate_text(&id))))?;
        }
        if let Some(FilterPatch { filter, patch, .. }) = &mut self.filter_patch {
            (schema.conform_filter(filter).and_then(|()| conform_patch(schema, patch)))
                .map_err(|error| error.with_context("patch_by_filter"))?;
        }
        Ok(())
    }

    /// Returns whether the request declares the attribute `name`, or gives it a value.
    pub fn writes_attribute(&self, name: &str) -> bool {
        self.schema.attributes.contains_key(name)
            || self.list_values().any(|attributes| attributes.get(name).is_some())
    }

    fn infer_initial_schema(&self) -> Result<Schema, InvalidInput> {
        let first_id = self.upserts.ids.first();
        let dimension = self.schema.dimension.or(first_id.map(|_| self.upserts.dimension));
        let id_type = self.schema.id_type.or(first_id.map(RowId::get_id_type));
        let (Some(dimension), Some(id_type)) = (dimension, id_type) else {
            return Err(InvalidInput::new(
                "the first write to a namespace must upsert a row, or declare the id and vector types in its schema",
            ));
        };
        Ok(Schema::new(dimension, self.schema.metric.unwrap_or(Metric::Cosine), id_type))
    }

    fn check_distinct_ids(&self) -> Result<(), InvalidInput> {
        let mut upserted = FxHashSet::with_capacity_and_hasher(self.upserts.len(), Default::default());
        if let Some(index) = self.upserts.ids.iter().position(|id| !upserted.insert(id)) {
            let message = format!("duplicate id {} in the upserted rows", self.upserts.ids[index]);
            return Err(InvalidInput { message, row_index: Some(index) });
        }
        let mut deleted = FxHashSet::with_capacity_and_hasher(self.deletes.len(), Default::default());
        for id in &self.deletes {
            ensure_input!(!upserted.contains(id), "id {id} is both upserted and deleted");
            ensure_input!(deleted.insert(id), "duplicate id {id} in the deletes");
        }
        let mut patched = FxHashSet::with_capacity_and_hasher(self.patches.len(), Default::default());
        for (id, _) in &self.patches {
            ensure_input!(!upserted.contains(id), "id {id} is both upserted and patched");
            ensure_input!(!deleted.contains(id), "id {id} is both patched and deleted");
            ensure_input!(patched.insert(id), "duplicate id {id} in the patched rows");
        }
        Ok(())
    }
}

/// Adds the attributes that `schema` lacks. The first value fixes the type, except that integers widen to the
/// type of later numbers in the same batch. Arrays that are all empty are taken for arrays of strings.
fn infer_attributes<'a>(
    schema: &mut Schema,
    rows: impl Iterator<Item = &'a Attributes>,
) -> Result<(), InvalidInput> {
    let mut inferred: BTreeMap<&str, (Option<ScalarType>, bool, usize)> = BTreeMap::new();
    for (row_index, attributes) in rows.enumerate() {
        for (name, value) in attributes.iter().filter(|(name, _)| !schema.attributes.contains_key(*name)) {
            let (scalar, ..) = inferred.entry(name).or_insert((None, value.is_array(), row_index));
            for element_type in value.get_elements().iter().filter_map(Value::get_scalar_type) {
                *scalar = Some(scalar.map_or(element_type, |scalar| scalar.widen_with(element_type)));
            }
        }
    }
    inferred.into_iter().try_for_each(|(name, (scalar, is_array, row_index))| {
        let attribute_type = AttributeType { scalar: scalar.unwrap_or(ScalarType::Text), is_array };
        schema
            .declare_attribute(name, attribute_type.into())
            .map_err(|error| InvalidInput { row_index: Some(row_index), ..error })
    })
}

fn conform_row(schema: &Schema, rows: &mut RowBatch, index: usize) -> Result<(), InvalidInput> {
    rows.ids[index].conform(schema.id_type)?;
    schema.check_vector(rows.get_vector(index))?;
    conform_attributes(schema, &mut rows.attributes[index])
}

fn conform_patch(schema: &Schema, patch: &mut Patch) -> Result<(), InvalidInput> {
    patch.removed_names.retain(|name| schema.attributes.contains_key(&**name));
    conform_attributes(schema, &mut patch.values)
}

fn conform_attributes(schema: &Schema, attributes: &mut Attributes) -> Result<(), InvalidInput> {
    for (name, value) in attributes.iter_mut() {
        let declared = schema.attributes[name];
        value
            .conform(declared.attribute_type)
            .map_err(|error| error.with_context(format_args!("attribute {name:?}")))?;
        let length = value.get_elements().iter().map(Value::get_logical_bytes).max().unwrap_or(0);
        ensure_input!(
            !declared.filterable || length <= MAX_FILTERABLE_STRING_BYTES,
            "attribute {name:?} has a string of {length} bytes, the limit is {MAX_FILTERABLE_STRING_BYTES} unless \
             the schema declares it with filterable: false"
        );
    }
    let size = attributes.get_logical_bytes();
    ensure_input!(
        size <= MAX_ROW_ATTRIBUTE_BYTES,
        "attributes have {size} bytes, the limit is {MAX_ROW_ATTRIBUTE_BYTES}"
    );
    Ok(())
}
