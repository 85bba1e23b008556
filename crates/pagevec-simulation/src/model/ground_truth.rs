//! Decodes the validation queries of a version from the bucket, and checks them against its indexed rows.

use std::collections::BTreeMap;

use pagevec_catalog::ArtifactId;
use pagevec_index::{ExactQuery, RowId};
use pagevec_serving::state::Head;
use pagevec_storage::unseal;
use roaring::RoaringBitmap;
use serde::Deserialize;

use super::objects::{Objects, read_artifact};

const RECALL_DEPTH: usize = 10;

#[derive(Deserialize)]
struct StoredSet {
    queries: Vec<StoredQuery>,
    pending_scans: BTreeMap<ArtifactId, PendingScan>,
}

#[derive(Deserialize)]
struct StoredQuery {
    number: u32,
    source_ids: Vec<RowId>,
    exact: ExactQuery,
}

#[derive(Deserialize)]
struct PendingScan {
    waiting: RoaringBitmap,
    #[serde(default)]
    searched: RoaringBitmap,
}

/// Panics if a query names a row outside `vectors` or a wrong distance, or lacks a neighbor although a recall check
/// would use it as it is.
pub fn check_ground_truth(objects: &Objects, name: &str, head: &Head, vectors: &BTreeMap<RowId, Vec<f32>>) {
    let Some((index, schema)) = head.index.zip(head.schema.as_ref()) else { return };
    let (key, bytes) = read_artifact(objects, name, index.validation_set_id);
    let set: StoredSet = unseal(&key, bytes).expect("a new validation set is valid");
    for StoredQuery { number, source_ids, exact } in set.queries {
        let context = format!("query {number} of version {} of {name}", head.version);
        assert!(source_ids.iter().all(|id| vectors.contains_key(id)), "{context} has a deleted source row");
        let compute_distance = |vector: &Vec<f32>| schema.metric.compute_distance(&exact.vector, vector);
        for (id, distance) in exact.neighbors.get_rows() {
            assert_eq!(
                vectors.get(id).map(compute_distance),
                Some(*distance),
                "neighbor {id:?} of {context}"
            );
        }
        if set
            .pending_scans
            .values()
            .all(|scan| !scan.waiting.contains(number) || scan.searched.contains(number))
        {
            let others = vectors.iter().filter(|(id, _)| Some(*id) != exact.excluded_id.as_ref());
            let mut expected: Vec<f32> = others.map(|(_, vector)| compute_distance(vector)).collect();
            expected.sort_by(f32::total_cmp);
            expected.truncate(RECALL_DEPTH.max(exact.neighbors.get_rows().len()));
            let actual = exact.neighbors.get_rows().iter().map(|row| row.1);
            assert_eq!(Vec::from_iter(actual), expected, "{context}");
        }
    }
}
