//! The attributes of a lookup from the columns in memory, which saves the reads of its records.

use std::collections::BTreeMap;

use pagevec_error::Result;
use pagevec_index::{AttributeOutput, Attributes, ScalarType, SelectMatch, Value, ValueKey};
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use crate::namespace::Namespace;
use crate::query::{QueryService, ReadSet};
use crate::request::LookupRequest;
use crate::versions::LoadedVersion;

/// Returns `None` if a key does not determine its value, as that of 0.0 and -0.0 does not.
fn decode_attributes<'a>(
    columns: &[(&str, ScalarType)],
    keys: impl Iterator<Item = &'a ValueKey>,
) -> Option<Attributes> {
    let mut attributes = Attributes::default();
    for (&(name, scalar_type), key) in columns.iter().zip(keys) {
        match key.to_scalar(scalar_type) {
            Some(Value::Float(0.0)) => return None,
            Some(value) => attributes.insert(name, value),
            None => {}
        }
    }
    Some(attributes)
}

/// Returns the name and the type of each requested attribute, unless `request` needs more than filterable scalars. The
/// column of an array lacks the order and the repetitions of its elements.
fn list_columns<'a>(
    version: &LoadedVersion,
    request: &'a LookupRequest,
) -> Option<Vec<(&'a str, ScalarType)>> {
    let names = request.attribute_names.as_ref().filter(|_| !request.include_vector)?;
    let find_type = |name| version.get_schema().get_column_type("include_attributes", name, false).ok();
    names.iter().map(|name| Some((name.as_str(), find_type(name)?))).collect()
}

impl QueryService {
    /// Returns the current attributes that `request` names for each of `rows`, or `None` if its record must be read.
    /// Each row has the values of the sort keys and of the group of `request`.
    pub(super) async fn fetch_column_values(
        &self,
        namespace: &Namespace,
        version: &LoadedVersion,
        request: &LookupRequest,
        rows: &[(Vec<ValueKey>, SelectMatch)],
        reads: &ReadSet,
    ) -> Result<Vec<Option<Attributes>>> {
        let Some(columns) = list_columns(version, request).filter(|_| !rows.is_empty()) else {
            return Ok(vec![None; rows.len()]);
        };
        let group_names = request.group_limit.iter().flat_map(|limit| &limit.attributes);
        let known_names = request.sort_keys.iter().map(|key| &key.attribute).chain(group_names);
        let find_key_index = |&(name, _): &(&str, _)| known_names.clone().position(|known| known == name);
        let key_indexes = Vec::from_iter(columns.iter().map(find_key_index));
        let other_columns = columns.iter().zip(&key_indexes).filter(|(_, index)| index.is_none());
        let other_names = Vec::from_iter(other_columns.map(|(&(name, _), _)| name.to_owned()));

        let mut other_keys = FxHashMap::default();
        if !other_names.is_empty() {
            let mut positions = BTreeMap::<_, RoaringBitmap>::new();
            rows.iter()
                .for_each(|(_, row)| _ = positions.entry(row.run_id).or_default().insert(row.position));
            let output = AttributeOutput::ResidentRowsAt(positions);
            let reply = self.select_located_rows(namespace, version, other_names.clone(), output).await?;
            reads.quota.charge_bytes(reply.get_memory_bytes())?;
            other_keys
                .extend(reply.rows.into_iter().map(|row| ((row.record.artifact_id, row.position), row.keys)));
        }
        let find_attributes = |(known_keys, row): &(Vec<ValueKey>, SelectMatch)| {
            let mut keys =
                other_keys.remove(&(row.run_id, row.position)).or(other_names.is_empty().then(Vec::new))?;
            if let Some(patch) = version.log.get_patches().find_patch(&row.id) {
                patch.apply_to_keys(&other_names, &mut keys);
            }
            let mut keys = keys.iter();
            let all_keys = key_indexes
                .iter()
                .filter_map(|index| index.map(|index| &known_keys[index]).or_else(|| keys.next()));
            decode_attributes(&columns, all_keys)
        };
        let values = Vec::from_iter(rows.iter().map(find_attributes));
        reads.quota.charge_bytes(values.iter().flatten().map(Attributes::get_memory_bytes).sum())?;
        Ok(values)
    }
}
