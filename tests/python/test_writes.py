"""Upserts, deletes, ids, attribute types and schemas."""

import base64
import uuid

import numpy as np
import pytest
import turbopuffer


def list_rows(namespace, **options):
    return [row.to_dict() for row in namespace.query(rank_by=("id", "asc"), top_k=1000, **options).rows]


def test_rows_replace_whole_rows_and_are_visible_on_another_node(create_client, name, namespace):
    first = namespace.write(
        upsert_rows=[
            {"id": 1, "vector": [0.7, 0.1], "matter": "m1"},
            {"id": 2, "vector": [1, 2], "pages": 3},
        ],
        distance_metric="euclidean_squared",
    )
    second = namespace.write(upsert_rows=[{"id": 2, "vector": [0.0, 0.0]}])
    assert (first.status, first.rows_affected, first.rows_upserted) == ("OK", 2, 2)
    assert second.index_version > first.index_version

    answer = create_client(1).namespace(name).query(rank_by=("id", "asc"), top_k=10, include_attributes=True)
    assert answer.index_version >= second.index_version
    assert [row.to_dict() for row in answer.rows] == [
        {"id": 1, "vector": [0.7, 0.1], "matter": "m1"},
        {"id": 2, "vector": [0.0, 0.0]},
    ]


def test_null_in_a_column_means_absent(namespace):
    namespace.write(upsert_columns={"id": [1, 2], "vector": [[1.0, 0.0], [0.0, 1.0]], "label": [None, "b"]})
    assert list_rows(namespace, exclude_attributes=["vector"]) == [{"id": 1}, {"id": 2, "label": "b"}]


@pytest.mark.parametrize("compression", [False, True])
def test_vectors_round_trip_bit_for_bit(create_client, name, compression):
    namespace = create_client(compression=compression).namespace(name)
    vectors = np.random.default_rng(0).standard_normal((200, 768), dtype="<f4")
    encoded = [base64.b64encode(vector.tobytes()).decode() for vector in vectors]
    namespace.write(upsert_columns={"id": list(range(200)), "vector": encoded[:100] + vectors[100:].tolist()})

    rows = list_rows(namespace, include_attributes=["vector"])
    assert np.array([row["vector"] for row in rows], dtype="<f4").tobytes() == vectors.tobytes()
    rows = list_rows(namespace, include_attributes=["vector"], vector_encoding="base64")
    assert [row["vector"] for row in rows] == encoded


@pytest.mark.parametrize(
    ("id_type", "ids"),
    [
        ("uint", [0, 7, 2**64 - 1]),
        ("uuid", [str(uuid.UUID(int=number << 100)) for number in (1, 2, 3)]),
        ("string", ["a/1", "z" * 64, "é"]),
    ],
)
def test_id_types(namespace, id_type, ids):
    namespace.write(upsert_rows=[{"id": id, "vector": [1.0, 2.0]} for id in ids], schema={"id": id_type})
    assert namespace.schema()["id"].type == id_type
    assert [row.id for row in namespace.query(filters=("id", "In", ids[1:]), limit=10).rows] == ids[1:]
    assert namespace.write(deletes=ids[:1]).rows_deleted == 1
    assert [row["id"] for row in list_rows(namespace)] == ids[1:]


def test_attribute_types(namespace):
    attributes = {
        "string": 'a "quoted"\nline',
        "int": -(2**63),
        "uint": 2**64 - 1,
        "float": 0.21291890726713458,
        "bool": True,
        "uuid": str(uuid.UUID(int=5)),
        "datetime": "2024-03-01T12:30:00.250Z",
    }
    attributes |= {f"[]{name}": [value, value] for name, value in attributes.items()}
    namespace.write(
        upsert_rows=[{"id": 1, "vector": [1.0], **attributes}], schema={name: name for name in attributes}
    )
    assert list_rows(namespace, exclude_attributes=["vector"]) == [{"id": 1, **attributes}]
    assert all(namespace.schema()[name].type == name for name in attributes)


def test_delete_by_filter_applies_before_the_upserts(namespace):
    namespace.write(upsert_rows=[{"id": id, "vector": [1.0, id], "matter": f"m{id % 2}"} for id in range(6)])
    result = namespace.write(
        delete_by_filter=("matter", "Eq", "m1"),
        upsert_rows=[{"id": 9, "vector": [1.0, 9.0], "matter": "m1"}],
        return_affected_ids=True,
    )
    assert (result.rows_deleted, result.deleted_ids, result.upserted_ids) == (3, [1, 3, 5], [9])
    assert [row["id"] for row in list_rows(namespace)] == [0, 2, 4, 9]
    assert namespace.write(delete_by_filter=("matter", "Eq", "m7")).rows_affected == 0
    result = namespace.write(delete_by_filter=("matter", "Eq", "m0"), delete_by_filter_allow_partial=True)
    assert (result.rows_deleted, result.rows_remaining) == (3, False)


def test_schema_updates(namespace):
    namespace.write(upsert_rows=[{"id": 1, "vector": [1.0, 2.0], "text": "a"}])
    schema = namespace.update_schema(
        schema={"text": {"type": "string", "filterable": False}, "date": "datetime"}
    )
    assert (schema["text"].filterable, schema["date"].type, schema["vector"].type) == (
        False,
        "datetime",
        "[2]f32",
    )
    with pytest.raises(turbopuffer.BadRequestError, match="filterable"):
        namespace.query(filters=("text", "Eq", "a"), top_k=1)
    with pytest.raises(turbopuffer.BadRequestError, match="cannot change"):
        namespace.update_schema(schema={"text": "int"})


def test_create_namespace_option(namespace):
    with pytest.raises(turbopuffer.NotFoundError):
        namespace.write(upsert_rows=[{"id": 1, "vector": [1.0]}], create_namespace=False)
    namespace.write(schema={"id": "uint", "vector": {"type": "[2]f32", "ann": True}}, create_namespace=True)
    assert namespace.query(rank_by=("vector", "ANN", [1.0, 0.0]), top_k=3).rows == []


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"upsert_condition": ("absent", "Eq", 1)}, "upsert_condition"),
        ({"patch_rows": [{"id": 1, "a": 1}]}, "both upserted and patched"),
        ({"branch_from_namespace": "other"}, "branch_from_namespace"),
        ({"schema": {"text": {"type": "string", "fuzzy": True}}}, "fuzzy"),
        ({"upsert_rows": [{"id": 1, "vector": [float("nan"), 1.0]}]}, "NaN"),
    ],
)
def test_refused_writes_create_nothing(namespace, fields, cause):
    with pytest.raises(turbopuffer.BadRequestError, match=cause):
        namespace.write(**{"upsert_rows": [{"id": 1, "vector": [1.0, 2.0]}], **fields})
    assert not namespace.exists()
