"""Shows that the checks accept a correct history and reject each corruption of it."""

from collections.abc import Callable

import numpy as np
import pytest

from .check_history import check_history
from .history import Event, Json, encode_vector
from .report import Report

History = dict[str, Event]
SEARCH = {"rank_by": ["vector", "kNN", encode_vector(np.zeros(1))], "top_k": 2}
UNKNOWN = {"status": "error", "code": "outcome_unknown", "error": "lost"}
THROTTLED = {"status": "error", "code": "store_throttled", "error": "slow down"}
OMITTED = {"message": "the write is committed, but deleted_ids is omitted"}
NOT_FOUND = {"status": "error", "code": "namespace_not_found", "error": "missing"}


def build_row(row_id: int, component: int) -> Json:
    return {"id": row_id, "vector": encode_vector(np.array([component])), "serial": component}


def build_write(rows: list[Json], **fields: object) -> Json:
    return {"upsert_rows": rows, "distance_metric": "euclidean_squared", **fields}


def build_hits(*hits: tuple[int, float]) -> Json:
    return {"rows": [{"id": row_id, "$dist": distance} for row_id, distance in hits]}


def build_consistency(max_staleness_seconds: int) -> Json:
    return {"consistency": {"level": "eventual", "max_staleness_seconds": max_staleness_seconds}}


def build_history() -> History:
    """Sequential requests on one-dimensional rows. An entry has a kind, a request, a version and a response."""
    filter_delete = {"delete_by_filter": ["serial", "Eq", 3], "return_affected_ids": True}
    deletion = {"deleted_ids": [3], "rows_deleted": 1, "upserted_ids": [7], "rows_upserted": 1}
    patch = {"patch_rows": [{"id": 2, "serial": 20}, {"id": 8, "serial": 21}], "return_affected_ids": True}
    older = {"upsert_condition": ["serial", "Lt", {"$ref_new": "serial"}], "return_affected_ids": True}
    lookup = {"top_k": 5, "include_attributes": ["serial"]}
    exported_rows = [build_row(2, 6), build_row(4, 4), build_row(5, 5), build_row(7, 7)]
    entries: dict[str, tuple[str, Json, int | None, Json]] = {
        "load": ("write", build_write([build_row(each, each) for each in (1, 2, 3)]), 1, {}),
        "unknown": ("write", build_write([build_row(4, 4)], deletes=[1]), None, UNKNOWN),
        "before_commit": ("query", SEARCH, 1, build_hits((1, 1), (2, 4))),
        "after_commit": ("query", SEARCH, 2, build_hits((2, 4), (3, 9))),
        "repeated": ("query", SEARCH, 2, build_hits((2, 4), (3, 9))),
        "refused": ("write", build_write([build_row(9, 9)]), None, THROTTLED),
        "overwrite": ("write", build_write([build_row(2, 6), build_row(5, 5)]), 3, {}),
        "filter_delete": ("write", build_write([build_row(7, 7)], **filter_delete), 4, deletion),
        "count": ("query", {"aggregate_by": {"count": ["Count"]}}, 4, {"aggregations": {"count": 4}}),
        "eventual": ("query", SEARCH | build_consistency(4), 2, build_hits((2, 4), (3, 9))),
        "export": ("export", {}, 5, {"rows": exported_rows}),
        "versions": (
            "versions",
            {},
            5,
            {"versions": [{"index_version": 5, "kind": "flush", "recall": 0.99}]},
        ),
        "deletion": ("delete_namespace", {}, 6, {}),
        "missing": ("query", SEARCH, None, NOT_FOUND),
        "creation": ("write", build_write([build_row(8, 8)]), 7, {}),
        "recreated": ("query", SEARCH, 7, build_hits((8, 64))),
        "hold": ("hold", {"name": "first"}, 7, {}),
        "after_hold": ("write", build_write([build_row(10, 10)]), 9, {}),
        "held": ("query", SEARCH | {"snapshot": "first"}, 7, build_hits((8, 64))),
        "restore": ("restore", {"serials": [8]}, 10, {}),
        "restored": ("query", SEARCH, 10, build_hits((8, 64))),
        "patch": ("write", build_write([], **patch), 11, {"patched_ids": [8], "rows_patched": 1}),
        "skipped_upsert": ("write", build_write([build_row(8, 11)], **older), 12, {}),
        "patched": ("query", lookup, 12, {"rows": [{"id": 8, "serial": 21}]}),
    }
    errors = {
        "outcome_unknown": (500, {"x-should-retry": "false"}),
        "store_throttled": (503, {"retry-after": "1"}),
        "namespace_not_found": (404, {}),
    }
    history = {}
    for start, (name, (kind, request, version, response)) in enumerate(entries.items()):
        status, headers = errors.get(
            response.get("code", ""), (200, {"x-pagevec-index-version": str(version)})
        )
        response = response | {"index_version": version}
        history[name] = Event(kind, "docs", start, start, start + 0.5, request, status, response, headers)
    return history


def find_violations(history: History) -> set[str]:
    report = Report()
    check_history(list(history.values()), report)
    return set(report.violations)


def replace_response(name: str, fields: Json) -> Callable[[History], object]:
    return lambda history: history[name].response.update(fields)


def replace_exported_row(index: int, *rows: Json) -> Callable[[History], object]:
    def corrupt_history(history: History) -> None:
        history["export"].response["rows"][index : index + 1] = rows

    return corrupt_history


def omit_deleted_ids(fields: Json) -> Callable[[History], object]:
    def change_history(history: History) -> None:
        del history["filter_delete"].response["deleted_ids"]
        history["filter_delete"].response.update(fields)

    return change_history


CORRUPTIONS: dict[str, tuple[str, Callable[[History], object]]] = {
    "deleted row returns": ("snapshots", replace_exported_row(4, build_row(1, 1))),
    "refused write appears": ("snapshots", replace_exported_row(4, build_row(9, 9))),
    "acknowledged row is lost": ("snapshots", replace_exported_row(2)),
    "write is applied partly": ("snapshots", replace_exported_row(1)),
    "overwritten row returns": ("snapshots", replace_exported_row(0, build_row(2, 2))),
    "vector differs in one bit": (
        "snapshots",
        replace_exported_row(0, build_row(2, 6) | {"vector": encode_vector(np.array([6 + 2**-21]))}),
    ),
    "named snapshot gives the current version": (
        "version order",
        replace_response("held", build_hits((8, 64), (10, 100)) | {"index_version": 9}),
    ),
    "eventual query exceeds its bound": (
        "version order",
        lambda history: history["eventual"].request.update(build_consistency(2)),
    ),
    "restore keeps a later row": ("snapshots", replace_response("restored", build_hits((8, 64), (10, 100)))),
    "truncated answer": ("snapshots", replace_response("before_commit", build_hits((1, 1)))),
    "duplicate row": ("snapshots", replace_response("before_commit", build_hits((1, 1), (1, 1)))),
    "wrong distance": ("snapshots", replace_response("before_commit", build_hits((1, 1.001), (2, 4)))),
    "wrong order": ("snapshots", replace_response("before_commit", build_hits((2, 4), (1, 1)))),
    "inexact search": ("snapshots", replace_response("before_commit", build_hits((1, 1), (3, 9)))),
    "wrong count": ("snapshots", replace_response("count", {"aggregations": {"count": 5}})),
    "wrong deleted ids": ("affected ids", replace_response("filter_delete", {"deleted_ids": []})),
    "wrong rows_deleted": ("affected ids", replace_response("filter_delete", {"rows_deleted": 2})),
    "ids omitted without a message": ("affected ids", omit_deleted_ids({})),
    "ids omitted with a wrong count": ("affected ids", omit_deleted_ids(OMITTED | {"rows_deleted": 0})),
    "partial ids with a message": ("affected ids", omit_deleted_ids(OMITTED | {"deleted_ids": []})),
    "patch is lost": ("snapshots", replace_response("patched", {"rows": [{"id": 8, "serial": 8}]})),
    "condition is ignored": ("snapshots", replace_response("patched", {"rows": [{"id": 8, "serial": 11}]})),
    "patch restores a row": (
        "affected ids",
        replace_response("patch", {"patched_ids": [2, 8], "rows_patched": 2}),
    ),
    "skipped upsert is counted": ("affected ids", replace_response("skipped_upsert", {"rows_upserted": 1})),
    "predecessor's rows": ("snapshots", replace_response("recreated", build_hits((4, 16), (5, 25)))),
    "stale version": ("version order", replace_response("export", {"index_version": 3})),
    "unequal answers": ("reproducibility", replace_response("repeated", build_hits((2, 4.000001), (3, 9)))),
    "no Retry-After": ("explicit errors", lambda history: history["refused"].headers.clear()),
    "404 without deletion": ("namespace deletion", lambda history: history.pop("deletion")),
    "low recall": ("recall", lambda history: history["versions"].response["versions"][0].update(recall=0.94)),
}


def test_correct_history_passes() -> None:
    assert find_violations(build_history()) == set()


def test_declared_omission_of_deleted_ids_passes() -> None:
    history = build_history()
    omit_deleted_ids(OMITTED)(history)
    assert find_violations(history) == set()


@pytest.mark.parametrize("name", CORRUPTIONS)
def test_corrupted_history_fails(name: str) -> None:
    expected_violation, corrupt_history = CORRUPTIONS[name]
    history = build_history()
    corrupt_history(history)
    assert expected_violation in find_violations(history)


@pytest.mark.parametrize("wrong_version", [None, 1, 2, 3, 4, 5])
def test_statistics_follow_the_partition_key_of_their_version(wrong_version: int | None) -> None:
    rows = [
        build_row(1, 1) | {"matter": "a", "note": "lien"},
        build_row(2, 2) | {"matter": "b", "note": "lease"},
    ]
    declaration = {"schema": {"matter": {"type": "string", "partition_key": True}}}
    # Each mutation with whether the key is declared after it.
    mutations: list[tuple[str, Json, bool]] = [
        ("write", build_write(rows), False),
        ("write", build_write([], **declaration), True),
        ("write", build_write([]), True),
        ("restore", {"serials": [1, 2]}, False),
        ("import", build_write([], **declaration), True),
    ]
    query = {"rank_by": ["note", "BM25", "lien"], "filters": ["matter", "Eq", "a"], "top_k": 1}
    history = {}
    for version, (kind, request, has_key) in enumerate(mutations, 1):
        response = {"index_version": version}
        hits = build_hits((1, np.log(4 / 3 if has_key != (version == wrong_version) else 2)))
        headers = {"x-pagevec-index-version": str(version)}
        history[f"{kind} {version}"] = Event(kind, "docs", 0, version, version + 0.2, request, 200, response)
        history[f"query {version}"] = Event(
            "query", "docs", 0, version + 0.4, version + 0.6, query, 200, response | hits, headers
        )
    assert find_violations(history) == (set() if wrong_version is None else {"snapshots"})
