"""Checks that need no model of the rows: errors, version order, reproducibility and missing namespaces."""

import bisect
import itertools
import json
import math

from .history import Event
from .report import Report

RETRYABLE_CODES = {429: {"overloaded", "write_backlog"}} | {
    503: {"store_throttled", "store_unavailable", "node_unreachable", "deadline_exceeded", "version_retired"}
}
READ_KINDS = ("query", "export")


class VersionTimeline:
    """Bounds on the current version at a time, from the versions that responses reported."""

    def __init__(self, events: list[Event]) -> None:
        kinds = ("write", "import", "restore", "metadata", *READ_KINDS)
        self.reports = [
            (each, each.version) for each in events if each.kind in kinds and each.version is not None
        ]
        by_end = sorted((event.end, version) for event, version in self.reports)
        self.end_times = [end for end, _ in by_end]
        self.maxima = [0, *itertools.accumulate((version for _, version in by_end), max)]

    def get_latest_reported(self, time: float) -> int:
        return self.maxima[bisect.bisect_left(self.end_times, time)]

    def find_earliest_requested(self, time: float) -> float:
        """Returns the least version in a response to a request that must reflect the state after `time`."""
        versions = (
            version
            for event, version in self.reports
            if event.start - event.max_staleness_seconds > time and not event.reads_named_snapshot
        )
        return min(versions, default=math.inf)


def is_permitted_error(event: Event) -> bool:
    status, code = event.status, event.response.get("code")
    if event.response.get("status") != "error" or not event.response.get("error"):
        return False
    if status in RETRYABLE_CODES:
        return code in RETRYABLE_CODES[status] and event.headers.get("retry-after", "").isdigit()
    if (status, code) == (500, "outcome_unknown"):
        forbids_retry = event.headers.get("x-should-retry") == "false" and "retry-after" not in event.headers
        return forbids_retry and event.kind != "query"
    return (status, code) == (500, "corrupt_data") or (event.kind, status, code) in {
        ("invalid_write", 400, "invalid_input"),
        ("forbidden_query", 403, "forbidden"),
        ("repeated_import", 409, "repeated_import"),
        ("release", 404, "job_not_found"),
        ("release", 404, "snapshot_not_found"),
        ("query", 404, "namespace_not_found"),
        ("delete_namespace", 404, "namespace_not_found"),
    }


def check_errors(events: list[Event], report: Report) -> None:
    for event in events:
        outcome = "ok" if event.status == 200 else event.response.get("code", "no response")
        report.counts[f"response: {event.kind}, {outcome}"] += 1
        if event.status == 200 and event.kind in ("invalid_write", "repeated_import", "forbidden_query"):
            report.add_violation("explicit errors", f"{event.describe()} was accepted")
        if event.status not in (None, 200) and not is_permitted_error(event):
            report.add_violation("explicit errors", f"{event.describe()}: {event.status} {event.response}")


def check_version_order(events: list[Event], timeline: VersionTimeline, report: Report) -> None:
    held_versions = {event.request["name"]: event.version for event in events if event.kind == "hold"}
    for event in events:
        if event.status != 200 or event.kind not in ("write", "import", "restore", "hold", *READ_KINDS):
            continue
        minimum = timeline.get_latest_reported(event.start - event.max_staleness_seconds)
        minimum += event.kind not in ("hold", *READ_KINDS)
        if event.max_staleness_seconds and event.version is not None:
            report.counts["checked: eventual query"] += 1
            report.counts["stale eventual queries"] += event.version < timeline.get_latest_reported(
                event.start
            )
        if event.reads_named_snapshot:
            report.counts["checked: named snapshot"] += 1
            if event.version != held_versions[event.request["snapshot"]]:
                report.add_violation("version order", f"{event.describe()}: not the version of its snapshot")
        elif event.version is None or event.version < minimum:
            report.add_violation("version order", f"{event.describe()}: expected at least version {minimum}")
        if event.kind == "query" and event.headers.get("x-pagevec-index-version") != str(event.version):
            report.add_violation("version order", f"{event.describe()}: headers {event.headers}")


def check_reproducibility(events: list[Event], report: Report) -> None:
    first_events: dict[tuple[int, str], Event] = {}
    for event in events:
        if event.kind != "query" or event.version is None:
            continue
        request = {
            name: value for name, value in event.request.items() if name not in ("snapshot", "consistency")
        }
        first = first_events.setdefault((event.version, json.dumps([request, event.key_filter])), event)
        report.counts["equal requests at equal versions on different nodes"] += first.port != event.port
        if any(
            first.response.get(name) != event.response.get(name)
            for name in ("rows", "aggregations", "aggregation_groups")
        ):
            report.add_violation("reproducibility", f"{event.describe()} differs from {first.describe()}")


def check_missing_namespace(events: list[Event], report: Report) -> None:
    """A 404 needs a deletion that can be ordered after every write acknowledged before the request."""
    writes = [event for event in events if event.kind in ("write", "import") and event.status == 200]
    deletions = [
        (event.start, math.inf if event.has_unknown_outcome else event.end)
        for event in events
        if event.kind == "delete_namespace" and (event.status == 200 or event.has_unknown_outcome)
    ]
    for event in events:
        if event.response.get("code") != "namespace_not_found":
            continue
        last_write = max((write.start for write in writes if write.end < event.start), default=None)
        if last_write is not None and not any(
            start < event.end and end > last_write for start, end in deletions
        ):
            report.add_violation("namespace deletion", f"{event.describe()}: 404 after an acknowledged write")
