//! The keys by which a repeated command finds its import.

use std::collections::BTreeSet;

use base64::prelude::{BASE64_STANDARD, Engine};
use pagevec_index::SchemaUpdate;
use sha2::{Digest, Sha256};

use super::ImportArguments;
use crate::bulk::formats::ReadOptions;
use crate::bulk::input::InputFile;

/// Must not change, or a command would not find the import that an earlier release has committed.
const KEY_VERSION: &str = "0.1.0";

/// Returns the key of the files and the flags, and the keys that the releases of formats 1 to 3 derived from them.
/// The rows also depend on the namespace's schema, so stored parts are compared.
pub fn compute_resume_keys(
    arguments: &ImportArguments,
    files: &[InputFile],
    partition_values: &str,
) -> (String, Vec<String>) {
    let compute_key = |flags: &str, files: &[InputFile], partition_values: &str| {
        let mut hasher = Sha256::new_with_prefix(flags);
        for file in files {
            hasher.update(format!("{:?}", (&file.revision, file.size)));
        }
        hasher.update(partition_values);
        BASE64_STANDARD.encode(hasher.finalize())
    };
    let ImportArguments { type_options, part_size, read_options, .. } = arguments;
    let flags = format!("{:?}", (KEY_VERSION, type_options, part_size, read_options));
    let key = compute_key(&flags, files, partition_values);
    // No earlier release hashed `partition_values`. Format 3 differs in nothing else.
    let mut earlier_flags = format_earlier_flags(arguments);
    earlier_flags.extend((!partition_values.is_empty()).then_some(flags));
    // Format 1 listed each directory of a bucket in key order.
    let mut files_in_key_order = files.to_vec();
    for location in arguments.files.iter().filter(|location| location.ends_with('/')) {
        let is_listed = |file: &InputFile| file.name.starts_with(location);
        for directory in files_in_key_order.chunk_by_mut(|left, right| is_listed(left) && is_listed(right)) {
            directory.sort_by(|left, right| left.name.cmp(&right.name));
        }
    }
    let earlier_keys = (earlier_flags.iter())
        .flat_map(|flags| [files, &files_in_key_order].map(|files| compute_key(flags, files, "")));
    (key, BTreeSet::from_iter(earlier_keys).into_iter().collect())
}

/// Returns the `Debug` text of the flags in the releases of formats 1 and 2.
fn format_earlier_flags(arguments: &ImportArguments) -> Vec<String> {
    let ImportArguments { type_options, part_size, read_options, .. } = arguments;
    if read_options.no_quoting || !read_options.unnested_columns.is_empty() {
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
