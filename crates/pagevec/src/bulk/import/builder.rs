//! Validates chunks in order, against the flags and the growing schema.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, anyhow};
use pagevec_index::{
    AttributeSchema, ContentDigest, IdType, InvalidInput, RowBatch, RowId, Schema, WriteRequest,
};
use rustc_hash::FxHashMap;

use super::column_checks::{NewAttributes, infer_datetime_types};
use super::distinct_ids::{DEFAULT_ID_MEMORY_BYTES, DistinctIdCounter};
use super::integer_checks::{UnixTimeColumns, check_divided_fractions, check_numeric_datetimes};
use super::partitions::Partitions;
use super::row_numbers::RowNumbering;
use super::text_types::{PointUsages, convert_texts};
use super::types::TypeOptions;
use crate::bulk::formats::{Chunk, ColumnNames, FileHeader, ReadOptions};
use crate::bulk::input::InputFile;
use crate::bulk::manifest::{check_export_is_complete, check_single_export};
use crate::bulk::protocol::check_filterable_names;

/// Validated rows with distinct ids.
pub struct Part {
    pub rows: RowBatch,
    /// The schema that covers this part and all earlier ones, without the attributes that only the namespace defines.
    pub schema: Schema,
    /// See [`pagevec_node::CommitImportRequest::distinct_names`]. It covers the earlier parts too.
    pub distinct_names: BTreeSet<String>,
    /// Whether the ids are row numbers that no flag asked for.
    pub has_implicit_ids: bool,
    pub input_bytes: u64,
    /// The index of the part's file in the input.
    pub file_index: usize,
    pub path: Arc<str>,
    /// One for each row, including those that a later row of the part has replaced.
    pub row_digests: Vec<ContentDigest>,
    /// Empty unless the ids are row numbers, which change with the order of the files and with `--first-id`.
    pub vector_digest: ContentDigest,
    /// Empty if the ids are row numbers without `--first-id`, whose conflicts the indexer refuses.
    pub id_digest: ContentDigest,
}

impl Part {
    /// Wraps rows that need no validation and get no receipt.
    pub fn from_rows(rows: RowBatch, schema: Schema, input_bytes: u64, path: &str) -> Self {
        Self {
            rows,
            schema,
            distinct_names: BTreeSet::new(),
            has_implicit_ids: false,
            input_bytes,
            file_index: 0,
            path: path.into(),
            row_digests: Vec::new(),
            vector_digest: ContentDigest::EMPTY,
            id_digest: ContentDigest::EMPTY,
        }
    }
}

/// What validation knows about one file.
struct FileState {
    path: Arc<str>,
    is_export: bool,
    /// The attributes that its header lists.
    header_names: ColumnNames,
    point_usages: PointUsages,
    has_rows: bool,
}

/// The state that validation carries from one chunk to the next.
pub struct PartBuilder {
    schema: Option<Schema>,
    /// The attributes of the namespace that no file or flag has declared. The namespace may discard them meanwhile.
    inherited_attributes: BTreeMap<String, AttributeSchema>,
    options: ReadOptions,
    types: TypeOptions,
    files: Vec<FileState>,
    new_attributes: NewAttributes,
    unix_time_columns: UnixTimeColumns,
    /// The attributes whose ISO 8601 values have made them a `datetime`, so that no flag was meant for them.
    inferred_datetime_names: ColumnNames,
    partitions: Partitions,
    numbering: RowNumbering,
    /// The columns of all headers and paths, and of the rows so far.
    column_names: ColumnNames,
    /// The number of rows that have their own id.
    identified_row_count: usize,
    /// A failure of its temporary files does not stop the import.
    distinct_ids: std::io::Result<DistinctIdCounter>,
}

impl PartBuilder {
    /// Checks what `headers` reveal about `files`. `schema` is that of the namespace, if it exists.
    pub fn new(
        schema: Option<Schema>,
        options: ReadOptions,
        types: TypeOptions,
        files: &[InputFile],
        headers: &[FileHeader],
    ) -> anyhow::Result<Self> {
        let origins =
            Vec::from_iter(files.iter().zip(headers).map(|(file, header)| (&*file.name, &header.origin)));
        check_single_export(&origins)?;
        if !options.allow_partial_export {
            check_export_is_complete(&Vec::from_iter(
                origins.iter().flat_map(|(_, origin)| &origin.file_name),
            ))?;
        }
        if let Some(current) = &schema {
            check_filterable_names(types.schema.filterable_names.clone(), current)?;
        }
        let mut partitions = Partitions::default();
        // An export is restored as it was, wherever it is kept.
        for (file, header) in files.iter().zip(headers).filter(|(_, header)| header.origin.identity.is_none())
        {
            partitions.add_file(file, &header.column_names, &options)?;
        }
        let header_names = headers.iter().flat_map(|header| &header.column_names);
        let column_names = header_names.chain(&partitions.column_names).cloned().collect();
        if !headers.iter().any(|header| header.has_unlisted_columns) {
            options.check_named_columns(&column_names)?;
        }
        let file_states = files.iter().zip(headers).map(|(file, header)| FileState {
            path: file.name.clone(),
            is_export: header.origin.identity.is_some(),
            header_names: header
                .column_names
                .iter()
                .map(|name| options.get_attribute_name(name).into())
                .collect(),
            point_usages: PointUsages::new(),
            has_rows: false,
        });
        Ok(Self {
            files: file_states.collect(),
            new_attributes: NewAttributes::default(),
            unix_time_columns: UnixTimeColumns::new(),
            inferred_datetime_names: ColumnNames::new(),
            numbering: RowNumbering::new(options.first_id, files),
            inherited_attributes: schema.as_ref().map(|schema| schema.attributes.clone()).unwrap_or_default(),
            schema,
            options,
            types,
            partitions,
            column_names,
            identified_row_count: 0,
            distinct_ids: Ok(DistinctIdCounter::new(DEFAULT_ID_MEMORY_BYTES)),
        })
    }

    /// `file_index` and `path` identify the file of `chunk`.
    pub fn build_part(
        &mut self,
        file_index: usize,
        path: &str,
        mut chunk: Chunk,
    ) -> anyhow::Result<Option<Part>> {
        self.numbering.check_empty_records(path, &chunk)?;
        if chunk.rows.is_empty() && chunk.schema.dimension.is_none() {
            return Ok(None);
        }
        let file = &mut self.files[file_index];
        file.has_rows |= !chunk.rows.is_empty();
        if !file.is_export {
            self.types.remove_unused_types(&mut chunk.schema, &chunk.rows.attributes);
        }
        for declared in [&chunk.schema, &self.types.schema.typed] {
            self.inherited_attributes
                .retain(|name, attribute| declared.attributes.get(name) != Some(attribute));
        }
        if chunk.is_untyped && self.schema.is_none() && self.types.schema.typed.dimension.is_none() {
            check_divided_fractions(&chunk)?;
        }
        convert_texts(&mut chunk, self.schema.as_ref(), &self.types, &mut file.point_usages)?;
        let mut types = self.types.choose_types(
            self.schema.as_ref(),
            std::mem::take(&mut chunk.schema),
            &chunk.rows.attributes,
        );
        if !chunk.rows.is_empty() {
            self.numbering.assign_ids(&mut chunk).with_context(|| chunk.locations.describe_row(0))?;
        }
        self.partitions.add_attributes(path, &mut chunk, &self.options, &types, &self.types.schema.typed)?;
        if !file.is_export {
            let names =
                infer_datetime_types(&chunk.rows.attributes, &self.partitions.undated_columns, &mut types);
            self.inferred_datetime_names.extend(names);
            check_numeric_datetimes(&chunk, &types, &self.types, &mut self.unix_time_columns)?;
            self.new_attributes.check_chunk(
                &chunk,
                &file.header_names,
                self.schema.as_ref(),
                &types,
                &self.types,
            )?;
        }
        let Chunk { mut rows, has_ids, locations, column_names, input_bytes, .. } = chunk;
        self.column_names.extend(column_names);
        self.types.convert_datetimes(&types, &mut rows.attributes, &locations)?;
        let row_count = rows.len();
        let row_digests = ContentDigest::hash_each_row(&rows).collect();
        let vector_digest = if has_ids { ContentDigest::EMPTY } else { ContentDigest::from_vectors(&rows) };
        let has_explicit_ids = has_ids || self.options.first_id.is_some();
        let id_digest = if has_explicit_ids { ContentDigest::from_ids(&rows) } else { ContentDigest::EMPTY };
        if types.id_type.or(self.schema.as_ref().map(|schema| schema.id_type)) == Some(IdType::Uuid) {
            parse_uuids(&mut rows.ids);
        }
        let kept_indexes = remove_overwritten_rows(&mut rows);
        let mut request = WriteRequest { upserts: rows, schema: types, ..Default::default() };
        let mut schema =
            request.conform(self.schema.as_ref()).map_err(|InvalidInput { message, row_index }| {
                let hint = suggest_flags(&message, &self.types);
                match row_index {
                    Some(index) => {
                        anyhow!("{}: {message}{hint}", locations.describe_row(kept_indexes[index]))
                    }
                    None => anyhow!("{message}{hint}"),
                }
            })?;
        self.types.apply_untyped_entries(&mut schema)?;
        self.schema = Some(schema.clone());
        if has_ids {
            self.identified_row_count += row_count;
            if let Ok(Err(error)) = self.distinct_ids.as_mut().map(|ids| ids.add_ids(&request.upserts.ids)) {
                self.distinct_ids = Err(error);
            }
        }
        schema.attributes.retain(|name, attribute| self.inherited_attributes.get(name) != Some(attribute));
        let has_implicit_ids = self.numbering.has_implicit_ids();
        Ok(Some(Part {
            rows: request.upserts,
            schema,
            distinct_names: self.new_attributes.distinct_names.clone(),
            has_implicit_ids,
            input_bytes,
            file_index,
            path: path.into(),
            row_digests,
            vector_digest,
            id_digest,
        }))
    }

    /// Makes the checks that need all rows. Returns what the user should know about the ids and the files.
    pub fn finish_validation(self) -> anyhow::Result<Option<String>> {
        let Some(schema) = &self.schema else { return Ok(None) };
        self.options.check_named_columns(&self.column_names)?;
        let names = self.column_names.iter().map(|name| self.options.get_attribute_name(name).to_owned());
        let names = names.filter(|name| !self.inferred_datetime_names.contains(name));
        self.types.check_flags_applied(schema, &names.collect())?;
        let row_count = self.identified_row_count;
        let id_notice = match self.distinct_ids.and_then(DistinctIdCounter::count_ids) {
            Ok(id_count) if id_count == row_count => self.numbering.describe_ids(),
            Ok(id_count) => Some(format!(
                "warning: {} of {row_count} rows are replaced by a later row with the same id (see --id-column)",
                row_count - id_count
            )),
            Err(error) => {
                Some(format!("warning: cannot count the repeated ids in the temporary directory: {error}"))
            }
        };
        let empty_files = self.files.iter().filter(|file| !file.has_rows && !file.is_export);
        let warnings = empty_files.map(|file| format!("warning: {} has no rows", file.path));
        Ok(warnings.chain(id_notice).reduce(|lines, line| lines + "\n" + &line))
    }
}

fn suggest_flags(message: &str, types: &TypeOptions) -> &'static str {
    match message {
        _ if message.contains("expected an ISO") && !types.datetime_formats.is_empty() => {
            "; it matches no --datetime-format either (see --datetime-unit for a Unix time)"
        }
        _ if message.contains("expected an ISO") => {
            " (see --schema and --datetime-format, or --datetime-unit for a Unix time)"
        }
        _ if message.contains("YYYYMMDDhhmmss") => {
            " (see --datetime-format %Y%m%d%H%M%S and --datetime-unit)"
        }
        _ if message.contains("datetime") => " (see --schema and --datetime-unit)",
        _ if message.contains("attribute") => " (see --schema and --exclude-column)",
        _ if message.contains("id has type") => r#" (see --schema '{"id": "string"}')"#,
        _ => "",
    }
}

/// Makes the spellings of one UUID equal. An invalid one remains, for validation to report.
fn parse_uuids(ids: &mut [RowId]) {
    for id in ids {
        if let RowId::Text(text) = id
            && let Ok(uuid) = text.parse()
        {
            *id = RowId::Uuid(uuid);
        }
    }
}

/// Keeps the last row of each id, as happens between parts. Returns the original indexes of the kept rows.
fn remove_overwritten_rows(rows: &mut RowBatch) -> Vec<usize> {
    let last_indexes: FxHashMap<&RowId, usize> = rows.ids.iter().zip(0..).collect();
    let is_kept: Vec<bool> = rows.ids.iter().zip(0..).map(|(id, index)| last_indexes[id] == index).collect();
    rows.retain_rows(|index| is_kept[index]);
    (0..is_kept.len()).filter(|&index| is_kept[index]).collect()
}
