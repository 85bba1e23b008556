"""Checks the recall that publications report, and the recall that clients observe during each."""

import bisect
import json
from collections import defaultdict

import numpy as np

from .check_answer import classify_read
from .history import Event, Json
from .report import Report

MIN_RECALL = 0.95
MIN_SAMPLE_SIZE = 20
# One publication has a small sample, so its mean may be this many standard errors short. The total may not.
PUBLICATION_ERROR_MULTIPLE = 2


def collect_publications(events: list[Event]) -> dict[int, Json]:
    return {
        publication["index_version"]: publication
        for event in events
        if event.kind == "versions" and event.status == 200
        for publication in event.response["versions"]
    }


def check_recall(events: list[Event], recalls: list[tuple[Event, float]], report: Report) -> None:
    namespace = events[0].namespace
    publications = collect_publications(events)
    for publication in publications.values():
        report.counts[f"publications: {publication['kind']}"] += 1
        if publication["recall"] < MIN_RECALL:
            report.add_violation("recall", f"{namespace} published {publication}")
    versions = sorted(publications)
    # Keyed by the request, so that a request sent to several nodes is one sample.
    samples: dict[str, dict[str, float]] = defaultdict(dict)
    for event, recall in recalls:
        read_type, request = classify_read(event), json.dumps(event.request)
        samples[read_type][request] = recall
        if read_type == "search" and (index := bisect.bisect_right(versions, event.version or 0)):
            samples[f"publication {versions[index - 1]}"][request] = recall
    publication_means = []
    for name, sample in samples.items():
        if len(sample) < MIN_SAMPLE_SIZE:
            continue
        mean = round(float(np.mean(list(sample.values()))), 4)
        margin = 0.0
        if name.startswith("publication"):
            margin = PUBLICATION_ERROR_MULTIPLE * float(np.std(list(sample.values()))) / len(sample) ** 0.5
            publication_means.append(mean)
        else:
            report.figures[f"recall@10: {namespace}, {name}"] = f"{mean} over {len(sample)} requests"
        if mean + margin < MIN_RECALL:
            report.add_violation("recall", f"{namespace}, {name}: {mean} over {len(sample)} requests")
    if publication_means:
        figure = f"{min(publication_means)} of {len(publication_means)}"
        report.figures[f"recall@10: {namespace}, worst publication"] = figure
