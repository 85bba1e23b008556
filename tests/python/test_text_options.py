"""Revisions of the analyzer, options that cannot be disabled, and filters without a condition."""

import time

import pytest
import turbopuffer
from test_patches import wait_until_indexed
from test_text import list_ids

TEXTS = ["partial payment", "the parties", "partygoer", "résumé"]
ROWS = [{"id": index, "vector": [1.0, index], "text": text} for index, text in enumerate(TEXTS)]
PREFIX = ("text", "ContainsAllTokens", "party", {"last_as_prefix": True})
FOLDED_WORD = ("text", "ContainsAllTokens", "resume")


def create_schema(**options):
    return {
        "text": {"type": "string", "full_text_search": {"stemming": True, "ascii_folding": True, **options}}
    }


def get_revision(namespace):
    return namespace.schema()["text"].full_text_search.revision


def test_delete_by_prefix_keeps_the_words_that_share_only_its_stem(namespace):
    namespace.write(upsert_rows=ROWS, schema=create_schema())
    assert get_revision(namespace) == 1
    assert namespace.write(delete_by_filter=PREFIX).rows_deleted == 1
    assert list_ids(namespace, ("id", "Gte", 0)) == [0, 1, 3]


def test_attribute_keeps_its_revision_until_a_later_one_is_declared(create_client, name, namespace):
    namespace.write(upsert_rows=ROWS[:3], schema=create_schema(revision=0))
    wait_until_indexed(namespace)
    namespace.write(upsert_rows=ROWS[3:], schema=create_schema())
    assert get_revision(namespace) == 0
    assert list_ids(namespace, ("text", "ContainsAllTokens", "party")) == [1]
    assert list_ids(namespace, FOLDED_WORD) == []
    with pytest.raises(turbopuffer.BadRequestError, match="only stems"):
        namespace.write(delete_by_filter=PREFIX)
    create_client().post(f"/v1/namespaces/{name}/snapshots", body={"name": "hold"}, cast_to=object)

    namespace.update_schema(schema=create_schema(revision=1))
    deadline = time.monotonic() + 120
    while True:
        try:
            assert list_ids(namespace, FOLDED_WORD) == [3]
            break
        except turbopuffer.ConflictError:
            assert time.monotonic() < deadline
            time.sleep(0.05)
    assert list_ids(namespace, PREFIX) == [2]
    snapshot = {"snapshot": "hold"}
    assert list_ids(namespace, ("text", "ContainsAllTokens", "party"), extra_body=snapshot) == [1]
    assert list_ids(namespace, FOLDED_WORD, extra_body=snapshot) == []
    with pytest.raises(turbopuffer.BadRequestError, match="later revision"):
        namespace.update_schema(schema=create_schema(revision=0))


@pytest.mark.parametrize("option", ["full_text_search", "glob", "regex", "partition_key"])
def test_false_is_refused_only_for_an_enabled_option(namespace, option):
    disabled = {"text": {"type": "string", option: False}}
    namespace.write(upsert_rows=ROWS, schema=disabled)
    namespace.update_schema(schema={"text": {"type": "string", option: True}})
    namespace.update_schema(schema={"text": {"type": "string", option: None}})
    with pytest.raises(turbopuffer.BadRequestError, match=f"{option}, which cannot be disabled"):
        namespace.write(upsert_rows=ROWS, schema=disabled)


@pytest.mark.parametrize("filters", [("And", []), ("text", "NotIn", []), ("Not", ("id", "In", []))])
def test_patch_by_a_filter_without_a_condition_is_refused(namespace, filters):
    namespace.write(upsert_rows=ROWS)
    with pytest.raises(turbopuffer.BadRequestError, match="patch_by_filter: .*no condition"):
        namespace.write(patch_by_filter={"filters": filters, "patch": {"text": "a"}})
    patch = {"filters": ("id", "NotEq", None), "patch": {"text": "a"}}
    assert namespace.write(patch_by_filter=patch).rows_patched == len(ROWS)
