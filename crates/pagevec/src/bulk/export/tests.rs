use serde_json::json;

use super::encode::FileOptions;
use super::*;

#[test]
fn a_change_to_any_byte_of_an_exported_file_is_detected() {
    let export = json!({
        "export_id": 3, "index_version": 3, "part_count": 1, "distance_metric": "cosine_distance",
        "schema": {"id": "uint", "vector": "[2]f32", "title": "string"},
    });
    let name = ExportFileName { export_name: "docs-3".into(), file_number: 1, file_count: 1 };
    let (mut file, encoder) = create_parquet_file(
        Vec::new(),
        &serde_json::from_value(export).unwrap(),
        Some(&name),
        &FileOptions::default(),
    )
    .unwrap();
    let mut rows = RowBatch::default();
    // The footer's statistics repeat this value, which equals the placeholder of the checksum.
    let attributes = [("title", "?".repeat(32).as_str().into())].into_iter().collect();
    rows.try_push(7.into(), &[3.0, 4.0], attributes).unwrap();
    file.append_row_group(encoder.encode_rows(rows, &[]).unwrap()).unwrap();
    let content = insert_checksum(file.finish_file().unwrap()).unwrap();

    let verify_content =
        |content: Vec<u8>| verify_file(&InputFile::from_bytes("file", content.into()), &name);
    assert_eq!(verify_content(content.clone()).unwrap(), 1);
    for offset in 0..content.len() {
        let mut damaged = content.clone();
        damaged[offset] ^= 1 << (offset % 8);
        assert!(verify_content(damaged).is_err(), "offset {offset}");
    }
}
