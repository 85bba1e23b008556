//! `--delimiter`, `--quote` and `--datetime-format`.

use super::misreads::{assert_refused, assert_rows, create_rows_file};
use super::*;
use crate::bulk::import::datetime_format::{DatetimeFormat, parse_formatted_datetime};

const DATE_SCHEMA: &str = r#"--schema={"sent":"datetime"}"#;

fn create_file(name: &str, text: impl Into<Vec<u8>>) -> [InputFile; 1] {
    [InputFile::from_bytes(name, text.into().into())]
}

/// Quotes every cell, and starts with a byte order mark, as Concordance does.
fn format_records(records: &[[&str; 3]], delimiter: &str, quote: &str) -> String {
    let format_cell = |cell: &str| format!("{quote}{}{quote}", cell.replace(quote, &quote.repeat(2)));
    let lines = records.iter().map(|record| record.map(format_cell).join(delimiter) + "\r\n");
    format!("\u{feff}{}", String::from_iter(lines))
}

#[tokio::test]
async fn any_characters_can_be_the_delimiter_and_the_quote() {
    let text = "\"a\", 'b'; þ¶\u{14}🙂\u{3000}»®\r\n\t|^ÿ";
    let records = [["id", "vector", "text"], ["A1", "[1, 2]", text], ["A2", "[3, 4]", ""]];
    for (delimiter, quote, flags) in [
        ("\u{14}", "þ", "--delimiter=\u{14} --quote=þ"),
        ("\u{14}", "þ", r"--delimiter=\x14 --quote=U+00FE"),
        ("\u{14}", "þ", "--delimiter=0x14"),
        ("\u{14}", "þ", "--format=csv"),
        ("¶", "þ", r"--delimiter=¶ --quote=\u00fe"),
        ("🙂", "»", "--delimiter=🙂 --quote=»"),
        ("\u{3000}", "\"", "--delimiter=U+3000"),
        ("|", "^", "--quote=^"),
        ("\t", "'", r"--delimiter=\t --quote='"),
    ] {
        let files = create_file("volume.DAT", format_records(&records, delimiter, quote));
        assert_rows(&files, flags, json!([{"id": "A1", "text": text}, {"id": "A2"}])).await;
    }
    let files = create_file("rows.csv", "id¶vector¶text\n1¶1,2¶\"þ\n");
    assert_rows(&files, "--delimiter=¶ --no-quoting", json!([{"id": 1, "text": "\"þ"}])).await;
}

#[tokio::test]
async fn a_malformed_load_file_is_refused_with_its_line() {
    let header = "þidþ\u{14}þvectorþ\u{14}þtextþ\r\nþ1þ\u{14}þ[1]þ\u{14}".as_bytes();
    for (cell, expected) in [
        ("þAlþingiþ\r\n".as_bytes(), "line 2: text follows a closing quote"),
        ("þtruncated".as_bytes(), "line 2: a quote is not closed"),
        ("þaþ\u{14}þbþ".as_bytes(), "line 2: the row has 4 cells"),
        (b"\xfcLatin-1\xfc", "not UTF-8"),
    ] {
        assert_refused(&create_file("volume.dat", [header, cell, b"\r\n"].concat()), "--quote=þ", expected)
            .await;
    }
    let files = create_file("volume.dat", &b"\xfeid\xfe\x14\xfevector\xfe\r\n"[..]);
    assert_refused(&files, "--quote=þ", "not UTF-8").await;
    assert_refused(&files, "--quote=þ --delimiter=þ", "must be different").await;
}

#[tokio::test]
async fn datetime_formats_apply_to_every_file_format_beside_iso_8601() {
    let flags =
        format!("{DATE_SCHEMA} --datetime-format=%m/%d/%Y --datetime-format=%Y%m%d --datetime-unit=s");
    let rows = "vector,sent\n[1],01/31/2019\n[1],1/2/2019\n[1],20190304\n[1],2019-05-06\n[1],00/00/0000\n[1],1600000000\n";
    let expected = json!([
        {"id": 0, "sent": "2019-01-31T00:00:00.000Z"}, {"id": 1, "sent": "2019-01-02T00:00:00.000Z"},
        {"id": 2, "sent": "2019-03-04T00:00:00.000Z"}, {"id": 3, "sent": "2019-05-06T00:00:00.000Z"},
        {"id": 4}, {"id": 5, "sent": "2020-09-13T12:26:40.000Z"},
    ]);
    assert_rows(&create_file("rows.csv", rows), &flags, expected).await;
    let files = create_rows_file(&[r#""sent":["01/31/2019"],"text":"01/31/2019""#]);
    let expected = json!([{"id": 0, "sent": ["2019-01-31T00:00:00.000Z"], "text": "01/31/2019"}]);
    assert_rows(
        &files,
        r#"--schema={"sent":"[]datetime","text":"string"} --datetime-format=%m/%d/%Y"#,
        expected,
    )
    .await;
}

#[tokio::test]
async fn a_format_without_separators_applies_to_numbers() {
    let flags = format!("{DATE_SCHEMA} --datetime-format=%Y%m%d%H%M");
    let files = create_rows_file(&[r#""sent":201901311200"#, r#""sent":201901311201.0"#]);
    let expected =
        json!([{"id": 0, "sent": "2019-01-31T12:00:00.000Z"}, {"id": 1, "sent": "2019-01-31T12:01:00.000Z"}]);
    assert_rows(&files, &flags, expected).await;
    let files = create_rows_file(&[r#""sent":201902311200"#]);
    assert_refused(&files, &flags, "matches no --datetime-format").await;
    let files = create_rows_file(&[r#""sent":1600000000000"#]);
    let expected = json!([{"id": 0, "sent": "2020-09-13T12:26:40.000Z"}]);
    assert_rows(&files, &format!("{flags} --datetime-unit=ms"), expected.clone()).await;
    assert_rows(&files, &format!("{DATE_SCHEMA} --datetime-format=%m/%d/%Y"), expected).await;
}

#[tokio::test]
async fn a_date_with_no_reading_or_with_two_is_refused() {
    let flags = format!("{DATE_SCHEMA} --datetime-format=%m/%d/%Y");
    for (date, flags, expected) in [
        ("31/01/2019", &*flags, "matches no --datetime-format"),
        ("02/30/2019", &flags, "matches no --datetime-format"),
        ("01/31/19", &flags, "matches no --datetime-format"),
        ("01/31/2019 10:15", &flags, "matches no --datetime-format"),
        (
            "01/02/2019",
            &format!("{flags} --datetime-format=%d/%m/%Y"),
            r#"line 2: attribute "sent": "01/02/2019" is ambiguous"#,
        ),
        ("01/31/2019", DATE_SCHEMA, "see --schema and --datetime-format"),
        ("01/31/2019", "--datetime-format=%m/%d/%Y", r#"column "sent" has dates"#),
        ("2019-01-31", "--datetime-format=%m/%d/%Y", "applies to no attribute"),
    ] {
        assert_refused(&create_file("rows.csv", format!("vector,sent\n[1],{date}\n")), flags, expected).await;
    }
}

#[test]
fn a_datetime_format_reads_times_and_offsets_exactly() {
    let parse_text = |format, text| {
        parse_formatted_datetime(&[DatetimeFormat::parse_flag(format).unwrap()], text).unwrap()
    };
    // 2021-03-04T22:15:00Z
    let time_ms = 1_614_896_100_000;
    for (format, text, expected) in [
        ("%m/%d/%Y %I:%M %p", "03/04/2021 10:15 PM", Some(time_ms)),
        ("%m/%d/%Y %I:%M", "03/04/2021 10:15", None),
        ("%d.%m.%y %H:%M:%S.%f", "04.03.21 22:15:00.25", Some(time_ms + 250)),
        ("%a, %d %b %Y %H:%M:%S %z", "Thu, 4 Mar 2021 23:15:00 +0100", Some(time_ms)),
        ("rfc2822", "4 Mar 2021 17:15 -0500 (EST)", Some(time_ms)),
        ("%y%m%d%H%M", "2103042215", Some(time_ms)),
        ("%m%d%y", "11219", None),
        ("%Y%m%d", "2019111", None),
        ("%s", "1614896100", Some(time_ms)),
        ("rfc2822", "Fri, 4 Mar 2021 17:15:00 -0500", None),
    ] {
        assert_eq!(parse_text(format, text), expected, "{text}");
    }
    for format in ["MM/DD/YYYY", "%Y %Q", "%F %T %Z", "%F %T,%f", ""] {
        assert!(DatetimeFormat::parse_flag(format).is_err(), "{format}");
    }
}
