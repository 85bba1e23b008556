"""The schema option `partition_key`."""

import time

import pytest
import turbopuffer
from test_patches import wait_until_indexed

KEY_SCHEMA = {"matter": {"type": "string", "partition_key": True}}
# Enough rows for the second layout.
ROW_COUNT = 9000
ROWS = [
    {"id": row_id, "vector": [1.0, row_id / ROW_COUNT], "matter": f"m{row_id % 100}"}
    for row_id in range(ROW_COUNT)
]


def wait_for_run_count(namespace, expected_count):
    deadline = time.monotonic() + 120
    while (metadata := namespace.metadata().to_dict())["run_count"] != expected_count:
        assert time.monotonic() < deadline
        time.sleep(0.05)
    return metadata


def list_ids(namespace, matter):
    return [row.id for row in namespace.query(filters=("matter", "Eq", matter), top_k=200).rows]


def test_a_schema_update_converts_the_indexed_rows(namespace):
    namespace.write(upsert_rows=ROWS)
    wait_for_run_count(namespace, 1)
    namespace.update_schema(schema=KEY_SCHEMA)
    wait_until_indexed(namespace)
    metadata = wait_for_run_count(namespace, 2)
    assert metadata["schema"]["matter"]["partition_key"] is True
    assert metadata["index"] == {"status": "up-to-date", "unconverted_rows": 0}
    assert metadata["approx_row_count"] == ROW_COUNT

    namespace.write(patch_rows=[{"id": 8, "matter": "m7"}, {"id": 107, "matter": None}], deletes=[207])
    for _ in ["unindexed", "indexed"]:
        assert list_ids(namespace, "m7") == [7, 8, *range(307, ROW_COUNT, 100)]
        assert list_ids(namespace, None) == [107]
        wait_until_indexed(namespace)


@pytest.mark.parametrize(
    ("schema", "message"),
    [
        ({"owner": {"type": "int", "partition_key": True}}, "one partition key"),
        ({"matter": {"type": "string", "filterable": False}}, "filterable: false"),
        ({"id": {"type": "uint", "partition_key": True}}, "not supported"),
        ({"matter": {"type": "string", "partition_key": "yes"}}, "not supported"),
    ],
)
def test_a_conflicting_declaration_is_refused(namespace, schema, message):
    namespace.write(upsert_rows=ROWS[:3], schema=KEY_SCHEMA)
    with pytest.raises(turbopuffer.BadRequestError, match=message):
        namespace.update_schema(schema=schema)


def test_a_key_with_a_text_index_is_filterable(namespace):
    namespace.write(upsert_rows=ROWS[:3], schema={"matter": KEY_SCHEMA["matter"] | {"glob": True}})
    assert list_ids(namespace, "m1") == [1]
    assert [row.id for row in namespace.query(filters=("matter", "Glob", "*2"), top_k=5).rows] == [2]


def test_a_cache_hint_can_name_a_key(namespace):
    namespace.write(upsert_rows=ROWS[:3])
    with pytest.raises(turbopuffer.BadRequestError, match="no partition key"):
        namespace.hint_cache_warm(extra_query={"partition_key": "m1"})
    namespace.update_schema(schema=KEY_SCHEMA)
    assert namespace.hint_cache_warm(extra_query={"partition_key": "m1"}).status == "ACCEPTED"
    with pytest.raises(turbopuffer.BadRequestError, match="unknown field `matter`"):
        namespace.hint_cache_warm(extra_query={"matter": "m1"})
