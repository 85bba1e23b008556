//! The bucket `feature_overlays`, whose runs have two overlay layers with every attribute type and with removals.

use pagevec_index::{Patch, WriteRequest};

use super::*;

const DIRECTORY_NAME: &str = "feature_overlays";
const FIXTURE: &Fixture = &FIXTURES[1];
const INITIAL_WRITE: Write = Write { revision: 0, upserts: 0..240, step: 1, deletes: 0..0 };
/// The patches of one flush give the rows of one of these writes its attributes.
const PATCH_SOURCES: [Write; 2] = [
    Write { revision: 20, upserts: 0..240, step: 3, deletes: 0..0 },
    Write { revision: 21, upserts: 0..240, step: 40, deletes: 0..0 },
];

/// Returns the request of each of [`PATCH_SOURCES`], and the rows after all of them.
fn create_patch_requests() -> (Vec<WriteRequest>, Table) {
    let mut table = Table::new();
    apply_write(&mut table, FIXTURE, &INITIAL_WRITE);
    let mut requests = Vec::new();
    for source in &PATCH_SOURCES {
        let rows = FIXTURE.create_rows(source);
        let mut patches = Vec::new();
        for (id, values) in rows.ids.into_iter().zip(rows.attributes) {
            let (_, attributes) = table.get_mut(&id).unwrap();
            let names = attributes.iter().map(|(name, _)| name);
            let removed_names = names.filter(|name| values.get(name).is_none()).map(Arc::from).collect();
            *attributes = values.clone();
            patches.push((id, Patch { values, removed_names }));
        }
        requests.push(WriteRequest { patches, ..WriteRequest::default() });
    }
    (requests, table)
}

#[tokio::test(start_paused = true)]
#[ignore = "runs once, and fails if the directory exists"]
async fn write_fixture() {
    let deployment = Deployment::new(1);
    let node = deployment.start_query_node().await;
    let indexer = deployment.start_indexer(FIXTURE).await;
    let (patch_requests, _) = create_patch_requests();
    for request in [FIXTURE.create_request(&INITIAL_WRITE)].into_iter().chain(patch_requests) {
        node.write(&Scope::anonymous(FIXTURE.name), request).await.unwrap();
        wait_until_settled(&node, FIXTURE.name).await;
    }
    indexer.drain().await;
    indexer.stop();
    deployment.save_directory(DIRECTORY_NAME).await;
}

#[tokio::test(start_paused = true)]
async fn stored_overlays_are_read_exported_and_compacted() {
    const LATER_WRITE: Write = Write { revision: 100, upserts: 1..240, step: 2, deletes: 0..0 };
    let deployment = Deployment::load_directory(DIRECTORY_NAME, "").await;
    let (head, manifest) = read_state(&deployment.store, FIXTURE.name).await;
    assert!(head.log.is_empty() && head.features.reader.contains("overlays"));
    assert!(manifest.runs.iter().any(|run| run.overlay.layers.len() == 2));

    let (_, mut expected) = create_patch_requests();
    let node = deployment.start_query_node().await;
    let scope = Scope::anonymous(FIXTURE.name);
    check_lookups(&node, FIXTURE, &expected).await;
    node.begin_export(&scope).await.unwrap();
    let (head, _) = read_state(&deployment.store, FIXTURE.name).await;
    check_export(&node, FIXTURE.name, find_job_id(&head, is_export), &expected).await;

    deployment.start_indexer(FIXTURE).await;
    node.write(&scope, FIXTURE.create_request(&LATER_WRITE)).await.unwrap();
    wait_until_settled(&node, FIXTURE.name).await;
    let (_, manifest) = read_state(&deployment.store, FIXTURE.name).await;
    assert!(manifest.runs.iter().all(|run| run.overlay.is_empty()));
    apply_write(&mut expected, FIXTURE, &LATER_WRITE);
    check_lookups(&node, FIXTURE, &expected).await;
}
