//! The memory of the backup command.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use bytes::Bytes;
use pagevec_index::{Attributes, RowBatch, RowDigest, RowId};
use reqwest::StatusCode;
use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::bulk::proxy::{ProxyRequest, ProxyResponse, start_proxy};

const PART_ROW_COUNT: u64 = 10_000;

/// Answers a request for a part of an export with generated rows, because indexing as many would take minutes.
fn generate_part(request: &ProxyRequest) -> ProxyResponse {
    let part_index: u64 = request.path.rsplit('/').next().unwrap().parse().unwrap();
    let ids = (part_index * PART_ROW_COUNT..(part_index + 1) * PART_ROW_COUNT).map(RowId::Integer);
    let (vector, body) = ([1.0; 2], serde_json::from_slice::<Json>(&request.body).unwrap());
    assert!(body["row_indexes"].is_null(), "a stored row is downloaded again");
    if body["output"] == "digests" {
        let digests = Vec::from_iter(ids.map(|id| RowDigest::new(&id, &vector, &Attributes::default())));
        let bytes = bytemuck::cast_slice(&digests);
        return (StatusCode::OK, [bytes, &xxh3_64(bytes).to_le_bytes()].concat().into());
    }
    let mut rows = RowBatch::new(vector.len());
    ids.for_each(|id| rows.push(id, &vector, Attributes::default()));
    (StatusCode::OK, rows.encode().into())
}

/// Returns the peak resident bytes of the second backup of a namespace with `row_count` rows.
async fn measure_repeated_backup(row_count: u64) -> u64 {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, TempDir::new().unwrap());
    let (process_id, peak_kib) = (Arc::new(AtomicU32::new(0)), Arc::new(AtomicU64::new(0)));
    let shared = (process_id.clone(), peak_kib.clone());
    let proxy = start_proxy(&source.node.api, move |request| {
        let (process_id, peak_kib) = shared.clone();
        async move {
            if request.path.contains("/selection/parts/") {
                return generate_part(&request);
            }
            if request.path.ends_with("/selection") {
                let mut selection: Json = serde_json::from_slice(&request.forward().await.1).unwrap();
                selection["part_count"] = json!(row_count / PART_ROW_COUNT);
                return (StatusCode::OK, Bytes::from(selection.to_string()));
            }
            // The command stores its mark after all rows.
            if request.method == Method::POST && request.path.ends_with("/backup") {
                peak_kib.store(read_peak_rss_kib(process_id.load(Ordering::SeqCst)), Ordering::SeqCst);
            }
            request.forward().await
        }
    })
    .await;
    for id in 0..2 {
        source.write_rows("docs", json!({"upsert_rows": [{"id": id, "vector": [1, 1]}]})).await;
        let child =
            create_direct_command(&proxy, "backup", &directory).stdout(Stdio::piped()).spawn().unwrap();
        process_id.store(child.id().unwrap(), Ordering::SeqCst);
        let output = child.wait_with_output().await.unwrap();
        let stdout = String::from_utf8(output.stdout).unwrap();
        assert!(output.status.success() && stdout.contains(&format!("docs: {row_count} rows")), "{stdout}");
    }
    peak_kib.load(Ordering::SeqCst) << 10
}

fn read_peak_rss_kib(process_id: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    value.trim_end_matches("kB").trim().parse().unwrap()
}

#[tokio::test]
async fn the_memory_of_a_repeated_backup_does_not_grow_with_the_rows() {
    const ROW_COUNTS: [u64; 2] = [600_000, 6_000_000];
    let small_bytes = measure_repeated_backup(ROW_COUNTS[0]).await;
    let large_bytes = measure_repeated_backup(ROW_COUNTS[1]).await;
    let row_bytes = large_bytes.saturating_sub(small_bytes) as f64 / (ROW_COUNTS[1] - ROW_COUNTS[0]) as f64;
    println!("{small_bytes} and {large_bytes} bytes, {row_bytes:.1} for each further row");
    assert!(row_bytes < 12.0, "each further row takes {row_bytes:.1} bytes");
}
