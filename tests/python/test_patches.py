"""Patches and conditional writes."""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
import turbopuffer

ROWS = [
    {"id": 1, "vector": [1.0, 0.0], "matter": "m1", "tags": ["hot"], "revision": 1},
    {"id": 2, "vector": [1.0, 1.0], "matter": "m1", "tags": [], "revision": 5},
    {"id": 3, "vector": [0.0, 1.0], "matter": "m2"},
]


def get_values(namespace, attribute, **query):
    rows = namespace.query(top_k=10, include_attributes=[attribute], **query).rows
    return {row.id: row.to_dict().get(attribute) for row in rows}


def wait_until_indexed(namespace):
    deadline = time.monotonic() + 120
    while namespace.metadata().index.status != "up-to-date":
        assert time.monotonic() < deadline
        time.sleep(0.05)


@pytest.mark.parametrize(
    "fields",
    [
        {"patch_rows": [{"id": 1, "tags": None}, {"id": 3, "tags": ["privileged"]}, {"id": 4, "tags": []}]},
        {"patch_columns": {"id": [1, 3, 4], "tags": [None, ["privileged"], []]}},
    ],
)
def test_a_patch_changes_only_the_named_attributes_of_existing_rows(namespace, fields):
    namespace.write(upsert_rows=[*ROWS, {"id": 4, "vector": [2.0, 1.0]}])
    wait_until_indexed(namespace)
    namespace.write(deletes=[4])
    result = namespace.write(**fields, return_affected_ids=True)
    assert (result.rows_affected, result.rows_patched, result.patched_ids) == (2, 2, [1, 3])
    first_row = {name: value for name, value in ROWS[0].items() if name != "tags"}
    for _ in ["unindexed", "indexed"]:
        rows = namespace.query(top_k=10, include_attributes=True).rows
        assert [row.to_dict() for row in rows] == [first_row, ROWS[1], ROWS[2] | {"tags": ["privileged"]}]
        search = {"rank_by": ("vector", "ANN", [0.0, 1.0]), "filters": ("tags", "NotContains", "privileged")}
        assert get_values(namespace, "tags", **search) == {2: [], 1: None}
        wait_until_indexed(namespace)


def test_the_operations_of_one_write_apply_in_the_documented_order(namespace):
    namespace.write(upsert_rows=ROWS)
    result = namespace.write(
        delete_by_filter=("revision", "Eq", 1),
        patch_by_filter={"filters": ("state", "Eq", None), "patch": {"state": "held"}},
        patch_rows=[{"id": 1, "state": "lost"}, {"id": 2, "state": "released"}],
        patch_condition=("state", "NotEq", None),
        return_affected_ids=True,
    )
    assert (result.deleted_ids, result.patched_ids, result.rows_remaining) == ([1], [2, 3], False)
    assert get_values(namespace, "state") == {2: "released", 3: "held"}


def test_a_conditional_upsert_inserts_absent_rows_and_compares_with_the_new_values(namespace):
    assert namespace.write(upsert_rows=ROWS[:2], upsert_condition=("id", "Eq", None)).rows_upserted == 2
    assert namespace.write(upsert_rows=ROWS, upsert_condition=("id", "Eq", None)).rows_upserted == 1
    assert namespace.write(upsert_rows=ROWS, upsert_condition=("id", "Eq", None)).rows_upserted == 0
    rows = [{"id": number, "vector": [3.0, 1.0], "revision": number + 1} for number in [1, 2, 3, 4]]
    condition = ("revision", "Lt", {"$ref_new": "revision"})
    result = namespace.write(upsert_rows=rows, upsert_condition=condition, return_affected_ids=True)
    assert result.upserted_ids == [1, 3, 4]
    assert get_values(namespace, "revision") == {1: 2, 2: 5, 3: 4, 4: 5}


@pytest.mark.parametrize(
    ("operator", "deleted_ids"),
    [("Eq", [3]), ("NotEq", [1, 2]), ("Lt", None), ("Lte", [3]), ("Gt", [1, 2]), ("Gte", [1, 2, 3])],
)
def test_the_new_values_of_a_delete_are_null(namespace, operator, deleted_ids):
    namespace.write(upsert_rows=ROWS)
    condition = ("revision", operator, {"$ref_new": "revision"})
    result = namespace.write(deletes=[1, 2, 3, 4], delete_condition=condition, return_affected_ids=True)
    assert (result.deleted_ids, result.rows_deleted) == (deleted_ids, len(deleted_ids or []))
    assert set(get_values(namespace, "matter")) == {1, 2, 3} - set(deleted_ids or [])


def test_each_row_is_compared_with_its_own_new_value(namespace):
    ids = [str(uuid.UUID(int=number << 100)) for number in range(500)]
    dates = [f"{1700 + number}-01-01" for number in range(500)]
    columns = {"id": ids, "vector": [[1.0]] * 500, "sent": dates}
    namespace.write(upsert_columns=columns, schema={"id": "uuid", "sent": "datetime"})
    result = namespace.write(
        patch_columns={"id": [row_id.upper() for row_id in ids], "sent": dates[::-1]},
        patch_condition=("sent", "Lt", {"$ref_new": "sent"}),
        return_affected_ids=True,
    )
    assert result.patched_ids == ids[:250]


@pytest.mark.parametrize("create_client", ["sync"], indirect=True)
def test_concurrent_read_modify_write_loses_no_tag(create_client, name):
    namespaces = [create_client(index % 2).namespace(name) for index in range(8)]
    namespaces[0].write(upsert_rows=ROWS)

    def add_tag(index):
        while True:
            [row] = namespaces[index].query(filters=("id", "Eq", 2), top_k=1, include_attributes=True).rows
            patch = {"id": 2, "tags": [*row["tags"], f"t{index}"], "revision": row["revision"] + 1}
            condition = ("revision", "Eq", row["revision"])
            if namespaces[index].write(patch_rows=[patch], patch_condition=condition).rows_patched:
                return

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(add_tag, range(8)))
    assert sorted(get_values(namespaces[0], "tags")[2]) == [f"t{index}" for index in range(8)]


def test_patches_cannot_grow_a_row_beyond_its_limit(namespace):
    schema = {name: {"type": "string", "filterable": False} for name in "abc"}
    namespace.write(upsert_rows=[ROWS[0] | {"a": "x" * 400_000}], schema=schema)
    namespace.write(patch_rows=[{"id": 1, "b": "y" * 400_000}])
    with pytest.raises(turbopuffer.BadRequestError, match="the limit is 1048576"):
        namespace.write(patch_by_filter={"filters": ("matter", "Eq", "m1"), "patch": {"c": "z" * 400_000}})
    assert namespace.write(patch_rows=[{"id": 1, "a": None, "c": "z" * 400_000}]).rows_patched == 1


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"patch_rows": [{"id": 1, "vector": [1.0, 2.0]}]}, "cannot change the vector"),
        ({"patch_rows": [{"id": 1, "revision": "new"}]}, "expected int"),
        ({"patch_rows": [{"id": 1}, {"id": 1}]}, "duplicate id 1"),
        ({"patch_rows": [{"id": number} for number in range(50_001)]}, "at most 50000 ids"),
        ({"patch_columns": {"id": [1]}}, "exclude each other"),
        ({"deletes": [1]}, "both patched and deleted"),
        ({"patch_by_filter": {"filters": ("id", "Eq", 2), "patch": {"id": 7}}}, "cannot change the id"),
        ({"patch_condition": ("revison", "Eq", None)}, "attribute not found"),
        ({"patch_condition": ("revision", "Lt", {"$ref_new": "revison"})}, "not in the schema"),
        ({"patch_condition": ("revision", "Lt", {"$ref_new": "matter"})}, "expected int"),
        (
            {"delete_by_filter": ("id", "Eq", 2), "delete_condition": ("id", "Eq", 3)},
            "applies only to deletes",
        ),
    ],
)
def test_an_invalid_patch_changes_nothing(namespace, fields, cause):
    namespace.write(upsert_rows=ROWS)
    with pytest.raises(turbopuffer.BadRequestError, match=cause):
        namespace.write(**{"patch_rows": [{"id": 1, "matter": "m9"}], **fields})
    assert get_values(namespace, "matter") == {1: "m1", 2: "m1", 3: "m2"}


def test_a_patch_creates_no_namespace(namespace):
    with pytest.raises(turbopuffer.NotFoundError):
        namespace.write(patch_rows=[{"id": 1, "matter": "m9"}])


def test_a_row_that_a_filter_and_its_id_select_is_reported_once(namespace):
    row_id, matter_filter = str(uuid.UUID(int=0xABC)), ("matter", "Eq", "m1")
    namespace.write(upsert_rows=[ROWS[0] | {"id": row_id}], schema={"id": "uuid"})
    result = namespace.write(
        patch_by_filter={"filters": matter_filter, "patch": {"revision": 2}},
        patch_rows=[{"id": row_id, "tags": []}],
        return_affected_ids=True,
    )
    assert (result.rows_patched, result.patched_ids) == (1, [row_id])
    result = namespace.write(
        delete_by_filter=matter_filter, deletes=[row_id.upper()], return_affected_ids=True
    )
    assert result.deleted_ids == [row_id]
