//! CSV files, JSON arrays, and the other files that a job leaves beside them.

use super::misreads::{assert_refused, assert_rows};
use super::*;
use crate::bulk::import::files::{remove_markers, resolve_files};

fn create_csv_file(text: &[u8]) -> [InputFile; 1] {
    [InputFile::from_bytes("rows.csv", text.to_vec().into())]
}

#[tokio::test]
async fn csv_from_every_writer_equals_the_parquet_table() {
    let (options, schema) = (ReadOptions::default(), json!({"pages": "int", "sent": "datetime"}));
    let mut expected =
        read_rows(&[open_fixture("table_polars.parquet")], &options, schema.clone(), 1).await.unwrap();
    // An empty cell is a missing value, and not an empty string.
    expected.attributes[5].retain(|name| name != "matter");
    for file in list_fixtures("cells") {
        for chunk_bytes in CHUNK_SIZES {
            let rows = read_rows(std::slice::from_ref(&file), &options, schema.clone(), chunk_bytes).await;
            assert_eq!(rows.as_ref(), Ok(&expected), "{}", file.name);
        }
    }
}

#[tokio::test]
async fn a_csv_column_is_typed_only_if_no_cell_loses_anything() {
    let files = create_csv_file(
        b",id,vector,zip,score,flag,note,hash,\n\
          0,12,[1],10001,1,TRUE,5,1,\n\
          ,,,,,,,,\n\
          1,012,[2],00501,0.7,false,\"a,\"\"b\"\"\r\nc\",100000000000000000000,\n",
    );
    let rows = read_rows(&files, &ReadOptions::default(), json!({}), 1 << 16).await.unwrap();
    assert_eq!(rows.ids, ["12".into(), "012".into()]);
    let expected = json!([
        {"__index_level_0__": 0, "zip": "10001", "score": 1.0, "flag": true, "note": "5", "hash": "1"},
        {
            "__index_level_0__": 1, "zip": "00501", "score": 0.7, "flag": false, "note": "a,\"b\"\r\nc",
            "hash": "100000000000000000000",
        },
    ]);
    assert_eq!(format_attributes(&rows), expected);

    // The first chunk fixes the types, so a later cell that does not fit them needs the flag.
    let read_separately = async |schema| read_rows(&files, &ReadOptions::default(), schema, 1).await;
    assert!(read_separately(json!({})).await.unwrap_err().contains(r#"--schema '{"id": "string"}'"#));
    let mut schema = json!({"id": "string", "score": "float", "note": "string", "hash": "string"});
    assert!(read_separately(schema.clone()).await.unwrap_err().contains(r#"got "00501" (see --schema"#));
    schema["zip"] = "string".into();
    assert_eq!(read_separately(schema).await, Ok(rows));
}

#[tokio::test]
async fn padding_changes_no_value_or_type_of_a_csv_file() {
    let lines = [
        ["id", "vector", "pages", "flag", "sent", "matter", "\"note\""],
        ["a-1", "\"[1, 2]\"", "12", "true", "2024-01-02", "m 7", "\" a, \"\"b\"\" \""],
        ["a-2", "[3 4]", "", "false", "", "", "c"],
    ];
    let expected = json!([
        {"id": "a-1", "pages": 12, "flag": true, "sent": "2024-01-02T00:00:00.000Z", "matter": "m 7", "note": " a, \"b\" "},
        {"id": "a-2", "flag": false, "note": "c"},
    ]);
    let flags = r#"--schema {"sent":"datetime"}"#;
    for (separator, margin) in [(",", ""), (", ", ""), ("  ,  ", " "), (";\t", ""), ("\t ", " "), (" | ", "")]
    {
        let format_line = |cells: [&str; 7]| format!("{margin}{}{margin}\r\n", cells.join(separator));
        let mut padded_lines = lines.map(format_line);
        assert_rows(&create_csv_file(padded_lines.concat().as_bytes()), flags, expected.clone()).await;

        padded_lines[0].retain(|character| character != ' ');
        let files = create_csv_file(padded_lines.concat().as_bytes());
        assert_rows(&files, &format!("{flags} --cell-spaces trim"), expected.clone()).await;
        if separator.contains(' ') {
            assert_refused(&files, flags, "starts or ends with a space; pass --cell-spaces").await;
        }
    }
}

#[tokio::test]
async fn a_tab_beside_another_delimiter_is_padding_wherever_the_vector_column_is() {
    for separator in [",\t", "\t,", "\t;\t", " |\t"] {
        for text in
            ["id/pages/vector\n7/12/\"[1,2]\"", "vector/id/pages\n[1 2]/7/12", "id/vector/pages\n7/[1 2]/12"]
        {
            let files = create_csv_file((text.replace('/', separator) + "\n").as_bytes());
            assert_rows(&files, "", json!([{"id": 7, "pages": 12}])).await;
        }
    }
    assert_rows(&create_csv_file(b"a,b\tvector\n3\t1,2\n"), "", json!([{"id": 0, "a,b": 3}])).await;
    assert_rows(&create_csv_file(b"vector\n1,2\n"), "", json!([{"id": 0}])).await;
}

#[tokio::test]
async fn kept_spaces_change_no_type_and_no_column_name() {
    let files = create_csv_file(b"id,vector,pages,note\n1,[1],12, \n2,[1],  ,  \n");
    let expected = json!([{"id": 1, "pages": 12, "note": " "}, {"id": 2, "note": "  "}]);
    for flags in ["--cell-spaces keep", r#"--cell-spaces keep --schema {"pages":"int"}"#] {
        assert_rows(&files, flags, expected.clone()).await;
    }
    let files = create_csv_file(b"id, vector, \"note\"\n1, [1], a\n");
    assert_refused(&files, "--cell-spaces keep", "makes its quotes part of the name").await;
}

#[tokio::test]
async fn below_a_header_without_padding_only_the_spaces_around_unquoted_text_are_ambiguous() {
    let files = create_csv_file("id,vector,pages,note\n 1 ,[1],\u{a0}12, \" a\" \n2,[1], ,\n".as_bytes());
    assert_rows(&files, "", json!([{"id": 1, "pages": 12, "note": " a"}, {"id": 2}])).await;
    for (line, message, expected) in [
        ("b ,[1],c", r#"line 3: column "id": the unquoted text "b ""#, json!({"id": "b ", "note": "c"})),
        ("b,[1], c", r#"line 3: column "note": the unquoted text " c""#, json!({"id": "b", "note": " c"})),
        ("b,[1], \"c\" d", "line 3: text follows a closing quote", json!({"id": "b", "note": " \"c\" d"})),
    ] {
        let files = create_csv_file(format!("id,vector,note\na,[1],\n{line}\n").as_bytes());
        assert_refused(&files, "", message).await;
        assert_rows(&files, "--cell-spaces keep", json!([{"id": "a"}, expected])).await;
    }
}

#[tokio::test]
async fn a_csv_column_that_can_be_numbers_in_another_notation_needs_a_declared_type() {
    let read_column = async |cells: [&str; 2], schema| {
        let files = create_csv_file(format!("vector;a\n[1];{}\n[1];{}\n", cells[0], cells[1]).as_bytes());
        let rows = read_rows(&files, &ReadOptions::default(), schema, 1 << 16).await?;
        Ok::<_, String>(format_attributes(&rows)[1]["a"].take())
    };
    for cell in
        ["1,500", "0,5", "1.500", "1 500", "-1.234,75", "(3.5)", "3-", "−3", "１２", "NaN", "n/a", "#DIV/0!"]
    {
        let message = read_column(["12", cell], json!({})).await.unwrap_err();
        assert!(message.contains(&format!("line 3: column \"a\" looks numeric, but {cell:?}")), "{message}");
        assert_eq!(read_column(["12", cell], json!({"a": "string"})).await, Ok(json!(cell)));
    }
    for cells in
        [["n/a", "None"], ["1.2", "1.2.3"], ["007", "1,500"], ["a", "(1)"], ["12", "2024-01"], ["1", "1,2,3"]]
    {
        assert_eq!(read_column(cells, json!({})).await, Ok(json!(cells[1])));
    }
    assert_eq!(read_column(["0.25", "1.500"], json!({})).await, Ok(json!(1.5)));
    assert_eq!(read_column(["12", "1.500"], json!({"a": "float"})).await, Ok(json!(1.5)));
}

#[tokio::test]
async fn a_malformed_csv_file_is_refused_with_its_line() {
    for line_end in [&b"\n"[..], b"\r\n"] {
        for (line, expected) in [
            (&b"2,[2],\"open"[..], "line 5: a quote is not closed"),
            (b"2,[2],a,b", "line 5: the row has 4 cells, but the header has 3"),
            (b"2,[2]", "line 5: the row has 2 cells"),
            (b"2,[2],M\xfcller", r#"line 5: column "text": the text is not UTF-8"#),
            (b"2,,\"a\nb\"", r#"line 5: column "vector": the vector is empty"#),
            (b",[2],a", "line 5: the id is empty"),
        ] {
            let text =
                [b"id,vector,text", &b"1,[1],\"a"[..], b"b\"", b"", line, b"3,[3],c", b""].join(line_end);
            assert_refused(&create_csv_file(&text), "", expected).await;
        }
    }
    assert_refused(&create_csv_file(b"1,[1]\n2,[2]"), "", r#"the header line: no column "vector""#).await;
    assert_refused(&create_csv_file(b"a,vector,a\n"), "", r#"duplicate column "a""#).await;
    let text = Vec::from_iter("\u{feff}vector\n[1]".encode_utf16().flat_map(u16::to_le_bytes));
    assert_refused(&create_csv_file(&text), "", "the text is UTF-16").await;
}

#[tokio::test]
async fn quotes_in_an_unquoted_file_never_merge_rows_or_vanish() {
    for (texts, expected) in [
        (["a", "\"Stop\" he wrote", "c"], "line 3: text follows a closing quote"),
        (["\"Stop", "b", "a 3\" disk"], "line 4: text follows a closing quote"),
        (["\"Stop", "b", "size 3\""], "line 2: a quoted cell spans lines"),
        (["a", "\"Stop", "now\""], "line 3: a quoted cell spans lines"),
        (["a", "\"Stop", "c"], "line 3: a quote is not closed"),
    ] {
        for (header, line) in [("text\tvector\n", "TEXT\t[1,2]\n"), ("vector,text\r\n", "[1 2],TEXT\r\n")] {
            let files = create_csv_file(
                (header.to_owned() + &texts.map(|text| line.replace("TEXT", text)).concat()).as_bytes(),
            );
            assert_refused(&files, "", expected).await;
            assert_refused(&files, "--exclude-column text", "pass --no-quoting").await;
            let rows = texts.iter().enumerate().map(|(id, text)| json!({"id": id, "text": text}));
            assert_rows(&files, "--no-quoting", rows.collect()).await;
        }
    }
    // Each byte of the line falls on a boundary between reads.
    let files = create_csv_file(format!("text,vector\n{}", "\"a\"\"\",\"[1]\"\r\n".repeat(9_000)).as_bytes());
    assert_eq!(read_rows(&files, &ReadOptions::default(), json!({}), 1 << 20).await.unwrap().len(), 9_000);
}

#[tokio::test]
async fn a_json_array_can_be_cut_into_chunks_at_any_byte_but_not_truncated() {
    let text = "[ {\"id\":1,\"vector\":[-1.5e+2],\"a\":\"],\\\"\\u00e9é-e\",\"b\":true},\n{\"id\":2,\"vector\":[2E-0]}]";
    let options = ReadOptions::default();
    for length in 1..text.len() {
        let rows = read_rows(&[create_lines_file(text)], &options, json!({}), length).await.unwrap();
        assert_eq!(format_attributes(&rows), json!([{"a": "],\"éé-e", "b": true}, {}]));
        assert_eq!(rows.vectors, [-150.0, 2.0]);
        let truncated = InputFile::from_bytes("a.json", text.as_bytes()[..length].to_vec().into());
        assert_refused(&[truncated], "", "the file is truncated").await;
    }
    for (end, expected) in [
        (",]", "line 2: invalid JSON: trailing comma"),
        ("]\n[{}]", "line 3: unexpected text after the array"),
        ("{}]", "line 2: invalid JSON: expected a comma"),
        (
            ",\n{\"id\":3,\n\"vector\":[NaN]}]",
            r#"line 3: invalid JSON: expected value at its line 2 column 11: "NaN"#,
        ),
    ] {
        assert_refused(&[create_lines_file(&format!("{}{end}", &text[..text.len() - 1]))], "", expected)
            .await;
    }
}

#[tokio::test]
async fn a_row_without_an_end_is_refused_before_it_fills_the_memory() {
    let filler = "a".repeat(17 << 20);
    for (name, start) in [("a.csv", "vector,a\n[1],\""), ("a.json", "[{\"a\":\""), ("a.jsonl", "{\"a\":\"")] {
        let files = [InputFile::from_bytes(name, format!("{start}{filler}").into())];
        let message = read_rows(&files, &ReadOptions::default(), json!({}), 1 << 20).await.unwrap_err();
        assert!(message.contains("longer than 16777216 bytes"), "{message}");
    }
}

#[tokio::test]
async fn a_job_directory_and_its_shell_expansion_give_the_same_rows() {
    #[derive(clap::Parser)]
    struct Flags {
        #[command(flatten)]
        connection: crate::cli::ConnectionArguments,
    }
    let (directory, Flags { connection }) =
        (tempfile::tempdir().unwrap(), clap::Parser::parse_from(["import"]));
    let root = directory.path().to_str().unwrap().to_owned();
    std::fs::create_dir(format!("{root}/day=3")).unwrap();
    let paths = [
        ("_SUCCESS", ""),
        ("_committed_81", "{}"),
        ("day=3/.part-1.csv.crc", "crc"),
        ("day=3/part-0.csv", ""),
        ("day=3/part-1.csv", "id,vector\n8,[1]"),
        ("day=3/part-2.csv", "id,vector\n"),
        ("day=3/part-3.csv", "vector,id\n[1],9\n"),
    ]
    .map(|(name, text)| (format!("{root}/{name}"), text));
    paths.iter().for_each(|(path, text)| std::fs::write(path, text).unwrap());
    for locations in [vec![root.clone()], paths.map(|(path, _)| path).to_vec()] {
        let files =
            remove_markers(&resolve_files(&locations, &connection, Default::default()).await.unwrap());
        assert_rows(&files, "", json!([{"id": 8, "day": 3}, {"id": 9, "day": 3}])).await;
    }
    std::fs::create_dir(format!("{root}/_delta_log")).unwrap();
    let error = resolve_files(
        &[format!("{root}/_delta_log"), format!("{root}/day=3")],
        &connection,
        Default::default(),
    )
    .await
    .err();
    assert!(error.unwrap().to_string().contains("deleted and overwritten rows"));
}
