"""A namespace's rows and the documented meaning of filters and distances."""

import json
import operator
from typing import Any

import numpy as np

from .history import Event, Json, decode_vector, parse_id
from .text_model import TEXT_OPERATIONS, match_text, score_texts

ABSENT = -1
ORDERINGS = {"Lt": operator.lt, "Lte": operator.le, "Gt": operator.gt, "Gte": operator.ge}


def match_value(value: Any, operation: str, operand: Any) -> bool:
    """Evaluates a condition without negation. `value` is None if the row lacks the attribute."""
    if operation in ORDERINGS:
        return operation in ("Lt", "Lte") if value is None else ORDERINGS[operation](value, operand)
    if operation == "Eq":
        return value == operand
    elements = value if isinstance(value, tuple) else (value,)
    return operand in elements if operation == "Contains" else any(each in operand for each in elements)


def find_required_matters(condition: list) -> list | None:
    """Returns the values to which `condition` confines `matter`, if it does."""
    if condition[:2] in (["matter", "Eq"], ["matter", "In"]):
        return condition[2] if condition[1] == "In" else [condition[2]]
    if condition[0] not in ("And", "Or"):
        return None
    lists = [values for operand in condition[1] if (values := find_required_matters(operand)) is not None]
    if condition[0] == "And":
        return min(lists, key=len, default=None)
    return [value for values in lists for value in values] if len(lists) == len(condition[1]) else None


class RowTable:
    """Every row that was sent or patched. A *snapshot* is an array from id to index in this table, or ABSENT."""

    def __init__(self, events: list[Event]) -> None:
        writes = [event for event in events if event.kind in ("write", "import")]
        self.is_cosine = all(event.request.get("distance_metric") != "euclidean_squared" for event in writes)
        self.rows = [row for event in writes for row in event.request["upsert_rows"]]
        self.index_by_serial = {row["serial"]: index for index, row in enumerate(self.rows)}
        self.ids = np.array([parse_id(row["id"]) for row in self.rows])
        self.vectors = np.array([decode_vector(row["vector"]) for row in self.rows], dtype=np.float64)
        self.squared_norms = (self.vectors**2).sum(axis=1)
        self.vector_indexes = np.arange(len(self.rows))
        self.columns: dict[str, tuple[dict[Any, int], np.ndarray]] = {}
        self.patched_indexes: dict[tuple[int, str], int] = {}

    def patch_rows(self, indexes: list[int], patch: Json) -> list[int]:
        """Returns the indexes of the rows that `patch` turns those at `indexes` into."""
        patch_key = json.dumps(patch)
        new_sources = [index for index in indexes if (index, patch_key) not in self.patched_indexes]
        for index in new_sources:
            self.patched_indexes[index, patch_key] = len(self.rows)
            self.rows.append(
                {name: value for name, value in (self.rows[index] | patch).items() if value is not None}
            )
        if new_sources:
            self.ids = np.append(self.ids, self.ids[new_sources])
            self.vector_indexes = np.append(self.vector_indexes, self.vector_indexes[new_sources])
        return [self.patched_indexes[index, patch_key] for index in indexes]

    def create_empty_snapshot(self) -> np.ndarray:
        return np.full(self.ids.max() + 1, ABSENT, dtype=np.int32)

    def get_column(self, name: str) -> tuple[list, np.ndarray]:
        """Returns the distinct values of an attribute, and each row's index into them."""
        codes, column = self.columns.get(name, ({}, np.zeros(0, dtype=int)))
        if len(column) < len(self.rows):
            values = (row.get(name) for row in self.rows[len(column) :])
            new_codes = [codes.setdefault(tuple(x) if isinstance(x, list) else x, len(codes)) for x in values]
            column = np.append(column, new_codes)
            self.columns[name] = codes, column
        return list(codes), column

    def evaluate_filter(self, condition: list, indexes: np.ndarray) -> np.ndarray:
        if len(condition) == 2:
            if condition[0] == "Not":
                return ~self.evaluate_filter(condition[1], indexes)
            masks = [self.evaluate_filter(operand, indexes) for operand in condition[1]]
            return np.all(masks, axis=0) if condition[0] == "And" else np.any(masks, axis=0)
        name, operation, operand, *options = condition
        if operation.startswith("Not"):
            return ~self.evaluate_filter([name, operation.removeprefix("Not"), operand], indexes)
        if name == "id" and operation == "In":
            return np.isin(self.ids[indexes], [parse_id(row_id) for row_id in operand])
        if name == "id":
            return ORDERINGS[operation](self.ids[indexes], parse_id(operand))
        values, codes = self.get_column(name)
        if operation in TEXT_OPERATIONS:
            return np.array([match_text(value, operation, operand, *options) for value in values])[
                codes[indexes]
            ]
        return np.array([match_value(value, operation, operand) for value in values])[codes[indexes]]

    def select_rows(self, snapshot: np.ndarray, condition: list | None) -> np.ndarray:
        """Returns the table indexes of the live rows that match, in id order."""
        indexes = snapshot[snapshot != ABSENT]
        return indexes if condition is None else indexes[self.evaluate_filter(condition, indexes)]

    def compute_scores(self, rank_by: list, counted_indexes: np.ndarray, indexes: np.ndarray) -> np.ndarray:
        """Scores the notes at `indexes` with the statistics of the rows at `counted_indexes`."""
        texts, codes = self.get_column("note")
        row_counts = np.bincount(codes[counted_indexes], minlength=len(texts))
        return score_texts(texts, row_counts, rank_by)[codes[indexes]]

    def compute_distances(self, vector: str, indexes: np.ndarray) -> np.ndarray:
        query, indexes = decode_vector(vector).astype(np.float64), self.vector_indexes[indexes]
        products, squared_norms = self.vectors.take(indexes, axis=0) @ query, self.squared_norms[indexes]
        if self.is_cosine:
            return 1 - products / np.sqrt(squared_norms * (query @ query))
        return squared_norms - 2 * products + query @ query
