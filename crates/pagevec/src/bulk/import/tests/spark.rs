//! Values that Spark stores in a form of its own. `tests/import_files/generate_spark.py` wrote the files.

use super::misreads::{assert_refused, assert_rows};
use super::*;

/// Returns the flags that exclude each of `columns` but `included`.
fn format_exclusions(columns: &[&str], included: &str) -> String {
    columns.iter().filter(|name| **name != included).map(|name| format!("--exclude-column {name} ")).collect()
}

#[tokio::test]
async fn a_legacy_calendar_value_is_refused_only_if_the_calendars_differ_on_it() {
    let columns = ["old_date", "old_dates", "time_1850", "time_1500"];
    for (name, refused_columns) in [
        ("spark_corrected.parquet", &[][..]),
        ("spark_legacy.parquet", &columns),
        ("spark_legacy_micros.parquet", &columns),
        ("spark_legacy_int96.parquet", &["time_1850", "time_1500"]),
        ("spark_legacy_utc.parquet", &["old_date", "old_dates", "time_1500"]),
    ] {
        let files = [open_fixture(name)];
        for (column, value) in columns.into_iter().zip([
            json!("1582-10-04T00:00:00.000Z"),
            json!(["2020-01-01T00:00:00.000Z", "1000-01-01T00:00:00.000Z"]),
            json!("1850-01-01T00:00:00.000Z"),
            json!("1500-01-01T00:00:00.000Z"),
        ]) {
            let flags = format_exclusions(&columns, column);
            if refused_columns.contains(&column) {
                assert_refused(&files, &flags, "Spark's LEGACY calendar").await;
                continue;
            }
            let expected = json!([{
                "id": 1, "date": "1582-10-15T00:00:00.000Z", "time": "1900-01-01T00:00:00.000Z",
                "local_time": "1500-01-01T00:00:00.000Z", column: value,
            }]);
            assert_rows(&files, &flags, expected).await;
        }
    }
}

#[tokio::test]
async fn a_spark_interval_is_refused() {
    let (files, columns) =
        ([open_fixture("spark_intervals.parquet")], ["days", "months", "nested.days", "terms"]);
    for column in columns {
        let expected = format!("column {column:?}: a Spark interval");
        assert_refused(&files, &format_exclusions(&columns, column), &expected).await;
    }
    assert_rows(&files, &format_exclusions(&columns, ""), json!([{"id": 1, "nested.count": 5}])).await;
}

#[tokio::test]
async fn a_backslash_escape_in_a_csv_file_of_spark_is_refused() {
    let create_file = |name: &str, cell: &str| {
        [InputFile::from_bytes(name, format!("id,vector,text\n1,\"[1,2]\",{cell}\n").into())]
    };
    let uuid = "352ec82d-4b8e-4907-8332-dd22fe640f7a";
    for name in [
        format!("out/part-00000-{uuid}-c000.csv"),
        format!("part-00000-{uuid}.c000.csv"),
        format!("part-00000-{uuid}-c000.tsv"),
    ] {
        // Spark writes these cells for `a,b\c`, `say "hi"` and `5"`.
        for cell in [r#""a,b\\c""#, r#""say \"hi\"""#, r#""5\"""#] {
            assert_refused(&create_file(&name, cell), "", "line 2: a quoted cell has a backslash escape")
                .await;
        }
        for cell in [r"\\server\a\", r#""a,b\c""#] {
            assert_rows(&create_file(&name, cell), "", json!([{"id": 1, "text": cell.trim_matches('"')}]))
                .await;
        }
    }
    assert_rows(&create_file("part-1.csv", r#""a,b\\c""#), "", json!([{"id": 1, "text": r"a,b\\c"}])).await;
}
