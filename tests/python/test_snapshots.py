"""Snapshots and copies."""

import pytest
import turbopuffer

ROWS = [{"id": f"doc-{index}", "vector": [1.0, index / 4], "matter": f"m{index % 3}"} for index in range(30)]
SCHEMA = {"text": {"type": "string", "filterable": False}, "filed": "datetime"}
QUERIES = [
    {"rank_by": ("vector", "ANN", [1.0, 2.0]), "top_k": 5, "include_attributes": ["matter"]},
    {"rank_by": ("id", "desc"), "top_k": 200, "filters": ("matter", "Eq", "m1"), "include_attributes": True},
    {"aggregate_by": {"count": ("Count",)}},
]


def run_queries(namespace, **fields):
    answers = [namespace.query(**query, extra_body=fields) for query in QUERIES]
    return [(answer.rows, answer.aggregations) for answer in answers]


def test_a_snapshot_is_queried_restored_and_released(create_client, name, namespace):
    client, path = create_client(1), f"/v1/namespaces/{name}/snapshots"
    namespace.write(upsert_rows=ROWS)
    namespace.write(patch_rows=[{"id": "doc-9", "matter": "m1"}])
    expected, schema = run_queries(namespace), namespace.schema()
    version = client.post(path, body={"name": "hold"}, cast_to=object)["index_version"]
    namespace.write(delete_by_filter=("matter", "Eq", "m1"), upsert_rows=[{**ROWS[8], "reviewer": "kim"}])
    assert run_queries(namespace, snapshot="hold") == expected != run_queries(namespace)
    with pytest.raises(turbopuffer.BadRequestError, match="reviewer"):
        namespace.query(top_k=1, include_attributes=["reviewer"], extra_body={"snapshot": "hold"})
    with pytest.raises(turbopuffer.ConflictError, match="hold"):
        namespace.delete_all()
    [listed] = client.get(path, cast_to=object)["snapshots"]
    assert (listed["name"], listed["index_version"], listed["expires_at"]) == ("hold", version, None)

    options = {"headers": {"Idempotency-Key": "restore-1"}}
    restore = client.post(f"{path}/hold/restore", cast_to=object, options=options)
    assert (run_queries(namespace), namespace.schema()) == (expected, schema)
    namespace.write(deletes=["doc-0"])
    client.delete(f"{path}/hold?version={version}", cast_to=object)
    assert client.post(f"{path}/hold/restore", cast_to=object, options=options) == restore
    assert run_queries(namespace)[2][1] == {"count": 29}
    with pytest.raises(turbopuffer.NotFoundError, match="snapshot_not_found"):
        run_queries(namespace, snapshot="hold")
    namespace.delete_all()


def test_the_snapshot_of_a_deleted_namespace_can_be_read(namespace):
    for _ in range(2):
        namespace.write(upsert_rows=ROWS)
        expected = run_queries(namespace)
        response = namespace.delete_all()
    assert run_queries(namespace, snapshot=response.snapshot["name"]) == expected


@pytest.mark.parametrize(
    "copy_namespace",
    [
        lambda copy, name, **options: copy.write(copy_from_namespace=name, **options),
        lambda copy, name, **options: copy.write(copy_from_namespace={"source_namespace": name}, **options),
        lambda copy, name, **options: copy.copy_from(source_namespace=name, **options),
    ],
)
def test_a_copy_has_the_rows_and_the_schema_of_its_source(create_client, name, namespace, copy_namespace):
    namespace.write(upsert_rows=ROWS, schema=SCHEMA, distance_metric="euclidean_squared")
    namespace.write(deletes=["doc-7"], patch_rows=[{"id": "doc-9", "matter": "m1"}])
    copy, headers = create_client(1).namespace(f"{name}-copy"), {"Idempotency-Key": "copy-1"}
    first, second = (copy_namespace(copy, name, extra_headers=headers) for _ in range(2))
    assert first.rows_affected == 29 and first == second
    with pytest.raises(turbopuffer.ConflictError, match="must be empty"):
        copy_namespace(copy, name)
    assert namespace.metadata().open_export_ids == []
    expected = run_queries(namespace), namespace.schema()
    namespace.delete_all()
    assert (run_queries(copy), copy.schema()) == expected


def test_an_invalid_copy_creates_nothing(create_client, name, namespace):
    copy = create_client().namespace(f"{name}-copy")
    with pytest.raises(turbopuffer.NotFoundError):
        copy.write(copy_from_namespace=name)
    namespace.write(schema={"id": "uuid", "vector": "[3]f32"})
    with pytest.raises(turbopuffer.BadRequestError, match="upsert_rows"):
        copy.write(copy_from_namespace=name, upsert_rows=ROWS)
    with pytest.raises(turbopuffer.BadRequestError, match="source_region"):
        copy.copy_from(source_namespace=name, source_region="elsewhere")
    assert not copy.exists()
    assert copy.write(copy_from_namespace=name).rows_affected == 0
    assert copy.schema() == namespace.schema()
