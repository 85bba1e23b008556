//! Writes whose swap the store applies and then reports as failed.

use serde_json::json;

use crate::support::{Node, start_store};

#[tokio::test]
async fn affected_ids_are_complete_when_a_receipt_proves_the_commit() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    for id in 1..=5 {
        node.api.upsert_row("docs", id).await.expect_success();
    }
    store.configure(|settings| {
        settings.applied_error_rate = 1.0;
        settings.fault_key_substring = "heads/".to_owned();
    });
    for (body, expected_ids) in [
        (
            json!({"deletes": [4], "delete_by_filter": ["id", "Lte", 2], "return_affected_ids": true}),
            json!([1, 2, 4]),
        ),
        (json!({"deletes": [5], "return_affected_ids": true}), json!([5])),
    ] {
        assert_eq!(node.api.post_body("docs", body).await.expect_success()["deleted_ids"], expected_ids);
    }
}
