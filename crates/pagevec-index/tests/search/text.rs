//! Text filters against a model that knows the words of each row, and so needs no tokenizer.

use std::sync::atomic::Ordering;

use pagevec_index::build::LayoutOptions;
use pagevec_index::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value as Json, json};

const DIMENSION: usize = 4;
const RUN_ROW_COUNT: u64 = 3000;
const ROW_COUNT: u64 = 4200;
const STEMS: [&str; 6] = ["lien", "müller", "договор", "σύμβαση", "عقد", "o'neil"];
const SEPARATORS: [&str; 5] = [" ", ", ", " — ", "\n", "/"];

/// The words of each string of one row.
type Document = Vec<Vec<String>>;

fn draw_words(random: &mut StdRng, max_count: usize) -> Vec<String> {
    let word_count = random.random_range(1..=max_count);
    let draw_word = |_| {
        let rank = 3000f64.powf(random.random()) as usize;
        format!("{}{}", STEMS[rank % STEMS.len()], rank / STEMS.len())
    };
    (0..word_count).map(draw_word).collect()
}

fn format_words(random: &mut StdRng, words: &[String]) -> String {
    let format_word = |word: &String| {
        let word = if random.random_bool(0.3) { word.to_uppercase() } else { word.clone() };
        word + SEPARATORS[random.random_range(..SEPARATORS.len())]
    };
    words.iter().map(format_word).collect()
}

fn create_schema(entry: Json) -> Result<Schema, InvalidInput> {
    let schema = SchemaUpdate::from_json(&json!({"id": "uint", "vector": "[4]f32", "text": entry}))?;
    WriteRequest { schema, ..WriteRequest::default() }.conform(None)
}

fn create_indexed_schema(full_text_search: Json) -> Schema {
    create_schema(
        json!({"type": "[]string", "full_text_search": full_text_search, "glob": true, "regex": true}),
    )
    .unwrap()
}

fn conform_filter(schema: &Schema, json: &Json) -> Result<Filter, InvalidInput> {
    let mut filter = Filter::from_json(json)?;
    schema.conform_filter(&mut filter)?;
    // Owners receive a filter without its compiled operand.
    Ok(postcard::from_bytes(&postcard::to_stdvec(&filter).unwrap()).unwrap())
}

/// One run with several segments, a large log object and a small one.
struct Corpus {
    schema: Schema,
    documents: Vec<Document>,
    index: MemoryIndex,
}

impl Corpus {
    fn generate(random: &mut StdRng) -> Self {
        let schema = create_indexed_schema(json!(true));
        let mut documents = Vec::new();
        let mut create_rows = |ids: std::ops::Range<u64>| {
            let mut rows = RowBatch::new(DIMENSION);
            for id in ids {
                let document = Vec::from_iter((0..id % 4).map(|_| draw_words(random, 60)));
                let strings = document.iter().map(|words| Value::Text(format_words(random, words)));
                let value = (id % 8 > 0).then(|| ("text", Value::Array(strings.collect())));
                rows.push(id.into(), &random.random::<[f32; DIMENSION]>(), Attributes::from_iter(value));
                documents.push(document);
            }
            rows
        };
        let mut index = MemoryIndex::new(Metric::EuclideanSquared, DIMENSION);
        index.log_text_indexes = schema.list_text_indexes();
        let layout = LayoutOptions { segment_row_count: 1500, group_row_count: 500, ..Default::default() };
        let options = RunOptions { layout, text_indexes: schema.list_text_indexes(), ..Default::default() };
        index.add_run(&create_rows(0..RUN_ROW_COUNT), &[], &options).unwrap();
        index.add_log(&create_rows(RUN_ROW_COUNT..ROW_COUNT - 10), &[]).unwrap();
        index.add_log(&create_rows(ROW_COUNT - 10..ROW_COUNT), &[]).unwrap();
        Self { schema, documents, index }
    }
}

/// Tries every choice of positions.
fn starts_with_sequence(words: &[String], sequence: &[String], slop: usize) -> bool {
    words.first() == sequence.first()
        && (sequence.len() == 1
            || (0..=slop.min(words.len() - 1)).any(|skipped_count| {
                starts_with_sequence(&words[1 + skipped_count..], &sequence[1..], slop - skipped_count)
            }))
}

type Predicate = Box<dyn Fn(&Document) -> bool>;

fn draw_condition(random: &mut StdRng) -> (Json, Predicate) {
    let words = draw_words(random, 3);
    let operand = format_words(random, &words);
    let last_as_prefix = random.random_bool(0.3);
    let slop = [0, 0, 1, 5, 1000][random.random_range(..5usize)];
    match random.random_range(0..7) {
        kind @ 0..=2 => {
            let operator = if kind == 0 { "ContainsAnyToken" } else { "ContainsAllTokens" };
            let predicate = move |document: &Document| {
                let has_word = |&index: &usize| {
                    let is_prefix = last_as_prefix && index + 1 == words.len();
                    document
                        .iter()
                        .flatten()
                        .any(|word| *word == words[index] || (is_prefix && word.starts_with(&words[index])))
                };
                (0..words.len()).filter(has_word).count() >= if kind == 0 { 1 } else { words.len() }
            };
            (json!(["text", operator, operand, {"last_as_prefix": last_as_prefix}]), Box::new(predicate))
        }
        3..=5 => {
            let predicate = move |document: &Document| {
                let mut suffixes =
                    document.iter().flat_map(|string| (0..string.len()).map(|start| &string[start..]));
                suffixes.any(|suffix| starts_with_sequence(suffix, &words, slop))
            };
            (json!(["text", "ContainsTokenSequence", operand, {"slop": slop}]), Box::new(predicate))
        }
        _ => (
            json!(["text", "NotIGlob", format!("{}[!0-9]*", words[0])]),
            Box::new(move |document| document.iter().all(|string| string[0] != words[0])),
        ),
    }
}

type RowPredicate = Box<dyn Fn(u64, &Document) -> bool>;

fn draw_text_filter(random: &mut StdRng) -> (Json, RowPredicate) {
    let (json, predicate) = draw_condition(random);
    (json, Box::new(move |_, document| predicate(document)))
}

/// Draws a tree of up to `depth` levels, whose leaves also include a range of ids.
fn draw_filter(random: &mut StdRng, depth: u32) -> (Json, RowPredicate) {
    let kind = random.random_range(0..if depth == 0 { 4 } else { 9 });
    if kind == 0 {
        let min_id = random.random_range(..ROW_COUNT);
        return (json!(["id", "Gte", min_id]), Box::new(move |id, _| id >= min_id));
    }
    if kind < 4 {
        return draw_text_filter(random);
    }
    let (left_json, left) = draw_filter(random, depth - 1);
    let (right_json, right) = draw_filter(random, depth - 1);
    match kind {
        4 => (json!(["Not", left_json]), Box::new(move |id, document| !left(id, document))),
        5 => (
            json!(["Or", [left_json, right_json]]),
            Box::new(move |id, document| left(id, document) || right(id, document)),
        ),
        _ => (
            json!(["And", [left_json, right_json]]),
            Box::new(move |id, document| left(id, document) && right(id, document)),
        ),
    }
}

#[test]
fn indexes_return_exactly_the_rows_of_the_model() {
    let random = &mut StdRng::seed_from_u64(1);
    let Corpus { schema, documents, index } = Corpus::generate(random);
    let check_filter = |(json, predicate): (Json, RowPredicate)| {
        let filter = Some(conform_filter(&schema, &json).unwrap());
        let expected_ids =
            Vec::from_iter((0..ROW_COUNT).filter(|&id| predicate(id, &documents[id as usize])));
        let match_count = expected_ids.len();

        let reply = index.select(&SelectQuery { filter: filter.clone(), mode: SelectMode::Count }).unwrap();
        assert_eq!(reply.count as usize, expected_ids.partition_point(|&id| id < RUN_ROW_COUNT), "{json}");
        let request = SearchRequest {
            filter,
            vector: vec![0.5; DIMENSION],
            top_k: ROW_COUNT as usize,
            ..Default::default()
        };
        let hits = index.search(request, DEFAULT_EFFORT).unwrap().hits;
        let ids = IdSet::new(hits.into_iter().map(|hit| hit.id).collect());
        assert_eq!(ids.get_ids(), Vec::from_iter(expected_ids.into_iter().map(RowId::from)), "{json}");
        match_count
    };
    let count_selective = |filters: Vec<_>| {
        filters.into_iter().map(check_filter).filter(|match_count| (1..1000).contains(match_count)).count()
    };
    let condition_count = count_selective((0..120).map(|_| draw_text_filter(random)).collect());
    assert!(condition_count > 40, "{condition_count} of 120 conditions are selective");
    let tree_count = count_selective((0..120).map(|_| draw_filter(random, 3)).collect());
    assert!(tree_count > 40, "{tree_count} of 120 trees are selective");
}

#[test]
fn token_filter_reads_the_terms_and_one_short_range_per_token() {
    let Corpus { schema, index, .. } = Corpus::generate(&mut StdRng::seed_from_u64(2));
    let segment_count = index.get_view().list_segments().count() as u64;
    let measure_reads = |operand: &str| {
        let filter = conform_filter(&schema, &json!(["text", "ContainsAllTokens", operand])).ok();
        index.select(&SelectQuery { filter, mode: SelectMode::Count }).unwrap();
        [&index.traffic.page_read_count, &index.traffic.page_bytes]
            .map(|counter| counter.swap(0, Ordering::Relaxed))
    };
    let [read_count, terms_bytes] = measure_reads("lien1 absent");
    assert_eq!(read_count, segment_count);
    let [read_count, read_bytes] = measure_reads("lien1 договор2 عقد3");
    assert!((segment_count + 1..=4 * segment_count).contains(&read_count), "{read_count}");
    assert!(read_bytes - terms_bytes <= (read_count - segment_count) * (33 << 10), "{read_bytes}");
}

#[test]
fn pattern_reads_only_the_strings_of_the_rows_that_the_other_conditions_match() {
    const PAGE_COUNT: u64 = 8;
    let schema = create_indexed_schema(json!(true));
    let mut rows = RowBatch::new(DIMENSION);
    // Two rows fill a page.
    for id in 0..2 * PAGE_COUNT {
        let strings = [format!("row{id}"), "-".repeat(300 << 10), format!("#{id}")].map(Value::Text);
        rows.push(
            id.into(),
            &[id as f32; DIMENSION],
            Attributes::from_iter([("text", Value::Array(strings.into()))]),
        );
    }
    let mut index = MemoryIndex::new(Metric::EuclideanSquared, DIMENSION);
    index
        .add_run(&rows, &[], &RunOptions { text_indexes: schema.list_text_indexes(), ..Default::default() })
        .unwrap();
    let count_rows_and_reads = |filter: Filter| {
        let reply = index.select(&SelectQuery { filter: Some(filter), mode: SelectMode::Count }).unwrap();
        [reply.count, index.traffic.page_read_count.swap(0, Ordering::Relaxed)]
    };
    let parse_filter = |json| conform_filter(&schema, &json).unwrap();
    let pattern = parse_filter(json!(["text", "Regex", "^#"]));
    let restrict_pattern = |json| Filter::And(vec![pattern.clone(), parse_filter(json)]);
    assert_eq!(count_rows_and_reads(pattern.clone()), [2 * PAGE_COUNT, PAGE_COUNT]);
    for id in 0..2 * PAGE_COUNT {
        assert_eq!(count_rows_and_reads(restrict_pattern(json!(["id", "Eq", id]))), [1, 1]);
    }
    // The other read is that of the terms.
    assert_eq!(count_rows_and_reads(restrict_pattern(json!(["text", "ContainsAnyToken", "row5"]))), [1, 2]);
    // Both branches share one condition, as in a filter that is rewritten for patches.
    let branches = [3, 12].map(|id| restrict_pattern(json!(["id", "Eq", id])));
    assert_eq!(count_rows_and_reads(Filter::Or(branches.into())), [2, 2]);
}

/// Evaluates `condition` on one row with `strings`, both directly and through an index, and returns the common result.
fn evaluate_condition(schema: &Schema, condition: &Json, strings: &[&str]) -> bool {
    let value = Value::Array(strings.iter().map(|&text| text.into()).collect());
    let mut rows = RowBatch::new(DIMENSION);
    rows.push(0.into(), &[1.0; DIMENSION], Attributes::from_iter([("text", value)]));
    let mut index = MemoryIndex::new(Metric::EuclideanSquared, DIMENSION);
    index
        .add_run(&rows, &[], &RunOptions { text_indexes: schema.list_text_indexes(), ..Default::default() })
        .unwrap();
    let filter = conform_filter(schema, condition).unwrap();
    let is_match = filter.matches(&rows.ids[0], &rows.attributes[0]);
    let reply = index.select(&SelectQuery { filter: Some(filter), mode: SelectMode::Count }).unwrap();
    assert_eq!(reply.count, u64::from(is_match), "{condition} on {strings:?}");
    is_match
}

#[test]
fn analyzer_options_determine_the_tokens() {
    for (options, operand, text, expected) in [
        (json!(true), "payment", "Payments", false),
        (json!({"stemming": true}), "payment", "Payments", true),
        (json!({"stemming": true, "language": "german"}), "Vertrag", "Verträge", true),
        (json!(true), "muller", "Müller", false),
        (json!({"ascii_folding": true}), "muller", "MÜLLER", true),
        (json!({"case_sensitive": true}), "Lien", "lien", false),
        (json!({"remove_stopwords": true}), "breach of contract", "breach in contract", true),
        (json!({"remove_stopwords": true}), "breach of contract", "breach contract", false),
        (json!({"max_token_length": 3}), "a b", "a long b", false),
        (json!(true), "契約", "本契約は", true),
        (json!(true), "約契", "本契約は", false),
        (json!(true), "no no", "no, no!", true),
        (json!(true), "no no", "no", false),
        (json!(true), "a", "?!", false),
    ] {
        let condition = json!(["text", "ContainsTokenSequence", operand]);
        let is_match = evaluate_condition(&create_indexed_schema(options.clone()), &condition, &[text]);
        assert_eq!(is_match, expected, "{operand:?} in {text:?} with {options}");
    }
    let schema = create_indexed_schema(json!({"remove_stopwords": true}));
    let condition = json!(["text", "ContainsAllTokens", "legal the", {"last_as_prefix": true}]);
    assert!(evaluate_condition(&schema, &condition, &["theory", "legal"]));
    assert!(!evaluate_condition(&schema, &condition, &["legal"]));
}

#[test]
fn patterns_match_characters() {
    let schema = create_indexed_schema(json!(false));
    for (operator, pattern, text, expected) in [
        ("Glob", "m?ller", "müller", true),
        ("Glob", "m[ä-ü]ller", "müller", true),
        ("Glob", "m[!ü]ller", "müller", false),
        ("Glob", "MÜLLER", "müller", false),
        ("IGlob", "MÜLLER", "müller", true),
        ("Glob", "mail", "mail/a", false),
        ("Glob", "mail/*", "mail/a/b\nc", true),
        ("Glob", "mail/**/a.{eml,msg}", "mail/a.msg", true),
        ("Glob", "**/a.eml", "xa.eml", false),
        ("Glob", "a.(b)+$", "a.(b)+$", true),
        ("Glob", r"\*[]-][&&~^]", "*-&", true),
        ("Glob", "*.*", "a\n.b", true),
        ("Glob", "*.*", "ab", false),
        ("Glob", r"*.\*", "a.*b", false),
        ("Glob", "?*", "", false),
        ("Glob", "*{a,b*}", "xay", false),
        ("Glob", "", "", true),
        ("NotGlob", "*", "", false),
        ("Regex", r"INV-\d+", "see INV-17.", true),
        ("Regex", r"^\w{7}$", "договор", true),
        ("Regex", "^INV", "see INV-17.", false),
    ] {
        let is_match = evaluate_condition(&schema, &json!(["text", operator, pattern]), &[text]);
        assert_eq!(is_match, expected, "{operator} {pattern:?} on {text:?}");
    }
}

#[test]
fn invalid_text_filters_and_options_are_refused_with_their_cause() {
    let schema = create_indexed_schema(json!(true));
    for (filter, expected) in [
        (json!(["text", "ContainsAllTokens", "?!"]), "no token"),
        (json!(["text", "ContainsAllTokens", format!("invoice {}", "f".repeat(40))]), "max_token_length"),
        (json!(["text", "ContainsAnyToken", "a ".repeat(1025)]), "1025 words"),
        (json!(["text", "ContainsAnyToken", ["a"]]), "expected a string"),
        (json!(["text", "ContainsAnyToken", "a", {"slop": 1}]), "last_as_prefix"),
        (json!(["text", "ContainsTokenSequence", "a", {"slop": 1001}]), "slop must be"),
        (json!(["text", "ContainsTokenSequence", "a", {"slop": -1}]), "slop has the invalid value"),
        (json!(["text", "Glob", "[a"]), "has no ']'"),
        (json!(["text", "Glob", "a", {}]), "no options"),
        (json!(["text", "Regex", "("]), "unclosed group"),
        (json!(["text", "Regex", r"(\w{100}){100}"]), "size limit"),
        (json!(["Or", vec![json!(["text", "Glob", "a"]); 17]]), "16 patterns"),
        (json!(["other", "Glob", "a"]), "not found"),
    ] {
        let message = conform_filter(&schema, &filter).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    for (entry, expected) in [
        (json!({"type": "int", "regex": true}), "need string"),
        (json!({"type": "string", "full_text_search": {"k1": 2}}), "k1 must be 1.2"),
        (json!({"type": "string", "full_text_search": {"steming": true}}), "steming"),
        (
            json!({"type": "string", "full_text_search": {"stemming": true, "case_sensitive": true}}),
            "case_sensitive",
        ),
    ] {
        let message = create_schema(entry).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let error = schema.merge(&create_indexed_schema(json!({"stemming": true}))).unwrap_err();
    assert!(error.to_string().contains("cannot change"), "{error}");
}

#[test]
fn only_rows_that_precede_an_index_need_a_backfill() {
    let indexed = create_indexed_schema(json!(true));
    let unindexed = create_schema(json!("[]string")).unwrap();
    let empty = Schema::new(DIMENSION, indexed.metric, indexed.id_type);
    assert!(!indexed.attributes["text"].filterable);
    assert!(empty.merge(&indexed).unwrap().list_backfilled_indexes().is_empty());
    for merged in [indexed.merge(&unindexed), unindexed.merge(&indexed)] {
        assert_eq!(merged.unwrap().list_backfilled_indexes(), indexed.list_text_indexes());
    }
    assert_eq!(create_schema(indexed.to_json()["text"].clone()).unwrap(), indexed);
}

#[test]
fn segment_is_never_read_with_the_tokens_of_another_revision() {
    let [old_schema, new_schema] =
        [0, 1].map(|revision| create_indexed_schema(json!({"revision": revision})));
    let mut rows = RowBatch::new(DIMENSION);
    rows.push(
        0.into(),
        &[1.0; DIMENSION],
        Attributes::from_iter([("text", Value::Array(["ΝΟΜΟΣ".into()].into()))]),
    );
    let mut index = MemoryIndex::new(Metric::EuclideanSquared, DIMENSION);
    let options = RunOptions { text_indexes: old_schema.list_text_indexes(), ..Default::default() };
    index.add_run(&rows, &[], &options).unwrap();
    for merged in [old_schema.merge(&new_schema), new_schema.merge(&old_schema)] {
        let merged = merged.unwrap();
        assert_eq!(merged.list_text_indexes()["text"], new_schema.list_text_indexes()["text"]);
        let filter = conform_filter(&merged, &json!(["Not", ["text", "ContainsAllTokens", "νομος"]])).ok();
        let error = index.select(&SelectQuery { filter, mode: SelectMode::Count }).unwrap_err();
        assert!(error.to_string().contains("no text index"), "{error}");
    }
}

#[test]
fn stored_filter_of_release_0_3_0_keeps_its_meaning() {
    let analyzer = json!({"language": "english", "stemming": true});
    let decode_filter = |operator: Json, operand: &str, index: Json| -> Filter {
        let condition = json!({"attribute": "text", "operator": operator, "operand": operand, "index": index, "is_backfilled": false});
        serde_json::from_value(json!({"Text": condition})).unwrap()
    };
    let prefix = json!({"Tokens": {"All": {"last_as_prefix": true}}});
    for (filter, text) in [
        (decode_filter(prefix, "party", json!({"tokens": analyzer, "has_strings": false})), "partial"),
        (decode_filter(json!({"Pattern": "Glob"}), r"a[/\]b", json!({"has_strings": true})), r"a\b"),
    ] {
        assert!(
            filter.matches(&0.into(), &Attributes::from_iter([("text", Value::from(text))])),
            "{filter:?}"
        );
    }
}
