"""Shows that a miss is attributed to the age of its row, and that hits at other ages do not hide it."""

import pytest

from .check_self_retrieval import MIN_HIT_RATES, check_self_retrieval
from .history import Event, Json
from .report import Report


def build_event(kind: str, version: int, request: Json, response: Json) -> Event:
    return Event(kind, "docs", 0, 0, 0, request, 200, response | {"index_version": version})


def build_history(missed_age: str | None) -> list[Event]:
    """At version 7, each age has one row, whose id and vector are the name of that age."""
    events = [build_event("versions", 7, {}, {"versions": [{"index_version": 4, "kind": "compaction"}]})]
    for age, version in {"imported": 1, "compacted": 2, "flushed": 5, "log": 7}.items():
        kind = "import" if age == "imported" else "write"
        events.append(build_event(kind, version, {"upsert_rows": [{"id": age, "vector": age}]}, {}))
        rows = [{"id": "other" if age == missed_age else age}]
        response = {"rows": rows, "performance": {"exhaustive_search_count": 1}}
        query = build_event("query", 7, {"rank_by": ["vector", "ANN", age]}, response)
        events += [query] * (1 if age == missed_age else 100)
    return events


@pytest.mark.parametrize("missed_age", [None, *MIN_HIT_RATES])
def test_only_the_age_with_a_miss_is_reported(missed_age: str | None) -> None:
    report = Report()
    check_self_retrieval(build_history(missed_age), report)
    reported_ages = [evidence.split(":")[0] for evidence in report.violations["self-retrieval"]]
    assert reported_ages == ([missed_age] if missed_age else [])
