"""Token, glob and regex filters, in each kind of request."""

import time

import pytest
import turbopuffer
from test_patches import wait_until_indexed

SCHEMA = {
    "text": {"type": "string", "full_text_search": True, "regex": True},
    "paths": {"type": "[]string", "glob": True},
}
ROWS = [
    {"id": 1, "vector": [1.0, 0.0], "text": "Late payment of INV-17.", "paths": ["mail/a.eml", "A.PDF"]},
    {"id": 2, "vector": [1.0, 1.0], "text": "The payment was late. " + "filler " * 1000, "paths": ["b.pdf"]},
    {"id": 3, "vector": [0.0, 1.0], "text": "A late, partial payment by MÜLLER"},
    {"id": 4, "vector": [-1.0, 1.0]},
]
PHRASE = ("text", "ContainsTokenSequence", "late payment")
EXPECTED_IDS = [
    (("text", "ContainsAllTokens", "payment late"), [1, 2, 3]),
    (("text", "ContainsAllTokens", "late part", {"last_as_prefix": True}), [3]),
    (("text", "ContainsAnyToken", "müller filler"), [2, 3]),
    (PHRASE, [1]),
    ((*PHRASE, {"slop": 1}), [1, 3]),
    (("Not", PHRASE), [2, 3, 4]),
    (("text", "Regex", r"INV-\d+"), [1]),
    (("paths", "Glob", "*.pdf"), [2]),
    (("paths", "IGlob", "*.pdf"), [1, 2]),
    (("paths", "NotGlob", "mail/**"), [2, 3, 4]),
    (("paths", "NotIGlob", "?.pdf"), [3, 4]),
]


def list_ids(namespace, filters, **query):
    return [row.id for row in namespace.query(filters=filters, **{"top_k": 10, **query}).rows]


def test_text_filters_select_the_same_rows_in_each_kind_of_query(namespace):
    namespace.write(upsert_rows=ROWS, schema=SCHEMA)
    for _ in ["unindexed", "indexed"]:
        for filters, expected in EXPECTED_IDS:
            assert list_ids(namespace, filters) == expected
            assert list_ids(namespace, filters, rank_by=("vector", "ANN", [1.0, 0.0])) == expected
            assert (
                list_ids(namespace, ("And", [filters, ("id", "Gt", expected[0])]), top_k=1) == expected[1:2]
            )
            response = namespace.query(filters=filters, aggregate_by={"rows": ("Count",)})
            assert response.aggregations == {"rows": len(expected)}
        wait_until_indexed(namespace)
    attribute = namespace.schema()["text"]
    assert (attribute.full_text_search.tokenizer, attribute.filterable) == ("word_v4", False)


@pytest.mark.parametrize("is_indexed", [False, True])
def test_text_filters_select_the_rows_of_writes_and_of_snapshots(create_client, name, namespace, is_indexed):
    namespace.write(upsert_rows=ROWS, schema=SCHEMA)
    if is_indexed:
        wait_until_indexed(namespace)
    create_client().post(f"/v1/namespaces/{name}/snapshots", body={"name": "hold"}, cast_to=object)
    patch = {"filters": PHRASE, "patch": {"text": "settled"}}
    assert namespace.write(patch_by_filter=patch).rows_patched == 1
    patches = [{"id": row_id, "text": "late payment again"} for row_id in [1, 2, 4]]
    assert namespace.write(patch_rows=patches, patch_condition=("text", "Regex", "filler")).rows_patched == 1
    assert (
        namespace.write(
            deletes=[1, 2, 4], delete_condition=("text", "ContainsAnyToken", "filler")
        ).rows_deleted
        == 0
    )
    assert namespace.write(delete_by_filter=("text", "ContainsAllTokens", "payment late a")).rows_deleted == 1
    for _ in ["unindexed", "indexed"]:
        assert list_ids(namespace, ("text", "ContainsAnyToken", "payment")) == [2]
        assert list_ids(namespace, ("text", "Regex", "^settled$")) == [1]
        assert list_ids(namespace, PHRASE, extra_body={"snapshot": "hold"}) == [1]
        wait_until_indexed(namespace)


def test_an_existing_attribute_is_indexed_afterwards(namespace):
    namespace.write(upsert_rows=[ROWS[0], ROWS[2]])
    wait_until_indexed(namespace)
    with pytest.raises(turbopuffer.BadRequestError, match="full_text_search: true"):
        list_ids(namespace, PHRASE)
    namespace.update_schema(schema={"text": {"type": "string", "full_text_search": {"stemming": True}}})
    deadline = time.monotonic() + 120
    while True:
        try:
            assert list_ids(namespace, ("text", "ContainsTokenSequence", "partial payments")) == [3]
            break
        except turbopuffer.ConflictError:
            assert time.monotonic() < deadline
            time.sleep(0.05)
    assert list_ids(namespace, ("text", "Eq", ROWS[0]["text"])) == [1]
