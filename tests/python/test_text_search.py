"""Keyword and hybrid searches."""

import math

import pytest
import turbopuffer

ROWS = [
    {"id": 1, "vector": [1, 0], "title": "Lease", "text": "The tenant was late with a payment.", "file": "a"},
    {"id": 2, "vector": [2, 0], "title": "Late payments", "text": "Payments, late payments.", "file": "a"},
    {"id": 3, "vector": [3, 0], "title": "Roof", "text": "Water damaged the lease.", "file": "b"},
    {"id": 4, "vector": [4, 0], "file": "b"},
]
NEAREST = {"rank_by": ("vector", "ANN", [4, 0]), "top_k": 3}
KEYWORDS = {"rank_by": ("text", "BM25", "late payment")}


@pytest.fixture
def namespace(namespace):
    schema = {
        "title": {"type": "string", "full_text_search": True},
        "text": {"type": "string", "full_text_search": {"stemming": True, "remove_stopwords": True}},
    }
    namespace.write(upsert_rows=ROWS, schema=schema, distance_metric="euclidean_squared")
    return namespace


def search_scores(namespace, rank_by, **options):
    return {row.id: row["$dist"] for row in namespace.query(rank_by=rank_by, **options).rows}


def test_scores_follow_the_formula_and_the_analyzer(namespace):
    # Each text has 3 tokens, and 2 of the 3 texts have both terms.
    rarity = math.log(1 + 1.5 / 2.5)
    scores = search_scores(namespace, ("text", "BM25", "the late payment"))
    assert list(scores) == [2, 1]
    assert scores == pytest.approx({2: rarity * (1 + 4.4 / 3.2), 1: 2 * rarity})
    assert search_scores(namespace, ("text", "BM25", "the")) == {}
    assert search_scores(namespace, ("title", "BM25", "l", {"last_as_prefix": True})) == {1: 1, 2: 1}


def test_sum_max_and_product_combine_clauses(namespace):
    in_title = ("title", "BM25", "lease late")
    in_text = ("text", "BM25", "lease late")
    title_scores = search_scores(namespace, in_title)
    text_scores = search_scores(namespace, in_text)
    operands = {id: [0.7 * title_scores.get(id, 0), text_scores[id]] for id in (1, 2, 3)}
    for name, combine, product in [
        ("Sum", sum, ("Product", 0.7, in_title)),
        ("Max", max, ("Product", in_title, 0.7)),
    ]:
        expected = {id: combine(scores) for id, scores in operands.items()}
        assert search_scores(namespace, (name, [product, in_text])) == pytest.approx(expected)


def test_filters_and_limits_select_rows_without_changing_scores(namespace):
    rank_by = ("text", "BM25", "late payment water")
    scores = search_scores(namespace, rank_by)
    assert list(scores) == [2, 3, 1]
    phrase = ("text", "ContainsTokenSequence", "tenant was late")
    assert search_scores(namespace, rank_by, filters=phrase) == {1: scores[1]}
    assert search_scores(namespace, rank_by, top_k=1, offset=1) == {3: scores[3]}
    limit = {"total": 9, "per": {"attributes": ["file"], "limit": 1}}
    assert search_scores(namespace, rank_by, limit=limit) == {2: scores[2], 3: scores[3]}


def test_patched_and_deleted_text_does_not_count(namespace):
    namespace.write(patch_rows=[{"id": 4, "text": "late"}, {"id": 1, "text": None}], deletes=[2, 3])
    (row,) = namespace.query(**KEYWORDS, include_attributes=["text"]).rows
    assert row.to_dict() == {"id": 4, "$dist": pytest.approx(math.log(1 + 0.5 / 1.5)), "text": "late"}


def test_rank_fusion_merges_lists_and_their_attributes(namespace):
    queries = [NEAREST | {"include_attributes": ["vector"]}, KEYWORDS | {"include_attributes": ["file"]}]
    (result,) = namespace.multi_query(queries=queries, rerank_by=("RRF",)).results
    assert [row.to_dict() for row in result.rows] == [
        {"id": 2, "$dist": pytest.approx(1 / 63 + 1 / 61), "vector": [2, 0], "file": "a"},
        {"id": 4, "$dist": pytest.approx(1 / 61), "vector": [4, 0]},
        {"id": 1, "$dist": pytest.approx(1 / 62), "file": "a"},
        {"id": 3, "$dist": pytest.approx(1 / 62), "vector": [3, 0]},
    ]


def test_rank_fusion_takes_weights_a_constant_and_a_page(namespace):
    rerank_by = ("RRF", {"rank_constant": 1, "weights": [9, 0.7]})
    answer = namespace.multi_query(queries=[NEAREST, KEYWORDS], rerank_by=rerank_by, limit=2, offset=1)
    assert [(row.id, row["$dist"]) for row in answer.results[0].rows] == [
        (3, pytest.approx(9 / 3)),
        (2, pytest.approx(9 / 4 + 0.7 / 2)),
    ]


def test_attribute_without_an_index_is_refused(namespace):
    with pytest.raises(turbopuffer.BadRequestError, match="full_text_search"):
        namespace.query(rank_by=("file", "BM25", "a"))
