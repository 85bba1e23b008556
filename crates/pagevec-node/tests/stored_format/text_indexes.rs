//! The buckets `feature_text_indexes` and `feature_analyzer_revisions`, of the revisions 0 and 1. Their runs and logs have every kind of text section, and `title` is backfilled.
//!
//! The expected rows follow from their numbers, so a dependency that tokenizes or encodes differently fails the test.

use pagevec_index::{PartId, SchemaUpdate, VersionSide, WriteRequest};
use pagevec_node::{BaseSnapshot, RowSelection};
use serde_json::{Value as Json, json};

use super::*;

const DIRECTORY_NAME: &str = "feature_text_indexes";
const REVISION_1_DIRECTORY_NAME: &str = "feature_analyzer_revisions";
const FIXTURE: &Fixture = &FIXTURES[1];
const INDEXED_ROW_COUNT: u64 = 60;
const ROW_COUNT: u64 = 70;
/// The postings of this row are too large for the page of the terms.
const LONG_ROW_NUMBER: u64 = 3;
const LONG_ROW_WORD_COUNT: u64 = 15_000;
const DELETED_ROW_NUMBER: u64 = 6;
const PHRASES: [&str; 3] = ["The PAYMENTS of Müller's café", "本契約は 3.14 e-mail", "ДОГОВОР № 7 don't"];

fn create_request(numbers: std::ops::Range<u64>, title_options: Json) -> WriteRequest {
    let mut upserts = RowBatch::new(FIXTURE.create_schema().dimension);
    for number in numbers {
        let mut body = PHRASES[number as usize % PHRASES.len()].to_owned();
        if number == LONG_ROW_NUMBER {
            body.extend((0..LONG_ROW_WORD_COUNT).map(|word_number| format!(" w{word_number}")));
        }
        let title = ["Draft".into(), Value::Text(format!("mail/{}/{number}.eml", number % 2))];
        let attributes = [("body", Value::Text(body)), ("title", Value::Array(title.into()))];
        upserts.push(
            FIXTURE.create_id(number),
            &FIXTURE.create_vector(number, 0),
            attributes.into_iter().collect(),
        );
    }
    let analyzer = json!({"stemming": true, "remove_stopwords": true, "ascii_folding": true});
    let schema = json!({
        "body": {"type": "string", "full_text_search": analyzer},
        "unused": {"type": "string", "full_text_search": true, "regex": true},
        "title": title_options,
    });
    WriteRequest { upserts, schema: SchemaUpdate::from_json(&schema).unwrap(), ..WriteRequest::default() }
}

fn create_indexed_title_options() -> Json {
    json!({"type": "[]string", "full_text_search": true, "glob": true, "regex": true})
}

#[tokio::test(start_paused = true)]
#[ignore = "runs once, and fails if the directory exists"]
async fn write_fixture() {
    let deployment = Deployment::new(1);
    let node = deployment.start_query_node().await;
    let indexer = deployment.start_indexer(FIXTURE).await;
    let scope = Scope::anonymous(FIXTURE.name);
    node.write(&scope, create_request(0..1, json!("[]string"))).await.unwrap();
    node.write(&scope, create_request(0..INDEXED_ROW_COUNT, create_indexed_title_options())).await.unwrap();
    wait_until_settled(&node, FIXTURE.name).await;
    indexer.drain().await;
    indexer.stop();
    let mut request = create_request(INDEXED_ROW_COUNT..ROW_COUNT, create_indexed_title_options());
    let filter = json!(["title", "Glob", format!("*/{DELETED_ROW_NUMBER}.eml")]);
    request.delete_filter = Some(Filter::from_json(&filter).unwrap());
    node.write(&scope, request).await.unwrap();
    deployment.save_directory(REVISION_1_DIRECTORY_NAME).await;
}

async fn check_text_filters(node: &Arc<Node>) {
    type NumberPredicate = fn(u64) -> bool;
    let cases: [(Json, NumberPredicate); 11] = [
        (json!(["body", "ContainsTokenSequence", "payment to muller's CAFE"]), |number| number % 3 == 0),
        (json!(["body", "ContainsTokenSequence", "契約"]), |number| number % 3 == 1),
        (json!(["body", "ContainsAllTokens", "mail 3.14"]), |number| number % 3 == 1),
        (json!(["body", "ContainsAnyToken", "14 don"]), |_| false),
        (json!(["body", "ContainsAllTokens", "don't дог", {"last_as_prefix": true}]), |number| {
            number % 3 == 2
        }),
        (json!(["body", "ContainsTokenSequence", "w9 w12", {"slop": 2}]), |number| number == LONG_ROW_NUMBER),
        (json!(["title", "ContainsAllTokens", "draft"]), |_| true),
        (json!(["title", "ContainsTokenSequence", "draft mail"]), |_| false),
        (json!(["title", "Glob", "mail/1/*"]), |number| number % 2 == 1),
        (json!(["title", "Regex", r"5\.eml$"]), |number| number % 10 == 5),
        (json!(["Or", [["unused", "Regex", ""], ["unused", "ContainsAnyToken", "draft"]]]), |_| false),
    ];
    for (filter, is_expected) in cases {
        let request = LookupRequest {
            filter: Some(Filter::from_json(&filter).unwrap()),
            limit: 1000,
            ..LookupRequest::default()
        };
        let rows = node.lookup(&Scope::anonymous(FIXTURE.name), request).await.unwrap().rows;
        let numbers = (0..ROW_COUNT).filter(|&number| number != DELETED_ROW_NUMBER && is_expected(number));
        let mut expected_ids = Vec::from_iter(numbers.map(|number| FIXTURE.create_id(number)));
        expected_ids.sort();
        assert_eq!(Vec::from_iter(rows.into_iter().map(|row| row.id)), expected_ids, "{filter}");
    }
}

#[tokio::test(start_paused = true)]
async fn stored_text_indexes_are_read_and_compacted() {
    check_stored_text_indexes(DIRECTORY_NAME, "text_indexes").await;
    check_stored_text_indexes(REVISION_1_DIRECTORY_NAME, "analyzer_revisions").await;
}

async fn check_stored_text_indexes(directory_name: &str, feature: &str) {
    let deployment = Deployment::load_directory(directory_name, "").await;
    let (head, stored_manifest) = read_state(&deployment.store, FIXTURE.name).await;
    assert!(head.log.len() == 1 && head.features.reader.contains(feature));
    assert!(head.schema.as_ref().unwrap().list_backfilled_indexes().keys().eq(["title"]));
    let node = deployment.start_query_node().await;
    check_text_filters(&node).await;

    deployment.start_indexer(FIXTURE).await;
    let request = create_request(10..40, create_indexed_title_options());
    node.write(&Scope::anonymous(FIXTURE.name), request).await.unwrap();
    wait_until_settled(&node, FIXTURE.name).await;
    let (_, manifest) = read_state(&deployment.store, FIXTURE.name).await;
    assert!(manifest.runs.iter().all(|run| run.id != stored_manifest.runs[0].id));
    check_text_filters(&node).await;
}

#[tokio::test(start_paused = true)]
async fn stored_attribute_keeps_revision_0_until_it_is_indexed_again() {
    let deployment = Deployment::load_directory(DIRECTORY_NAME, "").await;
    let (node, scope) = (deployment.start_query_node().await, Scope::anonymous(FIXTURE.name));
    let count_prefix_rows = async || {
        let filter =
            Filter::from_json(&json!(["body", "ContainsAllTokens", "payments", {"last_as_prefix": true}]));
        let request = LookupRequest { filter: filter.ok(), limit: 1000, ..LookupRequest::default() };
        node.lookup(&scope, request).await.map(|outcome| outcome.rows.len())
    };
    let has_feature = async || {
        read_state(&deployment.store, FIXTURE.name).await.0.features.reader.contains("analyzer_revisions")
    };
    node.write(&scope, create_request(10..12, create_indexed_title_options())).await.unwrap();
    assert!(count_prefix_rows().await.unwrap_err().message.contains("revision 0"));
    assert!(!has_feature().await);

    let analyzer = json!({"stemming": true, "remove_stopwords": true, "ascii_folding": true, "revision": 1});
    let schema = SchemaUpdate::from_json(&json!({"body": {"type": "string", "full_text_search": analyzer}}));
    node.write(&scope, WriteRequest { schema: schema.unwrap(), ..WriteRequest::default() }).await.unwrap();
    assert!(has_feature().await);
    assert!(count_prefix_rows().await.unwrap_err().message.contains("incomplete"));
    deployment.start_indexer(FIXTURE).await;
    wait_until_settled(&node, FIXTURE.name).await;
    assert_eq!(count_prefix_rows().await.unwrap(), ROW_COUNT.div_ceil(3) as usize - 1);
    check_text_filters(&node).await;
}

#[tokio::test(start_paused = true)]
async fn changes_since_a_snapshot_match_each_version_with_its_own_revision() {
    let deployment = Deployment::load_directory(DIRECTORY_NAME, "").await;
    let (node, scope) = (deployment.start_query_node().await, Scope::anonymous(FIXTURE.name));
    node.get_retention_service().create_snapshot(FIXTURE.name, "base", None).await.unwrap();
    let analyzer = json!({"stemming": true, "remove_stopwords": true, "ascii_folding": true, "revision": 1});
    let schema = SchemaUpdate::from_json(&json!({"body": {"type": "string", "full_text_search": analyzer}}));
    node.write(&scope, WriteRequest { schema: schema.unwrap(), ..WriteRequest::default() }).await.unwrap();
    let selection = RowSelection {
        // Only revision 1 ignores the soft hyphen.
        filter: Filter::from_json(&json!(["body", "ContainsAllTokens", "ma\u{AD}il"])).ok(),
        base: Some(BaseSnapshot { name: "base".into(), version: None }),
        ..RowSelection::default()
    };
    let service = node.get_export_service();
    let job_id = service.begin_export(FIXTURE.name, None, None).await.unwrap().job_id;
    let error = service.describe_selection(FIXTURE.name, job_id, &selection).await.unwrap_err();
    assert!(error.message.contains("incomplete"), "{error}");

    deployment.start_indexer(FIXTURE).await;
    wait_until_settled(&node, FIXTURE.name).await;
    let job_id = service.begin_export(FIXTURE.name, None, None).await.unwrap().job_id;
    let description = service.describe_selection(FIXTURE.name, job_id, &selection).await.unwrap();
    for (side, part_count, expected_count) in [
        (VersionSide::Base, description.base.unwrap().part_count, 0),
        (VersionSide::Target, description.target.part_count, ROW_COUNT as usize / 3),
    ] {
        let mut row_count = 0;
        for part in (0..part_count).map(|index| PartId { side, index }) {
            row_count +=
                service.get_selection_part(FIXTURE.name, job_id, &selection, part).await.unwrap().0.len();
        }
        assert_eq!(row_count, expected_count, "{side:?}");
    }
}
