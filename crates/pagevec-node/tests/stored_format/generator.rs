//! Writes the fixture of the current format. `add_fixtures.sh` runs it.

use pagevec_node::Scope;

use crate::deployment::{Deployment, wait_until_settled};
use crate::format_3::write_snapshot_and_patch;
use crate::rows::{FIXTURES, LOGGED_WRITES, LONG_IDS, STAGED_WRITE};

#[tokio::test(start_paused = true)]
#[ignore = "runs once per format version, and fails if the directory exists"]
async fn write_fixture() {
    let deployment = Deployment::new(1);
    let node = deployment.start_query_node().await;
    for fixture in FIXTURES.iter().chain([&LONG_IDS]) {
        let indexer = deployment.start_indexer(fixture).await;
        for write in &fixture.list_indexed_writes() {
            node.write(&Scope::anonymous(fixture.name), fixture.create_request(write)).await.unwrap();
            wait_until_settled(&node, fixture.name).await;
        }
        indexer.drain().await;
        indexer.stop();
    }
    for fixture in FIXTURES.iter().chain([&LONG_IDS]) {
        let name = fixture.name;
        for write in &LOGGED_WRITES {
            node.write(&Scope::anonymous(name), fixture.create_request(write)).await.unwrap();
        }
        let import_id = node
            .begin_import(&Scope::anonymous(name), fixture.create_schema().into(), Some(1))
            .await
            .unwrap();
        node.put_import_part(&Scope::anonymous(name), import_id, 0, fixture.create_rows(&STAGED_WRITE))
            .await
            .unwrap();
        node.begin_export(&Scope::anonymous(name)).await.unwrap();
    }
    write_snapshot_and_patch(&node, &deployment).await;
    deployment.save_directory(&format!("version_{}", pagevec_storage::FORMAT_VERSION)).await;
}
