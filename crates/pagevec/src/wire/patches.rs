//! `patch_rows`, `patch_columns` and `patch_by_filter`. A `null` value removes the attribute.

use std::collections::BTreeMap;
use std::fmt;

use pagevec_index::limits::{MAX_PATCH_BYTES, MAX_PATCH_COUNT};
use pagevec_index::{Filter, FilterPatch, ID_FIELD, Patch, RowId, VECTOR_FIELD, Value};
use serde::Deserialize;
use serde::de::{Deserializer, Error, MapAccess, Visitor};

use super::ExactJson;
use super::upserts::{AttributeBudget, WireId, WireValue, visit_elements};
use crate::http::ApiError;

fn check_name<E: Error>(name: &str, previous_count: usize) -> Result<(), E> {
    if name == VECTOR_FIELD {
        return Err(E::custom("a patch cannot change the vector; upsert the row instead"));
    }
    AttributeBudget::check_name(name, previous_count)
}

/// Stops the decoding of a request that the node would refuse for its size.
fn check_size(row_count: usize, byte_count: usize) -> Result<(), String> {
    if row_count > MAX_PATCH_COUNT {
        return Err(format!("one write patches at most {MAX_PATCH_COUNT} ids"));
    }
    if byte_count > MAX_PATCH_BYTES {
        return Err(format!("the decoded patches exceed the limit of {MAX_PATCH_BYTES} bytes per write"));
    }
    Ok(())
}

fn measure_change(name: &str, value: Option<&Value>) -> usize {
    size_of::<String>()
        + name.len()
        + value.map_or(0, |value| size_of_val(value.get_elements()) + value.get_logical_bytes())
}

/// `{"id": 1, "name": value}`, where the id is optional.
struct WirePatch(Option<RowId>, Patch);

impl<'de> Deserialize<'de> for WirePatch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(PatchVisitor)
    }
}

struct PatchVisitor;

impl<'de> Visitor<'de> for PatchVisitor {
    type Value = WirePatch;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a patch: an object with attributes")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<WirePatch, A::Error> {
        let (mut id, mut patch, mut byte_count) = (None, Patch::default(), 0);
        while let Some(name) = map.next_key::<String>()? {
            if name != ID_FIELD {
                check_name(&name, patch.list_changes().count())?;
                let WireValue(value) = map.next_value()?;
                byte_count += measure_change(&name, value.as_ref());
                check_size(1, byte_count).map_err(Error::custom)?;
                patch.set_attribute(&name, value);
            } else if id.replace(map.next_value::<WireId>()?.0).is_some() {
                return Err(Error::duplicate_field(ID_FIELD));
            }
        }
        Ok(WirePatch(id, patch))
    }
}

/// `[{"id": 1, "name": value}, ...]`
pub struct PatchRows(pub Vec<(RowId, Patch)>);

impl<'de> Deserialize<'de> for PatchRows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        deserializer.deserialize_seq(visit_elements(|WirePatch(id, patch)| {
            byte_count += patch.get_memory_bytes();
            rows.push((id.ok_or("missing field `id`")?, patch));
            check_size(rows.len(), byte_count)
        }))?;
        Ok(Self(rows))
    }
}

/// `{"id": [1, ...], "name": [value, ...]}`
pub struct PatchColumns(pub Vec<(RowId, Patch)>);

impl<'de> Deserialize<'de> for PatchColumns {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(ColumnsVisitor)
    }
}

struct ColumnsVisitor;

impl<'de> Visitor<'de> for ColumnsVisitor {
    type Value = PatchColumns;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object of arrays with equal lengths")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<PatchColumns, A::Error> {
        let (mut ids, mut patches, mut byte_count) = (Vec::new(), Vec::new(), 0);
        let mut lengths = BTreeMap::new();
        while let Some(name) = map.next_key::<String>()? {
            let mut length = 0;
            if name == ID_FIELD {
                map.next_value_seed(visit_elements(|WireId(id)| {
                    length += 1;
                    ids.push(id);
                    check_size(length, byte_count)
                }))?;
            } else {
                check_name(&name, lengths.keys().filter(|name| *name != ID_FIELD).count())?;
                map.next_value_seed(visit_elements(|WireValue(value)| {
                    length += 1;
                    byte_count += measure_change(&name, value.as_ref());
                    patches.resize_with(length.max(patches.len()), Patch::default);
                    patches[length - 1].set_attribute(&name, value);
                    check_size(length, byte_count)
                }))?;
            }
            if lengths.insert(name.clone(), length).is_some() {
                return Err(Error::custom(format!("duplicate column {name:?}")));
            }
        }
        let row_count = *lengths.get(ID_FIELD).ok_or_else(|| Error::missing_field(ID_FIELD))?;
        if let Some((name, length)) = lengths.iter().find(|(_, length)| **length != row_count) {
            return Err(Error::custom(format!(
                "column {name:?} has {length} values, but id has {row_count}"
            )));
        }
        patches.resize_with(row_count, Patch::default);
        Ok(PatchColumns(ids.into_iter().zip(patches).collect()))
    }
}

/// `{"filters": filter, "patch": {"name": value}}`
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PatchByFilter {
    filters: ExactJson,
    patch: WirePatch,
}

impl PatchByFilter {
    pub fn into_filter_patch(self, allows_partial: bool) -> Result<FilterPatch, ApiError> {
        let filter =
            Filter::from_json(&self.filters.0).map_err(|error| error.with_context("patch_by_filter"))?;
        filter.check_has_condition().map_err(|error| error.with_context("patch_by_filter"))?;
        match self.patch {
            WirePatch(Some(_), _) => Err(ApiError::invalid("patch_by_filter: a patch cannot change the id")),
            WirePatch(None, patch) => Ok(FilterPatch { filter, patch, allows_partial }),
        }
    }
}
