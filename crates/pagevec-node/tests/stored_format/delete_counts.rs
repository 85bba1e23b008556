//! The first release counted a deleted position twice if an import repeated its id.

use std::collections::BTreeMap;

use pagevec_catalog::{ArtifactId, format_part_key};
use pagevec_node::Scope;
use pagevec_storage::{Priority, Store, unseal};
use roaring::RoaringBitmap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::deployment::{Deployment, wait_until_settled};
use crate::rows::FIXTURES;
use crate::{check_export, compute_stored_table, read_state};

pub const HEADER_LENGTH: usize = 16;

// The manifest of format 1, whose fields have no names.
type RunInfo = (ArtifactId, u32, (ArtifactId, u32, u64, u64), u64, u64);
type Deletes = (Option<ArtifactId>, RoaringBitmap, u32, Option<u64>);
type Run = (ArtifactId, RunInfo, u32, u64, Vec<u16>, Deletes);
type Manifest = (Vec<Run>, BTreeMap<Vec<u16>, (Option<ArtifactId>, u16)>);

/// Repeats each stored bitmap in the pending positions, and raises the delete count of its run to the row count
/// plus `excess_count`.
async fn corrupt_delete_counts(store: &Store, name: &str, excess_count: u32) {
    let read_object = async |key: &str| store.get(key, Priority::Head).await.unwrap().unwrap().0;
    let key = format_part_key(name, read_state(store, name).await.0.get_manifest_id().unwrap(), 0);
    let original = read_object(&key).await;
    let mut manifest: Manifest = postcard::from_bytes(&original[HEADER_LENGTH..]).unwrap();
    for (_, _, row_count, _, _, (stored_id, pending, count, _)) in &mut manifest.0 {
        if let Some(stored_id) = stored_id {
            let bitmap_key = format_part_key(name, *stored_id, 0);
            *pending |= unseal::<RoaringBitmap>(&bitmap_key, &read_object(&bitmap_key).await).unwrap();
            *count = *row_count + excess_count;
        }
    }
    let body = postcard::to_stdvec(&manifest).unwrap();
    replace_body(store, &key, &original, &body).await;
}

/// Stores `body` in the format 1 envelope of the object `original`.
pub async fn replace_body(store: &Store, key: &str, original: &[u8], body: &[u8]) {
    assert_ne!(*body, original[HEADER_LENGTH..]);
    let checksum = xxh3_64_with_seed(body, xxh3_64(key.as_bytes())).to_le_bytes();
    store.put(key, [&original[..8], &checksum, body].concat().into(), Priority::Head).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn wrong_delete_counts_mislead_no_reader_and_are_repaired() {
    for (fixture, excess_count) in FIXTURES.iter().zip(0..) {
        let (name, expected) = (fixture.name, compute_stored_table(fixture));
        let intact_node = Deployment::load(1).await.start_query_node().await;
        let expected_count =
            intact_node.describe_namespace(&Scope::anonymous(name)).await.unwrap().approximate_row_count;

        let deployment = Deployment::load(1).await;
        corrupt_delete_counts(&deployment.store, name, excess_count).await;
        let node = deployment.start_query_node().await;
        assert_eq!(
            node.describe_namespace(&Scope::anonymous(name)).await.unwrap().approximate_row_count,
            expected_count
        );
        check_export(
            &node,
            name,
            node.begin_export(&Scope::anonymous(name)).await.unwrap().job_id,
            &expected,
        )
        .await;

        let _indexer = deployment.start_indexer(fixture).await;
        wait_until_settled(&node, name).await;
        assert_eq!(read_state(&deployment.store, name).await.1.count_live_rows(&[]), expected.len() as u64);
        check_export(
            &node,
            name,
            node.begin_export(&Scope::anonymous(name)).await.unwrap().job_id,
            &expected,
        )
        .await;
    }
}
