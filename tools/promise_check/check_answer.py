"""Compares one successful read with one snapshot."""

from dataclasses import dataclass

import numpy as np

from .history import Event, Json, parse_id
from .model import RowTable

# Covers the rounding of a 32-term float32 sum, relative to max(1, distance).
DISTANCE_TOLERANCE = 2e-6


@dataclass
class Verdict:
    mismatch: str | None = None
    recall: float | None = None


def classify_read(event: Event) -> str:
    request = event.request
    if event.kind == "export":
        return "export"
    if "aggregate_by" in request:
        return "count"
    rank_by = request.get("rank_by", ["id"])
    if rank_by[0] == "id":
        return "lookup"
    if rank_by[1] == "kNN" or request.get("strategy") == "exhaustive" or request.get("recall_target") == 1:
        return "exact search"
    return "filtered search" if "filters" in request else "search"


def find_field_mismatch(event: Event, row: Json, written: Json) -> str | None:
    included: bool | list[str] = (
        True if event.kind == "export" else event.request.get("include_attributes", [])
    )
    expected = written if isinstance(included, bool) else {name: written[name] for name in ["id", *included]}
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
    end = offset + len(rows)
    nearest = np.sort(np.partition(distances, end - 1)[:end])[offset:]
    if classify_read(event) == "exact search":
        is_exact = (np.abs(actual - nearest) <= 2 * tolerance).all()
        return Verdict(None if is_exact else f"distances {reported} are not the least: {nearest.tolist()}")
    return Verdict(recall=float((actual <= nearest[-1]).mean()) if (offset, end) == (0, 10) else None)


def check_answer(table: RowTable, snapshot: np.ndarray, event: Event) -> Verdict:
    request, read_type = event.request, classify_read(event)
    matches = table.select_rows(snapshot, request.get("filters"))
    if read_type == "count":
        count = event.response["aggregations"]["count"]
        return Verdict(None if count == len(matches) else f"count is {count}, expected {len(matches)}")
    rows, matching_ids = event.response["rows"], table.ids[matches]
    ids = np.array([parse_id(row["id"]) for row in rows], dtype=np.int64)
    if len(set(ids.tolist())) != len(ids):
        return Verdict("an id is returned twice")
    if (extra_ids := np.setdiff1d(ids, matching_ids, assume_unique=True)).size:
        return Verdict(f"ids {extra_ids[:10]} are deleted, uncommitted or outside the filter")
    ordered_ids = matching_ids[::-1] if request.get("rank_by") == ["id", "desc"] else matching_ids
    expected_ids = ordered_ids[request.get("offset", 0) :][: request.get("top_k")]
    if len(ids) != len(expected_ids) or (read_type == "lookup" and (ids != expected_ids).any()):
        missing_ids = np.setdiff1d(expected_ids, ids)[:10]
        return Verdict(f"{len(ids)} rows, expected {len(expected_ids)}; absent ids include {missing_ids}")
    positions = np.searchsorted(matching_ids, ids)
    for row, index in zip(rows, matches[positions].tolist(), strict=True):
        if mismatch := find_field_mismatch(event, row, table.rows[index]):
            return Verdict(mismatch)
    return check_ranking(table, event, matches, positions) if rows and "search" in read_type else Verdict()
