"""Searches, filters, paging and counts, on a namespace that has an index and later writes."""

import time
from collections import Counter

import numpy as np
import pytest
import turbopuffer

ROW_COUNT = 3000
INDEXING_TIMEOUT_SECONDS = 120
RANDOM = np.random.default_rng(1)
VECTORS = RANDOM.standard_normal((ROW_COUNT, 32), dtype="f4")
QUERIES = RANDOM.standard_normal((20, 32), dtype="f4")
LIVE_IDS = [id for id in range(ROW_COUNT) if id % 100 != 0]

FILTERS = [
    (None, lambda id: True),
    (("matter", "Eq", "m3"), lambda id: id % 10 == 3),
    (("matter", "NotIn", ["m1", "m2"]), lambda id: id % 10 not in (1, 2)),
    (("custodians", "Contains", "c5"), lambda id: id % 7 == 5),
    (("custodians", "ContainsAny", ["c1", "d2"]), lambda id: id % 7 == 1 or id % 3 == 2),
    (("date", "Eq", None), lambda id: id % 11 == 0),
    (("date", "Gte", "2015-01-01"), lambda id: id % 11 != 0 and id % 20 >= 15),
    (("date", "Lt", "2001-01-01"), lambda id: id % 11 == 0 or id % 20 == 0),
    (("And", [("id", "Gte", 2990), ("Not", ("matter", "Eq", "m3"))]), lambda id: id >= 2990 and id % 10 != 3),
    (("Or", [("id", "Eq", 7), ("id", "In", [100, 101])]), lambda id: id in (7, 100, 101)),
]


def create_row(id):
    return {
        "id": id,
        "vector": VECTORS[id].tolist(),
        "matter": f"m{id % 10}",
        "custodians": [f"c{id % 7}", f"d{id % 3}"],
        "date": f"{2000 + id % 20}-06-01T00:00:00Z" if id % 11 else None,
    }


def search_exactly(query, ids, top_k):
    distances = ((VECTORS[ids].astype("f8") - query) ** 2).sum(axis=1)
    return [(ids[index], distances[index]) for index in np.argsort(distances)[:top_k]]


@pytest.fixture(scope="module")
def name(base_urls):
    with turbopuffer.Turbopuffer(base_url=base_urls[1], api_key="dummy") as client:
        namespace = client.namespace("archive")
        rows = [create_row(id) for id in range(ROW_COUNT)]
        namespace.write(
            upsert_rows=rows[:-50], schema={"date": "datetime"}, distance_metric="euclidean_squared"
        )
        deadline = time.monotonic() + INDEXING_TIMEOUT_SECONDS
        while namespace.metadata().index.status != "up-to-date":
            assert time.monotonic() < deadline, "the namespace was not indexed"
            time.sleep(0.1)
        namespace.write(upsert_rows=rows[-50:], deletes=list(range(0, ROW_COUNT, 100)))
    return "archive"


@pytest.mark.parametrize(("filters", "matches"), FILTERS)
def test_filters_agree_across_operations(namespace, filters, matches):
    ids = [id for id in LIVE_IDS if matches(id)]
    assert namespace.query(aggregate_by={"total": ("Count",)}, filters=filters).aggregations == {
        "total": len(ids)
    }
    assert [row.id for row in namespace.query(filters=filters, limit=ROW_COUNT).rows] == ids

    found_count = 0
    for query in QUERIES:
        expected_ids, expected_distances = zip(*search_exactly(query, ids, 10), strict=True)
        rows = namespace.query(rank_by=("vector", "kNN", query.tolist()), filters=filters, top_k=10).rows
        assert tuple(row.id for row in rows) == expected_ids
        assert [row["$dist"] for row in rows] == pytest.approx(expected_distances, rel=1e-6)
        rows = namespace.query(rank_by=("vector", "ANN", query.tolist()), filters=filters, top_k=10).rows
        assert len(rows) == len(expected_ids) and all(row.id in ids for row in rows)
        found_count += len({row.id for row in rows} & set(expected_ids))
    assert found_count >= 0.95 * len(QUERIES) * min(10, len(ids))


def test_paging_in_id_order(namespace):
    ids = []
    while rows := namespace.query(
        rank_by=("id", "asc"), filters=("id", "Gt", ids[-1] if ids else 0), top_k=700
    ).rows:
        ids += [row.id for row in rows]
    assert ids == LIVE_IDS
    assert [row.id for row in namespace.query(rank_by=("id", "desc"), limit=2, offset=1).rows] == [2998, 2997]


def test_a_search_returns_the_requested_fields_and_statistics(namespace):
    answer = namespace.query(
        rank_by=("vector", "ANN", VECTORS[13].tolist()),
        limit={"total": 1},
        include_attributes=["matter"],
        consistency={"level": "eventual"},
        distance_metric="euclidean_squared",
        extra_body={"recall_target": 0.99},
    )
    assert [row.to_dict() for row in answer.rows] == [{"id": 13, "$dist": 0.0, "matter": "m3"}]
    assert answer.performance.server_total_ms > 0 and answer.performance.store_reads > 0
    assert answer.billing.billable_logical_bytes_returned > 0


def test_a_search_returns_at_most_n_rows_per_group(namespace):
    limit = {"total": 15, "per": {"attributes": ["matter"], "limit": 2}}
    found_count = 0
    for query in QUERIES:
        ranked_ids = [id for id, _ in search_exactly(query, LIVE_IDS, 200)]
        expected_ids = [
            id
            for rank, id in enumerate(ranked_ids)
            if sum(other % 10 == id % 10 for other in ranked_ids[:rank]) < 2
        ][:15]
        rows = namespace.query(rank_by=("vector", "kNN", query.tolist()), limit=limit).rows
        assert [row.id for row in rows] == expected_ids and rows[0].to_dict().keys() == {"id", "$dist"}
        rows = namespace.query(rank_by=("vector", "ANN", query.tolist()), limit=limit).rows
        assert len(rows) == 15 and max(Counter(row.id % 10 for row in rows).values()) <= 2
        found_count += len({row.id for row in rows} & set(expected_ids))
    assert found_count >= 0.95 * len(QUERIES) * 15


def test_max_distance_returns_only_near_duplicates(namespace):
    for id, expected_ids in [(13, [13]), (2999, [2999]), (100, [])]:
        rank_by = ("vector", "ANN", (VECTORS[id] + 0.01).tolist())
        rows = namespace.query(rank_by=rank_by, top_k=100, extra_body={"max_distance": 0.5}).rows
        assert [row.id for row in rows] == expected_ids


def test_rows_in_the_order_of_attributes(namespace):
    def get_year(id):
        return 2000 + id % 20 if id % 11 else 0

    rows = namespace.query(rank_by=("date", "desc"), top_k=200, offset=3, include_attributes=["date"]).rows
    assert [row.id for row in rows] == sorted(LIVE_IDS, key=lambda id: -get_year(id))[3:203]
    assert rows[0]["date"].startswith("2019-06-01")
    rows = namespace.query(rank_by=[("matter", "asc"), ("date", "asc"), ("id", "desc")], top_k=400).rows
    assert [row.id for row in rows] == sorted(LIVE_IDS, key=lambda id: (id % 10, get_year(id), -id))[:400]
    limit = {"total": 3, "per": {"attributes": ["matter"], "limit": 1}}
    assert [row.id for row in namespace.query(rank_by=("date", "desc"), limit=limit).rows] == [19, 18, 17]


def test_counts_by_group(namespace):
    answer = namespace.query(aggregate_by={"total": ("Count",)}, group_by=["matter"])
    counts = Counter(f"m{id % 10}" for id in LIVE_IDS)
    assert answer.aggregation_groups == [{"matter": name, "total": counts[name]} for name in sorted(counts)]
    answer = namespace.query(
        aggregate_by={"total": ("Count",)},
        group_by=["date", {"custodian": ("ForEachUnique", "custodians")}],
        filters=("id", "In", [1, 11, 44]),
        top_k=4,
    )
    assert [(group["date"], group["custodian"], group["total"]) for group in answer.aggregation_groups] == [
        (None, "c2", 1),
        (None, "c4", 1),
        (None, "d2", 2),
        ("2001-06-01T00:00:00.000Z", "c1", 1),
    ]


def test_a_multi_query_equals_its_queries(namespace):
    queries = [
        {"rank_by": ("vector", "kNN", QUERIES[0].tolist()), "top_k": 5},
        {"aggregate_by": {"total": ("Count",)}, "group_by": ["matter"]},
        # The response is large enough to be sent in pieces.
        {"rank_by": ("date", "asc"), "top_k": ROW_COUNT, "include_attributes": True},
        {"filters": ("id", "Eq", 100), "top_k": 1},
        {"aggregate_by": {"total": ("Count",)}},
    ]
    for subset in (queries, queries[:2]):
        answer = namespace.multi_query(queries=subset, vector_encoding="base64")
        for query, result in zip(subset, answer.results, strict=True):
            expected = namespace.query(**query, vector_encoding="base64").to_dict()
            common_names = {"index_version", "performance", "billing"}
            assert result.to_dict() == {name: expected[name] for name in expected.keys() - common_names}


@pytest.mark.parametrize(
    ("query", "message"),
    [
        ({"rank_by": ("year", "asc"), "top_k": 1}, "not found in the schema"),
        ({"rank_by": ("custodians", "asc"), "top_k": 1}, "scalar"),
        ({"limit": {"total": 1, "per": {"attributes": ["custodians"], "limit": 1}}}, "scalar"),
        ({"limit": {"total": 1, "per": {"attributes": [], "limit": 1}}}, "limit.per.attributes"),
        ({"limit": {"total": 1, "per": {"attributes": ["matter"], "limit": 0}}}, "limit.per.limit"),
        ({"aggregate_by": {"total": ("Count",)}, "group_by": ["custodians"]}, "ForEachUnique"),
        ({"aggregate_by": {"matter": ("Count",)}, "group_by": ["matter"]}, "twice"),
        ({"group_by": ["matter"], "top_k": 1}, "needs aggregate_by"),
        ({"top_k": 1, "max_distance": 1}, "needs rank_by"),
        ({"rank_by": ("vector", "ANN", QUERIES[0].tolist()), "max_distance": -1}, "at least 0"),
        ({"top_k": 1, "snapshot": "hold"}, r"queries\[1\]: snapshot"),
    ],
)
def test_an_invalid_query_fails_its_multi_query(namespace, query, message):
    with pytest.raises(turbopuffer.BadRequestError, match=message):
        namespace.multi_query(queries=[{"top_k": 1}, query])


def test_recall_and_cache_warming(namespace):
    assert namespace.hint_cache_warm().status == "ACCEPTED"
    result = namespace.recall(num=20, top_k=5, include_ground_truth=True)
    assert result.avg_recall >= 0.9 and result.avg_ann_count == result.avg_exhaustive_count == 5
    assert [len(sample.nearest_neighbors) for sample in result.ground_truth] == [5] * 20
    assert namespace.recall(filters=("matter", "Eq", "m3")).avg_recall >= 0.9


def test_unsupported_queries_are_refused(namespace):
    with pytest.raises(turbopuffer.BadRequestError, match="rank_by"):
        namespace.query(rank_by=("matter", "SparseKNN", {"m1": 1.0}), top_k=1)
    with pytest.raises(turbopuffer.BadRequestError, match="rerank_by"):
        namespace.multi_query(queries=[{"rank_by": ("id", "asc"), "top_k": 1}], rerank_by={"model": "large"})
    with pytest.raises(turbopuffer.BadRequestError, match="euclidean_squared"):
        namespace.query(rank_by=("id", "asc"), top_k=1, distance_metric="cosine_distance")


def test_filterable_scalars_are_returned_without_a_read(namespace):
    query = {"rank_by": ("date", "desc"), "top_k": ROW_COUNT}
    answer = namespace.query(**query, include_attributes=["date", "matter"])
    whole_rows = namespace.query(**query, include_attributes=["date", "matter", "custodians"]).to_dict()[
        "rows"
    ]
    assert answer.performance.store_reads == 0
    assert answer.to_dict()["rows"] == [
        {name: value for name, value in row.items() if name != "custodians"} for row in whole_rows
    ]


def test_a_negative_zero_keeps_its_sign(create_client):
    namespace = create_client().namespace("zeros")
    rows = [{"id": id, "vector": [1, id], "weight": weight} for id, weight in enumerate([-0.0, 0.0, 1.5])]
    namespace.write(upsert_rows=rows, schema={"weight": "float"}, distance_metric="euclidean_squared")
    for names in (["weight"], ["weight", "vector"]):
        found_rows = namespace.query(top_k=3, include_attributes=names).rows
        assert [str(float(row.weight)) for row in found_rows] == ["-0.0", "0.0", "1.5"]
