//! The keys by which a repeated command finds its import.

use std::collections::BTreeSet;

use base64::prelude::{BASE64_STANDARD, Engine};
use pagevec_index::SchemaUpdate;
use sha2::{Digest, Sha256};

use super::ImportArguments;
use super::files::{remove_markers, remove_success_markers};
use super::partitions::format_noncanonical_values;
use crate::bulk::formats::ReadOptions;
use crate::bulk::input::InputFile;

/// Must not change, or a command would not find the import that an earlier release has committed.
const KEY_VERSION: &str = "0.1.0";

/// Returns the key of the files and the flags. The rows also depend on the namespace's schema, so stored parts are compared.
pub fn compute_resume_key(
    arguments: &ImportArguments,
    files: &[InputFile],
    partition_values: &str,
) -> String {
    hash_input(&format_flags(arguments), files, partition_values)
}

/// The keys that an earlier command with the same input can have used.
#[derive(Clone, Default)]
pub struct PossibleKeys {
    /// Keys that include the partition values of the paths as typed.
    pub exact_keys: BTreeSet<String>,
    /// Keys without those values, as for an export and in formats 1 to 3. The canonical paths have the same ones.
    pub legacy_keys: BTreeSet<String>,
}

impl PossibleKeys {
    /// Treats every key as exact if the input has no `partition_values` that differ from the canonical ones.
    pub fn apply_partition_values(mut self, partition_values: &str) -> Self {
        if partition_values.is_empty() {
            self.exact_keys.append(&mut self.legacy_keys);
        }
        self
    }
}

/// Returns every key that any release can have derived from the flags and `listed_files`, which include the empty
/// markers. It reads no file.
pub fn list_possible_keys(arguments: &ImportArguments, listed_files: &[InputFile]) -> PossibleKeys {
    let (flags, earlier_flags, mut keys) =
        (format_flags(arguments), format_earlier_flags(arguments), PossibleKeys::default());
    // Earlier releases read a marker as a file without rows.
    for files in [listed_files.to_vec(), remove_success_markers(listed_files), remove_markers(listed_files)] {
        keys.exact_keys.insert(hash_input(
            &flags,
            &files,
            &String::from_iter(
                files.iter().map(|file| format_noncanonical_values(file, &file.name, |_| true)),
            ),
        ));
        // Format 1 listed each directory of a bucket in key order.
        let mut files_in_key_order = files.clone();
        for location in arguments.files.iter().filter(|location| location.ends_with('/')) {
            let is_listed = |file: &InputFile| file.name.starts_with(location);
            for directory in
                files_in_key_order.chunk_by_mut(|left, right| is_listed(left) && is_listed(right))
            {
                directory.sort_by(|left, right| left.name.cmp(&right.name));
            }
        }
        for flags in earlier_flags.iter().chain([&flags]) {
            keys.legacy_keys.extend([&files, &files_in_key_order].map(|files| hash_input(flags, files, "")));
        }
    }
    keys
}

fn hash_input(flags: &str, files: &[InputFile], partition_values: &str) -> String {
    let mut hasher = Sha256::new_with_prefix(flags);
    for file in files {
        hasher.update(format!("{:?}", (&file.revision, file.size)));
    }
    hasher.update(partition_values);
    BASE64_STANDARD.encode(hasher.finalize())
}

/// Returns the `Debug` text of the flags since format 3.
fn format_flags(ImportArguments { type_options, part_size, read_options, .. }: &ImportArguments) -> String {
    format!("{:?}", (KEY_VERSION, type_options, part_size, read_options)).replace(" cell_spaces: None,", "")
}

/// Returns the `Debug` text of the flags in the releases of formats 1 and 2.
fn format_earlier_flags(arguments: &ImportArguments) -> Vec<String> {
    let ImportArguments { type_options, part_size, read_options, .. } = arguments;
    if read_options.no_quoting
        || read_options.cell_spaces.is_some()
        || !read_options.unnested_columns.is_empty()
    {
        return Vec::new();
    }
    let ReadOptions {
        format,
        id_column,
        vector_column,
        excluded_columns,
        first_id,
        allow_partial_export,
        ..
    } = read_options;
    let common_fields = format!(
        "format: {format:?}, id_column: {id_column:?}, vector_column: {vector_column:?}, \
         excluded_columns: {excluded_columns:?}"
    );
    let format_first_flags = |schema: Option<&SchemaUpdate>| {
        format!(
            "({KEY_VERSION:?}, {:?}, {schema:?}, {}, {part_size}, ReadOptions {{ {common_fields} }})",
            type_options.metric,
            first_id.unwrap_or(0)
        )
    };
    let schema = &type_options.schema.typed;
    vec![
        // Format 1 distinguished `--schema '{}'` from an absent flag.
        format_first_flags(Some(schema)),
        format_first_flags(Some(schema).filter(|schema| **schema != SchemaUpdate::default())),
        format!(
            "({KEY_VERSION:?}, {type_options:?}, {part_size}, ReadOptions {{ {common_fields}, \
             first_id: {first_id:?}, allow_partial_export: {allow_partial_export} }})"
        ),
    ]
}
