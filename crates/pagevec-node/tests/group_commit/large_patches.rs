//! A filter patch that would be copied into the upserted rows of its swap.

use pagevec_index::{FilterPatch, Operator, Patch, Value};

use super::*;

#[tokio::test(start_paused = true)]
async fn patch_is_deferred_if_its_copies_exceed_the_group_size() {
    for (note_bytes, expected_versions) in [(10, [2, 2]), (4000, [2, 3])] {
        let node = start_node(Limits { max_group_bytes: 256 << 10, ..Limits::default() }).await;
        let scope = Scope::anonymous("documents");
        let mut upsert = create_upsert(0);
        node.write(&scope, upsert.clone()).await.unwrap();
        (1..100).for_each(|number| upsert.upserts.append(create_upsert(number).upserts));
        let (note, mut patch) = (Value::Text("a".repeat(note_bytes)), Patch::default());
        patch.set_attribute("note", Some(note.clone()));
        let filter_patch = FilterPatch { filter: Filter::from_constant(true), patch, allows_partial: false };
        let writes = [upsert, WriteRequest { filter_patch: Some(filter_patch), ..WriteRequest::default() }];
        let outcomes = try_join_all(writes.map(|write| node.write(&scope, write))).await.unwrap();
        assert_eq!(Vec::from_iter(outcomes.iter().map(|outcome| outcome.version)), expected_versions);
        let has_note = Filter::compare("note", Operator::Eq, note);
        assert_eq!(node.count(&scope, Some(has_note)).await.unwrap().count, 100);
    }
}
