//! The rules for writes, schemas and filters, stated in the JSON of the HTTP API.

use pagevec_index::{
    Attributes, Condition, Filter, IdType, InvalidInput, Metric, RowBatch, RowId, Schema, SchemaUpdate,
    Value, WriteRequest,
};
use proptest::prelude::*;
use serde_json::{Value as Json, json};

/// Rows have their index as id and a valid vector unless they give their own.
fn create_request(rows: Json, schema: Json) -> WriteRequest {
    let mut request =
        WriteRequest { schema: SchemaUpdate::from_json(&schema).unwrap(), ..Default::default() };
    for (index, row) in rows.as_array().unwrap().iter().enumerate() {
        let id = RowId::from_json(row.get("id").unwrap_or(&json!(index))).unwrap();
        let fields = row.as_object().unwrap().iter().filter(|(name, _)| *name != "id");
        let attributes = fields.filter_map(|(name, json)| Some((name, Value::from_json(json).unwrap()?)));
        request.upserts.try_push(id, &[1.0, 0.0], attributes.collect()).unwrap();
    }
    request
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T, InvalidInput>, expected: &str) {
    let message = result.unwrap_err().message;
    assert!(message.contains(expected), "{message:?} lacks {expected:?}");
}

#[test]
fn types_are_inferred_or_declared_and_values_are_converted() {
    let uuid = "67e55044-10b1-426f-9247-bb680e5fe0c8";
    let mut request = create_request(
        json!([
            {"id": uuid, "score": 1, "tags": [], "sent": "2020-01-02T03:04:05.678+01:00", "size": 3, "none": null},
            {"id": uuid.replace('6', "7"), "score": 1.5, "tags": [4], "sent": "2020-01-02", "notes": []},
        ]),
        json!({"id": "uuid", "sent": "datetime", "size": {"type": "uint", "filterable": false}}),
    );
    let schema = request.conform(None).unwrap();
    let types: Vec<String> =
        schema.attributes.iter().map(|(name, entry)| format!("{name}:{}", entry.attribute_type)).collect();
    assert_eq!(types, ["notes:[]string", "score:float", "sent:datetime", "size:uint", "tags:[]int"]);
    assert_eq!((schema.dimension, schema.metric, schema.id_type), (2, Metric::Cosine, IdType::Uuid));
    assert_eq!(request.upserts.ids[0], RowId::Uuid(uuid.parse().unwrap()));
    let first = &request.upserts.attributes[0];
    assert_eq!((first.get("score"), first.get("size")), (Some(&Value::Float(1.0)), Some(&Value::Uint(3))));
    assert_eq!(first.get("sent").unwrap().to_json(), "2020-01-02T02:04:05.678Z");

    let conformed = request.upserts.clone();
    assert_eq!(request.conform(Some(&schema)).unwrap(), schema);
    assert_eq!(request.upserts, conformed);
    assert_eq!(SchemaUpdate::from_json(&schema.to_json()).unwrap().attributes, schema.attributes);
}

#[test]
fn invalid_rows_are_refused_with_their_cause() {
    let many_attributes: serde_json::Map<_, _> =
        (0..129).map(|index| (format!("a{index}"), json!(1))).collect();
    let unfilterable = json!({"a": {"type": "string", "filterable": false}});
    for (rows, schema, expected) in [
        (json!([{"a": 1}, {"a": "x"}]), json!({}), r#"row with id 1: attribute "a": expected int, got "x""#),
        (json!([{"a": 1}, {"a": [1]}]), json!({}), "expected int, got [1]"),
        (json!([{"a": [1, "x"]}]), json!({}), r#"expected int, got "x""#),
        (json!([{"a": 1.5}]), json!({"a": "int"}), "expected int, got 1.5"),
        (json!([{"a": -1}]), json!({"a": "uint"}), "expected uint, got -1"),
        (json!([{"a": (1i64 << 53) + 1}]), json!({"a": "float"}), "expected float"),
        (json!([{"a": "01/02/2024"}]), json!({"a": "datetime"}), "ISO 8601"),
        (json!([{"a": i64::MAX}]), json!({"a": "datetime"}), "outside the years"),
        (json!([{"id": 1}, {"id": 1}]), json!({}), "duplicate id 1"),
        (json!([{"id": 1}, {"id": "x"}]), json!({}), "namespace has uint ids"),
        (json!([{"id": "x"}]), json!({"id": "uuid"}), "expected a UUID"),
        (json!([{"id": "x".repeat(513)}]), json!({}), "513 bytes"),
        (json!([{"$a": 1}]), json!({}), "reserved"),
        (json!([{"a".repeat(129): 1}]), json!({}), "got 129"),
        (json!([many_attributes]), json!({}), "limit of 128 attributes"),
        (json!([{"a": "x".repeat(4097)}]), json!({}), "filterable: false"),
        (json!([{"a": "x".repeat(1 << 20)}]), unfilterable, "attributes have 1048577 bytes"),
        (json!([{}]), json!({"vector": "[3]f32"}), "dimension 2, but the namespace has dimension 3"),
        (json!([]), json!({"vector": "[4097]f32", "id": "uint"}), "between 1 and 4096"),
        (json!([]), json!({}), "first write"),
    ] {
        assert_refused(create_request(rows, schema).conform(None), expected);
    }
    for (deletes, expected) in [([0, 5], "both upserted and deleted"), ([5, 5], "duplicate id 5")] {
        let request = create_request(json!([{}]), json!({}));
        assert_refused(
            WriteRequest { deletes: deletes.map(RowId::Integer).into(), ..request }.conform(None),
            expected,
        );
    }
}

#[test]
fn vectors_without_a_defined_distance_are_refused() {
    let schema = Schema::new(17, Metric::Cosine, IdType::Integer);
    for (component, expected) in [
        (f32::NAN, "is NaN"),
        (f32::NEG_INFINITY, "is infinite"),
        (3e38, "exceeds the maximum"),
        (1e-30, "below the cosine distance minimum"),
        (0.0, "zero vector"),
    ] {
        for index in [3, 16] {
            let mut vector = [0.0; 17];
            vector[index] = component;
            assert_refused(schema.check_query_vector(&vector), expected);
        }
    }
    Schema { metric: Metric::EuclideanSquared, ..schema }.check_query_vector(&[0.0; 17]).unwrap();
}

#[test]
fn schemas_merge_unless_they_conflict() {
    let create_schema = |declared| create_request(json!([{}]), declared).conform(None).unwrap();
    let schema = create_schema(json!({"a": {"type": "int", "filterable": false}}));
    let merged = schema.merge(&create_schema(json!({"a": "int", "b": "bool"}))).unwrap();
    assert_eq!(merged.attributes.values().map(|entry| entry.filterable).collect::<Vec<_>>(), [false, true]);
    assert_refused(schema.merge(&create_schema(json!({"a": "float"}))), "cannot change to float");
    assert_refused(
        schema.merge(&Schema { metric: Metric::EuclideanSquared, ..schema.clone() }),
        "distance_metric",
    );
    let fuzzy = json!({"a": {"type": "string", "fuzzy": true}});
    assert_refused(SchemaUpdate::from_json(&fuzzy), "not supported");
}

fn select_ids(filter: &Json) -> Result<Vec<RowId>, InvalidInput> {
    let mut request = create_request(
        json!([{"sent": "2019-06-01", "to": ["a", "b"]}, {"sent": "2021-06-01", "to": []}, {"body": "text"}]),
        json!({"sent": "datetime", "body": {"type": "string", "filterable": false}}),
    );
    let mut filter = Filter::from_json(filter)?;
    request.conform(None)?.conform_filter(&mut filter)?;
    let rows = request.upserts.ids.into_iter().zip(request.upserts.attributes);
    Ok(rows.filter(|(id, attributes)| filter.matches(id, attributes)).map(|row| row.0).collect())
}

#[test]
fn filters_follow_the_documented_semantics() {
    for (filter, expected) in [
        (json!(["sent", "Lt", "2020-01-01"]), vec![0, 2]),
        (json!(["sent", "Lte", "2019-06-01T00:00:00Z"]), vec![0, 2]),
        (json!(["sent", "Gte", "2019-06-01"]), vec![0, 1]),
        (json!(["sent", "NotEq", "2019-06-01"]), vec![1, 2]),
        (json!(["And", [["sent", "Lt", "2020-01-01"], ["sent", "NotEq", null]]]), vec![0]),
        (json!(["to", "Eq", null]), vec![2]),
        (json!(["to", "In", ["b", "c"]]), vec![0]),
        (json!(["to", "In", "a"]), vec![0]),
        (json!(["to", "NotContains", "a"]), vec![1, 2]),
        (json!(["Or", [["id", "Gt", 1], ["Not", ["id", "NotIn", [0, 7]]]]]), vec![0, 2]),
        (json!(["id", "In", []]), vec![]),
    ] {
        assert_eq!(select_ids(&filter), Ok(expected.into_iter().map(RowId::Integer).collect()), "{filter}");
    }
}

#[test]
fn datetime_operand_between_two_milliseconds_is_refused() {
    for (operand, rounded) in [
        ("2019-05-31T23:59:59.999999Z", "2019-05-31T23:59:59.999Z"),
        ("2019-06-01T00:00:00.000001Z", "2019-06-01T00:00:00.000Z"),
        ("2019-06-01 02:00:00,0009+02", "2019-06-01T00:00:00.000Z"),
        ("20190601T000000.000000000001Z", "2019-06-01T00:00:00.000Z"),
    ] {
        for operator in ["Lt", "Lte", "Gt", "Gte", "Eq", "NotEq", "In", "NotIn"] {
            for expected in ["fraction of a millisecond", rounded] {
                assert_refused(select_ids(&json!(["sent", operator, operand])), expected);
            }
            select_ids(&json!(["sent", operator, rounded])).unwrap();
        }
    }
    assert_eq!(
        select_ids(&json!(["sent", "Eq", "2019-06-01T00:00:00.000000Z"])),
        Ok(vec![RowId::Integer(0)])
    );
}

#[test]
fn invalid_filters_are_refused_with_their_cause() {
    let condition = json!(["id", "Eq", 1]);
    for (filter, expected) in [
        (json!(["snet", "Lt", "2020-01-01"]), "not found"),
        (json!(["body", "Eq", "text"]), "filterable: false"),
        (json!(["to", "Fuzzy", "a"]), "not supported"),
        (json!(["to", "Glob", "a*"]), "glob: true"),
        (json!(["to", "Eq", "a"]), "use Contains"),
        (json!(["to", "Contains", ["a"]]), "expected one value"),
        (json!(["sent", "Contains", "2020-01-01"]), "needs an array"),
        (json!(["sent", "Lt", null]), "accept null"),
        (json!(["id", "In", ["x"]]), "namespace has uint ids"),
        (json!(["id", "Eq"]), "expected [attribute, operator, value]"),
        (json!(["to", "In", vec!["a"; 65_537]]), "more than 65536 values"),
        (json!(["Or", vec![&condition; 1025]]), "more than 1024 conditions"),
        (json!(["Or", vec![json!(["And", [&condition]]); 513]]), "more than 1024 conditions"),
        ((0..32).fold(condition, |child, _| json!(["Not", child])), "depth limit"),
    ] {
        assert_refused(select_ids(&filter), expected);
    }
}

#[test]
fn a_filter_with_the_maximum_condition_count_is_accepted() {
    let condition = json!(["id", "Eq", 0]);
    let pair = json!(["And", [&condition, &condition]]);
    for filter in [json!(["Or", vec![condition; 1024]]), json!(["Or", vec![pair; 512]])] {
        assert_eq!(select_ids(&filter), Ok(vec![RowId::Integer(0)]));
    }
}

#[test]
fn deeply_nested_arrays_fail_to_decode() {
    const ARRAY_OF_ONE_ELEMENT: [u8; 2] = [7, 1];
    assert!(postcard::from_bytes::<Value>(&ARRAY_OF_ONE_ELEMENT.repeat(1_000_000)).is_err());
}

#[test]
fn retain_and_append_keep_rows_aligned() {
    let create_batch = |ids: &[i64]| {
        let mut batch = RowBatch::new(2);
        for &id in ids {
            batch.push(RowId::Integer(id as u64), &[id as f32; 2], Attributes::from_iter([("a", id.into())]));
        }
        batch
    };
    let mut batch = RowBatch::default();
    batch.append(create_batch(&[0, 1, 2]));
    batch.append(create_batch(&[3, 4]));
    batch.retain_rows(|index| index % 2 == 0);
    assert_eq!(batch, create_batch(&[0, 2, 4]));
}

proptest! {
    #[test]
    fn damaged_batches_never_panic(offset: prop::sample::Index, flipped_bits in 1..=255u8) {
        let batch = create_request(json!([{"a": [1.5], "b": "x"}, {"c": true}]), json!({})).upserts;
        let mut bytes = batch.encode();
        prop_assert_eq!(RowBatch::decode(&bytes).unwrap(), batch);
        let offset = offset.index(bytes.len());
        prop_assert!(RowBatch::decode(&bytes[..offset]).is_err());
        bytes[offset] ^= flipped_bits;
        prop_assert!(RowBatch::decode(&bytes).is_err());
        // A client can send a malformed body with a correct checksum.
        let (content, checksum) = bytes.split_last_chunk_mut().unwrap();
        *checksum = xxhash_rust::xxh3::xxh3_64(content).to_le_bytes();
        if let Ok(upserts) = RowBatch::decode(&bytes) {
            let _ = WriteRequest { upserts, ..Default::default() }.conform(None);
        }
    }
}

#[test]
fn references_are_checked_even_if_no_row_has_their_value() {
    let conform_condition = |attribute: &str, operator: &str, new_attribute: &str| {
        let schema = json!({"tags": "[]string", "matter": "string", "revision": "int", "weight": "float",
            "sent": "datetime", "owner": "uuid", "is_held": "bool"});
        let mut request = create_request(json!([{}]), schema);
        let condition = json!([attribute, operator, {"$ref_new": new_attribute}]);
        request.conditions.upsert = Some(Condition::from_json(&condition).unwrap());
        request.conform(None)
    };
    for (attribute, operator, new_attribute, expected) in [
        ("tags", "Gte", "matter", "does not apply"),
        ("matter", "NotContains", "matter", "needs an array"),
        ("matter", "NotEq", "tags", "expected one value"),
        ("revision", "NotEq", "matter", "expected int"),
        ("id", "NotEq", "is_held", "is_held"),
    ] {
        assert_refused(conform_condition(attribute, operator, new_attribute), expected);
    }
    let names = ["id", "matter", "revision", "weight", "sent", "owner", "is_held"];
    for (attribute, operator, new_attribute) in names.map(|name| (name, "Lt", name)).into_iter().chain([
        ("tags", "ContainsAny", "tags"),
        ("tags", "Contains", "matter"),
        ("matter", "In", "tags"),
        ("revision", "Lt", "weight"),
        ("revision", "Eq", "id"),
        ("sent", "Lt", "matter"),
        ("sent", "Lt", "revision"),
        ("owner", "Eq", "matter"),
    ]) {
        conform_condition(attribute, operator, new_attribute).unwrap();
    }
}

#[test]
fn reference_to_a_datetime_with_microseconds_equals_the_stored_value() {
    let mut request =
        create_request(json!([{"sent": "2019-06-01T00:00:00.123456Z"}]), json!({"sent": "datetime"}));
    let schema = request.conform(None).unwrap();
    for operator in ["Lt", "Gte", "Eq"] {
        let condition = Condition::from_json(&json!(["sent", operator, {"$ref_new": "sent"}])).unwrap();
        let mut filters = [
            condition.bind_values(&request.upserts.attributes[0]),
            Filter::from_json(&json!(["sent", operator, "2019-06-01T00:00:00.123Z"])).unwrap(),
        ];
        filters.iter_mut().for_each(|filter| schema.conform_filter(filter).unwrap());
        assert_eq!(filters[0], filters[1]);
    }
}

#[test]
fn large_floats_are_accepted_as_javascript_writes_them() {
    let convert_number = |number: i64| {
        let mut request = create_request(json!([{"time_ns": number}]), json!({"time_ns": "float"}));
        request.conform(None).map(|_| request.upserts.attributes[0].get("time_ns").cloned())
    };
    assert_eq!(
        convert_number(-1_700_000_000_123_456_800),
        Ok(Some(Value::Float(-1.700_000_000_123_456_8e18)))
    );
    assert_refused(convert_number(1_700_000_000_123_456_801), "expected float");
}
