//! The namespace of the fixture that has what format 3 added.

use std::sync::LazyLock;

use pagevec_catalog::ErasureProof;
use pagevec_index::{Patch, WriteRequest};
use pagevec_node::{Scope, WriteIdentity};

use super::*;
use crate::rows::LONG_IDS;

const NAME: &str = LONG_IDS.name;
static SCOPE: LazyLock<Scope> = LazyLock::new(|| Scope::anonymous(NAME));
const SNAPSHOT_NAME: &str = "before-patch";
const PATCHED_NUMBERS: [u64; 3] = [7, 140, 244];
const DELETED_NUMBERS: [u64; 2] = [9, 170];

/// Patches indexed and logged rows, and deletes rows by digest. A repetition returns the version of the first call.
async fn write_patch(node: &Arc<Node>, deployment: &Deployment) -> u64 {
    let mut patch = Patch::default();
    patch.set_attribute("i", Some(Value::Int(5000)));
    patch.set_attribute("s", None);
    let request = WriteRequest {
        patches: PATCHED_NUMBERS.map(|number| (LONG_IDS.create_id(number), patch.clone())).into(),
        delete_filter: Some(Filter::id_in(DELETED_NUMBERS.map(|number| LONG_IDS.create_id(number)).into())),
        omits_matched_ids: true,
        ..WriteRequest::default()
    };
    let arrival_time_ms = deployment.store.get_environment().get_unix_time_ms();
    let identity = WriteIdentity {
        key_hash: Some(11),
        fingerprint: 12,
        unscoped_fingerprint: None,
        is_retry: false,
        arrival_time_ms,
    };
    node.write_with_identity(&SCOPE, request, Some(identity)).await.unwrap().version
}

pub async fn write_snapshot_and_patch(node: &Arc<Node>, deployment: &Deployment) {
    node.get_retention_service().create_snapshot(NAME, SNAPSHOT_NAME, None).await.unwrap();
    write_patch(node, deployment).await;
}

fn compute_patched_table() -> Table {
    let mut table = compute_stored_table(&LONG_IDS);
    for number in PATCHED_NUMBERS {
        let attributes = &mut table.get_mut(&LONG_IDS.create_id(number)).unwrap().1;
        attributes.insert("i", Value::Int(5000));
        attributes.retain(|name| name != "s");
    }
    for number in DELETED_NUMBERS {
        table.remove(&LONG_IDS.create_id(number)).unwrap();
    }
    table
}

async fn check_rows(node: &Arc<Node>, expected: &Table) {
    check_lookups(node, &LONG_IDS, expected).await;
    check_searches(node, &LONG_IDS, expected).await;
    let export_id = node.begin_export(&SCOPE).await.unwrap().job_id;
    check_export(node, NAME, export_id, expected).await;
    node.cancel_job(&SCOPE, export_id).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn each_version_from_3_has_a_snapshot_a_patch_and_manifest_deltas() {
    for version in list_stored_versions("version").filter(|&version| version >= 3) {
        check_snapshot_and_patch(version).await;
    }
}

async fn check_snapshot_and_patch(version: u8) {
    let deployment = Deployment::load_namespace(version, NAME).await;
    let read_head = async || StoredHead::read(&deployment.store, NAME, Priority::Query).await.unwrap().head;
    let head = read_head().await;
    let manifest: Manifest = pagevec_catalog::read_manifest(&deployment.store, NAME, &head).await.unwrap();
    assert!(manifest.base_ids.len() > 1 && !manifest.graph.is_empty());
    assert!(manifest.runs.iter().any(|run| run.info.basis_row_count > 0));
    assert!(head.get_log_patch_bytes() > 0);
    let node = deployment.start_query_node().await;
    assert_eq!(write_patch(&node, &deployment).await, head.version);
    check_rows(&node, &compute_patched_table()).await;

    // Then only the snapshot keeps its version through the flush and the collection.
    node.cancel_job(&SCOPE, find_job_id(&head, is_export)).await.unwrap();
    deployment.start_indexer(&LONG_IDS).await;
    wait_until_settled(&node, NAME).await;
    assert!(read_head().await.log.is_empty());
    check_rows(&node, &compute_patched_table()).await;
    node.get_retention_service().restore_snapshot(NAME, SNAPSHOT_NAME, None).await.unwrap();
    check_rows(&deployment.start_query_node().await, &compute_stored_table(&LONG_IDS)).await;
}

#[tokio::test(start_paused = true)]
async fn a_purge_replaces_the_basis_of_version_3() {
    let deployment = Deployment::load_namespace(3, NAME).await;
    let has_older_basis = |manifest: &Manifest| manifest.runs.iter().any(|run| run.info.has_older_basis());
    let read_state = async || {
        let head = StoredHead::read(&deployment.store, NAME, Priority::Query).await.unwrap().head;
        let manifest = pagevec_catalog::read_manifest(&deployment.store, NAME, &head).await.unwrap();
        (head, manifest)
    };
    assert!(has_older_basis(&read_state().await.1));
    let node = deployment.start_query_node().await;
    let version = node.get_retention_service().purge_namespace(NAME, None).await.unwrap();
    deployment.start_indexer(&LONG_IDS).await;
    wait_until_settled(&node, NAME).await;
    let (head, manifest) = read_state().await;
    assert!(!has_older_basis(&manifest));
    // The snapshot still has that basis.
    assert_eq!((head.purge.proof.purged_version, head.purge.proof.erased_through_version), (version, 0));
    check_rows(&node, &compute_patched_table()).await;
}

#[tokio::test(start_paused = true)]
async fn an_export_of_version_3_keeps_patched_rows_in_their_original_parts() {
    let deployment = Deployment::load_namespace(3, NAME).await;
    let head = StoredHead::read(&deployment.store, NAME, Priority::Query).await.unwrap().head;
    let export_id = find_job_id(&head, is_export);
    let count_parts = async |node: &Node| node.get_export(&SCOPE, export_id).await.unwrap().part_count;
    let unpatched_part_count = count_parts(&*deployment.start_query_node().await).await;
    // Makes the stored export pin the version with the patch.
    let key = format_part_key(NAME, head.find_job(export_id).unwrap().get_pin().unwrap().head_id, 0);
    let pinned = Head { jobs: Vec::new(), ..Head::clone(&head) };
    deployment.store.put(&key, pagevec_storage::seal(&key, &pinned), Priority::Head).await.unwrap();

    let node = deployment.start_query_node().await;
    assert_eq!(count_parts(&node).await, unpatched_part_count);
    check_export(&node, NAME, export_id, &compute_patched_table()).await;
}

/// Such a splitter has the vector of its sample's duplicates, if there were many.
#[tokio::test(start_paused = true)]
async fn a_purge_replaces_the_splitters_of_version_3() {
    let deployment = Deployment::load_namespace(3, NAME).await;
    let read_root_region = async || {
        let head = StoredHead::read(&deployment.store, NAME, Priority::Query).await.unwrap().head;
        let manifest: Manifest =
            pagevec_catalog::read_manifest(&deployment.store, NAME, &head).await.unwrap();
        manifest.regions.get(&Vec::new()).copied()
    };
    let region = read_root_region().await.filter(|region| region.splitter_id.is_some()).unwrap();
    let node = deployment.start_query_node().await;
    node.get_retention_service().purge_namespace(NAME, None).await.unwrap();
    deployment.start_indexer(&LONG_IDS).await;
    wait_until_settled(&node, NAME).await;
    let splitter_id = read_root_region().await.unwrap().splitter_id;
    assert!(
        splitter_id.is_some() && splitter_id != region.splitter_id,
        "a splitter of version 3 has outlived the purge"
    );
}

#[tokio::test(start_paused = true)]
async fn a_proof_of_version_3_is_discarded_and_repeated_without_a_request() {
    #[derive(serde::Serialize)]
    struct StoredPurge {
        requested_version: u64,
        proof: ErasureProof,
    }
    let proof = ErasureProof { purged_version: 5, erased_through_version: 5, blocking_job_ids: Vec::new() };
    let stored_purge = StoredPurge { requested_version: 5, proof };
    let purge: pagevec_catalog::Purge =
        pagevec_storage::unseal("purge", &pagevec_storage::seal("purge", &stored_purge)).unwrap();
    assert_eq!((purge.requested_version, purge.proof.erased_through_version), (5, 0));

    let deployment = Deployment::load_namespace(3, NAME).await;
    let store = &deployment.store;
    let (head, receipts) = StoredHead::read(store, NAME, Priority::Query).await.unwrap().get_content();
    let head = Head { purge, maintenance_due_ms: None, log_only_until_ms: None, ..Head::clone(&head) };
    let key = pagevec_catalog::format_head_key(NAME);
    store.put(&key, pagevec_storage::seal(&key, &(head, receipts)), Priority::Head).await.unwrap();
    let _node = deployment.start_query_node().await;
    deployment.start_indexer(&LONG_IDS).await;
    tokio::time::sleep(std::time::Duration::from_secs(300)).await;
    let head = StoredHead::read(store, NAME, Priority::Query).await.unwrap().head;
    assert_eq!(head.purge.proof.purged_version, 5);
}
