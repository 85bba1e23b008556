//! From files to parts, without a node. `tests/import_files/generate.py` wrote the files.

mod ambiguities;
mod load_files;
mod misreads;
mod nested;
mod spark;
mod text_files;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, StringArray};
use futures::TryStreamExt;
use pagevec_index::{RowBatch, RowId};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use serde_json::{Value as Json, json};

use super::parts::{InvalidFile, read_parts};
use super::types::{TypeOptions, parse_schema_flag};
use crate::bulk::formats::ReadOptions;
use crate::bulk::input::InputFile;
use crate::bulk::protocol::WireSchema;

/// One row per chunk, a few rows, and the whole file.
const CHUNK_SIZES: [usize; 3] = [1, 300, 1 << 16];

fn get_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/import_files")
}

fn open_fixture(name: &str) -> InputFile {
    InputFile::from_path(get_directory().join(name).to_str().unwrap()).unwrap()
}

fn list_fixtures(prefix: &str) -> Vec<InputFile> {
    let names = std::fs::read_dir(get_directory())
        .unwrap()
        .map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let files: Vec<_> =
        names.filter(|name| name.starts_with(prefix)).map(|name| open_fixture(&name)).collect();
    assert!(!files.is_empty());
    files
}

fn create_lines_file(text: &str) -> InputFile {
    InputFile::from_bytes("rows.jsonl", text.to_owned().into())
}

async fn read_rows(
    files: &[InputFile],
    options: &ReadOptions,
    schema: Json,
    chunk_bytes: usize,
) -> Result<RowBatch, String> {
    let types = TypeOptions { schema: parse_schema_flag(&schema.to_string()).unwrap(), ..Default::default() };
    Ok(read_rows_and_notice(files, options, &types, chunk_bytes).await?.0)
}

async fn read_rows_and_notice(
    files: &[InputFile],
    options: &ReadOptions,
    types: &TypeOptions,
    chunk_bytes: usize,
) -> Result<(RowBatch, Option<String>), String> {
    let read_all = async {
        let mut stream = read_parts(files.to_vec(), options, types, None, chunk_bytes, 2).await?;
        let mut rows = RowBatch::default();
        while let Some(part) = stream.parts.try_next().await? {
            rows.append(part.rows);
        }
        anyhow::Ok((rows, stream.id_notice.get().cloned()))
    };
    read_all.await.map_err(|error| format!("{error:#}"))
}

fn format_attributes(rows: &RowBatch) -> Json {
    let attributes = rows.attributes.iter();
    attributes.map(|row| row.iter().map(|(name, value)| (name, value.to_json())).collect::<Json>()).collect()
}

fn create_expected_vectors() -> Vec<f32> {
    (1..=6u8).flat_map(|row| [row.into(), 0.5, -0.25, 2.0]).collect()
}

#[tokio::test]
async fn files_without_ids_are_numbered_consecutively() {
    let files = list_fixtures("matrix");
    for chunk_bytes in CHUNK_SIZES {
        let rows = read_rows(&files, &ReadOptions::default(), json!({}), chunk_bytes).await.unwrap();
        assert_eq!(rows.vectors, create_expected_vectors().repeat(files.len()));
        assert_eq!(rows.ids, (0..6 * files.len() as u64).map(RowId::Integer).collect::<Vec<_>>());
        assert!(rows.attributes.iter().all(|attributes| attributes.is_empty()));
    }
}

#[tokio::test]
async fn tables_from_every_library_give_the_same_rows() {
    let format_day = |day| format!("2020-01-0{day}T03:04:05.678Z");
    let expected = json!([
        {"matter": "m1", "pages": 1, "sent": format_day(1), "to": ["a", "b"]},
        {"matter": "m2", "sent": format_day(2), "to": []},
        {"pages": 3, "sent": format_day(3)},
        {"matter": "m1", "pages": 4, "sent": format_day(4), "to": ["c"]},
        {"matter": "Müller", "pages": 5, "sent": format_day(5), "to": ["a"]},
        {"matter": "", "pages": 6, "to": ["b"]},
    ]);
    for file in list_fixtures("table") {
        for chunk_bytes in CHUNK_SIZES {
            let schema = json!({"pages": "int", "sent": "datetime"});
            let rows = read_rows(std::slice::from_ref(&file), &ReadOptions::default(), schema, chunk_bytes)
                .await
                .unwrap();
            assert_eq!(rows.ids, [10, 12, 14, 16, 18, 20].map(RowId::Integer), "{}", file.name);
            assert_eq!(rows.vectors, create_expected_vectors(), "{}", file.name);
            assert_eq!(format_attributes(&rows), expected, "{}", file.name);
        }
    }
}

#[tokio::test]
async fn flags_choose_the_columns() {
    let (files, mut options) = ([open_fixture("types.parquet")], ReadOptions::default());
    assert!(read_rows(&files, &options, json!({}), 1).await.unwrap_err().contains("--vector-column"));
    (options.vector_column, options.id_column) = (Some("embedding".into()), Some("kye".into()));
    assert!(read_rows(&files, &options, json!({}), 1).await.unwrap_err().contains("--id-column"));
    options.id_column = Some("key".into());
    assert!(read_rows(&files, &options, json!({}), 1).await.unwrap_err().contains("--exclude-column"));
    options.excluded_columns = vec!["nested".into()];
    let rows = read_rows(&files, &options, json!({}), 1).await.unwrap();
    assert_eq!(rows.ids, [RowId::Uuid(pagevec_index::Uuid::from_u128(1))]);
    let expected =
        json!([{"amount": 0.1, "day": "1969-12-31T00:00:00.000Z", "flag": true, "size": u64::MAX}]);
    assert_eq!(format_attributes(&rows), expected);
}

#[tokio::test]
async fn json_lines_tolerate_windows_conventions_and_keep_the_last_row_of_an_id() {
    let text = "\u{feff}{\"id\":1,\"vector\":[1]}\r\n\r\n {\"id\":2.0,\"vector\":\"AAAAQA==\"}\r\n{\"id\":1,\"vector\":[3]}";
    let rows = read_rows(&[create_lines_file(text)], &ReadOptions::default(), json!({}), 1000).await.unwrap();
    assert_eq!((rows.ids, rows.vectors), (vec![2.into(), 1.into()], vec![2.0, 3.0]));
}

#[tokio::test]
async fn errors_name_the_file_and_the_row() {
    let append_line =
        |line: &str| create_lines_file(&format!("{0}\n\n{0}\n{line}", r#"{"id":1,"vector":[1],"a":1}"#));
    let cut_fixture = |name, removed_bytes| {
        let file = open_fixture(name);
        InputFile::from_bytes(name, file.read_range(0..file.size - removed_bytes).unwrap())
    };
    for (file, expected) in [
        (open_fixture("invalid_nan.npy"), "invalid_nan.npy: row 4: row with id 4: vector component 1 is NaN"),
        (open_fixture("invalid_integers.npy"), "got dtype '<i4'"),
        (open_fixture("invalid_nan.parquet"), "invalid_nan.parquet: row 4: the vector has a null component"),
        (open_fixture("invalid_dimension.parquet"), "invalid_dimension.parquet: row 3: "),
        (open_fixture("invalid_id.parquet"), "invalid_id.parquet: row 1: the id is null"),
        (open_fixture("generate.py"), "pass --format"),
        (cut_fixture("matrix_f32.npy", 17), "matrix_f32.npy: row 4: the file is truncated"),
        (cut_fixture("matrix.fvecs", 1), "matrix.fvecs: row 5: the file is truncated"),
        (cut_fixture("matrix.fbin", 16), "matrix.fbin: row 5: the file is truncated"),
        (cut_fixture("table_pandas.parquet", 1), "table_pandas.parquet: the file is truncated"),
        (cut_fixture("table_pandas.jsonl", 5), "table_pandas.jsonl: line 6: the object is truncated"),
        (cut_fixture("table_pandas.jsonl.gz", 5), "the file is truncated"),
        (append_line(r#"{"id":2,"vector":[0]}"#), "rows.jsonl: line 4: row with id 2: a zero vector"),
        (
            append_line(r#"{"id":2,"vector":[1],"a":"x"}"#),
            r#"line 4: row with id 2: attribute "a": expected int"#,
        ),
        (append_line(r#"{"vector":[1]}"#), "line 4: either every row or no row must have an id"),
        (append_line(r#"{"id":2,"id":3,"vector":[1]}"#), r#"line 4: duplicate field "id""#),
        (append_line(r#"{"id":2,"vector":[1]} {}"#), "line 4: invalid JSON: trailing characters"),
        (append_line(r#"{"id":2,"vector":[NaN]}"#), r#"at column 19: "NaN]}""#),
        (append_line(r#"{"id":9007199254740993.0,"vector":[1]}"#), "line 4: id must be an unsigned integer"),
    ] {
        for chunk_bytes in CHUNK_SIZES {
            let outcome =
                read_rows(std::slice::from_ref(&file), &ReadOptions::default(), json!({}), chunk_bytes).await;
            let message = outcome.unwrap_err();
            assert!(message.contains(expected), "{message:?} lacks {expected:?}");
        }
    }
}

/// Nodes parse `.npy` bodies, so that parser in particular must not panic.
#[tokio::test]
async fn damaged_matrix_files_never_panic() {
    for name in [
        "matrix_f32.npy",
        "matrix_f16_fortran_big_endian.npy",
        "matrix_version_3.npy",
        "matrix.fvecs",
        "matrix.fbin",
    ] {
        let original = std::fs::read(get_directory().join(name)).unwrap();
        for offset in 0..original.len() {
            let mut variants = vec![original[..offset].to_vec()];
            variants.extend(
                [0, b'9', b'(', 255]
                    .map(|byte| [&original[..offset], &[byte], &original[offset + 1..]].concat()),
            );
            for bytes in variants {
                let outcome = read_rows(
                    &[InputFile::from_bytes(name, bytes.into())],
                    &ReadOptions::default(),
                    json!({}),
                    300,
                )
                .await;
                assert!(
                    !outcome.is_err_and(|message| message.contains("panic")),
                    "{name} at offset {offset}"
                );
            }
        }
    }
    let header = "{'descr': '<f4', 'fortran_order': False, 'shape': (18446744073709551615, 4096), }\n";
    let bytes = [b"\x93NUMPY\x01\x00".as_slice(), &[header.len() as u8, 0], header.as_bytes()].concat();
    let outcome =
        read_rows(&[InputFile::from_bytes("a.npy", bytes.into())], &ReadOptions::default(), json!({}), 300)
            .await;
    assert!(!outcome.unwrap_err().contains("panic"));
}

#[tokio::test]
async fn a_row_group_with_large_rows_does_not_shrink_the_other_parts() {
    let files = vec![open_fixture("row_groups.parquet")];
    let stream =
        read_parts(files, &ReadOptions::default(), &TypeOptions::default(), None, 2000, 2).await.unwrap();
    let row_counts: Vec<_> = stream.parts.map_ok(|part| part.rows.len()).try_collect().await.unwrap();
    assert_eq!(row_counts, [2, 1]);
}

#[tokio::test]
async fn a_part_does_not_declare_what_only_the_namespace_defines() {
    let schema = json!({"id": "uint", "vector": "[1]f32", "note": {"type": "string", "filterable": false}});
    let schema = WireSchema { distance_metric: Some("cosine_distance".into()), schema: Some(schema) }
        .parse_schema()
        .unwrap();
    let files = vec![create_lines_file(r#"{"vector":[1],"note":"a","pages":2}"#)];
    let mut stream =
        read_parts(files, &ReadOptions::default(), &TypeOptions::default(), Some(schema), 2000, 2)
            .await
            .unwrap();
    let part = stream.parts.try_next().await.unwrap().unwrap();
    assert_eq!(Vec::from_iter(part.schema.attributes.keys()), ["pages"]);
}

#[tokio::test]
async fn a_failed_read_is_not_invalid_input() {
    let directory = tempfile::tempdir().unwrap();
    let [csv_path, parquet_path] = ["rows.csv", "rows.parquet"].map(|name| directory.path().join(name));
    let vectors = Vec::from_iter((1..200_000).map(|number| format!("[{number}]")));
    std::fs::write(&csv_path, format!("vector\n{}", vectors.join("\n"))).unwrap();
    let batch =
        RecordBatch::try_from_iter([("vector", Arc::new(StringArray::from(vectors)) as ArrayRef)]).unwrap();
    let mut writer =
        ArrowWriter::try_new(std::fs::File::create(&parquet_path).unwrap(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.close().unwrap();
    for path in [csv_path, parquet_path] {
        let files = vec![InputFile::from_path(path.to_str().unwrap()).unwrap()];
        let mut stream = read_parts(files, &ReadOptions::default(), &TypeOptions::default(), None, 50_000, 1)
            .await
            .unwrap();
        // The bounded queues keep the reader near the start of the file.
        stream.parts.try_next().await.unwrap();
        std::fs::remove_file(path).unwrap();
        let error = stream.parts.map_ok(drop).try_collect::<()>().await.unwrap_err();
        assert!(!error.is::<InvalidFile>(), "{error:#}");
    }
}

/// DuckDB writes such files.
#[tokio::test]
async fn dictionary_encoded_text_without_size_statistics_gives_parts_of_the_requested_size() {
    assert_part_sizes_without_statistics(WriterProperties::builder()).await;
}

#[tokio::test]
async fn delta_encoded_text_without_size_statistics_gives_parts_of_the_requested_size() {
    let builder = WriterProperties::builder().set_dictionary_enabled(false);
    assert_part_sizes_without_statistics(builder.set_encoding(parquet::basic::Encoding::DELTA_BYTE_ARRAY))
        .await;
}

async fn assert_part_sizes_without_statistics(builder: parquet::file::properties::WriterPropertiesBuilder) {
    const CHUNK_BYTES: usize = 1 << 16;
    let texts = (0..2000).map(|row| if row < 1000 { row.to_string() } else { "x".repeat(2000) });
    let columns =
        [("vector", StringArray::from(vec!["[1]"; 2000])), ("text", StringArray::from_iter_values(texts))];
    let batch =
        RecordBatch::try_from_iter(columns.map(|(name, array)| (name, Arc::new(array) as ArrayRef))).unwrap();
    let properties = builder.set_statistics_enabled(EnabledStatistics::None).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    let file = InputFile::from_bytes("rows.parquet", writer.into_inner().unwrap().into());
    let (options, types) = Default::default();
    let stream = read_parts(vec![file], &options, &types, None, CHUNK_BYTES, 2).await.unwrap();
    let parts: Vec<_> = stream.parts.map_ok(|part| part.rows).try_collect().await.unwrap();
    let sizes = Vec::from_iter(parts.iter().map(|rows| rows.encode().len()));
    assert!(
        sizes.len() < 100 && sizes.iter().all(|size| *size < 3 * CHUNK_BYTES),
        "the part sizes differ from CHUNK_BYTES: {sizes:?}"
    );
    assert!(parts.into_iter().flat_map(|rows| rows.ids).eq((0..2000).map(RowId::Integer)));
}
