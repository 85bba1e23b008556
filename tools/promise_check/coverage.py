"""The operations that a run must contain. Without them it has not tested the promises."""

from collections import Counter

from .check_answer import classify_read
from .check_calls import count_calls
from .check_responses import READ_KINDS, check_errors
from .check_self_retrieval import MIN_HIT_RATES, check_self_retrieval
from .check_snapshots import FILTER_FIELDS, PATCH_FIELDS
from .history import SELF_RETRIEVAL_NAMESPACE, Event, split_multi_query
from .report import Report

# The concurrent clients run until their history has each of these.
CLIENT_COUNTS = [
    "response: write, ok",
    "response: import, ok",
    "response: repeated_import, repeated_import",
    "checked: search",
    "checked: filtered search",
    "checked: exact search",
    "checked: lookup",
    "checked: count",
    "checked: ordered lookup",
    "checked: group count",
    "checked: search with limit.per",
    "checked: search with max_distance",
    "checked: search with cursor",
    "checked: multi-query",
    "checked: keyword search",
    "checked: rank fusion",
    "checked: eventual query",
    "checked: filtered key",
    "checked: export",
    "checked: selective export",
    "checked: export of changes",
    "checked: named snapshot",
    "response: restore, ok",
    "call: copy, ok",
    "filter writes in a shared commit",
    *(f"writes with {field}" for field in PATCH_FIELDS),
    *(f"self-retrieval: {age}" for age in MIN_HIT_RATES if age != "compacted"),
]
FINAL_COUNTS = ["checked: restored version", "checked: calls with retries", "self-retrieval: compacted"]


def list_missing_operations(events: list[Event]) -> list[str]:
    """Returns the `CLIENT_COUNTS` that a check of `events` would lack. It needs no model, so clients may be running."""
    report = Report()
    count_calls([event for event in events if event.kind == "call"], report)
    check_errors([event for event in events if event.kind != "call"], report)
    check_self_retrieval([event for event in events if event.namespace == SELF_RETRIEVAL_NAMESPACE], report)
    counts = report.counts
    filter_write_counts: Counter[tuple[str, int | None]] = Counter()
    for event in events:
        if event.status == 200 and event.kind == "write":
            counts.update(f"writes with {field}" for field in PATCH_FIELDS if field in event.request)
            filter_write_counts[event.namespace, event.version] += not FILTER_FIELDS.isdisjoint(event.request)
        elif event.status == 200 and event.kind in READ_KINDS:
            counts.update(f"checked: {classify_read(part)}" for part in split_multi_query(event))
            counts["checked: multi-query"] += "results" in event.response
            counts["checked: eventual query"] += event.max_staleness_seconds > 0
            counts["checked: filtered key"] += event.key_filter is not None
            counts["checked: named snapshot"] += event.reads_named_snapshot
    counts["filter writes in a shared commit"] = sum(count > 1 for count in filter_write_counts.values())
    return [name for name in CLIENT_COUNTS if not counts[name]]


def check_coverage(report: Report) -> None:
    for name in CLIENT_COUNTS + FINAL_COUNTS:
        if not report.counts[name]:
            report.add_violation("coverage", f"the count of '{name}' is 0")
