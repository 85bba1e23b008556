use base64::Engine;
use pagevec_index::{Filter, Strategy as SearchStrategy, Value};
use proptest::prelude::*;
use serde_json::{Value as Json, json};

use super::*;
use crate::http::{ApiError, Code};

fn parse_write_json(body: &Json) -> Result<ParsedWrite, ApiError> {
    parse_write(body.to_string().as_bytes())
}

fn parse_query_json(body: &Json) -> Result<ParsedQuery, ApiError> {
    parse_query("documents", body.to_string().as_bytes())
}

/// Applies every parser and the schema check. None may panic or report a server error.
fn check_parsers(bytes: &[u8]) {
    let write_error = parse_write(bytes).map(|mut write| drop(write.request.conform(None))).err();
    for error in
        [write_error, parse_query("documents", bytes).err(), parse_recall(bytes).err()].into_iter().flatten()
    {
        assert_ne!(error.code.get_name(), "internal", "{error}");
    }
}

/// JSON built from the API's own words, so that it gets past the first level of the parsers.
fn generate_api_json() -> impl Strategy<Value = Json> {
    const WORDS: &str = "upsert_rows upsert_columns deletes delete_by_filter schema rank_by filters top_k limit \
        offset total include_attributes aggregate_by id vector ANN kNN asc And Or Not Eq In Count type uuid a";
    let word = || prop::sample::select(WORDS.split_whitespace().collect::<Vec<_>>());
    let leaf = prop_oneof![
        Just(Json::Null),
        any::<bool>().prop_map(Json::from),
        any::<i64>().prop_map(Json::from),
        (0..3).prop_map(Json::from),
        any::<f64>().prop_map(Json::from),
        word().prop_map(Json::from),
    ];
    let object = move |value: BoxedStrategy<Json>| {
        prop::collection::vec((word(), value), 0..3).prop_map(Json::from_iter)
    };
    let tree = leaf.prop_recursive(4, 32, 4, move |inner| {
        prop_oneof![prop::collection::vec(inner.clone(), 0..4).prop_map(Json::from), object(inner)]
    });
    object(tree.boxed())
}

fn generate_finite_f32() -> impl Strategy<Value = f32> {
    any::<u32>().prop_map(f32::from_bits).prop_filter("finite", |value| value.is_finite())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn arbitrary_json_never_panics(body in generate_api_json()) {
        check_parsers(body.to_string().as_bytes());
    }

    #[test]
    fn damaged_bodies_never_panic(
        body_index in 0..3_usize,
        edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 0..4),
        length in 1..300_usize,
    ) {
        let mut bytes = [
            r#"{"upsert_rows": [{"id": 1, "vector": "AACAPwAAAEA=", "a": [1.5]}], "schema": {"a": "[]float"}}"#,
            r#"{"upsert_columns": {"id": ["a", "b"], "vector": [[1, 2], [3, 4]], "a": [null, "é"]}, "deletes": ["c"]}"#,
            r#"{"rank_by": ["vector", "ANN", [1e3, -0.5]], "filters": ["Not", ["a", "In", [0.1]]], "top_k": 3}"#,
        ][body_index].as_bytes().to_vec();
        for (index, byte) in edits {
            *index.get_mut(&mut bytes) = byte;
        }
        bytes.truncate(length);
        check_parsers(&bytes);
    }

    #[test]
    fn every_vector_encoding_round_trips_bit_for_bit(vector in prop::collection::vec(generate_finite_f32(), 1..20)) {
        let bytes: Vec<u8> = vector.iter().flat_map(|element| element.to_le_bytes()).collect();
        let widened: Vec<f64> = vector.iter().copied().map(f64::from).collect();
        for text in [
            serde_json::to_string(&vector)?,
            serde_json::to_string(&widened)?,
            serde_json::to_string(&base64::engine::general_purpose::STANDARD.encode(bytes))?,
        ] {
            let WireVector(parsed) = serde_json::from_str(&text)?;
            prop_assert!(parsed.iter().map(|element| element.to_bits()).eq(vector.iter().map(|element| element.to_bits())));
        }
    }

    #[test]
    fn float_attributes_and_operands_round_trip(number in any::<u64>().prop_map(f64::from_bits)) {
        prop_assume!(number.is_finite());
        let body = json!({"upsert_rows": [{"id": 1, "vector": [1], "a": number}], "delete_by_filter": ["a", "In", [number]]});
        let request = parse_write_json(&body)?.request;
        prop_assert_eq!(request.upserts.attributes[0].get("a"), Some(&Value::Float(number)));
        prop_assert_eq!(request.delete_filter, Some(Filter::from_json(&body["delete_by_filter"])?));
    }

    #[test]
    fn rows_and_columns_give_the_same_batch(rows in prop::collection::vec(any::<(u64, [i8; 2], Option<String>)>(), 0..8)) {
        let (ids, (vectors, labels)): (Vec<_>, (Vec<_>, Vec<_>)) = rows.iter().map(|row| (row.0, (row.1, &row.2))).unzip();
        let objects: Vec<_> = rows.iter().map(|row| json!({"id": row.0, "vector": row.1, "label": row.2})).collect();
        let from_rows = parse_write_json(&json!({"upsert_rows": objects}))?;
        let from_columns = parse_write_json(&json!({"upsert_columns": {"id": ids, "vector": vectors, "label": labels}}))?;
        prop_assert_eq!(from_rows.request.upserts, from_columns.request.upserts);
    }
}

#[test]
fn unsupported_fields_are_refused_by_name() {
    for name in ["branch_from_namespace", "encryption", "sharding"] {
        let error = parse_write_json(&json!({"deletes": [1], name: []})).unwrap_err();
        assert!(error.code == Code::Unsupported && error.message.contains(name), "{error}");
    }
    for name in ["rerank_by", "compute_attributes", "at_version"] {
        let error = parse_query_json(&json!({"top_k": 1, name: []})).unwrap_err();
        assert!(error.code == Code::Unsupported && error.message.contains(name), "{error}");
    }
    for body in [
        json!({"top_k": 1, "rank_by": ["text", "SparseKNN", {"fox": 1}]}),
        json!({"top_k": 1, "rank_by": ["vector", "desc"]}),
        json!({"top_k": 1, "rank_by": [["id", "asc"], ["date", "desc"]]}),
        json!({"top_k": 1, "rank_by": ["Saturate", ["text", "BM25", "fox"], {}]}),
        json!({"top_k": 1, "rank_by": ["vector", "ANN", [1], {}]}),
        json!({"limit": {"total": 1, "each": {}}}),
        json!({"queries": [{"top_k": 1}], "rerank_by": {"model": "large"}}),
        json!({"queries": [{"top_k": 1}], "top_k": 1}),
        json!({"aggregate_by": {"total": ["Count"]}, "group_by": [{"year": ["Year", "date"]}]}),
        json!({"aggregate_by": {"total": ["Sum", "size"]}}),
    ] {
        assert_eq!(parse_query_json(&body).unwrap_err().code, Code::Unsupported, "{body}");
    }
}

#[test]
fn fields_that_an_operation_would_ignore_are_refused() {
    for body in [
        json!({"aggregate_by": {"count": ["Count"]}, "top_k": 1}),
        json!({"top_k": 1, "recall_target": 0.99}),
        json!({"rank_by": ["vector", "kNN", [1]], "strategy": "beam"}),
        json!({"top_k": 1, "limit": 1}),
        json!({"top_k": 1, "consistency": {"level": "strong", "max_staleness_seconds": 5}}),
        json!({"top_k": 1, "consistency": {"max_staleness_seconds": 5}}),
        json!({"queries": [{"top_k": 1, "consistency": {"level": "eventual"}}]}),
        json!({"top_k": 1, "include_attributes": true, "exclude_attributes": ["a"]}),
    ] {
        assert_eq!(parse_query_json(&body).unwrap_err().code.get_name(), "invalid_input", "{body}");
    }
}

#[test]
fn only_eventual_consistency_has_a_staleness_and_at_most_60_seconds() {
    for (consistency, expected_seconds) in [
        (json!(null), Ok(None)),
        (json!({"level": "strong"}), Ok(None)),
        (json!({"level": "eventual"}), Ok(Some(10))),
        (json!({"level": "eventual", "max_staleness_seconds": 0}), Ok(Some(0))),
        (json!({"level": "eventual", "max_staleness_seconds": 60}), Ok(Some(60))),
        (json!({"level": "eventual", "max_staleness_seconds": 61}), Err("invalid_input")),
    ] {
        for mut body in [json!({"top_k": 1}), json!({"queries": [{"top_k": 1}]})] {
            body["consistency"] = consistency.clone();
            let seconds =
                parse_query_json(&body).map(|query| query.max_staleness.map(|bound| bound.as_secs()));
            assert_eq!(seconds.map_err(|error| error.code.get_name()), expected_seconds, "{body}");
        }
    }
}

#[test]
fn invalid_rankings_and_fusions_name_their_cause() {
    let clause = json!(["text", "BM25", "fox"]);
    let rank = |rank_by| json!({"rank_by": rank_by});
    let query = rank(clause.clone());
    let fuse = |options| json!({"queries": [query], "rerank_by": ["RRF", options]});
    for (body, expected) in [
        (rank(json!(["text", "BM25", ["fox"]])), "BM25: expected a string"),
        (rank(json!(["text", "BM25", "fox", {"slop": 1}])), "last_as_prefix"),
        (rank(json!(["text", "BM25"])), r#"got ["text","BM25"]"#),
        (rank(json!(["Sum", []])), "at least one operand"),
        (rank(json!(["Max", [["vector", "ANN", [1]]]])), r#"got ["vector","ANN",[1]]"#),
        (rank(json!(["Sum", vec![&clause; 128]])), "the limit is 128"),
        (rank(json!(["Product", clause, clause])), "must be a number"),
        (rank(json!(["Product", -0.1, clause])), "got -0.1"),
        (rank(json!(["Product", 1e6, ["Product", clause, 1e6]])), "product of nested ones"),
        (json!({"rank_by": clause, "max_distance": 1}), "max_distance needs"),
        (fuse(json!({"weights": [1, 2]})), "2 weights for 1 queries"),
        (fuse(json!({"weights": [0]})), "got 0"),
        (fuse(json!({"rank_constant": 0})), "rank_constant"),
        (fuse(json!({"k": 1})), "unknown field `k`"),
        (json!({"queries": [query], "limit": 1}), "need rerank_by"),
        (
            json!({"queries": [{"aggregate_by": {"n": ["Count"]}}], "rerank_by": ["RRF"]}),
            "excludes aggregate_by",
        ),
    ] {
        let error = parse_query_json(&body).unwrap_err();
        assert!(error.message.contains(expected), "{body}: {error}");
    }
    for rank_by in [json!(["Sum", "desc"]), json!(["Product", "BM25", "fox"])] {
        parse_query_json(&json!({"rank_by": rank_by, "top_k": 1})).unwrap();
    }
}

#[test]
fn a_search_includes_its_offset_and_projection() {
    let body = json!({
        "rank_by": ["vector", "kNN", [1, 2]], "limit": {"total": 5}, "offset": 2,
        "exclude_attributes": ["vector"], "filters": null,
    });
    let Some(pagevec_node::ReadRequest::Search { request: search, .. }) =
        parse_query_json(&body).unwrap().requests.pop()
    else {
        panic!("not a search")
    };
    assert_eq!((search.top_k, search.strategy), (7, SearchStrategy::Exhaustive));
    assert!(search.include_attributes && !search.include_vector && search.filter.is_none());
}

#[test]
fn deep_nesting_is_an_error() {
    let nested = format!("{}{}", "[".repeat(100_000), "]".repeat(100_000));
    for field in ["filters", "rank_by", "include_attributes"] {
        assert!(
            parse_query("documents", format!(r#"{{"top_k": 1, "{field}": {nested}}}"#).as_bytes()).is_err()
        );
    }
}
