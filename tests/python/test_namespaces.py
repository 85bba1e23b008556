"""Listing, metadata and deletion of namespaces."""

import datetime

import pytest
import turbopuffer

ROWS = [{"id": 1, "vector": [1.0, 0.0], "matter": "m1"}, {"id": 2, "vector": [1.0, 0.0]}]


def test_listing_pages_by_prefix(create_client, name):
    client = create_client()
    names = [name] + [f"{name}{suffix}" for suffix in ("-a", ".", ".b", "0", "_")]
    for full_name in names:
        client.namespace(full_name).write(upsert_rows=ROWS)
    client.namespace(names.pop(2)).delete_all()
    assert [entry.id for entry in client.namespaces(prefix=name, page_size=2)] == names


def test_metadata(namespace):
    namespace.write(upsert_rows=ROWS, distance_metric="cosine_distance")
    metadata = namespace.metadata()
    assert metadata.approx_row_count == 2 and metadata.approx_logical_bytes > 0
    assert isinstance(metadata.created_at, datetime.datetime) and metadata.created_at <= metadata.updated_at
    assert {name: entry.type for name, entry in metadata.schema_.items()} == {
        "id": "uint",
        "vector": "[2]f32",
        "matter": "string",
    }


def test_ties_are_in_id_order_and_an_emptied_namespace_exists(namespace):
    namespace.write(upsert_rows=ROWS[::-1], distance_metric="cosine_distance")
    rows = namespace.query(rank_by=("vector", "ANN", [0.0, 3.0]), top_k=5).rows
    assert [(row.id, row["$dist"]) for row in rows] == [(1, 1.0), (2, 1.0)]
    namespace.write(deletes=[1, 2])
    assert namespace.query(rank_by=("vector", "ANN", [0.0, 3.0]), top_k=5).rows == []


def test_a_recreated_namespace_shows_nothing_old(create_client, name, namespace):
    other_node = create_client(1).namespace(name)
    namespace.write(upsert_rows=ROWS)
    old_version = other_node.query(top_k=5).index_version
    namespace.delete_all()
    assert not other_node.exists()
    for call_route in (lambda: other_node.query(top_k=5), other_node.metadata, other_node.delete_all):
        with pytest.raises(turbopuffer.NotFoundError):
            call_route()

    namespace.write(upsert_rows=[{"id": "new", "vector": [1.0, 2.0, 3.0]}])
    answer = other_node.query(rank_by=("vector", "ANN", [1.0, 2.0, 3.0]), top_k=5)
    assert [row.id for row in answer.rows] == ["new"] and answer.index_version > old_version
