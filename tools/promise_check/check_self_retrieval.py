"""Checks that the default search returns a row for the row's own vector, separately for each age of a row."""

from collections import Counter, defaultdict

from .check_recall import collect_publications
from .history import Event
from .report import Report

# The search is approximate, but it scans every code of the log.
MIN_HIT_RATES = {"log": 1.0, "flushed": 0.99, "compacted": 0.99, "imported": 0.99}


def classify_age(write: Event, query: Event, writes: list[Event], compaction_versions: list[int]) -> str:
    """The log holds the latest writes, and a query reports its row count. `writes` are the acknowledged ones."""
    if write.kind == "import":
        return "imported"
    later_versions = range((write.version or 0) + 1, (query.version or 0) + 1)
    later_row_count = sum(
        len(each.request["upsert_rows"]) for each in writes if (each.version or 0) in later_versions
    )
    if later_row_count < query.response["performance"]["exhaustive_search_count"]:
        return "log"
    return "compacted" if any(version in later_versions for version in compaction_versions) else "flushed"


def check_self_retrieval(events: list[Event], report: Report) -> None:
    """`events` are those of a namespace without deletes and overwrites."""
    writes = [event for event in events if event.kind in ("write", "import") and event.status == 200]
    origins = {row["vector"]: (row["id"], write) for write in writes for row in write.request["upsert_rows"]}
    compaction_versions = [
        version for version, each in collect_publications(events).items() if each["kind"] == "compaction"
    ]
    query_counts: Counter[str] = Counter()
    misses: dict[str, list[str]] = defaultdict(list)
    for event in events:
        if event.status != 200 or "rank_by" not in event.request:
            continue
        row_id, write = origins[event.request["rank_by"][2]]
        age = classify_age(write, event, writes, compaction_versions)
        query_counts[age] += 1
        if row_id not in [row["id"] for row in event.response["rows"]]:
            misses[age].append(f"id {row_id} of version {write.version} by {event.describe()}")
    for age, min_hit_rate in MIN_HIT_RATES.items():
        query_count, miss_count = query_counts[age], len(misses[age])
        report.counts[f"self-retrieval: {age}"] = query_count
        report.figures[f"self-retrieval misses: {age}"] = f"{miss_count} of {query_count}"
        if query_count - miss_count < min_hit_rate * query_count:
            evidence = f"{age}: {miss_count} of {query_count} queries missed, such as {misses[age][:3]}"
            report.add_violation("self-retrieval", evidence)
