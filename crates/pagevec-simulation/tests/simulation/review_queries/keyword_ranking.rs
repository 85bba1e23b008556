//! BM25 on rows whose words correlate with their vectors, so that the statistics of any one segment are misleading.

use pagevec_index::{AttributeSchema, Ranking, ScalarType};
use pagevec_simulation::check_text_hits;
use serde_json::{Value as Json, json};

use super::*;

const TOPIC_COUNT: u64 = 6;
const ROW_COUNT: u64 = 1500;

/// The words of `topic` are frequent in its rows and rare in the others. Small numbers are more frequent.
fn draw_words(random: &Random, topic: u64, max_count: u64) -> String {
    let draw_word = |_| {
        let topic = if random.draw_bool(0.93) { topic } else { random.draw_integer(0..=TOPIC_COUNT - 1) };
        let number = random.draw_integer(0..=1 << random.draw_integer(0..=9));
        format!("{}{topic}x{number}, ", random.choose(&["Über", "über", "дело"]))
    };
    (0..random.draw_integer(0..=max_count)).map(draw_word).collect()
}

/// `title` is short enough for many ties, and `body` long enough for rounded lengths and for postings outside the
/// dictionary's page.
fn draw_texts(random: &Random, topic: u64) -> Attributes {
    let values = [
        ("title", Value::Text(draw_words(random, topic, 2))),
        ("body", Value::Text(draw_words(random, topic, 30 + 60 * topic))),
        ("notes", Value::Array((0..2).map(|_| Value::Text(draw_words(random, topic, 4))).collect())),
        ("document", Value::Uint(3 * topic + random.draw_integer(0..=2))),
        ("matter", Value::Int(random.draw_integer(0..=3) as i64)),
    ];
    values.into_iter().filter(|_| random.draw_bool(0.9)).collect()
}

fn draw_ranking(random: &Random, depth: usize) -> Json {
    let draw_operands =
        || Vec::from_iter((0..random.draw_integer(1..=3)).map(|_| draw_ranking(random, depth - 1)));
    match if depth == 0 { 0 } else { random.draw_index(5) } {
        0 | 1 => {
            let operand =
                String::from_iter([0, 1].map(|_| draw_words(random, random.draw_integer(0..=5), 3)));
            let options = json!({"last_as_prefix": random.draw_bool(0.2)});
            json!([random.choose(&["title", "body", "notes"]), "BM25", operand, options])
        }
        2 => json!(["Sum", draw_operands()]),
        3 => json!(["Max", draw_operands()]),
        _ => json!(["Product", random.choose(&[0.0, 0.3, 2.0, 7.0]), draw_ranking(random, depth - 1)]),
    }
}

fn create_schema() -> SchemaUpdate {
    let declare = |name| json!({"type": name, "full_text_search": true});
    let schema = json!({"title": declare("string"), "body": declare("string"), "notes": declare("[]string")});
    SchemaUpdate::from_json(&schema).unwrap()
}

fn create_request(rank_by: &Json, top_k: usize) -> TextSearchRequest {
    let ranking = Ranking::from_json(rank_by).unwrap();
    TextSearchRequest {
        ranking,
        filter: None,
        top_k,
        offset: 0,
        group_limit: None,
        include_vector: true,
        include_attributes: true,
    }
}

impl Archive {
    async fn search_text(&self, node_index: usize, request: &TextSearchRequest) -> Result<Vec<Hit>> {
        let requests = [ReadRequest::TextSearch(request.clone())];
        let mut outcome = self.nodes[node_index].read_batch(&SCOPE, &requests, &ReadQuota::default()).await?;
        let Some(ReadResult::Hits(hits)) = outcome.results.pop() else { unreachable!() };
        Ok(hits)
    }

    async fn check_random_search(&self, random: &Random) -> usize {
        let rank_by = draw_ranking(random, 2);
        let create_filter = |json| Some(Filter::from_json(&json).unwrap());
        let has_words = json!(["body", "ContainsAnyToken", "über1x0 дело4x1"]);
        let in_matters = json!(["Or", [["matter", "In", [0, 3]], ["matter", "Eq", null]]]);
        let in_matter = create_filter(json!(["matter", "Eq", 1]));
        // Each filter with the condition to which it confines the matter.
        let (mut filter, mut key_filter) = random.choose(&[
            (None, None),
            (None, None),
            (in_matter.clone(), in_matter),
            (create_filter(json!(["And", [["matter", "NotEq", 2], has_words]])), None),
            (create_filter(json!(["And", [in_matters, has_words]])), create_filter(in_matters)),
        ]);
        let schema = self.nodes[0].describe_namespace(&SCOPE).await.unwrap().schema;
        key_filter.take_if(|_| schema.get_partition_key().is_none());
        filter.iter_mut().chain(&mut key_filter).for_each(|filter| schema.conform_filter(filter).unwrap());
        let counted_rows = Vec::from_iter(self.rows.values().filter(|row| {
            key_filter.as_ref().is_none_or(|filter| filter.matches(&row.id, row.attributes.as_ref().unwrap()))
        }));
        let top_k = random.choose(&[1, 10, 10, 100, 2000]);
        let group_limit = random.draw_bool(0.3).then(|| GroupLimit {
            attributes: ["document", "matter"][..1 + random.draw_index(2)]
                .iter()
                .map(|&name| name.into())
                .collect(),
            max_row_count: random.choose(&[1, 3]),
        });
        let request = TextSearchRequest {
            filter,
            group_limit,
            offset: random.draw_index(2),
            ..create_request(&rank_by, top_k)
        };
        let hits = self.search_text(0, &request).await.unwrap();
        check_text_hits(&counted_rows, &rank_by, &request, &hits);
        assert_eq!(self.search_text(1, &request).await.unwrap(), hits);
        hits.len()
    }
}

async fn check_random_searches(seed: u64, create_id: fn(u64) -> RowId, is_partition_key: bool) {
    let random = &Random::new(seed);
    let centers = Vec::from_iter((0..TOPIC_COUNT).map(|_| draw_vector(random, &[0.0; SHAPE.dimension], 1.0)));
    let draw_row = |number| FoundRow {
        id: create_id(number),
        vector: Some(draw_vector(random, &centers[(number % TOPIC_COUNT) as usize], 0.1)),
        attributes: Some(draw_texts(random, number % TOPIC_COUNT)),
    };
    let configure = |config: &mut NodeConfig| {
        config.indexer.max_run_row_count = 400;
        // The replies of all runs then exceed one stage.
        config.segments.memory_pool = MemoryPoolConfig { min_bytes: 4 << 20, max_bytes: 4 << 20 };
    };
    let mut schema = create_schema();
    schema.attributes.insert("matter".into(), AttributeSchema { is_partition_key, ..ScalarType::Int.into() });
    let mut archive =
        Archive::start_with_schema((0..ROW_COUNT).map(draw_row).collect(), schema, configure).await;
    assert!(archive.nodes[0].describe_namespace(&SCOPE).await.unwrap().run_count >= 4);
    for round in 0..3 {
        let mut hit_count = 0;
        for _ in 0..20 {
            hit_count += archive.check_random_search(random).await;
        }
        assert!(hit_count > 100, "{hit_count}");
        let draw_patch = |number| {
            let mut patch = Patch::default();
            let values = draw_texts(random, number % 2);
            // An unindexed patch of the partition key makes a search read the global layout.
            let patched_key = (round > 0 || !is_partition_key).then_some("matter");
            let names = ["title", "body", "notes", "document"].into_iter().chain(patched_key);
            for name in names.filter(|_| random.draw_bool(0.4)) {
                patch.set_attribute(name, values.get(name).cloned());
            }
            (create_id(number), patch)
        };
        let list_numbers = |remainder| (0..1600).filter(move |number| number % (7 + round) == remainder);
        let rows = list_numbers(0).map(draw_row).collect();
        let patches = list_numbers(1).map(draw_patch).collect();
        archive.write_rows(rows, patches, list_numbers(2).map(create_id).collect()).await;
    }
    check_equal_scores_after_indexing(archive, random).await;
}

/// The same rows score the same, bit for bit, in runs without deletes, patches or a log.
async fn check_equal_scores_after_indexing(archive: Archive, random: &Random) {
    let rows = archive.rows.values().cloned().collect();
    let copy = Archive::start_with_schema(rows, create_schema(), |_| {}).await;
    for _ in 0..10 {
        let request = create_request(&draw_ranking(random, 2), 300);
        assert_eq!(
            archive.search_text(0, &request).await.unwrap(),
            copy.search_text(0, &request).await.unwrap()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn searches_with_integer_ids_equal_the_model() {
    check_random_searches(1, RowId::Integer, false).await;
}

#[tokio::test(start_paused = true)]
async fn searches_with_ids_in_pages_equal_the_model() {
    check_random_searches(2, |number| RowId::Text(format!("{:/>400}", number * 7919 % 1601)), false).await;
}

#[tokio::test(start_paused = true)]
async fn searches_with_a_partition_key_equal_the_model() {
    check_random_searches(3, RowId::Integer, true).await;
}

#[tokio::test(start_paused = true)]
async fn words_without_a_token_score_nothing_and_invalid_clauses_are_refused() {
    let create_row = |(number, title): (u64, &str)| FoundRow {
        id: RowId::Integer(number),
        vector: Some(vec![number as f32; SHAPE.dimension]),
        attributes: Some(Attributes::from_iter([
            ("title", Value::from(title)),
            ("matter", Value::from("lien")),
        ])),
    };
    let rows = (0..).zip(["lien", "lease", "?"]).map(create_row).collect();
    let archive = Archive::start_with_schema(rows, create_schema(), |_| {}).await;
    let search = async |rank_by: Json| archive.search_text(0, &create_request(&rank_by, 10)).await;
    assert_eq!(search(json!(["title", "BM25", " ?"])).await.unwrap(), []);
    assert_eq!(search(json!(["body", "BM25", "lien"])).await.unwrap(), []);
    let hits = search(json!(["title", "BM25", format!("lien lien {}", "x".repeat(50))])).await.unwrap();
    assert_eq!(Vec::from_iter(hits.iter().map(|hit| hit.distance)), [2f32.ln()]);
    let long_clause = json!(["title", "BM25", "lien ".repeat(600)]);
    for (rank_by, expected) in [
        (json!(["matter", "BM25", "lien"]), "full_text_search: true"),
        (json!(["Max", [["titel", "BM25", "lien"]]]), r#""titel": attribute not found"#),
        (json!(["Sum", [long_clause, long_clause]]), "more than 1024 tokens"),
    ] {
        let error = search(rank_by).await.unwrap_err();
        assert!(error.code == ErrorCode::InvalidInput && error.message.contains(expected), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn compiled_patterns_are_charged_to_the_query() {
    let schema = SchemaUpdate::from_json(&json!({"text": {"type": "string", "regex": true}})).unwrap();
    let archive = Archive::start_with_schema(create_scored_rows(10), schema, configure_small_pool).await;
    let count_matches = async |pattern: &str| {
        let filter = Filter::from_json(&json!(["Or", vec![json!(["text", "Regex", pattern]); 4]])).ok();
        read_with_quota(&archive.nodes[0], &[ReadRequest::Count(filter)]).await
    };
    count_matches("lien").await.unwrap();
    let error = count_matches(r"\w{20}-1").await.unwrap_err();
    assert!(error.message.contains("memory"), "{error}");
}
