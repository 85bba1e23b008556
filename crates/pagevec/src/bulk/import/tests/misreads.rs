//! Inputs that could be read as something other than what their author meant.

use clap::Parser;

use super::*;
use crate::bulk::import::files::resolve_local_path;

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    options: ReadOptions,
    #[command(flatten)]
    types: TypeOptions,
}

/// Reads `files` with each chunk size. `flags` are separated by spaces.
pub(super) async fn read_with_flags(
    files: &[InputFile],
    flags: &str,
) -> Vec<Result<(RowBatch, Option<String>), String>> {
    let Flags { options, types } =
        Flags::try_parse_from(format!("import {flags}").split_whitespace()).unwrap();
    futures::future::join_all(CHUNK_SIZES.map(|size| read_rows_and_notice(files, &options, &types, size)))
        .await
}

/// `expected` has the id and the attributes of each row.
pub(super) async fn assert_rows(files: &[InputFile], flags: &str, expected: Json) {
    for outcome in read_with_flags(files, flags).await {
        let (rows, _) = outcome.unwrap();
        let mut actual = format_attributes(&rows);
        rows.ids.iter().enumerate().for_each(|(index, id)| actual[index]["id"] = id.to_json());
        assert_eq!(actual, expected);
    }
}

pub(super) async fn assert_refused(files: &[InputFile], flags: &str, expected: &str) {
    for outcome in read_with_flags(files, flags).await {
        let message = outcome.unwrap_err();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
}

/// A file with one row for each element of `fields`.
pub(super) fn create_rows_file(fields: &[&str]) -> [InputFile; 1] {
    [create_lines_file(&String::from_iter(
        fields.iter().map(|fields| format!("{{\"vector\":[1],{fields}}}\n")),
    ))]
}

pub(super) fn rename_file(file: &InputFile, name: &str) -> InputFile {
    InputFile::from_bytes(name, file.read_range(0..file.size).unwrap())
}

#[tokio::test]
async fn int96_timestamps_keep_their_year() {
    let dates = [1601, 4501, 9998].map(|year| format!("{year}-02-03T04:05:06.789Z"));
    let expected = json!([
        {"id": 0, "due": dates[0], "history": dates},
        {"id": 1, "due": dates[1], "history": []},
        {"id": 2, "due": dates[2]},
    ]);
    assert_rows(&[open_fixture("int96.parquet")], "--exclude-column nested", expected).await;
}

#[tokio::test]
async fn numbers_equal_the_decimals_that_their_author_wrote() {
    let expected = json!([
        {"id": 0, "single": 0.3, "half": 0.3, "weights": [0.9, 1e-7], "whole": 100},
        {"id": 1, "single": 1_073_741_824.0, "half": 4112.0, "weights": [], "whole": 1u64 << 63},
        {"id": 2, "single": 3e10, "whole": u64::MAX},
    ]);
    assert_rows(&[open_fixture("numbers.parquet")], r#"--schema {"whole":"uint"}"#, expected).await;
}

#[tokio::test]
async fn integers_that_lose_digits_are_refused() {
    let files = create_rows_file(&[r#""hash":18446744073709551617"#]);
    assert_refused(&files, "", r#"field "hash" (see --exclude-column): the integer 18446744073709551617"#)
        .await;
    assert_refused(&[open_fixture("invalid_wide.parquet")], "", "expected float, got 9007199254740993").await;
    assert_refused(&[open_fixture("numbers.parquet")], r#"--schema {"whole":"float"}"#, "row 2").await;
    assert_refused(
        &[open_fixture("invalid_float_id.parquet")],
        "",
        "row 2: the id 16777216.0 may be rounded",
    )
    .await;
}

#[tokio::test]
async fn durations_are_refused_unless_excluded() {
    let files = [open_fixture("durations.parquet")];
    assert_refused(&files, "", r#"column "wait": type Duration"#).await;
    assert_refused(&files, "--exclude-column wait", r#"column "laps": type Duration"#).await;
    let flags = "--exclude-column wait --exclude-column laps";
    assert_rows(&files, flags, json!([{"id": 0}, {"id": 1}, {"id": 2}])).await;
}

#[tokio::test]
async fn page_checksums_are_verified() {
    let mut content = std::fs::read(get_directory().join("page_checksums.parquet")).unwrap();
    let offset = memchr::memmem::find(&content, bytemuck::cast_slice(&[3.0f32, 0.5])).unwrap();
    content[offset + 3] ^= 0x80;
    assert_refused(&[InputFile::from_bytes("a.parquet", content.into())], "", "checksum").await;
    assert_rows(&[open_fixture("page_checksums.parquet")], "", json!([{"id": 0}, {"id": 1}, {"id": 2}]))
        .await;
}

#[tokio::test]
async fn unix_times_in_another_unit_need_the_flag() {
    let flags = r#"--schema {"due":"[]datetime"}"#;
    for (unit, number) in [("s", "1735689600.123"), ("us", "1735689600123999"), ("ns", "1735689600123999999")]
    {
        let files = create_rows_file(&[&format!(r#""due":[{number},"2001-02-03"]"#)]);
        let expected = json!([{"id": 0, "due": ["2025-01-01T00:00:00.123Z", "2001-02-03T00:00:00.000Z"]}]);
        assert_rows(&files, &format!("{flags} --datetime-unit {unit}"), expected).await;
        assert_refused(&files, flags, "--datetime-unit").await;
    }
    let files = create_rows_file(&[r#""due":[86400000]"#]);
    assert_refused(&files, flags, "--datetime-unit").await;
    assert_refused(&files, "--datetime-unit s", "applies to no attribute").await;
    let expected = json!([{"id": 0, "due": ["1970-01-02T00:00:00.000Z"]}]);
    assert_rows(&files, &format!("{flags} --datetime-unit ms"), expected).await;
}

#[tokio::test]
async fn an_unnamed_pandas_index_is_kept() {
    for (name, key) in [("index_strings.parquet", json!("memo")), ("index_integers.parquet", json!(5))] {
        let expected = json!([{"id": 0, "__index_level_0__": key}, {"id": 1, "__index_level_0__": key}]);
        assert_rows(&[open_fixture(name)], "", expected).await;
    }
    let files = [open_fixture("index_range.parquet")];
    assert_rows(&files, "", json!([{"id": 0}, {"id": 1}])).await;
    assert_rows(&files, "--id-column __index_level_0__", json!([{"id": 700}, {"id": 701}])).await;
}

#[tokio::test]
async fn a_column_that_resembles_the_id_needs_a_flag() {
    for name in ["Id", "_id"] {
        let files = create_rows_file(&[&format!("{name:?}:31")]);
        assert_refused(&files, "", &format!("--id-column {name:?}")).await;
        assert_rows(&files, &format!("--id-column {name}"), json!([{"id": 31}])).await;
        assert_rows(&files, &format!("--exclude-column {name}"), json!([{"id": 0}])).await;
        assert_rows(&files, "--first-id 4", json!([{"id": 4, name: 31}])).await;
    }
}

#[tokio::test]
async fn flags_that_apply_to_nothing_are_refused() {
    let lines = create_rows_file(&[r#""id":1"#, r#""id":2,"sent":"2020-01-01""#]);
    assert_rows(&lines, "--exclude-column sent", json!([{"id": 1}, {"id": 2}])).await;
    for files in [lines, [open_fixture("table_polars.parquet")]] {
        assert_refused(&files, "--exclude-column snet", r#""snet" is not among the columns"#).await;
        assert_refused(&files, r#"--schema {"Sent":"datetime"}"#, r#"the column is named "sent""#).await;
        assert_refused(&files, r#"--schema {"snet":{"filterable":false}}"#, r#"needs a "type""#).await;
        assert_refused(&files, "--first-id 9", "--first-id does not apply").await;
    }
    assert_refused(&[open_fixture("matrix.fbin")], "--id-column key", "only vectors").await;
}

#[tokio::test]
async fn replaced_rows_are_counted_within_and_across_files() {
    let [file] = create_rows_file(&[r#""id":"a""#, r#""id":"b""#, r#""id":"a""#]);
    for outcome in read_with_flags(&[file.clone(), file], "").await {
        assert!(outcome.unwrap().1.unwrap().contains("4 of 6 rows are replaced"));
    }
    for outcome in read_with_flags(&[open_fixture("table_polars.parquet")], "").await {
        assert_eq!(outcome.unwrap().1, None);
    }
}

#[tokio::test]
async fn directory_names_supply_attributes() {
    let file = create_lines_file(r#"{"vector":[1]}"#);
    let files = [
        "out/year=2024/code=12/at=2024-05-06 07%3A08%3A09/a=b.jsonl",
        "out/year=__HIVE_DEFAULT_PARTITION__/code=007/0.jsonl",
    ]
    .map(|name| rename_file(&file, name));
    let expected = json!([{"id": 0, "year": 2024, "code": "12", "at": "2024-05-06T07:08:09.000Z"}, {"id": 1, "code": "007"}]);
    assert_rows(&files, "", expected).await;
    let expected = json!([{"id": 0, "code": 12, "at": "2024-05-06T07:08:09.000Z"}, {"id": 1, "code": 7}]);
    assert_rows(&files, r#"--schema {"code":"uint","at":"datetime"} --exclude-column year"#, expected).await;
    assert_refused(&files, r#"--schema {"at":"int"}"#, r#"attribute "at": expected int"#).await;

    let file = rename_file(&open_fixture("table_polars.parquet"), "pages=9/0.parquet");
    let rows = read_rows(&[file], &ReadOptions::default(), json!({}), 1000).await.unwrap();
    assert_eq!([0, 1].map(|row| rows.attributes[row].get("pages").cloned()), [Some(1.into()), None]);
}

#[tokio::test]
async fn row_numbers_follow_the_numeric_order_of_files() {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name: &str, number: usize| {
        let path = directory.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, json!({"vector": [1], "number": number}).to_string()).unwrap();
    };
    let names = ["s9/p8.jsonl", "s9/p70.jsonl", "s10/p0.jsonl", "_temporary/p0.jsonl", "s9/.p8.jsonl.crc"];
    names.iter().enumerate().for_each(|(number, name)| write_file(name, number));
    let mut files = resolve_local_path(directory.path().to_str().unwrap(), Default::default()).unwrap();
    assert_rows(&files, "", (0..3).map(|id| json!({"id": id, "number": id})).collect()).await;

    assert_refused(&[files[0].clone(), files[0].clone()], "", "listed twice").await;
    assert!(
        resolve_local_path(directory.path().join("_temporary").to_str().unwrap(), Default::default())
            .is_err()
    );

    files.sort_by_key(|file| file.name.clone());
    assert_refused(&files, "", "numeric order").await;
    assert_rows(&files, "--id-column number", json!([{"id": 2}, {"id": 1}, {"id": 0}])).await;

    write_file("_delta_log/0.json", 0);
    let error = resolve_local_path(directory.path().to_str().unwrap(), Default::default()).err().unwrap();
    assert!(error.to_string().contains("deleted and overwritten rows"));
}

#[tokio::test]
async fn an_export_without_checksums_is_checked_by_its_names() {
    let rename_fixture = |fixture, numbers: &[u32]| -> Vec<_> {
        let names = numbers.iter().map(|number| format!("backup/mail-2-41-{number:06}-of-000003.parquet"));
        names.map(|name| rename_file(&open_fixture(fixture), &name)).collect()
    };
    // Release 0.1.0 exported this file.
    let fixture = "export_0.1.0.parquet";
    assert_refused(&rename_fixture(fixture, &[1, 3, 3]), "", "mail-2-41-000002-of-000003.parquet is missing")
        .await;
    assert_rows(&rename_fixture(fixture, &[3, 1, 2]), "", json!([{"id": 8}, {"id": 8}, {"id": 8}])).await;
    assert_rows(&rename_fixture(fixture, &[2]), "--allow-partial-export", json!([{"id": 8}])).await;
    assert_rows(&rename_fixture("index_range.parquet", &[2]), "", json!([{"id": 0}, {"id": 1}])).await;
}

#[tokio::test]
async fn periods_are_refused_unless_excluded() {
    let files = [open_fixture("periods.parquet")];
    assert_refused(&files, "", r#"column "month": a pandas Period"#).await;
    assert_rows(&files, "--exclude-column month", json!([{"id": 0}])).await;
}

#[tokio::test]
async fn row_numbers_do_not_replace_a_lost_pandas_index() {
    let files = [open_fixture("index_partition.parquet")];
    assert_refused(&files, "", "index=True").await;
    assert_rows(&files, "--first-id 7", json!([{"id": 7}, {"id": 8}])).await;
}

#[tokio::test]
async fn a_code_in_a_directory_name_is_a_number_only_by_declaration() {
    let [first] = create_rows_file(&[r#""matter":501"#]);
    let create_files = |code: &str| {
        [first.clone(), rename_file(&create_lines_file("[1]"), &format!("matter={code}/0.jsonl"))]
    };
    let expected = json!([{"id": 0, "matter": 501}, {"id": 1, "matter": 501}]);
    assert_rows(&create_files("501"), "", expected.clone()).await;
    for code in ["00501", "+501"] {
        assert_refused(&create_files(code), "", r#"attribute "matter": expected int"#).await;
        assert_rows(&create_files(code), r#"--schema {"matter":"int"}"#, expected.clone()).await;
    }
}

#[tokio::test]
async fn the_order_of_a_shell_is_refused_whatever_follows_the_number() {
    let create_files =
        |names: [&str; 2]| names.map(|name| rename_file(&create_lines_file("[1]"), &format!("{name}.jsonl")));
    for names in [
        ["e_11_3fa2", "e_1_77c0"],
        ["e_19_a", "e_2_bcd"],
        ["s_10/p-ab", "s_2/p-cd"],
        ["e_10_50rows", "e_2_1000rows"],
    ] {
        assert_refused(&create_files(names), "", "numeric order").await;
    }
    for names in
        [["e_9_ff", "e_10_00"], ["p-19af", "p-2b00"], ["train_10", "test_2"], ["é1", "è"], ["e_10", "e_last"]]
    {
        assert_rows(&create_files(names), "", json!([{"id": 0}, {"id": 1}])).await;
    }
}

#[test]
fn no_part_of_a_table_with_a_log_is_read() {
    for log_name in [
        "_delta_log/0.json",
        ".hoodie/0.commit",
        "metadata/v1.metadata.json",
        "metadata/00001-a.metadata.json",
    ] {
        let directory = tempfile::tempdir().unwrap();
        let create_file = |name: &str| {
            let path = directory.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, "").unwrap();
        };
        let resolve_path = |name: &str| {
            resolve_local_path(directory.path().join(name).to_str().unwrap(), Default::default())
        };
        let names = ["data", "data/matter=m7", "data/matter=m7/0.parquet"];
        [names[2], "metadata/7.pdf.metadata.json"].into_iter().for_each(create_file);
        assert!(names.iter().all(|name| resolve_path(name).is_ok()));
        create_file(log_name);
        for name in names {
            assert!(resolve_path(name).err().unwrap().to_string().contains("deleted and overwritten rows"));
        }
    }
}

#[tokio::test]
async fn an_empty_compressed_file_is_truncated() {
    for name in ["a.jsonl.gz", "a.csv.GZ", "a.json.zst"] {
        assert_refused(&[create_lines_file("[1]"), InputFile::from_bytes(name, "".into())], "", "truncated")
            .await;
    }
    assert_rows(
        &[create_lines_file("[1]"), InputFile::from_bytes("part-00000.jsonl", "".into())],
        "",
        json!([{"id": 0}]),
    )
    .await;
}

#[tokio::test]
async fn zstd_may_start_with_a_skippable_frame() {
    let content =
        [&b"\x50\x2a\x4d\x18\x01\0\0\0\xff"[..], &zstd::encode_all(&b"[1]"[..], 0).unwrap()].concat();
    assert_rows(&[InputFile::from_bytes("a.jsonl.zst", content.into())], "", json!([{"id": 0}])).await;
}

#[tokio::test]
async fn a_local_file_that_changes_after_it_was_opened_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let [path, replacement] = ["rows.jsonl", "rows.new"].map(|name| directory.path().join(name));
    std::fs::write(&path, "[1]").unwrap();
    std::fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let files = resolve_local_path(path.to_str().unwrap(), Default::default()).unwrap();
    std::fs::write(&replacement, "[2]").unwrap();
    std::fs::rename(replacement, path).unwrap();
    assert_refused(&files, "", "changed or replaced").await;
}

#[tokio::test]
async fn a_single_file_without_a_checksum_is_still_an_export() {
    let files = ["date=2027-01-08/a.parquet", "b.parquet"]
        .map(|name| rename_file(&open_fixture("export_0.1.0.parquet"), name));
    assert_rows(&files[..1], "", json!([{"id": 8}])).await;
    assert_refused(&files, "", "different exports").await;
}

#[test]
fn no_symbolic_link_into_a_table_is_followed() {
    let table = tempfile::tempdir().unwrap();
    for name in ["_delta_log", "day"] {
        std::fs::create_dir(table.path().join(name)).unwrap();
        std::fs::write(table.path().join(name).join("0.json"), "").unwrap();
    }
    for target in ["day", "day/0.json"] {
        let directory = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink(table.path().join(target), directory.path().join("link")).unwrap();
        let error = resolve_local_path(directory.path().to_str().unwrap(), Default::default()).err().unwrap();
        assert!(error.to_string().contains("deleted and overwritten rows"));
    }
}

#[tokio::test]
async fn a_file_without_rows_has_lost_no_pandas_index() {
    let files =
        [create_lines_file(r#"{"id": 9, "vector": [1, 2, 3, 4]}"#), open_fixture("index_empty.parquet")];
    assert_rows(&files, "", json!([{"id": 9}])).await;
}

#[test]
fn no_symbolic_link_out_of_a_table_is_followed() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name);
    for name in ["table/_delta_log", "table/day=1", "cache"] {
        std::fs::create_dir_all(get_path(name)).unwrap();
    }
    std::fs::write(get_path("cache/0.json"), "[1]").unwrap();
    std::os::unix::fs::symlink(get_path("cache/0.json"), get_path("table/day=1/0.json")).unwrap();
    std::os::unix::fs::symlink(get_path("cache"), get_path("table/day=2")).unwrap();
    for name in ["table/day=1/0.json", "table/day=2", "table/day=2/0.json"] {
        let error = resolve_local_path(get_path(name).to_str().unwrap(), Default::default()).err().unwrap();
        assert!(error.to_string().contains("deleted and overwritten rows"));
    }
    assert_eq!(
        resolve_local_path(get_path("table/../cache").to_str().unwrap(), Default::default()).unwrap().len(),
        1
    );
}
