//! Keys with `filters`.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::access::{KeyedNode, create_entry};
use crate::support::{Api, Reply, wait_until};

const WORDS: [&str; 6] = ["lien", "lease", "merger", "merit", "fraud", "waiver"];

fn create_row(random: &mut StdRng, id: u64) -> Json {
    let words = Vec::from_iter((0..random.random_range(1..6)).map(|_| *WORDS.choose(random).unwrap()));
    json!({
        "id": id,
        "vector": [random.random::<f32>(), random.random::<f32>(), random.random::<f32>()],
        "matter": format!("m{}", id % 3),
        "is_privileged": id.is_multiple_of(4),
        "author": format!("a{}", random.random_range(0..4) + id % 3),
        "text": words.join(" "),
    })
}

fn is_visible(row: &&Json) -> bool {
    row["matter"] != "m2" && row["is_privileged"] == false
}

fn list_queries() -> Vec<Json> {
    let search = json!(["vector", "kNN", [0.2, 0.5, 0.9]]);
    let ranking = json!(["text", "BM25", "merger fraud"]);
    let limit = json!({"total": 6, "per": {"attributes": ["author"], "limit": 2}});
    let count = json!({"count": ["Count"]});
    let forms = [
        json!({"rank_by": search, "top_k": 7, "offset": 2, "include_attributes": true}),
        json!({"rank_by": ["vector", "ANN", [0.2, 0.5, 0.9]], "top_k": 200}),
        json!({"rank_by": search, "limit": limit, "max_distance": 0.2}),
        json!({"rank_by": ranking, "top_k": 9, "include_attributes": ["text"]}),
        json!({"rank_by": ["Sum", [ranking, ["Product", 2, ["text", "BM25", "lien"]]]], "limit": limit}),
        json!({"rank_by": ["author", "desc"], "top_k": 8, "offset": 3}),
        json!({"top_k": 30, "include_attributes": true}),
        json!({"aggregate_by": count}),
        json!({"aggregate_by": count, "group_by": ["matter", "author"]}),
    ];
    let filters = [
        json!(null),
        json!(["matter", "In", ["m1", "m2", "m3"]]),
        json!(["matter", "Eq", "m2"]),
        json!(["Or", [["matter", "Eq", "m2"], ["Not", ["is_privileged", "Eq", false]], ["id", "Lt", 30]]]),
        json!(["id", "In", [1, 2, 4, 5, 7, 131]]),
        json!(["text", "ContainsAnyToken", "waiver"]),
        json!(["unknown", "Eq", 1]),
    ];
    let mut queries = Vec::new();
    for filter in filters {
        let forms = forms.clone().map(|mut form| {
            form["filters"] = filter.clone();
            form
        });
        queries.push(json!({"queries": forms}));
        queries.push(json!({"queries": [forms[0], forms[3]], "rerank_by": ["RRF"]}));
        queries.extend(forms);
    }
    queries
}

/// Returns the status and the body, without the version. The rows of the next page replace each cursor, which names
/// the namespace.
async fn send_query(client: &Api, namespace: &str, query: &Json) -> (u16, Json) {
    let path = format!("{namespace}/query");
    let Reply { status, mut body, .. } = client.post_body(&path, query).await;
    body.as_object_mut().unwrap().remove("index_version");
    if let Some(cursor) = body.get_mut("next_cursor") {
        let mut query = query.clone();
        query["cursor"] = cursor.take();
        if query["offset"].is_null() {
            *cursor = client.post_body(&path, query).await.expect_success()["rows"].take();
        }
    }
    for result in body.get_mut("results").and_then(Json::as_array_mut).into_iter().flatten() {
        result.as_object_mut().unwrap().remove("next_cursor");
    }
    (status, body)
}

/// `visible` has only the rows of the key, and `all` has the others too.
async fn compare_namespaces(node: &KeyedNode) {
    let client = node.create_client("reviewer");
    for query in list_queries() {
        let (status, mut actual) = send_query(&client, "all", &query).await;
        assert_eq!(status == 200, !query.to_string().contains("unknown"), "{query}: {actual}");
        assert_eq!((status, actual.clone()), send_query(&client, "visible", &query).await, "{query}");
        let (_, mut expected) = send_query(&node.admin, "visible", &query).await;
        for body in [&mut actual, &mut expected] {
            body.as_object_mut().unwrap().retain(|name, _| name != "performance" && name != "billing");
        }
        assert_eq!(actual, expected, "{query}");
    }
}

async fn check_isolation(has_partition_key: bool) {
    let filter = json!(["And", [["matter", "In", ["m0", "m1"]], ["is_privileged", "Eq", false]]]);
    let entries = json!([create_entry("reviewer", json!({"actions": ["query"], "filters": filter}))]);
    let node = KeyedNode::start(entries, &["--flush-interval", "1h"]).await;
    let mut random = StdRng::seed_from_u64(has_partition_key.into());
    let rows = Vec::from_iter((0..150).map(|id| create_row(&mut random, id)));
    let schema = json!({
        "matter": {"type": "string", "partition_key": has_partition_key},
        "text": {"type": "string", "full_text_search": true},
    });
    let (imported_rows, logged_rows) = rows.split_at(120);
    let post_json = async |path: String, body: Json| {
        Reply::receive(node.admin.create_request(Method::POST, &path).json(&body)).await.expect_success()
    };
    for namespace in ["all", "visible"] {
        let select_rows = |rows: &[Json]| json!({"upsert_rows": Vec::from_iter(rows.iter().filter(|row| namespace == "all" || is_visible(row)))});
        let path = format!("/v1/namespaces/{namespace}/imports");
        let declaration = json!({"schema": schema, "distance_metric": "cosine_distance"});
        let path = format!("{path}/{}", post_json(path.clone(), declaration).await["import_id"]);
        let upload = node.admin.create_request(Method::PUT, &format!("{path}/parts/0"));
        Reply::receive(upload.json(&select_rows(imported_rows))).await.expect_success();
        post_json(format!("{path}/commit"), json!({"part_count": 1})).await;
        let is_published = async || node.admin.get_path(&path).await.body["state"] == "done";
        wait_until("the import is published", is_published).await;
        node.admin.post_body(namespace, select_rows(logged_rows)).await.expect_success();
        post_json(format!("/v1/namespaces/{namespace}/snapshots"), json!({"name": "hold"})).await;
    }
    compare_namespaces(&node).await;
    let cursor =
        node.admin.post_body("all/query", json!({"top_k": 3})).await.expect_success()["next_cursor"].take();
    let page =
        node.create_client("reviewer").post_body("all/query", json!({"top_k": 3, "cursor": cursor})).await;
    assert_eq!(page.expect_success()["rows"], json!([{"id": 3}, {"id": 6}, {"id": 7}]));

    // Rows 1 and 3 leave the filter, row 2 enters it, and the texts of a visible and of a hidden row change.
    let mut entering_row = rows[2].clone();
    entering_row["matter"] = "m1".into();
    let patches = json!([
        {"id": 1, "matter": "m2"}, {"id": 3, "is_privileged": true}, {"id": 2, "matter": "m1"},
        {"id": 7, "text": "fraud fraud"}, {"id": 5, "text": "merger fraud lien"},
    ]);
    node.admin.post_body("all", json!({"patch_rows": patches})).await.expect_success();
    let changes = json!({"patch_rows": [patches[3]], "deletes": [1, 3], "upsert_rows": [entering_row]});
    node.admin.post_body("visible", changes).await.expect_success();
    compare_namespaces(&node).await;
    for mut query in list_queries() {
        query["snapshot"] = "hold".into();
        let reply = node.create_client("reviewer").post_body("all/query", query).await;
        reply.expect_error(403, "forbidden", "no snapshot");
    }
}

#[tokio::test]
async fn responses_to_a_filtered_key_do_not_depend_on_other_rows() {
    tokio::join!(check_isolation(false), check_isolation(true));
}

#[tokio::test]
async fn a_filtered_key_gets_no_rows_without_its_attribute_and_no_details_of_a_failure() {
    let fields = json!({"access": "read-only", "filters": ["matter", "NotEq", "m2"]});
    let node = KeyedNode::start(json!([create_entry("reviewer", fields)]), &["--role", "query"]).await;
    let client = node.create_client("reviewer");
    node.admin.upsert_row("docs", 1).await.expect_success();
    client.count_rows("docs").await.expect_error(400, "invalid_input", r#""matter": attribute not found"#);

    let row = create_row(&mut StdRng::seed_from_u64(0), 1);
    node.admin.post_body("texts", json!({"upsert_rows": [row]})).await.expect_success();
    let schema = json!({"schema": {"text": {"type": "string", "full_text_search": true}}});
    node.admin.post_body("texts", schema).await.expect_success();
    let query = json!({"rank_by": ["text", "BM25", "lien"]});
    node.admin.post_body("texts/query", &query).await.expect_error(409, "conflict", "0 of 0 runs");
    let reply = client.post_body("texts/query", &query).await;
    reply.expect_error(409, "conflict", "text index");
    assert!(!reply.body["error"].as_str().unwrap().contains(char::is_numeric), "{reply:?}");
}
