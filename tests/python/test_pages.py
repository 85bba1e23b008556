"""Pages that continue a cursor."""

import numpy as np
import pytest
import turbopuffer

ROW_COUNT = 200
VECTORS = np.random.default_rng(2).standard_normal((ROW_COUNT, 8), dtype="f4")
SEARCH = ("vector", "ANN", VECTORS[0].tolist())
RANKINGS = [SEARCH, ("text", "BM25", "lien lease"), ("year", "desc"), ("id", "desc")]


def write_rows(namespace):
    rows = [
        {
            "id": f"{id:0>40}",
            "vector": VECTORS[id].tolist(),
            "document": f"d{id % 23}",
            "year": 2000 + id % 3 if id % 7 else None,
            "text": "lien " * (1 + id % 4) + "lease" * (id % 2),
        }
        for id in range(ROW_COUNT)
    ]
    schema = {"text": {"type": "string", "full_text_search": True}}
    namespace.write(upsert_rows=rows, schema=schema, distance_metric="euclidean_squared")


@pytest.mark.parametrize("rank_by", RANKINGS)
@pytest.mark.parametrize("group_limit", [{}, {"per": {"attributes": ["document"], "limit": 3}}])
def test_pages_from_alternating_nodes_add_up_to_the_whole_answer(create_client, name, rank_by, group_limit):
    namespaces = [create_client(index).namespace(name) for index in range(2)]
    write_rows(namespaces[0])
    query = {"rank_by": rank_by, "filters": ("document", "NotEq", "d1")}
    whole = namespaces[0].query(**query, limit={"total": ROW_COUNT, **group_limit})
    assert not hasattr(whole, "next_cursor")
    ids, cursor = [], None
    for index in range(ROW_COUNT):
        limit = {"total": 7 + index, **group_limit}
        page = namespaces[index % 2].query(**query, limit=limit, extra_body={"cursor": cursor})
        ids += [row.id for row in page.rows]
        if (cursor := getattr(page, "next_cursor", None)) is None:
            break
    assert ids == [row.id for row in whole.rows]


def test_each_query_of_a_request_has_its_cursor_and_a_snapshot_keeps_its_rows(create_client, name):
    client = create_client()
    namespace = client.namespace(name)
    write_rows(namespace)
    client.post(f"/v1/namespaces/{name}/snapshots", body={"name": "hold"}, cast_to=object)
    queries = [{"rank_by": rank_by, "top_k": 5} for rank_by in RANKINGS]
    expected = namespace.multi_query(queries=[query | {"offset": 5} for query in queries]).results
    results = namespace.multi_query(queries=queries, extra_body={"snapshot": "hold"}).results
    namespace.write(deletes=list({row.id for result in expected for row in result.rows}))
    queries = [query | {"cursor": result.next_cursor} for query, result in zip(queries, results, strict=True)]
    results = namespace.multi_query(queries=queries, extra_body={"snapshot": "hold"}).results
    assert [result.rows for result in results] == [result.rows for result in expected]


def test_a_cursor_is_refused_by_any_other_query(create_client, name):
    client = create_client()
    namespace, other = client.namespace(name), client.namespace(name + "-other")
    write_rows(namespace)
    write_rows(other)
    query = {"rank_by": SEARCH, "top_k": 5, "filters": ("year", "Eq", 2001)}
    cursor = namespace.query(**query).next_cursor

    def assert_refusal(message, target=namespace, cursor=cursor, **changes):
        with pytest.raises(turbopuffer.BadRequestError, match=message):
            target.query(**query | changes, extra_body={"cursor": cursor})

    assert_refusal("another query", other)
    assert_refusal("another query", filters=("year", "Gte", 2001))
    assert_refusal("another query", rank_by=("vector", "ANN", VECTORS[1].tolist()))
    assert_refusal("excludes offset", offset=5)
    assert_refusal("has an offset", cursor=namespace.query(**query, offset=5).next_cursor)
    for text in ["", "é", cursor[:-4], cursor[:20] + cursor[21:], cursor.swapcase(), "A" * (4 << 20)]:
        assert_refusal("malformed", cursor=text)
    with pytest.raises(turbopuffer.BadRequestError, match="rerank_by excludes cursor"):
        namespace.multi_query(queries=[query | {"cursor": cursor}], rerank_by=("RRF",))
    namespace.delete_all()
    write_rows(namespace)
    assert_refusal("another namespace")


def test_a_search_is_refused_after_ten_thousand_rows_and_an_order_continues(namespace):
    ids = list(range(10_001))
    columns = {"id": ids, "vector": [[id, 1] for id in ids], "year": [2000] * len(ids)}
    namespace.write(upsert_columns=columns, distance_metric="euclidean_squared")
    query = {"rank_by": ("vector", "kNN", [0, 1])}
    cursor = namespace.query(**query, top_k=9_999).next_cursor
    page = namespace.query(**query, top_k=1, extra_body={"cursor": cursor})
    assert [row.id for row in page.rows] == [9_999]
    with pytest.raises(turbopuffer.BadRequestError, match="limit of 10000 rows"):
        namespace.query(**query, top_k=1, extra_body={"cursor": page.next_cursor})
    query = {"rank_by": ("year", "asc"), "top_k": 10_000}
    page = namespace.query(**query, extra_body={"cursor": namespace.query(**query).next_cursor})
    assert [row.id for row in page.rows] == [10_000]


def list_page_ids(namespace, page_size, group_limit, **query):
    ids, cursor = [], None
    while True:
        limit = {"total": page_size, "per": {"attributes": ["document"], "limit": group_limit}}
        page = namespace.query(**query, limit=limit, extra_body={"cursor": cursor})
        ids += [row.id for row in page.rows]
        if not (cursor := getattr(page, "next_cursor", None)):
            return ids


def test_a_search_with_a_group_limit_continues_until_ten_thousand_rows(namespace):
    ids = list(range(9_999))
    columns = {"id": ids, "vector": [[id, 1] for id in ids], "document": ids}
    namespace.write(upsert_columns=columns, distance_metric="euclidean_squared")
    assert list_page_ids(namespace, 5_000, 2, rank_by=("vector", "kNN", [0, 1])) == ids


@pytest.mark.parametrize("format_id", [int, "{:05}".format])
def test_an_order_skips_thousands_of_rows_of_groups_that_fill_within_a_page(namespace, format_id):
    # The first page almost fills groups 0 to 2. Each then has more surplus rows than a scan selects.
    documents = [0, 1, 2] * 2_999 + [0] * 3_000 + [1] * 3_000 + [2] * 3_000 + [3, 0, 4]
    ids = [format_id(index) for index in range(len(documents))]
    years = [index // 700 for index in range(len(ids))]
    namespace.write(
        upsert_columns={"id": ids, "vector": [[1, 1]] * len(ids), "document": documents, "year": years}
    )

    def query_page(page_size, cursor):
        limit = {"total": page_size, "per": {"attributes": ["document"], "limit": 3_000}}
        return namespace.query(rank_by=("year", "asc"), limit=limit, extra_body={"cursor": cursor})

    page = query_page(10, query_page(8_997, None).next_cursor)
    assert [row.id for row in page.rows] == [ids[index] for index in [8_997, 11_997, 14_997, -3, -1]]
    assert not hasattr(page, "next_cursor")


def test_a_cursor_is_refused_by_another_snapshot_with_the_same_name(create_client, name, namespace):
    client, path = create_client(), f"/v1/namespaces/{name}/snapshots"
    write_rows(namespace)
    client.post(path, body={"name": "hold"}, cast_to=object)
    query = {"rank_by": ("year", "asc"), "top_k": 5}
    cursor = namespace.query(**query, extra_body={"snapshot": "hold"}).next_cursor
    namespace.write(deletes=["0" * 40])
    assert len(namespace.query(**query, extra_body={"snapshot": "hold", "cursor": cursor}).rows) == 5
    version = client.get(path, cast_to=object)["snapshots"][0]["index_version"]
    client.delete(f"{path}/hold?version={version}", cast_to=object)
    client.post(path, body={"name": "hold"}, cast_to=object)
    with pytest.raises(turbopuffer.BadRequestError, match="another snapshot"):
        namespace.query(**query, extra_body={"snapshot": "hold", "cursor": cursor})
