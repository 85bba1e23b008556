//! Filters and the bodies of HTTP requests.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use pagevec::wire::{
    estimate_parsed_bytes, parse_filter, parse_query, parse_recall, parse_schema_update, parse_write,
};
use pagevec_index::*;
use serde_json::{Value as Json, json};
use xxhash_rust::xxh3::xxh3_64;

use crate::samples::{DIMENSION, TABLES, create_row};
use crate::{Input, Target};

pub const FILTERS: Target =
    Target { name: "filters", list_seeds: list_filter_seeds, check_input: check_filter };
pub const REQUESTS: Target =
    Target { name: "requests", list_seeds: list_body_seeds, check_input: check_body };

/// A run of each of the [`TABLES`]. The last has its ids and strings in key pages.
pub static INDEXES: LazyLock<[MemoryIndex; 3]> = LazyLock::new(|| {
    TABLES.each_ref().map(|(schema, rows)| {
        let (mut index, mut options) = (MemoryIndex::new(schema.metric, DIMENSION), RunOptions::default());
        if schema.id_type == IdType::Text {
            options = crate::artifact::create_paged_options();
        }
        index.add_run(rows, &[], &options).expect("a new run is valid");
        index
    })
});

fn list_filter_seeds() -> Vec<Input> {
    let mut seeds = Vec::new();
    for (selector, (schema, _)) in (0..).zip(TABLES.iter()) {
        let [row, other_row] = [6, 27].map(|number| create_row(&schema.id_type.to_string(), number));
        let mut filters = Vec::<Json>::new();
        for name in schema.attributes.keys().map(String::as_str).chain([ID_FIELD]) {
            let (value, list) = (&row[name], json!([row[name], other_row[name]]));
            filters.extend(match value.get(0) {
                Some(element) => [json!([name, "Contains", element]), json!([name, "ContainsAny", value])],
                None if value.is_boolean() => [json!([name, "Eq", value]), json!([name, "NotEq", null])],
                None => {
                    [json!([name, "In", list]), json!(["And", [[name, "Gte", value], [name, "Lt", list[1]]]])]
                }
            });
        }
        filters.push(json!(["Or", [["Not", ["And", filters[..3]]], ["Or", filters[3..]]]]));
        seeds.extend(filters.iter().map(|filter| Input { selector, payload: filter.to_string().into() }));
    }
    seeds
}

/// A filter that passes validation must select from the columns exactly the rows that it matches one by one.
fn check_filter(input: &Input) -> bool {
    let table_index = usize::from(input.selector) % TABLES.len();
    let (schema, rows) = &TABLES[table_index];
    let Ok(Ok(delete_filter)) = serde_json::from_slice(&input.payload).map(parse_filter) else {
        return false;
    };
    let mut request = WriteRequest { delete_filter, ..Default::default() };
    let (Ok(_), Some(filter)) = (request.conform(Some(schema)), request.delete_filter) else { return false };
    let expected =
        rows.ids.iter().zip(&rows.attributes).filter(|(id, attributes)| filter.matches(id, attributes));
    let expected = BTreeSet::from_iter(expected.map(|(id, _)| id.clone()));
    let reply =
        INDEXES[table_index].select(&SelectQuery { filter: Some(filter), mode: SelectMode::Positions });
    let matches = reply.expect("a valid filter can be evaluated").matches;
    assert_eq!(BTreeSet::from_iter(matches.into_iter().map(|row| row.id)), expected);
    true
}

pub fn list_bodies() -> Vec<Vec<u8>> {
    let filter = json!(["Or", [["level", "Lt", 2], ["Not", ["id", "In", [1, 4]]]]]);
    let bodies = [
        json!({"upsert_rows": [create_row("uint", 3), create_row("uint", 6)], "deletes": [1], "delete_by_filter": filter}),
        json!({"upsert_rows": [create_row("uuid", 3)], "schema": {"id": "uuid", "note": {"type": "string", "filterable": false}}}),
        json!({
            "upsert_columns": {"id": ["a", "b"], "vector": [[1, 2, 3], "AACAPwAAAEAAAABA"], "sent": [null, "2020-01-02 03:04+05"]},
            "upsert_condition": ["sent", "Lt", {"$ref_new": "sent"}],
            "distance_metric": "cosine_distance",
        }),
        json!({"patch_rows": [{"id": 4, "level": null, "tags": ["d"]}], "patch_condition": filter}),
        json!({"patch_columns": {"id": [4, 9], "score": [0.1, null]}, "patch_by_filter": {"filters": filter, "patch": {"flag": true}}}),
        json!({"rank_by": ["vector", "ANN", [1e3, -0.5, 2]], "filters": filter, "top_k": 3, "include_attributes": ["title"]}),
        json!({"rank_by": ["id", "desc"], "limit": {"total": 5}, "include_attributes": true}),
        json!({"aggregate_by": {"count": ["Count"]}, "filters": filter}),
        json!({"queries": [
            {"aggregate_by": {"count": ["Count"]}, "group_by": ["level", {"tag": ["ForEachUnique", "tags"]}]},
            {"rank_by": ["vector", "ANN", [1, 2, 3]], "limit": {"total": 9, "per": {"attributes": ["owner"], "limit": 2}}},
            {"rank_by": ["sent", "desc"], "top_k": 4},
        ]}),
        json!({"num": 5, "top_k": 10}),
        json!({"due": {"type": "[]datetime"}}),
    ];
    bodies.map(|body| body.to_string().into()).into()
}

fn list_body_seeds() -> Vec<Input> {
    let parts = TABLES.iter().map(|(_, rows)| {
        let mut rows = rows.clone();
        rows.retain_rows(|index| index < 4);
        let bytes = rows.encode();
        bytes[..bytes.len() - size_of::<u64>()].to_vec()
    });
    list_bodies().into_iter().chain(parts).map(|payload| Input { selector: 0, payload }).collect()
}

/// Sends the body to every parser, and with a checksum to that of an import's parts.
fn check_body(Input { payload, .. }: &Input) -> bool {
    std::hint::black_box(estimate_parsed_bytes(payload));
    let part = [payload, &xxh3_64(payload).to_le_bytes()[..]].concat();
    let outcomes = [
        parse_write(payload).map(|write| check_write(&write.request)),
        parse_schema_update(payload).map(|request| check_write(&request)),
        parse_query("documents", payload).map(|_| true),
        parse_recall(payload).map(|_| true),
        Ok(RowBatch::decode(&part)
            .is_ok_and(|upserts| check_write(&WriteRequest { upserts, ..Default::default() }))),
    ];
    for error in outcomes.iter().filter_map(|outcome| outcome.as_ref().err()) {
        assert_ne!(error.code.get_name(), "internal", "{error}");
    }
    outcomes.iter().any(|outcome| matches!(outcome, Ok(true)))
}

/// Returns whether some namespace accepts the write. Its rows must then come back from a log object unchanged.
pub fn check_write(request: &WriteRequest) -> bool {
    let mut is_accepted = false;
    for current in TABLES.iter().map(|(schema, _)| Some(schema)).chain([None]) {
        let mut request = request.clone();
        let Ok(schema) = request.conform(current) else { continue };
        let rows = request.upserts.clone();
        assert_eq!(request.conform(Some(&schema)).as_ref(), Ok(&schema));
        assert_eq!(request.upserts, rows);
        let (bytes, length) =
            write_log(1, &rows, LogEdits::default(), schema.metric, &[], &schema.list_text_indexes());
        let extent = Extent { artifact_id: 1, part: 0, offset: 0, length };
        let log =
            LogIndex::decode(&extent, bytes[..length as usize].to_vec().into()).expect("a new log decodes");
        let records = log.get_records();
        let (_, stored) =
            decode_rows(&records, &bytes[length as usize..records.get_end() as usize], schema.dimension)
                .expect("new records decode");
        assert_eq!(sort_rows(&stored), sort_rows(&rows));
        is_accepted = true;
    }
    is_accepted
}

/// Keeps the last row of each id.
pub fn sort_rows(rows: &RowBatch) -> std::collections::BTreeMap<&RowId, (&[f32], &Attributes)> {
    (0..rows.len())
        .map(|index| (&rows.ids[index], (rows.get_vector(index), &rows.attributes[index])))
        .collect()
}
