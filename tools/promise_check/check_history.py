"""Runs every check on a recorded history."""

from .check_calls import check_calls
from .check_recall import check_recall
from .check_responses import (
    VersionTimeline,
    check_errors,
    check_missing_namespace,
    check_reproducibility,
    check_version_order,
)
from .check_self_retrieval import check_self_retrieval
from .check_snapshots import check_snapshots
from .history import SELF_RETRIEVAL_NAMESPACE, Event, split_multi_query
from .keys import check_work_counts
from .report import Report


def check_history(all_events: list[Event], report: Report) -> None:
    check_calls([event for event in all_events if event.kind == "call"], report)
    all_events = [event for event in all_events if event.kind != "call"]
    check_errors(all_events, report)
    check_work_counts(all_events, report)
    report.counts["checked: multi-query"] += sum("results" in event.response for event in all_events)
    report.counts["checked: restored version"] += sum("is_restored" in event.response for event in all_events)
    all_events = [part for event in all_events for part in split_multi_query(event)]
    for namespace in sorted({event.namespace for event in all_events}):
        events = [event for event in all_events if event.namespace == namespace]
        if not any(event.kind in ("write", "import") for event in events):
            report.add_violation("coverage", f"{namespace}: no write was sent and no import was published")
            continue
        timeline = VersionTimeline(events)
        check_version_order(events, timeline, report)
        check_reproducibility(events, report)
        check_missing_namespace(events, report)
        if namespace == SELF_RETRIEVAL_NAMESPACE:
            check_self_retrieval(events, report)
        try:
            check_recall(events, check_snapshots(events, timeline, report), report)
        except OverflowError as error:
            report.add_violation("coverage", f"{namespace}: {error}")
