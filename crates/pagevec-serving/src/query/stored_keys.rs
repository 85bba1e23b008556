//! Fetches the column values of located rows, in batches of bounded memory.

use std::collections::BTreeMap;

use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::limits::MAX_FILTERABLE_STRING_BYTES;
use pagevec_index::{
    AttributeOutput, AttributeReply, AttributeSelect, KeyedRow, ScalarType, SelectMatch, SelectMode, ValueKey,
};
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use super::scan_stages::MIN_REPLY_LIMIT_BYTES;
use super::service::QueryService;
use crate::memory_pool::create_size_error;
use crate::namespace::Namespace;
use crate::packing::pack_by_bytes;
use crate::versions::LoadedVersion;

/// Divides `rows` so that the keys of the attributes `names` take at most `max_bytes` in a batch of several rows.
pub(crate) fn pack_key_batches(
    version: &LoadedVersion,
    names: &[String],
    rows: Vec<SelectMatch>,
    max_bytes: usize,
) -> Vec<Vec<SelectMatch>> {
    let (schema, run_set) = (version.get_schema(), &version.index.run_set);
    let types = names.iter().filter_map(|name| schema.attributes.get(name));
    let types = Vec::from_iter(types.map(|declared| declared.attribute_type));
    let max_overlay_bytes = run_set.get_runs().iter().map(|run| run.overlay.compute_max_record_bytes()).max();
    pack_by_bytes(rows, max_bytes as u64, |row| {
        let record_bytes = (row.record.length + max_overlay_bytes.unwrap_or(0)) as usize;
        let stored_bytes = record_bytes.saturating_sub(size_of::<f32>() * schema.dimension);
        let value_bytes = types.iter().map(|attribute_type| match attribute_type.scalar {
            // A stored element has at least one byte.
            _ if attribute_type.is_array => size_of::<ValueKey>() * stored_bytes,
            ScalarType::Text | ScalarType::Uuid => stored_bytes.min(MAX_FILTERABLE_STRING_BYTES),
            _ => 0,
        });
        (size_of::<KeyedRow>() + names.len() * size_of::<ValueKey>() + value_bytes.sum::<usize>()) as u64
    })
}

impl QueryService {
    /// Selects the `attributes` of the rows whose positions `output` has. Fails as soon as they exceed the memory of one
    /// request.
    pub(super) async fn select_located_rows(
        &self,
        namespace: &Namespace,
        version: &LoadedVersion,
        attributes: Vec<String>,
        output: AttributeOutput,
    ) -> Result<AttributeReply> {
        let max_bytes = self.memory_pool.get_max_reservation_bytes().max(MIN_REPLY_LIMIT_BYTES);
        let select = AttributeSelect { attributes, output, max_reply_bytes: Some(max_bytes) };
        let mode = SelectMode::Attributes(select.into());
        let reply = self.select_conformed_rows(namespace, version, None, mode).await?.attributes;
        match reply.excess {
            Some(size) => Err(create_size_error(size.byte_count, max_bytes)),
            None => Ok(reply),
        }
    }

    /// Returns the keys of the attributes `names` for each of `rows`, without the patches of the log. The `rows` must be
    /// distinct matches of a filter that requires ids.
    pub(crate) async fn fetch_stored_keys(
        &self,
        namespace: &Namespace,
        version: &LoadedVersion,
        names: &[String],
        rows: &[SelectMatch],
    ) -> Result<Vec<Vec<ValueKey>>> {
        if names.is_empty() {
            return Ok(vec![Vec::new(); rows.len()]);
        }
        let mut positions = BTreeMap::<_, RoaringBitmap>::new();
        rows.iter().for_each(|row| _ = positions.entry(row.run_id).or_default().insert(row.position));
        let select = AttributeSelect::new(names.to_vec(), AttributeOutput::RowsAt(positions));
        let reply = self
            .select_conformed_rows(namespace, version, None, SelectMode::Attributes(select.into()))
            .await?;
        let keys =
            reply.attributes.rows.into_iter().map(|row| ((row.record.artifact_id, row.position), row.keys));
        let mut keys = FxHashMap::from_iter(keys);
        let take_keys = |row: &SelectMatch| {
            keys.remove(&(row.run_id, row.position)).ok_or_else(|| {
                Error::new(ErrorCode::Internal, format!("the columns lack the live row with id {}", row.id))
            })
        };
        rows.iter().map(take_keys).collect()
    }
}
