"""Searches, filters, paging and counts, on a namespace that has an index and later writes."""

import time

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


def test_recall_and_cache_warming(namespace):
    assert namespace.hint_cache_warm().status == "ACCEPTED"
    result = namespace.recall(num=20, top_k=5, include_ground_truth=True)
    assert result.avg_recall >= 0.9 and result.avg_ann_count == result.avg_exhaustive_count == 5
    assert [len(sample.nearest_neighbors) for sample in result.ground_truth] == [5] * 20
    assert namespace.recall(filters=("matter", "Eq", "m3")).avg_recall >= 0.9


def test_unsupported_queries_are_refused(namespace):
    with pytest.raises(turbopuffer.BadRequestError, match="rank_by"):
        namespace.query(rank_by=("matter", "BM25", "m1"), top_k=1)
    with pytest.raises(turbopuffer.BadRequestError, match="queries"):
        namespace.multi_query(queries=[{"rank_by": ("id", "asc"), "top_k": 1}])
    with pytest.raises(turbopuffer.BadRequestError, match="euclidean_squared"):
        namespace.query(rank_by=("id", "asc"), top_k=1, distance_metric="cosine_distance")
