#!/usr/bin/env python3
"""Measures BM25 queries of three terms on pagevec and on LanceDB, with the same rows and the same test store.

It starts `pagevec dev`, and prints a Markdown table. CPU time includes this client, which also hosts LanceDB.
Requires: cargo build --release; pip install lancedb numpy aiohttp uvloop
"""

import argparse
import asyncio
import itertools
import json
import os
import random
import subprocess
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any

import aiohttp
import lancedb.index
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import uvloop
from compare_lancedb import configure_store
from lancedb_peer import connect_database, read_counters
from time_features import Cluster, wait_until_settled

NAME = "keywords"
DIMENSION = 64
TERM_COUNT = 3
MIN_TERM_LENGTH = 5
TOP_K = 10
LOAD_CLIENT_COUNT = 32

Search = Callable[[str], Awaitable[list[int]]]


def create_rows(arguments: argparse.Namespace, lines: list[str]) -> pa.Table:
    """Joins random lines. Each row has the leading dimensions of its first line's embedding, with noise."""
    generator = np.random.default_rng(1)
    line_indexes = generator.integers(len(lines), size=(arguments.rows, arguments.lines_per_row))
    embeddings = np.load(arguments.dataset / "base.npy", mmap_mode="r")[:, :DIMENSION].copy()
    vectors = embeddings[line_indexes[:, 0]] + generator.normal(0, 0.003, (arguments.rows, DIMENSION))
    texts = [" ".join(lines[index] for index in indexes) for indexes in line_indexes.tolist()]
    vector_column = pa.FixedSizeListArray.from_arrays(vectors.astype(np.float32).ravel(), DIMENSION)
    return pa.table({"id": np.arange(arguments.rows), "vector": vector_column, "text": texts})


def draw_queries(lines: list[str], count: int, seed: int, are_terms_distinct: bool) -> list[str]:
    """Takes the terms of each query from one random line, so they are as frequent as in the text."""
    generator = random.Random(seed)
    queries: list[str] = []
    used_words: set[str] = set()
    while len(queries) < count:
        words = {
            word for word in generator.choice(lines).lower().split() if word.isascii() and word.isalpha()
        }
        candidates = sorted(word for word in words - used_words if len(word) >= MIN_TERM_LENGTH)
        if len(candidates) >= TERM_COUNT:
            terms = generator.sample(candidates, TERM_COUNT)
            used_words.update(terms if are_terms_distinct else [])
            queries.append(" ".join(terms))
    return queries


def import_rows(arguments: argparse.Namespace, cluster: Cluster, rows: pa.Table) -> None:
    path = arguments.work_directory / "rows.parquet"
    pq.write_table(rows, path, row_group_size=20_000)
    schema = json.dumps({"text": {"full_text_search": True}})
    options = [f"--url=http://{cluster.address}", f"--namespace={NAME}", f"--schema={schema}"]
    subprocess.run([arguments.pagevec, "import", *options, path], check=True)
    path.unlink()


async def search_pagevec(session: aiohttp.ClientSession, names: list[str], query: str) -> list[int]:
    body = {"rank_by": ["text", "BM25", query], "top_k": TOP_K, "include_attributes": names}
    async with session.post(f"/v2/namespaces/{NAME}/query", json=body, raise_for_status=True) as response:
        return [row["id"] for row in (await response.json())["rows"]]


async def search_lancedb(table: Any, names: list[str], query: str) -> list[int]:
    """Returns row addresses, which equal the ids in a table of one fragment, and need no read."""
    request = table.query().nearest_to_text(query, "text").fast_search().with_row_id()
    request.limit(TOP_K).select([*names, "_score"])
    # As in lancedb_peer.py, this avoids a schema lookup per query.
    reader = await request._inner.execute_to_reader(None, None)
    return list(pa.Table.from_batches(reader, schema=reader.schema)["_rowid"].to_pylist())


async def measure_queries(
    search: Search, queries: list[str], client_count: int, read_totals: Callable[[], np.ndarray]
) -> str:
    """Returns the cells of a closed loop."""
    latencies = []
    pending_queries = iter(queries)

    async def run_client() -> None:
        for query in pending_queries:
            start_time = time.perf_counter()
            await search(query)
            latencies.append(1000 * (time.perf_counter() - start_time))

    initial_totals = read_totals()
    await asyncio.gather(*(run_client() for _ in range(client_count)))
    reads, read_bytes, cpu_seconds = (read_totals() - initial_totals) / len(queries)
    p50_ms, p99_ms = np.percentile(latencies, [50, 99])
    return f"{p50_ms:.0f} | {p99_ms:.0f} | {reads:.1f} | {read_bytes / 1e6:.2f} | {1000 * cpu_seconds:.2f}"


async def compare_systems(arguments: argparse.Namespace, cluster: Cluster, store_url: str) -> None:
    lines = (arguments.dataset / "base_texts.txt").read_text().splitlines()
    database = await connect_database(argparse.Namespace(endpoint=store_url))
    if NAME not in (await database.list_tables()).tables:
        rows = create_rows(arguments, lines)
        import_rows(arguments, cluster, rows)
        table = await database.create_table(NAME, rows.drop_columns("vector"))
        config = lancedb.index.FTS(stem=False, remove_stop_words=False, ascii_folding=False)
        await table.create_index("text", config=config)
    wait_until_settled(cluster, NAME)
    table = await database.open_table(NAME)

    def read_totals(includes_nodes: bool) -> np.ndarray:
        return read_counters(store_url) + [0, 0, cluster.read_cpu_seconds() if includes_nodes else 0]

    async with aiohttp.ClientSession(f"http://{cluster.address}") as session:
        systems = {"pagevec": partial(search_pagevec, session), "LanceDB": partial(search_lancedb, table)}

        async def print_rows(title: str, names: list[str], queries: list[str], client_count: int) -> None:
            for system, search in systems.items():
                read_system_totals = partial(read_totals, system == "pagevec")
                cells = await measure_queries(
                    partial(search, names), queries, client_count, read_system_totals
                )
                print(f"| {title} | {' and '.join(['id', *names])} | {system} | {cells} |", flush=True)

        # This loads the segments, the term dictionaries and the table's metadata.
        for search in list(systems.values()) * 10:
            await search(["text"], "xylophone")
        configure_store(store_url, profile="brief")
        print("| Queries | Fields | System | p50 ms | p99 ms | Reads | MB | CPU ms |\n" + "|---" * 8 + "|")
        await print_rows("Uncached terms", ["text"], draw_queries(lines, 400, 1, True), 2)
        queries = draw_queries(lines, arguments.query_count, 2, False)
        await table.prewarm_index("text_idx")
        await print_rows("First use", [], queries, LOAD_CLIENT_COUNT)
        for _, names in itertools.product(range(arguments.repeat_count), [[], ["text"]]):
            await print_rows("Warm", names, queries, LOAD_CLIENT_COUNT)
        answers = [[set(await search([], query)) for search in systems.values()] for query in queries[:100]]
        print(
            f"\nCommon rows of the top {TOP_K}: {np.mean([len(left & right) for left, right in answers]):.2f}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dataset", type=Path, help="directory with base.npy and base_texts.txt")
    parser.add_argument("work_directory", type=Path, help="keeps the bucket for later runs")
    parser.add_argument("--pagevec", type=os.path.abspath, default="target/release/pagevec")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--lines-per-row", type=int, default=9)
    parser.add_argument("--query-nodes", type=int, default=3)
    parser.add_argument("--query-count", type=int, default=2000)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    options = [f"--data-dir={arguments.work_directory / 'store'}", f"--query-nodes={arguments.query_nodes}"]
    command = [arguments.pagevec, "dev", "--port=0", "--profile=instant", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            lines = list(itertools.takewhile(lambda line: not line.startswith("ready"), process.stdout or ()))
            store_url = lines[-1].split()[-3]
            uvloop.run(compare_systems(arguments, Cluster(iter(lines)), store_url))
        finally:
            process.terminate()


if __name__ == "__main__":
    main()
