//! The JSON bodies of the import and export routes, shared by the server and the commands.

use pagevec_index::{
    ContentDigest, InvalidInput, RowDigest, Schema, SchemaUpdate, VersionSide, WriteRequest, format_metric,
    parse_metric,
};
use pagevec_node::BuildProgress;
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use xxhash_rust::xxh3::xxh3_64;

/// The limit on one uploaded part.
pub const MAX_PART_BYTES: usize = 64 << 20;
/// The key of the Parquet metadata entry in which an export records its [`WireSchema`].
pub const PARQUET_SCHEMA_KEY: &str = "pagevec.schema";

/// A metric and a schema, under the field names of a write request and of namespace metadata.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WireSchema {
    pub distance_metric: Option<String>,
    pub schema: Option<Json>,
}

impl WireSchema {
    pub fn new(schema: &Schema) -> Self {
        Self {
            distance_metric: Some(format_metric(schema.metric).to_owned()),
            schema: Some(schema.to_json()),
        }
    }

    pub fn parse_update(&self) -> Result<SchemaUpdate, InvalidInput> {
        let metric = self.distance_metric.as_deref().map(parse_metric).transpose()?;
        Ok(SchemaUpdate {
            metric,
            ..self.schema.as_ref().map(SchemaUpdate::from_json).transpose()?.unwrap_or_default()
        })
    }

    /// Parses a schema that a node of any release has reported.
    pub fn parse_record(&self) -> Result<SchemaUpdate, InvalidInput> {
        let mut update = self.parse_update()?;
        update.assume_recorded_revisions();
        Ok(update)
    }

    /// Like [`Self::parse_record`], for a complete schema.
    pub fn parse_schema(&self) -> Result<Schema, InvalidInput> {
        match self.parse_record()? {
            SchemaUpdate {
                metric: Some(metric),
                dimension: Some(dimension),
                id_type: Some(id_type),
                attributes,
                ..
            } => Ok(Schema { dimension, metric, id_type, attributes }),
            _ => Err(InvalidInput::new("the schema lacks the metric, the vector type or the id type")),
        }
    }
}

/// Returns the attributes that `schema` declares with an explicit `filterable: true`.
pub fn list_filterable_names(schema: &Json) -> Vec<String> {
    let entries = schema.as_object().into_iter().flatten();
    entries.filter(|(_, entry)| entry["filterable"] == true).map(|(name, _)| name.clone()).collect()
}

/// Fails if `current` has one of `filterable_names` as an unfilterable attribute.
pub fn check_filterable_names(filterable_names: Vec<String>, current: &Schema) -> Result<(), InvalidInput> {
    WriteRequest { filterable_names, ..WriteRequest::default() }.conform(Some(current)).map(drop)
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BeginImportRequest {
    pub distance_metric: Option<String>,
    pub schema: Option<Json>,
    /// If an unfinished import has the same key, it is returned instead of a new one.
    pub resume_key: Option<String>,
    /// Identifies a division into parts. If set, the key selects an uploading import only if that has the same value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part_layout: Option<u64>,
    /// See [`pagevec_node::ImportRequest::joined_import_ids`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub joined_import_ids: Vec<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BeginImportResponse {
    pub import_id: u64,
    /// The answering node accepts a binary part if neither it nor its decoded rows exceed this size.
    pub max_part_bytes: usize,
}

/// A stored part of an import.
#[derive(Debug, Serialize, Deserialize)]
pub struct PartResponse {
    pub row_count: usize,
    /// See [`format_digest`]. Absent in the response to an upload, and for a part that predates format 4.
    pub digest: Option<String>,
}

/// Formats the XXH3-128 of an encoded row batch.
pub fn format_digest(digest: u128) -> String {
    format!("{digest:032x}")
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FindReceiptsRequest {
    pub content_digests: Vec<ContentDigest>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum ImportState {
    Uploading {
        parts: Vec<u32>,
        /// See [`BeginImportResponse::max_part_bytes`].
        max_part_bytes: usize,
    },
    Building {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        progress: Option<BuildProgress>,
    },
    Done {
        index_version: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ExportId {
    pub export_id: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FindExportsResponse {
    pub export_ids: Vec<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportResponse {
    pub export_id: u64,
    pub index_version: u64,
    pub part_count: u32,
    /// A secret of this export, which no file has. Releases up to 0.3.0 send none.
    #[serde(default)]
    pub digest_key: Option<String>,
    #[serde(flatten)]
    pub schema: WireSchema,
}

/// The parts of a selection of an export.
#[derive(Debug, Serialize, Deserialize)]
pub struct SelectionResponse {
    #[serde(flatten)]
    pub export: ExportResponse,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since: Option<SinceResponse>,
}

/// The parts of the snapshot that a selection is compared with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SinceResponse {
    pub index_version: u64,
    pub part_count: u32,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartOutput {
    #[default]
    Rows,
    /// See [`encode_digests`].
    Digests,
}

/// `S` is the body that has described the selection.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SelectionPartRequest<S> {
    pub selection: S,
    /// The described version of the snapshot. Another snapshot can take its name.
    pub since_version: Option<u64>,
    #[serde(default)]
    pub side: VersionSide,
    #[serde(default)]
    pub output: PartOutput,
    /// Ascending. The response has only these rows of the part.
    pub row_indexes: Option<Vec<u32>>,
}

/// Encodes 32 bytes per row, and then their checksum.
pub fn encode_digests(digests: &[RowDigest]) -> Vec<u8> {
    let bytes = bytemuck::cast_slice(digests);
    [bytes, &xxh3_64(bytes).to_le_bytes()].concat()
}

pub fn decode_digests(body: &[u8]) -> Result<Vec<RowDigest>, InvalidInput> {
    match body.split_last_chunk() {
        Some((bytes, checksum)) if xxh3_64(bytes).to_le_bytes() == *checksum => {
            Ok(bytemuck::pod_collect_to_vec(bytes))
        }
        _ => Err(InvalidInput::new(format!("checksum mismatch in row digests of {} bytes", body.len()))),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn recorded_schema_keeps_its_analyzer_revision() {
        for (analyzer, expected) in [(json!({"tokenizer": "word_v4"}), 0), (json!({"revision": 1}), 1)] {
            let text = json!({"type": "string", "full_text_search": analyzer});
            let schema = Some(json!({"id": "uint", "vector": "[2]f32", "text": text}));
            let record = WireSchema { distance_metric: Some("cosine_distance".into()), schema };
            let declaration = WireSchema::new(&record.parse_schema().unwrap()).parse_update().unwrap();
            let created =
                WriteRequest { schema: declaration, ..WriteRequest::default() }.conform(None).unwrap();
            assert_eq!(created.attributes["text"].text.full_text_search.unwrap().revision, expected);
        }
    }
}
