"""Checks that one sequence of snapshots explains every write and read of a namespace.

The search visits the reported versions in order and keeps every snapshot that is still possible. There can be
several, because writes that share a version have no reported order, and a write with an unknown outcome has no
reported version. Each read removes the snapshots that it contradicts. A read that contradicts all is a violation.
"""

import math
from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from .check_answer import check_answer, classify_read
from .check_responses import READ_KINDS, VersionTimeline
from .history import Event
from .model import RowTable
from .mutation import apply_mutation, has_key_after
from .report import Report

MAX_CANDIDATE_COUNT = 20000
FILTER_FIELDS = {"delete_by_filter", "patch_by_filter"}
PATCH_FIELDS = ("patch_rows", "patch_by_filter", "upsert_condition", "patch_condition", "delete_condition")


@dataclass(eq=False)
class Mutation:
    """Takes effect exactly once, at a version in the inclusive range. At most once if `last` is infinite."""

    event: Event
    first: int
    last: float

    @property
    def is_acknowledged_write(self) -> bool:
        return self.event.kind == "write" and self.event.status == 200


class Content(NamedTuple):
    snapshot_bytes: bytes
    has_partition_key: bool = False

    def get_snapshot(self) -> np.ndarray:
        return np.frombuffer(self.snapshot_bytes, dtype=np.int32)


# The content of a version, and the mutations that may have taken effect by now but have not.
Candidate = tuple[Content, frozenset[Mutation]]


def collect_mutations(events: list[Event], timeline: VersionTimeline) -> list[Mutation]:
    """Omits refused writes, and unacknowledged ones whose marker is never read: their rows must not appear."""
    first_versions: dict[int | str, int] = {}
    for event, version in timeline.reports:
        for row in event.response.get("rows", []):
            first_versions[row["id"]] = min(version, first_versions.get(row["id"], version))
    mutations = []
    for event in events:
        first = timeline.get_latest_reported(event.start) + 1
        if event.kind in ("write", "import", "restore") and event.version is not None:
            mutations.append(Mutation(event, event.version, event.version))
        elif event.kind == "write" and event.has_unknown_outcome:
            if (last := first_versions.get(event.request["upsert_rows"][-1]["id"])) is not None:
                mutations.append(Mutation(event, first, last))
        elif event.kind == "delete_namespace" and event.status == 200:
            mutations.append(Mutation(event, first, timeline.find_earliest_requested(event.end)))
        elif event.kind == "delete_namespace" and event.has_unknown_outcome:
            mutations.append(Mutation(event, first, math.inf))
    return mutations


def is_blocked(mutation: Mutation, pending: frozenset[Mutation]) -> bool:
    """Enforces real-time order."""
    return any(other.event.status == 200 and other.event.end < mutation.event.start for other in pending)


def advance_candidates(
    table: RowTable, candidates: set[Candidate], version: int, checks_ids: bool
) -> set[Candidate]:
    """Applies the pending mutations in every order, and returns the results with none overdue at `version`."""
    visited, stack = set(candidates), list(candidates)
    while stack:
        content, pending = stack.pop()
        for mutation in pending:
            if is_blocked(mutation, pending):
                continue
            snapshot = apply_mutation(table, content.get_snapshot(), mutation.event, checks_ids)
            if snapshot is None:
                continue
            next_content = Content(
                snapshot.tobytes(), has_key_after(content.has_partition_key, mutation.event)
            )
            if (successor := (next_content, pending - {mutation})) not in visited:
                visited.add(successor)
                stack.append(successor)
        if len(visited) > MAX_CANDIDATE_COUNT:
            raise OverflowError(f"more than {MAX_CANDIDATE_COUNT} possible snapshots at version {version}")
    return {each for each in visited if all(mutation.last > version for mutation in each[1])}


def check_snapshots(
    events: list[Event], timeline: VersionTimeline, report: Report
) -> list[tuple[Event, float]]:
    """Returns the approximate top-10 searches with their recall against exact search at their version."""
    table = RowTable(events)
    mutations = sorted(collect_mutations(events, timeline), key=lambda mutation: -mutation.first)
    report.counts["unacknowledged writes that committed"] += sum(
        mutation.event.kind == "write" and mutation.event.status != 200 for mutation in mutations
    )
    for mutation in mutations:
        for field in PATCH_FIELDS:
            report.counts[f"writes with {field}"] += field in mutation.event.request
    filter_versions = [
        mutation.first
        for mutation in mutations
        if mutation.is_acknowledged_write and not FILTER_FIELDS.isdisjoint(mutation.event.request)
    ]
    report.counts["filter writes in a shared commit"] += len(filter_versions) - len(set(filter_versions))
    reads: dict[int, list[Event]] = defaultdict(list)
    for event, version in timeline.reports:
        reads[version] += [event] if event.kind in READ_KINDS else []
    candidates: set[Candidate] = {(Content(table.create_empty_snapshot().tobytes()), frozenset())}
    recalls = []
    for version in sorted(reads):
        started = []
        while mutations and mutations[-1].first <= version:
            started.append(mutations.pop())
        candidates = {(content, pending.union(started)) for content, pending in candidates}
        successors = advance_candidates(table, candidates, version, checks_ids=True)
        if not successors:
            descriptions = [mutation.event.describe() for mutation in started]
            report.add_violation("affected ids", f"no order of {descriptions} gives the reported ids")
            successors = advance_candidates(table, candidates, version, checks_ids=False)
        if not (candidates := successors):
            report.add_violation(
                "snapshots", f"{events[0].namespace}: no order of writes gives version {version}"
            )
            break
        for event in reads[version]:
            verdicts = {
                content: check_answer(table, content.get_snapshot(), event, content.has_partition_key)
                for content in {content for content, _ in candidates}
            }
            report.counts[f"checked: {classify_read(event)}"] += 1
            if consistent := {each for each in candidates if verdicts[each[0]].mismatch is None}:
                candidates = consistent
                values = [recall for each in candidates if (recall := verdicts[each[0]].recall) is not None]
                recalls += [(event, min(values))] if values else []
            else:
                report.add_violation("snapshots", f"{event.describe()}: {verdicts.popitem()[1].mismatch}")
    report.counts["versions"] += len(reads)
    return recalls
