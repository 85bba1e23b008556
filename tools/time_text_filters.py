#!/usr/bin/env python3
"""Times the text filters on a small and a large namespace, one request at a time.

It starts `pagevec dev` and prints a Markdown table per namespace. It needs Linux and no Python package.
"""

import argparse
import json
import os
import pathlib
import random
import statistics
import subprocess
import time
from collections.abc import Iterator
from typing import Any

from time_features import MATTER_COUNT, SMALL_ROW_COUNT, Cluster, Matrix, wait_until_settled

BATCH_ROW_COUNT = 20_000
DIMENSION = 32
SCHEMA = {"text": {"type": "string", "full_text_search": True, "regex": True, "glob": True}}


def load_namespace(cluster: Cluster, name: str, base: Matrix, texts: list[str]) -> None:
    for start in range(0, len(texts), BATCH_ROW_COUNT):
        rows = [
            {
                "id": id,
                "vector": base.encode_row(id, "float")[:DIMENSION],
                "matter": id % MATTER_COUNT,
                "text": text,
            }
            for id, text in enumerate(texts[start : start + BATCH_ROW_COUNT], start)
        ]
        body = json.dumps({"upsert_rows": rows, "schema": SCHEMA}).encode()
        cluster.send_request(f"/v2/namespaces/{name}", body, {})
    wait_until_settled(cluster, name)


def list_filters(text: str) -> Iterator[tuple[str, Any]]:
    """Yields the name and the filter of each case. The operands are from `text`."""
    words = text.split()
    is_plain = [word.isascii() and word.isalpha() and len(word) < 30 for word in words]
    terms = [word for word, is_usable in zip(words, is_plain, strict=True) if is_usable and len(word) > 4]
    start = next(index for index in range(len(words)) if all(is_plain[index : index + 3]))
    phrase = " ".join(words[start : start + 3])
    in_matter = ["matter", "Eq", 7]
    frequent_phrase = ["text", "ContainsTokenSequence", "of the"]
    regex = ["text", "Regex", rf"{terms[0]}\s+\w+ing"]
    yield "no filter", None
    yield "all of 3 terms", ["text", "ContainsAllTokens", " ".join(terms[:3])]
    yield "any of 3 terms", ["text", "ContainsAnyToken", " ".join(terms[:3])]
    yield "prefix of 2 letters", ["text", "ContainsAllTokens", terms[0][:2], {"last_as_prefix": True}]
    yield "phrase of 3 words", ["text", "ContainsTokenSequence", phrase]
    yield "2 terms within 5 words", ["text", "ContainsTokenSequence", " ".join(terms[:2]), {"slop": 5}]
    yield "`of the`", frequent_phrase
    yield "`of the` in 0.1%", ["And", [in_matter, frequent_phrase]]
    yield "regex", regex
    yield "regex in 0.1%", ["And", [in_matter, regex]]
    yield "regex and its term", ["And", [["text", "ContainsAllTokens", terms[0]], regex]]
    yield "glob", ["text", "IGlob", f"*{terms[0]}*"]


def time_requests(cluster: Cluster, namespace: str, bodies: list[dict[str, Any]]) -> list[float]:
    """Returns the median latency and the median CPU time of all query nodes, in seconds."""
    durations = []
    cpu_durations = []
    for body in bodies:
        initial_cpu_seconds = cluster.read_cpu_seconds()
        start_time = time.perf_counter()
        cluster.send_request(f"/v2/namespaces/{namespace}/query", json.dumps(body).encode(), {})
        durations.append(time.perf_counter() - start_time)
        cpu_durations.append(cluster.read_cpu_seconds() - initial_cpu_seconds)
    return [statistics.median(durations), statistics.median(cpu_durations)]


def print_table(cluster: Cluster, namespace: str, queries: Matrix, sample_texts: list[str]) -> None:
    print(f"\n| {namespace} | First count: ms | CPU ms | Repeated: ms | CPU ms | Search: ms | CPU ms |")
    print("|---" * 7 + "|")
    for cases in zip(*map(list_filters, sample_texts), strict=True):
        counts = [{"aggregate_by": {"count": ["Count"]}, "filters": filters} for _, filters in cases]
        searches = [
            {"rank_by": ["vector", "ANN", queries.encode_row(index, "float")[:DIMENSION]], "filters": filters}
            for index, (_, filters) in enumerate(cases)
        ]
        times = [
            seconds
            for bodies in (counts, counts, searches)
            for seconds in time_requests(cluster, namespace, bodies)
        ]
        name, _ = cases[0]
        print(f"| {name} | {' | '.join(f'{seconds * 1000:.0f}' for seconds in times)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "data_directory", type=pathlib.Path, help="holds base.npy, base_texts.txt and queries.npy"
    )
    parser.add_argument("--pagevec", default="target/release/pagevec", help="path of the executable")
    parser.add_argument("--rows", type=int, default=500_000, help="rows of the large namespace")
    parser.add_argument("--lines-per-row", type=int, default=9, help="random lines of base_texts.txt")
    parser.add_argument("--repeats", type=int, default=15)
    arguments = parser.parse_args()
    base = Matrix(arguments.data_directory / "base.npy")
    queries = Matrix(arguments.data_directory / "queries.npy")
    lines = (arguments.data_directory / "base_texts.txt").read_text().splitlines()
    generator = random.Random(1)
    texts = [" ".join(generator.choices(lines, k=arguments.lines_per_row)) for _ in range(arguments.rows)]
    command = [os.path.abspath(arguments.pagevec), "dev", "--port", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            cluster = Cluster(iter(process.stdout or ()))
            for row_count in (SMALL_ROW_COUNT, arguments.rows):
                load_namespace(cluster, f"rows-{row_count}", base, texts[:row_count])
                print_table(cluster, f"rows-{row_count}", queries, texts[: arguments.repeats])
        finally:
            process.terminate()


if __name__ == "__main__":
    main()
