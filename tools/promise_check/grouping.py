"""The documented meaning of an order by attributes, of `limit.per` and of `group_by`."""

import itertools
from collections import Counter
from typing import Any

import numpy as np

from .history import Event, Json, parse_id
from .model import RowTable


def get_sort_key(value: Any) -> tuple:
    """A missing value sorts first."""
    return value is not None, value


def get_row_limit(request: Json) -> int | None:
    return request["limit"]["total"] if "limit" in request else request.get("top_k")


def order_rows(table: RowTable, indexes: np.ndarray, rank_by: list) -> np.ndarray:
    """Returns the permutation of `indexes`, which are in id order, that `rank_by` asks for."""
    order = np.arange(len(indexes))
    for name, direction in reversed(rank_by if isinstance(rank_by[0], list) else [rank_by]):
        ranks = order
        if name != "id":
            values, codes = table.get_column(name)
            value_order = sorted(
                range(len(values)), key=[get_sort_key(value) for value in values].__getitem__
            )
            ranks = np.argsort(value_order)[codes[indexes[order]]]
        order = order[np.argsort(-ranks if direction == "desc" else ranks, kind="stable")]
    return order


def limit_rows(table: RowTable, indexes: np.ndarray, event: Event) -> np.ndarray:
    """Returns the positions in `indexes` of the rows that the limits admit, those before `offset` included."""
    request = event.request
    total, per = get_row_limit(request), request.get("limit", {}).get("per")
    end = None if total is None else request.get("offset", 0) + total
    if per is None:
        return np.arange(len(indexes))[:end]
    counts = Counter(tuple(row.get(name) for name in per["attributes"]) for row in event.earlier_rows)

    def is_admitted(position: int) -> bool:
        group = tuple(table.rows[indexes[position]].get(name) for name in per["attributes"])
        counts[group] += 1
        return counts[group] <= per["limit"]

    return np.fromiter(itertools.islice(filter(is_admitted, range(len(indexes))), end), dtype=int)


def select_page_candidates(table: RowTable, indexes: np.ndarray, event: Event, is_lookup: bool) -> np.ndarray:
    """Returns those of `indexes` that compete for the page of a cursor.

    Where a concurrent write leaves that open, the rows of the response count, and no others.
    """
    request = event.request
    rank_by = request.get("rank_by", ["id", "asc"]) if is_lookup else []
    pairs = [rank_by] if rank_by and not isinstance(rank_by[0], list) else rank_by
    sort_keys = [(name, direction) for name, direction in pairs if name != "id"]
    names = [name for name, _ in sort_keys] + request.get("limit", {}).get("per", {}).get("attributes", [])
    returned_ids = {row["id"] for row in event.response["rows"]}
    earlier_ids = {row["id"] for row in event.earlier_rows}
    earlier_keys = {(row["id"], *(row.get(name) for name in names)) for row in event.earlier_rows}
    last_row = event.earlier_rows[-1]

    def is_candidate(row: Json) -> bool:
        if (row["id"], *(row.get(name) for name in names)) in earlier_keys:
            return False
        is_certain = row["id"] not in earlier_ids
        for name, direction in sort_keys:
            if row.get(name) != last_row.get(name):
                if (get_sort_key(row.get(name)) > get_sort_key(last_row.get(name))) != (direction == "asc"):
                    return False
                break
        else:
            if is_lookup:
                is_certain &= (parse_id(row["id"]) > parse_id(last_row["id"])) != (["id", "desc"] in pairs)
        return is_certain or row["id"] in returned_ids

    return indexes[np.fromiter((is_candidate(table.rows[index]) for index in indexes.tolist()), dtype=bool)]


def count_groups(table: RowTable, indexes: np.ndarray, request: Json) -> list[Json]:
    names: dict[str, str] = {}
    for key in request["group_by"]:
        names |= {key: key} if isinstance(key, str) else {label: name for label, (_, name) in key.items()}
    counts: Counter[tuple] = Counter()
    for index in indexes.tolist():
        values = (table.rows[index].get(name) for name in names.values())
        counts.update(
            itertools.product(*(set(each) if isinstance(each, list) else [each] for each in values))
        )
    groups = sorted(counts, key=lambda group: [get_sort_key(value) for value in group])[
        : get_row_limit(request)
    ]
    return [dict(zip(names, group, strict=True)) | {"count": counts[group]} for group in groups]
