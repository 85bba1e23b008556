"""Shows that the check accepts the right answers to orders, groups, scores and distance limits, and rejects others."""

import numpy as np
import pytest

from .check_answer import check_answer
from .history import Event, Json, encode_vector
from .model import RowTable
from .test_check_history import build_hits, build_row, build_write

ROWS = [
    build_row(0, 1) | {"matter": "b", "tags": ["x", "y", "x"], "note": "lien"},
    build_row(1, 2) | {"matter": "b", "tags": [], "note": "lease"},
    build_row(2, 3) | {"tags": ["y"], "note": "Lien"},
    build_row(3, 4) | {"matter": "a"},
]
SEARCH = {"rank_by": ["vector", "kNN", encode_vector(np.zeros(1))]}
PER_MATTER = {"limit": {"total": 2, "per": {"attributes": ["matter"], "limit": 1}}}


def build_ids(*ids: int) -> Json:
    return {"rows": [{"id": row_id} for row_id in ids]}


def build_groups(*groups: tuple[str | None, int]) -> Json:
    return {"aggregation_groups": [{"tag": tag, "count": count} for tag, count in groups]}


@pytest.mark.parametrize(
    ("query", "right_answer", "wrong_answers"),
    [
        (
            SEARCH | PER_MATTER,
            build_hits((0, 1), (2, 9)),
            [build_hits((0, 1), (1, 4)), build_hits((0, 1)), build_hits((1, 4), (2, 9))],
        ),
        (
            SEARCH | {"top_k": 4, "max_distance": 5},
            build_hits((0, 1), (1, 4)),
            [build_hits(), build_hits((0, 1), (1, 4), (2, 9))],
        ),
        (
            {"rank_by": ["note", "BM25", "lien"], "top_k": 4},
            build_hits((0, np.log(1.6)), (2, np.log(1.6))),
            [
                build_hits((2, np.log(1.6)), (0, np.log(1.6))),
                build_hits((0, np.log(2)), (2, np.log(2))),
                build_hits((0, np.log(1.6))),
                build_hits((0, np.log(1.6)), (2, np.log(1.6)), (1, 0)),
            ],
        ),
        (
            {
                "queries": [SEARCH | {"top_k": 2}, {"rank_by": ["note", "BM25", "lease"], "top_k": 4}],
                "rerank_by": ["RRF", {"rank_constant": 1, "weights": [1, 2]}],
            },
            build_hits((1, 4 / 3), (0, 1 / 2)),
            [
                build_hits((0, 1 / 2), (1, 4 / 3)),
                build_hits((1, 5 / 6), (0, 1 / 2)),
                build_hits((1, 4 / 3)),
                build_hits((1, 4 / 3), (2, 1 / 2)),
            ],
        ),
        ({"rank_by": ["matter", "desc"], "top_k": 4}, build_ids(0, 1, 3, 2), [build_ids(1, 0, 3, 2)]),
        ({"rank_by": [["matter", "desc"], ["id", "desc"]]} | PER_MATTER, build_ids(1, 3), [build_ids(1, 0)]),
        (
            {"aggregate_by": {"count": ["Count"]}, "group_by": [{"tag": ["ForEachUnique", "tags"]}]},
            build_groups((None, 1), ("x", 1), ("y", 2)),
            [build_groups((None, 1), ("x", 2), ("y", 2)), build_groups(("x", 1), ("y", 2))],
        ),
    ],
)
def test_only_the_right_answer_passes(query: Json, right_answer: Json, wrong_answers: list[Json]) -> None:
    table = RowTable([Event("write", "docs", 0, 0, 1, build_write(ROWS), 200, {})])
    for answer in [right_answer, *wrong_answers]:
        verdict = check_answer(
            table, np.arange(len(ROWS)), Event("query", "docs", 0, 2, 3, query, 200, answer)
        )
        assert (verdict.mismatch is None) == (answer is right_answer), verdict


@pytest.mark.parametrize(
    ("query", "right_answer", "wrong_answers"),
    [
        (SEARCH | {"top_k": 4}, build_hits((1, 4), (2, 9), (3, 16)), [build_hits((2, 9), (3, 16))]),
        (
            SEARCH | PER_MATTER,
            build_hits((2, 9), (3, 16)) | {"next_cursor": "b"},
            [build_hits((1, 4), (2, 9)) | {"next_cursor": "b"}, build_hits((2, 9), (3, 16))],
        ),
        (
            {"rank_by": ["matter", "desc"], "top_k": 5},
            build_ids(1, 3, 2),
            [build_ids(0, 1, 3, 2), build_ids(3, 2)],
        ),
    ],
)
def test_only_the_right_second_page_passes(
    query: Json, right_answer: Json, wrong_answers: list[Json]
) -> None:
    table = RowTable([Event("write", "docs", 0, 0, 1, build_write(ROWS), 200, {})])
    for answer in [right_answer, *wrong_answers]:
        event = Event("query", "docs", 0, 2, 3, query | {"cursor": "a"}, 200, answer, earlier_rows=ROWS[:1])
        verdict = check_answer(table, np.arange(len(ROWS)), event)
        assert (verdict.mismatch is None) == (answer is right_answer), verdict


def test_the_answer_to_a_filtered_key_must_not_depend_on_other_rows() -> None:
    table = RowTable([Event("write", "docs", 0, 0, 1, build_write(ROWS), 200, {})])
    ranking = {"rank_by": ["note", "BM25", "lien"], "top_k": 4}
    count = {"aggregate_by": {"count": ["Count"]}}
    cases: list[tuple[Json, Json, bool]] = [
        (ranking, build_hits((0, np.log(2))), True),
        (ranking, build_hits((0, np.log(1.6))), False),
        (count, {"aggregations": {"count": 2}}, True),
        (count, {"aggregations": {"count": 4}}, False),
        ({"top_k": 4}, build_ids(0, 1, 2), False),
    ]
    for query, answer, is_right in cases:
        event = Event("query", "docs", 0, 2, 3, query, 200, answer, key_filter=["matter", "Eq", "b"])
        assert (check_answer(table, np.arange(len(ROWS)), event).mismatch is None) == is_right, answer
