//! The options that export only some rows, some attributes or the changes since a snapshot.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use bytes::Bytes;
use pagevec_index::{Filter, PartId, VECTOR_FIELD};
use reqwest::Method;
use serde::Serialize;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

use super::encode::{CHANGE_TYPE_COLUMN, FileOptions};
use crate::bulk::node_pool::NodePool;
use crate::bulk::protocol::{ExportResponse, PartOutput, SelectionPartRequest, SelectionResponse};
use crate::wire::ExactJson;

#[derive(Clone, Debug, Default, Serialize, clap::Args)]
pub struct SelectionArguments {
    /// Export only the rows that match this filter, such as '["matter", "Eq", "m7"]'
    #[arg(long, value_name = "JSON", value_parser = parse_filter_text)]
    filters: Option<Box<RawValue>>,
    /// Omit these attributes, or `vector`; separated by commas
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    exclude_attributes: Vec<String>,
    /// Export only the changes since this snapshot, with the column `_change_type`
    #[arg(long, value_name = "SNAPSHOT")]
    since: Option<String>,
}

/// Keeps the text, since a parsed number can lose digits.
fn parse_filter_text(text: &str) -> anyhow::Result<Box<RawValue>> {
    let ExactJson(json) = serde_json::from_str(text)?;
    Filter::from_json(&json)?;
    Ok(serde_json::from_str(text)?)
}

impl SelectionArguments {
    /// Returns a hash that differs between commands that select other content, or `None` if all is selected.
    pub fn compute_hash(&self) -> Option<u64> {
        let Self { filters, exclude_attributes, since } = self;
        let is_selective = filters.is_some() || !exclude_attributes.is_empty() || since.is_some();
        let options = (filters.as_deref().map(RawValue::get), BTreeSet::from_iter(exclude_attributes), since);
        is_selective.then(|| xxh3_64(&serde_json::to_vec(&options).expect("strings are serializable")))
    }
}

/// The selected content of an export job.
pub struct Selection {
    arguments: SelectionArguments,
    path: String,
    pub description: SelectionResponse,
}

impl Selection {
    /// Applies `arguments` to the job at `job_path`, which `export` describes.
    pub async fn open(
        pool: &NodePool,
        job_path: &str,
        export: ExportResponse,
        arguments: SelectionArguments,
    ) -> anyhow::Result<Self> {
        if arguments.compute_hash().is_none() {
            let description = SelectionResponse { export, since: None };
            return Ok(Self { arguments, path: job_path.to_owned(), description });
        }
        let path = format!("{job_path}/selection");
        let description: SelectionResponse = pool.post_json(&path, &arguments).await?;
        ensure!(
            description.since.is_none()
                || !description.export.schema.parse_schema()?.attributes.contains_key(CHANGE_TYPE_COLUMN),
            "the namespace has an attribute {CHANGE_TYPE_COLUMN:?}, and --since adds a column of that name; pass \
             --exclude-attributes {CHANGE_TYPE_COLUMN}"
        );
        Ok(Self { arguments, path, description })
    }

    /// Returns the start of the file names. It is equal only for exports that have the same rows in each part.
    pub fn format_export_name(&self, namespace: &str) -> String {
        let SelectionResponse { export, since } = &self.description;
        let name = format!("{}-{}", namespace.trim_start_matches(['.', '_']), export.index_version);
        let Some(hash) = self.arguments.compute_hash() else { return name };
        let layout = [hash, export.part_count.into(), since.map_or(0, |since| since.part_count.into())];
        let since = since.map(|since| format!("-since-{}", since.index_version)).unwrap_or_default();
        format!("{name}{since}-{:016x}", xxh3_64(layout.map(u64::to_le_bytes).as_flattened()))
    }

    pub fn create_file_options(&self, snapshot_name: Option<String>) -> FileOptions {
        FileOptions {
            snapshot_name,
            omits_vector: self.arguments.exclude_attributes.iter().any(|name| name == VECTOR_FIELD),
            since_version: self.description.since.map(|since| since.index_version),
        }
    }

    /// Downloads `part`, or only its rows at `row_indexes`.
    pub async fn download_part(
        &self,
        pool: &NodePool,
        part: PartId,
        output: PartOutput,
        row_indexes: Option<Vec<u32>>,
    ) -> anyhow::Result<Bytes> {
        let path = format!("{}/parts/{}", self.path, part.index);
        let (method, body) = if self.arguments.compute_hash().is_none() {
            (Method::GET, Bytes::new())
        } else {
            let since_version = self.description.since.map(|since| since.index_version);
            let request = SelectionPartRequest {
                selection: &self.arguments,
                since_version,
                side: part.side,
                output,
                row_indexes,
            };
            (Method::POST, serde_json::to_vec(&request).context("cannot encode a request")?.into())
        };
        pool.send_request(async |client| client.send_bytes(method.clone(), &path, body.clone()).await).await
    }
}
