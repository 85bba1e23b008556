//! Files that must give the table that their author meant, or an error that names the cause.

use arrow_array::builder::{MapBuilder, StringBuilder};
use arrow_array::{
    Array, Date64Array, Float64Array, StructArray, Time32SecondArray, TimestampSecondArray, new_null_array,
};
use arrow_schema::{DataType, Field};

use pagevec_index::Schema;

use super::misreads::{assert_refused, assert_rows, create_rows_file, read_with_flags, rename_file};
use super::*;
use crate::bulk::import::datetime_format::{DatetimeFormat, parse_formatted_datetime};

fn create_file(name: &str, text: &str) -> InputFile {
    InputFile::from_bytes(name, text.to_owned().into())
}

/// Returns a file with semicolons whose column `a` has `cells`.
fn create_column_file(cells: &[&str]) -> InputFile {
    create_file(
        "rows.csv",
        &String::from_iter(
            ["a"]
                .iter()
                .chain(cells)
                .enumerate()
                .map(|(index, cell)| format!("{cell};{}\n", if index == 0 { "vector" } else { "[1]" })),
        ),
    )
}

/// Returns a file of one row with the column `a`.
fn create_parquet_file(column: impl Array + 'static) -> InputFile {
    let columns = [("vector", Arc::new(StringArray::from(vec!["[1]"])) as ArrayRef), ("a", Arc::new(column))];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    InputFile::from_bytes("a.parquet", writer.into_inner().unwrap().into())
}

async fn read_one_chunk(files: &[InputFile], schema: Json) -> Result<Json, String> {
    Ok(format_attributes(&read_rows(files, &ReadOptions::default(), schema, 1 << 20).await?))
}

#[tokio::test]
async fn a_datetime_flag_must_apply_to_a_column_of_the_files() {
    let files = [create_column_file(&["1600000000"])];
    for flag in ["--datetime-unit=s", "--datetime-format=%s"] {
        let flags = format!(r#"--schema={{"sent":"datetime"}} {flag}"#);
        assert_refused(&files, &flags, r#"applies to no attribute of the files; declare one of ["a""#).await;
    }
    let files = create_rows_file(&[r#""sent":"2020~01~02","received":"2020~01~03""#]);
    let flags = r#"--schema={"sent":"datetime","recieved":"datetime"} --datetime-format=%Y~%m~%d"#;
    assert_refused(&files, flags, r#"column "received" has dates"#).await;
    let files = create_rows_file(&[r#""Date Sent":"2020-01-02""#]);
    assert_refused(&files, r#"--schema={"DateSent":"datetime"}"#, r#"the column is named "Date Sent""#).await;
}

#[tokio::test]
async fn dates_that_do_not_sort_as_text_need_a_declared_type() {
    for date in [
        "01/02/2020",
        "1/2/20",
        "31/12/2020 23:59",
        "12/31/2020 1:05:00 PM",
        "31.12.2020",
        "1. 2. 2020",
        "31.12.20",
        "12-31-2020",
        "2020/01/02",
        "2020-1-2",
        "2020年1月2日",
        "2-Jan-20",
        "02JAN2020",
        "2. März 2020",
        "January 2, 2020",
        "Thu, 2 Jan 2020 10:00:00 +0100",
        "Thu Jan 02 10:00:00 UTC 2020",
        "02JAN2025:10:00:00",
        "02/Jan/2025:10:00:00 +0000",
        "2-1-25",
        "Jan  2 2020 10:00AM",
        "Thu Jan  2 10:00:00 2020",
        "Thu,  2 Jan 2020 10:00:00 +0100",
        "Thu Jan 02 2020 10:00:00 GMT+0100 (Central European Standard Time)",
        "1/2/2020 3 PM",
        "2020-Jan-02",
        "2 января 2020 г.",
        "2 stycznia 2020",
        "2. ledna 2020 10:00",
        "2020. január 2.",
        "2 Ocak 2020",
        "10:00 1/2/2020",
        "2020-01-02 09:00 PM",
        "2nd of January 2020",
        "2nd day of January, 2020",
        "1er janvier 2020",
        "January 2,2020",
        "02 01 2020",
        "2020 01 02",
        "2/1/2563",
        "令和2年1月2日",
        "2020年1月2日 10時30分",
        "2020/1/2 下午3:04:05",
        "Jan 2020",
        "2020-W01-4",
        "2020:01:02 10:30:00",
        "20200102T103000Z",
        "20200102 10:30:00",
        "D:20200102103000+01'00'",
        "/Date(1577961000000)/",
        "02.01.2020 um 10:30",
        "02/01/2020 à 10h30",
        "01/02/2020 - 10:30",
    ] {
        for file in
            [create_column_file(&[date]), create_rows_file(&[&format!(r#""a":["{date}"]"#)])[0].clone()]
        {
            assert_refused(&[file], "", r#"column "a" has dates such as"#).await;
        }
        let files = [create_column_file(&["unknown", "2020-01-02", "00/00/0000", date])];
        assert!(read_one_chunk(&files, json!({})).await.unwrap_err().contains("line 5: "));
        assert_eq!(read_one_chunk(&files, json!({"a": "string"})).await.unwrap()[3]["a"], date);
    }
    for text in [
        "2020-01-02 Minutes",
        "1.2.20",
        "10.0.0.1",
        "3/4",
        "123-45-6789",
        "1:20-cv-01234",
        "May",
        "12 Downing Street",
        "Exhibit 5 2020",
        "Marketing 2020",
        "20200102-0001",
        "2020-01-02 to 2020-01-05",
    ] {
        assert_rows(&[create_column_file(&[text])], "", json!([{"id": 0, "a": text}])).await;
    }
    let iso_file = create_parquet_file(StringArray::from(vec!["2020-01-02"]));
    let files = [iso_file, create_file("b.csv", "vector,a\n[1],1/3/2020\n")];
    assert_refused(&files, "", r#"has dates such as "1/3/2020""#).await;
    let subjects = ["Budget", "Re: 1/2/2020", "1/2/2020"];
    let expected = subjects.iter().enumerate().map(|(id, subject)| json!({"id": id, "a": subject}));
    assert_rows(&[create_column_file(&subjects)], "", expected.collect()).await;
}

#[tokio::test]
async fn sparse_dates_need_a_declared_type() {
    for placeholder in ["NULL", r"\N", "N/A", "NaT", "still open"] {
        let cells = [placeholder, placeholder, placeholder, "12/31/2015", placeholder, "03/04/2024"];
        assert_refused(&[create_column_file(&cells)], "", "has dates such as").await;
    }
    let directories = ["Inbox", "Sent", "Inbox", "01.02.2020", "Sent", "01.02.2020"];
    let expected = directories.iter().enumerate().map(|(id, name)| json!({"id": id, "a": name}));
    assert_rows(&[create_column_file(&directories)], "", expected.collect()).await;
}

#[tokio::test]
async fn iso_times_that_do_not_sort_as_text_become_datetimes_or_are_refused() {
    let expected = json!([{"id": 0, "a": "2020-01-02T07:00:00.000Z"}]);
    for time in ["2020-01-02 07:00:00", "2020-01-02 07:00:00+00", "2020-01-01T23:00:00-08:00"] {
        assert_rows(&[create_column_file(&[time])], "", expected.clone()).await;
        assert_rows(&create_rows_file(&[&format!(r#""a":"{time}""#)]), "", expected.clone()).await;
        assert_rows(
            &[create_column_file(&[time])],
            r#"--schema={"a":"string"}"#,
            json!([{"id": 0, "a": time}]),
        )
        .await;
        assert_refused(&[create_parquet_file(StringArray::from(vec![time]))], "", "has dates such as").await;
        assert_refused(&[create_column_file(&["NULL", time])], "", "has dates such as").await;
    }
}

#[tokio::test]
async fn every_column_of_iso_times_becomes_a_datetime() {
    for (text, time) in [
        ("2020-01-02", "2020-01-02T00:00:00.000Z"),
        ("2020-01-02T10:00:00", "2020-01-02T10:00:00.000Z"),
        ("2020-01-02T10:00:00Z", "2020-01-02T10:00:00.000Z"),
        ("2020-01-02 10:00:00.5 UTC", "2020-01-02T10:00:00.500Z"),
        ("9999-12-31", "9999-12-31T00:00:00.000Z"),
    ] {
        assert_rows(&[create_column_file(&[text])], "", json!([{"id": 0, "a": time}])).await;
        let files = create_rows_file(&[&format!(r#""a":"{text}","b":["{text}"]"#)]);
        assert_rows(&files, "", json!([{"id": 0, "a": time, "b": [time]}])).await;
        assert_rows(&files, r#"--schema={"a":"string"}"#, json!([{"id": 0, "a": text, "b": [time]}])).await;
    }
    let files = [create_column_file(&["2020-01-02"]), create_file("b.csv", "vector,a\n[1],1/3/2020\n")];
    assert_refused(&files, "", r#"got "1/3/2020""#).await;
}

#[tokio::test]
async fn values_that_only_resemble_dates_or_lists_stay_strings() {
    for cells in [
        &["Invoice March 2020", "Minutes June 2019", "Budget"][..],
        &["4010-01-02", "5020-10-05"],
        &["Budget", "2020-01-02"],
        &["(40.7, -74.0)"],
    ] {
        let expected = cells.iter().enumerate().map(|(id, cell)| json!({"id": id, "a": cell}));
        assert_rows(&[create_column_file(cells)], "", expected.collect()).await;
    }
    let names = ["2020-01-02", "Inbox", "Sent"];
    let files = names.map(|name| create_file(&format!("a={name}/0.csv"), "vector\n[1]\n"));
    assert_eq!(read_one_chunk(&files, json!({})).await, Ok(json!(names.map(|name| json!({"a": name})))));
    let files = [create_parquet_file(StringArray::from(vec!["-"])), create_column_file(&["[REDACTED]"])];
    let mut schema = Schema::new(1, pagevec_index::Metric::Cosine, pagevec_index::IdType::Integer);
    schema.attributes.insert("a".into(), pagevec_index::ScalarType::Text.into());
    let (options, types) = (ReadOptions::default(), TypeOptions::default());
    let stream = read_parts(files.to_vec(), &options, &types, Some(schema), 1 << 20, 2).await.unwrap();
    assert_eq!(stream.parts.try_collect::<Vec<_>>().await.unwrap().len(), 2);
}

#[tokio::test]
async fn an_earlier_file_shows_the_notation_of_a_column() {
    let files = [create_column_file(&["0.25"]), create_file("b.csv", "vector,a\n[1],1.125\n[1],2\n")];
    assert_eq!(read_one_chunk(&files, json!({})).await, Ok(json!([{"a": 0.25}, {"a": 1.125}, {"a": 2.0}])));
    let files = [946_684_800_000i64, 950_227_200_000]
        .map(|ms| create_file(&format!("{ms}.jsonl"), &json!({"vector": [1], "a": ms}).to_string()));
    let rows = read_one_chunk(&files, json!({"a": "datetime"})).await.unwrap();
    assert_eq!(rows[1]["a"], "2000-02-11T00:00:00.000Z");
}

#[tokio::test]
async fn iso_dates_beside_a_placeholder_are_refused() {
    for placeholder in ["0000-00-00", "00/00/0000", "#N/A", "-", "NULL", r"\N", "open"] {
        let expected = format!("{placeholder:?}");
        for cells in [["2015-12-31", "2024-03-04", placeholder], [placeholder, "2015-12-31", "2024-03-04"]] {
            let files = [create_column_file(&cells)];
            assert_refused(&files, "", &expected).await;
            assert_eq!(read_one_chunk(&files, json!({"a": "string"})).await.unwrap()[0]["a"], cells[0]);
        }
        let files = [
            create_parquet_file(StringArray::from(vec!["2015-12-31"])),
            create_column_file(&["2016-01-01", placeholder]),
        ];
        assert_refused(&files, "", "range filters would match like a date").await;
        let files = [create_column_file(&["2015-12-31", placeholder])];
        if placeholder == "open" {
            // One date beside one word is an ordinary text column.
            assert_eq!(
                read_one_chunk(&files, json!({})).await,
                Ok(json!([{"a": "2015-12-31"}, {"a": "open"}]))
            );
        } else {
            assert_refused(&files, "", &expected).await;
            let files = [
                create_parquet_file(StringArray::from(vec!["2015-12-31"])),
                create_column_file(&[placeholder]),
            ];
            assert_refused(&files, "", "range filters would match like a date").await;
        }
    }
    assert_refused(&create_rows_file(&[r#""a":"""#, r#""a":"2015-12-31""#]), "", r#"beside """#).await;
}

#[tokio::test]
async fn lists_do_not_become_strings_beside_a_word_or_in_a_string_attribute() {
    for cells in [
        &["untagged", "['privileged', 'hot']"][..],
        &["untagged", "{privileged,hot}"],
        &["untagged", "hot", "untagged", "['privileged']"],
    ] {
        assert_refused(&[create_column_file(cells)], "", "looks like lists").await;
    }
    let subjects = Vec::from_iter((0..20).map(|index| format!("Subject {index}")));
    let cells = Vec::from_iter(subjects.iter().map(String::as_str).chain(["['a']", "[Lee, Ann]"]));
    assert_eq!(read_one_chunk(&[create_column_file(&cells)], json!({})).await.unwrap()[20]["a"], "['a']");

    let mut schema = Schema::new(1, pagevec_index::Metric::Cosine, pagevec_index::IdType::Integer);
    schema.attributes.insert("a".into(), pagevec_index::ScalarType::Text.into());
    for cell in ["['privileged', 'hot']", "{privileged}"] {
        for (declaration, is_refused) in [("{}", true), (r#"{"a": "string"}"#, false)] {
            let types = TypeOptions { schema: parse_schema_flag(declaration).unwrap(), ..Default::default() };
            let (files, options) = (vec![create_column_file(&[cell])], ReadOptions::default());
            let stream = read_parts(files, &options, &types, Some(schema.clone()), 1 << 20, 2).await;
            let error = stream.unwrap().parts.try_next().await.err().map(|error| format!("{error:#}"));
            assert_eq!(error.map(|error| error.contains("looks like lists")), is_refused.then_some(true));
        }
    }
}

#[tokio::test]
async fn a_list_in_a_csv_cell_becomes_an_array_or_is_refused() {
    for cell in [r#"['a, b', "it's"]"#, r#"['a, b' "it's"]"#] {
        let files = [create_column_file(&[&format!("\"{}\"", cell.replace('"', "\"\"")), "[]"])];
        assert_rows(&files, "", json!([{"id": 0, "a": ["a, b", "it's"]}, {"id": 1, "a": []}])).await;
    }
    for cell in [
        "[privileged, hold]",
        "[hold]",
        "['a b', c]",
        r"['a\tb']",
        "{privileged,hold}",
        "{hold}",
        "{matter:12,issue:b}",
        r#"c("a", "b")"#,
        "(1, 2)",
        "{'a', 'b'}",
    ] {
        let files = [create_column_file(&[cell, "NULL"])];
        assert_refused(&files, "", r#"column "a" looks like lists"#).await;
        assert_eq!(read_one_chunk(&files, json!({"a": "string"})).await.unwrap()[0]["a"], cell);
    }
    for cells in [["{}", "{a,b}"], ["{'a', 'b'}", "set()"], ["{a,b}", "{matter:12,b}"], ["('a', 'b')", "()"]]
    {
        assert_refused(&[create_column_file(&cells)], "", r#"column "a""#).await;
    }
    for cell in [
        "{3F2504E0-4F89-11D3-9A0C-0305E82C3301}",
        "{'a': 1, 'b': 2}",
        "{a: 1, b: 2}",
        "(a, b)",
        "[EXT] Re: [draft]",
        "{}",
    ] {
        assert_rows(&[create_column_file(&[cell])], "", json!([{"id": 0, "a": cell}])).await;
    }
}

#[tokio::test]
async fn placeholders_in_the_first_file_do_not_make_numbers_strings() {
    let create_files = |cell: &str| {
        [create_column_file(&["NULL"]), create_file("b.csv", &format!("vector,a\n[1],{cell}\n"))]
    };
    for cell in ["9", "true", r#""1,200""#, r#""{a,b}""#] {
        assert_refused(&create_files(cell), "", "has placeholders such as NULL").await;
    }
    assert_rows(&create_files("007"), "", json!([{"id": 0, "a": "NULL"}, {"id": 1, "a": "007"}])).await;
}

#[tokio::test]
async fn inner_punctuation_and_the_unicode_form_do_not_split_an_attribute() {
    for names in [["Attorney Client", "Attorney/Client"], ["gesch\u{fc}tzt", "geschu\u{308}tzt"]] {
        let files = names.map(|name| create_file("a.csv", &format!("id,vector,{name}\n1,[1],x\n")));
        assert_refused(&files, "", "only in case or punctuation").await;
    }
}

#[tokio::test]
async fn a_file_without_bytes_is_refused_and_one_without_rows_is_named() {
    let file = create_file("rows.csv", "id,vector\n1,[1]\n");
    for name in ["VOL002.dat", "a.csv", "a.jsonl", "a.fvecs", "part-00001-c000.json"] {
        assert_refused(&[file.clone(), create_file(name, "")], "", &format!("{name}: the file has 0 bytes"))
            .await;
    }
    for (name, text) in [("part-00000-c000.json", ""), ("a.csv", "id,vector\n"), ("a.json", "[]")] {
        for outcome in read_with_flags(&[file.clone(), create_file(name, text)], "").await {
            assert_eq!(outcome.unwrap().1, Some(format!("warning: {name} has no rows")));
        }
    }
}

#[tokio::test]
async fn a_truncated_csv_file_gives_an_error_or_only_whole_rows() {
    for text in [
        "id,vector,a\n1,[1],m12\n2,[2],\n3,[3],m34\n",
        "id,vector,a\r\n1,[1],\"x\"\r\n2,[2],[x]y\r\n",
        "id,vector,a\n1,[1],\"a\nb\"\n",
        "id;vector\n1;1.25 3.75\n2;1.25 3.75\n",
        "þidþ\u{14}þvectorþ\u{14}þaþ\r\nþ1þ\u{14}þ[1]þ\u{14}þm12þ\r\n",
    ] {
        let read_prefix = async |length: usize| {
            let files = [InputFile::from_bytes("a.csv", text.as_bytes()[..length].to_vec().into())];
            read_rows(&files, &ReadOptions::default(), json!({}), 1 << 16).await
        };
        let whole_rows = read_prefix(text.len()).await.unwrap();
        for length in 0..text.len() {
            let Ok(rows) = read_prefix(length).await else { continue };
            assert!(whole_rows.attributes.starts_with(&rows.attributes), "{text:?} at {length}");
            assert!(whole_rows.vectors.starts_with(&rows.vectors), "{text:?} at {length}");
        }
    }
    for text in ["vector,a\n[1],m1", "vector,a\n[1],", "vector,a", "vector,a\n[1],\"\"\"\"\n[1],\"say \""] {
        assert_refused(&[create_file("a.csv", text)], "", "the file ends without a line break").await;
    }
    let compressed = zstd::encode_all(&b"vector,a\n[1],m1"[..], 0).unwrap();
    for file in [
        create_file("a.csv", "vector,a\n[1],\"m1\""),
        create_file("a.csv", "a,vector\nm1,[1]"),
        InputFile::from_bytes("a.csv.zst", compressed.into()),
    ] {
        assert_rows(&[file], "", json!([{"id": 0, "a": "m1"}])).await;
    }
}

#[tokio::test]
async fn an_empty_record_shifts_no_row_number() {
    for text in ["vector\n[1]\n\"\"\n[2]\n", "vector\r\n[1]\r\n\r\n[2]\r\n", "a,vector\nx,[1]\n,\nx,[2]\n"] {
        assert_refused(&[create_file("a.csv", text)], "", "line 3 of a.csv is empty").await;
    }
    let files =
        [create_file("a.csv", "a,vector\n\nx,[1]\n,\n,\n"), create_file("b.csv", "a,vector\nx,[2]\n")];
    assert_refused(&files, "", "line 4 of a.csv is empty").await;
    assert_rows(&files[..1], "", json!([{"id": 0, "a": "x"}])).await;
}

#[tokio::test]
async fn a_column_that_resembles_an_attribute_needs_a_declaration() {
    for name in ["Date Sent", "date_sent", "DATESENT "] {
        let files = create_rows_file(&[r#""DATESENT":1"#, &format!("{name:?}:2")]);
        assert_refused(&files, "", "only in case or punctuation").await;
        let expected = json!([{"DATESENT": 1}, {name: 2}]);
        assert_eq!(read_one_chunk(&files, json!({name: "int", "DATESENT": "int"})).await, Ok(expected));
    }
    let files = [create_file("a.csv", "vector,a,A\n[1],1,\n[1],,2\n")];
    assert_rows(&files, "", json!([{"id": 0, "a": 1}, {"id": 1, "A": 2}])).await;
    let files = [create_column_file(&["Y"]), create_file("b.csv", "vector,A\n[1],Y\n")];
    assert_refused(&files, "", r#"b.csv: the column is named "A", which differs from the attribute "a""#)
        .await;
}

#[tokio::test]
async fn a_point_that_can_separate_thousands_is_refused_in_every_chunk_and_file() {
    for first_value in ["12", "12.5"] {
        let [typed_file] = create_rows_file(&[&format!(r#""a":{first_value}"#)]);
        let files = [typed_file, create_column_file(&["750", "2.000"])];
        assert_refused(&files, "", r#"line 3: column "a" looks numeric, but "2.000""#).await;
    }
    let files = [create_column_file(&["0.25", "1.500"]), create_file("b.csv", "vector;a\n[1];2.000\n")];
    assert_rows(&files[..1], "", json!([{"id": 0, "a": 0.25}, {"id": 1, "a": 1.5}])).await;
    assert_refused(&files, "", "b.csv: line 2: ").await;
    assert_refused(&files[1..], r#"--schema={"a":"int"}"#, "is ambiguous").await;
}

fn create_delimited_file(delimiter: char, cells: &[&str]) -> [InputFile; 1] {
    let lines = String::from_iter(cells.iter().map(|cell| format!("[1]{delimiter}{cell}\n")));
    [create_file("a.csv", &format!("vector{delimiter}a\n{lines}"))]
}

#[tokio::test]
async fn a_point_that_can_separate_thousands_is_refused_among_integers_with_any_delimiter() {
    for delimiter in ['\t', ',', '|', '\u{14}'] {
        for cells in [["1.500", "999"], ["999", "2.000"], ["12.345", "-7"]] {
            let files = create_delimited_file(delimiter, &cells);
            assert_refused(&files, "", "is ambiguous among integers").await;
            let expected = cells.map(|cell| json!({"a": cell.parse::<f64>().unwrap()}));
            assert_eq!(read_one_chunk(&files, json!({"a": "float"})).await, Ok(json!(expected)));
        }
        assert_refused(
            &create_delimited_file(delimiter, &["2.000"]),
            r#"--schema={"a":"int"}"#,
            "is ambiguous",
        )
        .await;
        for cells in [["1.500", "999.000", "3.459"], ["1.125", "999", "0.5"]] {
            let expected = cells.map(|cell| json!({"a": cell.parse::<f64>().unwrap()}));
            assert_eq!(
                read_one_chunk(&create_delimited_file(delimiter, &cells), json!({})).await,
                Ok(json!(expected))
            );
        }
    }
}

#[tokio::test]
async fn a_csv_decimal_whose_float_is_another_amount_needs_a_declared_type() {
    for cell in ["12345678901234567.89", "-9007199254740993.0", "999999999999999.99", "12345678901234.5678"] {
        let files = create_delimited_file(',', &["0.5", cell]);
        assert_refused(&files, "", "line 3: column \"a\": the decimal").await;
        assert_eq!(
            read_one_chunk(&files, json!({"a": "float"})).await.unwrap()[1]["a"],
            cell.parse::<f64>().unwrap()
        );
        assert_eq!(read_one_chunk(&files, json!({"a": "string"})).await.unwrap()[1]["a"], cell);
    }
    for cell in
        ["0.33333333333333333333", "1234567890123.4500", "1234567890123.449951", "1.234567890123456789e+18"]
    {
        let expected = json!([{"id": 0, "a": cell.parse::<f64>().unwrap()}]);
        assert_rows(&create_delimited_file(',', &[cell]), "", expected).await;
    }
}

#[tokio::test]
async fn a_number_with_the_digits_of_a_date_and_a_time_needs_a_flag() {
    let schema_flag = r#"--schema={"a":"datetime"}"#;
    for (number, format) in
        [(20200102103000, "%Y%m%d%H%M%S"), (202001021030, "%Y%m%d%H%M"), (200130103000, "%y%m%d%H%M%S")]
    {
        let [json_file] = create_rows_file(&[&format!(r#""a":{number}"#)]);
        for file in [json_file, create_parquet_file(arrow_array::Int64Array::from(vec![number]))] {
            let files = [file];
            assert_refused(&files, schema_flag, format).await;
            let day = if format.starts_with("%Y") { "02" } else { "30" };
            let expected = json!([{"id": 0, "a": format!("2020-01-{day}T10:30:00.000Z")}]);
            assert_rows(&files, &format!("{schema_flag} --datetime-format={format}"), expected).await;
            let expected = json!([{"id": 0, "a": pagevec_index::Value::Datetime(number).to_json()}]);
            assert_rows(&files, &format!("{schema_flag} --datetime-unit=ms"), expected).await;
        }
    }
    let files = create_rows_file(&[r#""a":946684800000"#, r#""a":202001021030"#]);
    let expected =
        json!([{"id": 0, "a": "2000-01-01T00:00:00.000Z"}, {"id": 1, "a": "1976-05-26T23:23:41.030Z"}]);
    assert_rows(&files, schema_flag, expected).await;
}

#[tokio::test]
async fn concatenated_parquet_files_are_refused() {
    let [first, second] = [1.5, 2.5].map(|number| create_parquet_file(Float64Array::from(vec![number])));
    // The padding moves the boundary across the end of the first read.
    let padded_files = (65_530..65_540).map(|length| {
        InputFile::from_bytes("a.parquet", [&b"PAR1"[..], &vec![0; length - 8], b"PAR1"].concat().into())
    });
    for file in [first].into_iter().chain(list_fixtures("table")).chain(padded_files) {
        if file.name.ends_with(".parquet") {
            let content = [&file, &second].map(|file| file.read_range(0..file.size).unwrap()).concat();
            let files = [InputFile::from_bytes("all.parquet", content.into())];
            assert_refused(&files, "", "a concatenation of Parquet files").await;
        }
    }
    let files = [create_parquet_file(StringArray::from(vec!["PAR1PAR1"]))];
    assert_rows(&files, "", json!([{"id": 0, "a": "PAR1PAR1"}])).await;
}

#[tokio::test]
async fn short_fractions_with_decimal_commas_do_not_double_the_dimension() {
    for vectors in [&["[0,5,0,125,0,25]"][..], &["[0,5,0,125]", "[0,25,0,75]"], &["[0,5,0,0,0,7,0,3]"]] {
        let files = [create_file("a.tsv", &format!("vector\n{}\n", vectors.join("\n")))];
        assert!(read_one_chunk(&files, json!({})).await.unwrap_err().contains("may have decimal commas"));
        let declaration = json!({"vector": format!("[{}]f32", vectors[0].split(',').count())});
        assert!(read_one_chunk(&files, declaration).await.is_ok());
    }
    for vectors in ["[0,5,0,125]\n[3,25,0,75]", "[0,1,0,1,0,1]", "[0,0.5,0,2.5,0,3.5]", "[0,2]\n[0,1]"] {
        let files = [create_file("a.tsv", &format!("vector\n{vectors}\n"))];
        assert!(read_one_chunk(&files, json!({})).await.is_ok(), "{vectors}");
    }
}

#[tokio::test]
async fn a_vector_with_decimal_commas_is_refused() {
    let create_files = |vector: &str| [create_file("a.csv", &format!("id;vector\n1;{vector}\n"))];
    for vector in
        ["[0,0512,0,25]", "[0,5,-0,25]", "[1,5, 2,25]", "[0,512,1,733]", "[0,512,0,125]", "{0,025,1,0,5}"]
    {
        assert_refused(&create_files(vector), "", "may have decimal commas").await;
    }
    for vector in ["[0,5,0,25]", "[3,255,0,128]", "[0, 512, 1, 733]", "[-3,7,-128,0]", "[0.5,-0,1,2]"] {
        let rows = read_rows(&create_files(vector), &ReadOptions::default(), json!({}), 1).await.unwrap();
        assert_eq!(rows.vectors, serde_json::from_str::<Vec<f32>>(vector).unwrap());
    }
}

#[tokio::test]
async fn a_load_file_with_an_unquoted_header_keeps_its_text() {
    let create_files = |cell: &str| [create_file("a.dat", &format!("vector\u{14}a\r\n[1]\u{14}{cell}\r\n"))];
    for (cell, expected) in
        [("þ\"Lee, Ann\"þ", "\"Lee, Ann\""), ("þHafþþórþ", "Hafþór"), ("\"a\" b", "\"a\" b")]
    {
        assert_rows(&create_files(cell), "", json!([{"id": 0, "a": expected}])).await;
    }
    for (cell, content) in
        [(r#""say ""no""""#, r#"say "no""#), ("\"Lee, Ann\"", "Lee, Ann"), ("\"Case #5\"", "Case #5")]
    {
        let files = create_files(cell);
        assert_refused(&files, "", "can be text or quoting").await;
        assert_rows(&files, "--quote=\"", json!([{"id": 0, "a": content}])).await;
        assert_rows(&files, "--quote=þ", json!([{"id": 0, "a": cell}])).await;
    }
    let files = [create_file("a.dat", "vector\u{14}\"Case #\"\n[1]\u{14}x\n")];
    assert_refused(&files, "", "can be text or quoting").await;
}

#[tokio::test]
async fn mixed_line_endings_neither_add_nor_hide_an_empty_line() {
    for endings in 0..8 {
        let [first, second, third] = [1, 2, 4].map(|bit| if endings & bit == 0 { "\n" } else { "\r\n" });
        // The longer files exceed the buffer of the parser, and end their first row at each offset around its end.
        for padding_length in [0].into_iter().chain(8176..8186) {
            let head = format!("vector{first}[{}1]{second}", " ".repeat(padding_length));
            let files = [create_file("a.csv", &format!("{head}[2]{third}[3]"))];
            assert_rows(&files, "", json!([{"id": 0}, {"id": 1}, {"id": 2}])).await;
            let files = [create_file("a.csv", &format!("{head}{first}[2]{third}"))];
            assert_refused(&files, "", "line 3 of a.csv is empty").await;
        }
    }
}

#[tokio::test]
async fn an_integer_vector_can_have_a_negative_zero() {
    let create_files = |vector: &str| [create_file("a.csv", &format!("id;vector\n1;{vector}\n"))];
    for vector in ["[-0,12,-5,-3]", "[7,-0,3,-128,-0,25]"] {
        let rows = read_rows(&create_files(vector), &ReadOptions::default(), json!({}), 1).await.unwrap();
        assert_eq!(rows.vectors, serde_json::from_str::<Vec<f32>>(vector).unwrap());
    }
    for vector in ["[-0,12,-5,3]", "[-0,12,1,-0,3]"] {
        assert_refused(&create_files(vector), "", "may have decimal commas").await;
    }
}

#[tokio::test]
async fn a_directory_gives_its_value_to_each_row_that_omits_the_field() {
    let fields = [r#""a":1"#, r#""matter":"m8""#, r#""matter":null"#, r#""a":2"#];
    let files = [rename_file(&create_rows_file(&fields)[0], "matter=m7/a.jsonl")];
    let expected = json!([
        {"id": 0, "a": 1, "matter": "m7"}, {"id": 1, "matter": "m8"}, {"id": 2}, {"id": 3, "a": 2, "matter": "m7"},
    ]);
    assert_rows(&files, "", expected).await;

    let mut maps = MapBuilder::new(None, StringBuilder::new(), StringBuilder::new());
    for key in ["matter", "custodian"] {
        maps.keys().append_value(key);
        maps.values().append_null();
        maps.append(true).unwrap();
    }
    let maps = maps.finish();
    let field = Arc::new(Field::new("matter", DataType::Utf8, true));
    let null_struct = StructArray::from(vec![(field, new_null_array(&DataType::Utf8, 1))]);
    for (file, expected) in [
        (create_parquet_file(maps.slice(0, 1)), json!([{"id": 0}])),
        (create_parquet_file(maps.slice(1, 1)), json!([{"id": 0, "matter": "m7"}])),
        (create_parquet_file(null_struct), json!([{"id": 0}])),
    ] {
        assert_rows(&[rename_file(&file, "matter=m7/a.parquet")], "--unnest-column=a", expected).await;
    }
}

#[tokio::test]
async fn one_placeholder_does_not_make_a_column_a_string() {
    for (usual_cell, kind, cells) in [
        (
            "9",
            "numeric",
            &[".5", "-.5", "5.", "$1,200.50", "12,5 €", "7%", "<NA>", "-", "?", "(null)", "unknown", "k. A."]
                [..],
        ),
        ("True", "boolean", &["NULL", "<NA>", "-", "unknown"]),
    ] {
        for cell in cells {
            let files = [create_column_file(&[[usual_cell; 9].as_slice(), &[cell]].concat())];
            let message = read_one_chunk(&files, json!({})).await.unwrap_err();
            assert!(
                message.contains(&format!("line 11: column \"a\" looks {kind}, but {cell:?}")),
                "{message}"
            );
        }
    }
    assert_eq!(
        read_one_chunk(&[create_column_file(&[".5"])], json!({"a": "float"})).await,
        Ok(json!([{"a": 0.5}]))
    );
}

#[test]
fn a_datetime_field_needs_its_full_width_beside_another_number() {
    let parse_text = |format, text| {
        parse_formatted_datetime(&[DatetimeFormat::parse_flag(format).unwrap()], text).unwrap()
    };
    for (format, short_text, padded_text) in [
        ("%m/%d/%Y %H%M", "1/12/2000 130", "1/12/2000 0130"),
        ("%Y%m%d %H%M%S", "20000112 13000", "20000112 013000"),
        ("%m%d%y %H:%M", "11200 1:30", "011200 1:30"),
        ("%m/%d/%Y %H:%M %z", "01/12/00 01:30 +0000", "01/12/2000 01:30 +0000"),
    ] {
        assert_eq!(parse_text(format, short_text), None, "{short_text}");
        assert_eq!(parse_text(format, padded_text), Some(947_640_600_000), "{padded_text}");
    }
}

#[tokio::test]
async fn a_parquet_column_without_values_fixes_no_type() {
    let empty_file = create_parquet_file(Float64Array::from(vec![f64::NAN]));
    let files = [empty_file, create_column_file(&["counsel"])];
    assert_rows(&files, "", json!([{"id": 0}, {"id": 1, "a": "counsel"}])).await;
    for data_type in [DataType::Utf8, DataType::Int32, DataType::Boolean] {
        let files = [create_parquet_file(new_null_array(&data_type, 1)), create_column_file(&["9.5"])];
        assert_rows(&files, "", json!([{"id": 0}, {"id": 1, "a": 9.5}])).await;
    }
}

#[tokio::test]
async fn a_timestamp_column_without_values_keeps_its_type() {
    let files =
        [create_parquet_file(TimestampSecondArray::from(vec![None])), create_column_file(&["2020-01-02"])];
    assert_rows(&files, "", json!([{"id": 0}, {"id": 1, "a": "2020-01-02T00:00:00.000Z"}])).await;
}

#[tokio::test]
async fn local_dates_need_a_declaration_for_a_string_attribute_of_the_namespace() {
    let mut schema = Schema::new(1, pagevec_index::Metric::Cosine, pagevec_index::IdType::Integer);
    schema.attributes.insert("a".into(), pagevec_index::ScalarType::Text.into());
    for (declaration, is_accepted) in [("{}", false), (r#"{"a": "string"}"#, true)] {
        let types = TypeOptions { schema: parse_schema_flag(declaration).unwrap(), ..Default::default() };
        let files = vec![create_column_file(&["01/02/2025"])];
        let stream =
            read_parts(files, &ReadOptions::default(), &types, Some(schema.clone()), 1 << 20, 2).await;
        let result = stream.unwrap().parts.try_next().await.map(drop).map_err(|error| format!("{error:#}"));
        assert!(
            result
                .as_ref()
                .map_or_else(|error| !is_accepted && error.contains("has dates"), |()| is_accepted),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn unix_milliseconds_in_csv_need_no_flag_unless_they_can_be_a_date() {
    let flags = r#"--schema={"a":"datetime"}"#;
    let expected = json!([{"id": 0, "a": "2020-02-03T10:00:00.000Z"}]);
    assert_rows(&[create_column_file(&["1580724000000"])], flags, expected).await;
    for cell in ["202002031000", "1580724000"] {
        assert_refused(&[create_column_file(&[cell])], flags, "--datetime-unit").await;
    }
}

#[tokio::test]
async fn a_cell_of_spaces_in_a_string_column_needs_a_flag() {
    for cell in [" ", "\u{a0}", "\u{3000}"] {
        let files = [create_column_file(&["text", cell])];
        assert_refused(&files, "", "pass --cell-spaces").await;
        assert_rows(&files, "--cell-spaces=trim", json!([{"id": 0, "a": "text"}, {"id": 1}])).await;
    }
}

#[tokio::test]
async fn a_csv_id_that_a_float_has_rounded_is_refused() {
    let create_files = |id: &str| [create_file("a.csv", &format!("id;vector\n{id};[1]\n"))];
    for id in ["9007199254740992.0", "1.2345678901234568e+18", "1e+05", "1,23457E+11"] {
        assert_refused(&create_files(id), "", "may be rounded").await;
        assert_rows(&create_files(id), r#"--schema={"id":"string"}"#, json!([{"id": id}])).await;
    }
    assert_rows(&create_files("9007199254740991.0"), "", json!([{"id": 9007199254740991u64}])).await;
    assert_rows(&create_files("12e45"), "", json!([{"id": "12e45"}])).await;
}

#[tokio::test]
async fn an_id_in_an_object_needs_a_flag() {
    let files = create_rows_file(&[r#""_id":{"$oid":"65f0"}"#]);
    assert_refused(&files, "", r#"--id-column "_id.$oid""#).await;
    assert_rows(&files, "--id-column=_id.$oid", json!([{"id": "65f0"}])).await;
}

#[tokio::test]
async fn a_directory_does_not_replace_the_nulls_of_a_file_that_has_its_column() {
    for (fields, flags) in [
        ([r#""matter":null"#, r#""matter":"m8""#], ""),
        ([r#""md":{"matter":null}"#, r#""md":{"matter":"m8"}"#], "--unnest-column=md"),
    ] {
        let files = [rename_file(&create_rows_file(&fields)[0], "matter=m7/a.jsonl")];
        assert_rows(&files, flags, json!([{"id": 0}, {"id": 1, "matter": "m8"}])).await;
    }
}

#[tokio::test]
async fn one_table_is_equal_or_refused_in_each_dialect_and_locale() {
    let expected = json!([
        {"id": 1, "amount": 1500.0, "sent": "2020-02-03T00:00:00.000Z", "note": "Hafþór; \"Lee, Ann\""},
        {"id": 2, "amount": 0.5, "sent": "2020-12-31T00:00:00.000Z", "note": "a\nb"},
    ]);
    for (delimiter, quote) in
        [(",", "\""), (";", "\""), ("\t", "\""), ("|", "\""), ("\u{14}", "þ"), ("\u{14}", "\"")]
    {
        for (amounts, dates, date_format, is_clean) in [
            (["1500.0", "0.5"], ["2020-02-03", "2020-12-31"], "%F", true),
            (["1500.0", "0.5"], ["2/3/2020", "12/31/2020"], "%m/%d/%Y", true),
            (["1,500.00", "0.50"], ["03/02/2020", "31/12/2020"], "%d/%m/%Y", false),
            (["1.500,0", "0,5"], ["03.02.2020", "31.12.2020"], "%d.%m.%Y", false),
            (["1\u{202f}500", "0,5"], ["03/02/2020", "31/12/2020"], "%d/%m/%Y", false),
            (["1’500", "0.5"], ["2020/02/03", "2020/12/31"], "%Y/%m/%d", false),
        ] {
            let records = [
                ["id", "vector", "amount", "sent", "note"],
                ["1", "[1, 2]", amounts[0], dates[0], expected[0]["note"].as_str().unwrap()],
                ["2", "[3, 4]", amounts[1], dates[1], "a\nb"],
            ];
            let format_cell = |cell: &str| format!("{quote}{}{quote}", cell.replace(quote, &quote.repeat(2)));
            let text =
                String::from_iter(records.map(|record| record.map(format_cell).join(delimiter) + "\r\n"));
            let files = [create_file("a.csv", &text)];
            let flags = format!(r#"--schema={{"sent":"datetime"}} --datetime-format={date_format}"#);
            match is_clean {
                true => assert_rows(&files, &flags, expected.clone()).await,
                false => assert_refused(&files, &flags, r#"column "amount" looks numeric"#).await,
            }
            assert_eq!(read_one_chunk(&files, json!({})).await.is_ok(), date_format == "%F");
        }
    }
}

#[tokio::test]
async fn a_uuid_in_another_spelling_replaces_the_earlier_row() {
    let id = "0b5c7a52-6d0e-4c0f-9d55-0f4c1a2b3c4d";
    let files = create_rows_file(&[
        &format!(r#""id":"{id}","a":1"#),
        &format!(r#""id":"{}","a":2"#, id.to_uppercase()),
    ]);
    assert_eq!(read_one_chunk(&files, json!({"id": "uuid"})).await, Ok(json!([{"a": 2}])));
}

#[tokio::test]
async fn a_time_that_parquet_stores_as_a_plain_integer_keeps_its_type() {
    let seconds = TimestampSecondArray::from(vec![1_577_836_800]);
    for file in [
        create_parquet_file(seconds.clone()),
        create_parquet_file(seconds.with_timezone("+01:00")),
        create_parquet_file(Date64Array::from(vec![1_577_836_800_000])),
    ] {
        assert_rows(&[file], "", json!([{"id": 0, "a": "2020-01-01T00:00:00.000Z"}])).await;
    }
    let files = [create_parquet_file(Time32SecondArray::from(vec![60]))];
    assert_refused(&files, "", "is not supported").await;
    assert_rows(&files, "--exclude-column=a", json!([{"id": 0}])).await;
}

#[test]
fn the_schema_flag_extends_the_options_of_an_export() {
    let parse_schema = |schema: Json| parse_schema_flag(&schema.to_string()).unwrap();
    let exported = json!({
        "vector": "[1]f32",
        "subject": {"type": "string", "full_text_search": true, "filterable": true},
        "matter": {"type": "string", "partition_key": true},
        "path": {"type": "string", "glob": true, "filterable": true},
    });
    let flag = json!({"subject": {"regex": true}, "matter": {"type": "string", "glob": true}, "path": {"glob": false}});
    let options = TypeOptions { schema: parse_schema(flag), ..Default::default() };
    let types = options.choose_types(None, parse_schema(exported).typed, &[]);
    let [subject, matter, path] = ["subject", "matter", "path"].map(|name| types.attributes[name]);
    assert!(subject.text.regex && subject.text.full_text_search.is_some());
    assert!(matter.is_partition_key && matter.text.glob && !path.text.glob);
    assert!(
        types
            .attributes
            .values()
            .all(|attribute| attribute.filterable && !attribute.text.has_default_filterable)
    );
}

#[tokio::test]
#[should_panic(expected = "the truncated file is accepted")]
async fn a_csv_file_that_is_truncated_between_two_lines_is_refused() {
    let files = [create_file("a.csv", &"id,vector\n1,[1]\n2,[2]\n"[..16])];
    assert!(read_one_chunk(&files, json!({})).await.is_err(), "the truncated file is accepted");
}

#[tokio::test]
#[should_panic(expected = "the date is a string")]
async fn an_iso_date_in_a_parquet_string_becomes_a_datetime_or_is_refused() {
    let files = [create_parquet_file(StringArray::from(vec!["2020-01-01"]))];
    assert_ne!(
        read_one_chunk(&files, json!({})).await,
        Ok(json!([{"a": "2020-01-01"}])),
        "the date is a string"
    );
}

#[tokio::test]
#[should_panic(expected = "the amounts are fractions")]
async fn a_column_of_only_grouped_numbers_has_no_fractions() {
    let outcome = read_one_chunk(&create_delimited_file('\t', &["1.500", "2.750"]), json!({})).await;
    assert_ne!(outcome, Ok(json!([{"a": 1.5}, {"a": 2.75}])), "the amounts are fractions");
}
