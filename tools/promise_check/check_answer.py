"""Compares one successful read with one snapshot."""

import itertools
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np

from .grouping import count_groups, get_row_limit, limit_rows, order_rows, select_page_candidates
from .history import Event, Json, parse_id
from .model import ABSENT, RowTable, find_required_matters
from .text_model import is_keyword_ranking

# Covers the rounding of a 32-term float32 sum, relative to max(1, distance).
DISTANCE_TOLERANCE = 2e-6
# Relative. It is small enough to detect a single row that the statistics lack or count twice.
SCORE_TOLERANCE = 1e-6


@dataclass
class Verdict:
    mismatch: str | None = None
    recall: float | None = None


def classify_read(event: Event) -> str:
    request = event.request
    if event.kind == "export":
        return "export of changes" if "since" in request else "selective export" if request else "export"
    if "rerank_by" in request:
        return "rank fusion"
    if "aggregate_by" in request:
        return "group count" if "group_by" in request else "count"
    rank_by = request.get("rank_by", ["id"])
    if is_keyword_ranking(rank_by):
        return "keyword search"
    if rank_by[0] != "vector":
        return "lookup" if rank_by[0] == "id" else "ordered lookup"
    if rank_by[1] == "kNN" or request.get("strategy") == "exhaustive" or request.get("recall_target") == 1:
        return "exact search"
    if "max_distance" in request:
        return "search with max_distance"
    if "cursor" in request:
        return "search with cursor"
    if "limit" in request:
        return "search with limit.per"
    return "filtered search" if "filters" in request or event.key_filter else "search"


def find_field_mismatch(event: Event, row: Json, written: Json) -> str | None:
    included: bool | list[str] = (
        True if event.kind == "export" else event.request.get("include_attributes", [])
    )
    expected = written if isinstance(included, bool) else {name: written[name] for name in ["id", *included]}
    excluded = event.request.get("exclude_attributes", [])
    expected = {name: value for name, value in expected.items() if name not in excluded}
    actual = {name: value for name, value in row.items() if name != "$dist" and value is not None}
    return None if actual == expected else f"row {actual} differs from {expected}"


def check_ranking(table: RowTable, event: Event, matches: np.ndarray, positions: np.ndarray) -> Verdict:
    """`positions` are the indexes of the returned rows in `matches`."""
    rows, offset = event.response["rows"], event.request.get("offset", 0)
    distances = table.compute_distances(event.request["rank_by"][2], matches)
    actual = distances[positions]
    tolerance = DISTANCE_TOLERANCE * np.maximum(1, actual)
    reported = [row["$dist"] for row in rows]
    if not (np.abs(actual - reported) <= tolerance).all():
        return Verdict(f"distances {reported} differ from {actual.tolist()}")
    sort_keys = [(row["$dist"], row["id"]) for row in rows]
    if sort_keys != sorted(sort_keys):
        return Verdict(f"rows do not ascend by distance and id: {sort_keys}")
    if len(limit_rows(table, matches[positions], event)) < len(rows):
        return Verdict(f"rows {[row['id'] for row in rows]} exceed a limit")
    order = np.argsort(distances)
    nearest = distances[order[limit_rows(table, matches[order], event)[offset:]]]
    is_exact, min_count = classify_read(event) == "exact search", len(nearest)
    if (max_distance := event.request.get("max_distance")) is not None:
        if max(reported, default=0) > max_distance:
            return Verdict(f"distances {reported} exceed max_distance {max_distance}")
        margin = DISTANCE_TOLERANCE * max(1, max_distance)
        min_count = int((nearest < max_distance - margin).sum()) if is_exact else 0
        nearest = nearest[nearest <= max_distance + margin]
    if not min_count <= len(rows) <= len(nearest):
        return Verdict(f"{len(rows)} rows, expected {min_count} to {len(nearest)}")
    if is_exact:
        is_nearest = (np.abs(actual - nearest[: len(rows)]) <= 2 * tolerance).all()
        return Verdict(None if is_nearest else f"distances {reported} are not the least: {nearest.tolist()}")
    is_sample = offset == 0 and (len(nearest) == 10 if max_distance is None else len(nearest) > 0)
    return Verdict(recall=float((actual <= nearest[-1]).sum() / len(nearest)) if is_sample else None)


def check_scores(
    table: RowTable, counted: np.ndarray, event: Event, matches: np.ndarray, positions: np.ndarray
) -> Verdict:
    """Like `check_ranking`, for a keyword search whose statistics cover the rows at `counted`."""
    request = event.request
    rows = event.response["rows"]
    scores = table.compute_scores(request["rank_by"], counted, matches)
    reported = [row["$dist"] for row in rows]
    if not np.allclose(reported, scores[positions], rtol=SCORE_TOLERANCE, atol=0):
        return Verdict(f"scores {reported} differ from {scores[positions].tolist()}")
    order = np.argsort(-scores, kind="stable")[: np.count_nonzero(scores)]
    expected = order[limit_rows(table, matches[order], event)[request.get("offset", 0) :]]
    distinct_scores = np.unique(scores)
    has_near_tie = (np.diff(distinct_scores) <= SCORE_TOLERANCE * distinct_scores[1:]).any()
    is_best = np.array_equal(positions, expected) or (
        has_near_tie
        and len(rows) == len(expected)
        and np.allclose(reported, scores[expected], rtol=SCORE_TOLERANCE, atol=0)
    )
    expected_ids = table.ids[matches[expected]]
    return Verdict(None if is_best else f"rows {[row['id'] for row in rows]} differ from {expected_ids}")


def select_counted_rows(
    table: RowTable, snapshot: np.ndarray, query: Json, has_partition_key: bool
) -> np.ndarray:
    """Returns the rows that the statistics of the keyword search `query` cover."""
    matters = find_required_matters(query["filters"]) if has_partition_key and "filters" in query else None
    return table.select_rows(snapshot, None if matters is None else ["matter", "In", matters])


def list_possible_rankings(
    table: RowTable, snapshot: np.ndarray, query: Json, has_partition_key: bool
) -> list[np.ndarray]:
    """Returns the table indexes that answer the exact `query`, for each order that rounding permits."""
    matches, rank_by = table.select_rows(snapshot, query.get("filters")), query["rank_by"]
    if is_keyword_ranking(rank_by):
        counted = select_counted_rows(table, snapshot, query, has_partition_key)
        scores = table.compute_scores(rank_by, counted, matches)
        matches = matches[scores > 0]
        keys = -scores[scores > 0]
        tolerances = -SCORE_TOLERANCE * keys
    elif rank_by[0] == "vector":
        keys = table.compute_distances(rank_by[2], matches)
        tolerances = 2 * DISTANCE_TOLERANCE * np.maximum(1, keys)
    else:
        keys = np.argsort(order_rows(table, matches, rank_by))
        tolerances = np.zeros(len(matches))
    offset = query.get("offset", 0)
    end = offset + query["top_k"]
    values, first_indexes, ranks = np.unique(keys, return_index=True, return_inverse=True)
    is_near_tie = np.diff(values) <= tolerances[first_indexes[1:]]
    reachable_count = np.searchsorted(np.cumsum(np.bincount(ranks)), end) + 1
    tied_ranks = np.flatnonzero(is_near_tie[:reachable_count])
    rankings = []
    # Rounding can keep, close or reverse the gap between two nearly tied values.
    for shifts in itertools.product([0, 1, 1.5], repeat=len(tied_ranks)):
        rounded_ranks = np.arange(len(values), dtype=float)
        rounded_ranks[tied_ranks] += shifts
        rankings.append(matches[np.argsort(rounded_ranks[ranks], kind="stable")[offset:end]])
    return rankings


def fuse_rankings(table: RowTable, request: Json, rankings: Iterable[np.ndarray]) -> list[Json]:
    """Returns the rows of the response to `request`, whose queries have the table indexes `rankings`."""
    queries = request["queries"]
    options: Json = [*request["rerank_by"], {}][1]
    rows: dict[int, Json] = {}
    for query, weight, ranking in zip(
        queries, options.get("weights", [1] * len(queries)), rankings, strict=True
    ):
        for rank, index in enumerate(ranking.tolist(), 1):
            row = rows.setdefault(index, {"$dist": 0})
            row["$dist"] += weight / (options.get("rank_constant", 60) + rank)
            row |= {name: table.rows[index][name] for name in ["id", *query.get("include_attributes", [])]}
    fused = sorted(map(round_score, rows.values()), key=lambda row: (-row["$dist"], row["id"]))
    return fused[request.get("offset", 0) :][: request.get("limit")]


def round_score(row: Json) -> Json:
    return row | {"$dist": float(np.float32(row["$dist"]))}


def check_fusion(table: RowTable, snapshot: np.ndarray, event: Event, has_partition_key: bool) -> Verdict:
    request, rows = event.request, list(map(round_score, event.response["rows"]))
    rankings = [
        list_possible_rankings(table, snapshot, query, has_partition_key) for query in request["queries"]
    ]
    answers = [fuse_rankings(table, request, choice) for choice in itertools.product(*rankings)]
    return Verdict(None if rows in answers else f"rows {rows[:20]} differ from {answers[0][:20]}")


def check_answer(
    table: RowTable, snapshot: np.ndarray, event: Event, has_partition_key: bool = False
) -> Verdict:
    request, read_type = event.request, classify_read(event)
    if event.key_filter is not None:
        # The key must get the answer of a namespace that has no other row.
        snapshot = np.where(
            np.isin(snapshot, table.select_rows(snapshot, event.key_filter)), snapshot, ABSENT
        )
    if read_type == "rank fusion":
        return check_fusion(table, snapshot, event, has_partition_key)
    matches = table.select_rows(snapshot, request.get("filters"))
    if read_type == "count":
        count = event.response["aggregations"]["count"]
        return Verdict(None if count == len(matches) else f"count is {count}, expected {len(matches)}")
    if read_type == "group count":
        groups, expected = event.response["aggregation_groups"], count_groups(table, matches, request)
        return Verdict(None if groups == expected else f"groups {groups[:20]} differ from {expected[:20]}")
    if "cursor" in request:
        matches = select_page_candidates(table, matches, event, "search" not in read_type)
    if "cursor" in request and ("next_cursor" in event.response) != (
        len(event.response["rows"]) == get_row_limit(request)
    ):
        return Verdict("next_cursor must be present exactly if the page is full")
    rows, matching_ids = event.response["rows"], table.ids[matches]
    ids = np.array([parse_id(row["id"]) for row in rows], dtype=np.int64)
    if len(set(ids.tolist())) != len(ids):
        return Verdict("an id is returned twice")
    if (extra_ids := np.setdiff1d(ids, matching_ids, assume_unique=True)).size:
        return Verdict(f"ids {extra_ids[:10]} are deleted, uncommitted, repeated or outside the filter")
    if "search" not in read_type:
        ordered = matches[order_rows(table, matches, request.get("rank_by", ["id", "asc"]))]
        expected_ids = table.ids[ordered[limit_rows(table, ordered, event)[request.get("offset", 0) :]]]
        if len(ids) != len(expected_ids) or (event.kind != "export" and (ids != expected_ids).any()):
            missing_ids = np.setdiff1d(expected_ids, ids)[:10]
            return Verdict(
                f"{len(ids)} rows, expected {len(expected_ids)} in order; absent ids include {missing_ids}"
            )
    positions = np.searchsorted(matching_ids, ids)
    for row, index in zip(rows, matches[positions].tolist(), strict=True):
        if mismatch := find_field_mismatch(event, row, table.rows[index]):
            return Verdict(mismatch)
    if read_type == "keyword search":
        counted = select_counted_rows(table, snapshot, request, has_partition_key)
        return check_scores(table, counted, event, matches, positions)
    return check_ranking(table, event, matches, positions) if "search" in read_type else Verdict()
