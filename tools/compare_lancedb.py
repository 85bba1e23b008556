#!/usr/bin/env python3
"""Find the highest load at p99 <= 150 ms of pagevec and of LanceDB, in alternating runs.

Both get the same CPUs, which also run their load generator, and the same data, store program and
memory budget. LanceDB is tuned to pagevec's recall, and also runs at its cheapest setting with recall
near 0.96. Its data is under one prefix, so the store's prefix limit is lifted for it.
Requires: cargo build --release; pip install lancedb numpy uvloop; apt-get install libjemalloc2 haproxy
"""

import argparse
import contextlib
import ctypes.util
import json
import math
import os
import random
import statistics
import subprocess
import sys
import tempfile
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from tls_proxy import start_tls_proxy

TOOLS_DIRECTORY = Path(__file__).resolve().parent
P99_LIMIT_MS = 150
RATE_FACTOR = 1.2
BISECTION_COUNT = 2
MIN_RATE = 50
PAGEVEC_STORE_PORT = 12000  # See `pagevec-bench benchmark --host`.
TRANSPORTS = ("http", "tls")
COLUMNS = ("recall", "p50_ms", "p99_ms", "reads_per_query", "megabytes_per_query", "cpu_ms_per_query")

Figures = dict[str, Any]
Endpoints = dict[str, tuple[str, dict[str, str]]]


@dataclass(frozen=True)
class Budget:
    """The best settings found for one memory budget at 1M rows of 768 dimensions."""

    serve_arguments: list[str]
    index: dict[str, int]
    rerank_counts: list[int]
    """The candidates for tuning LanceDB to pagevec's recall."""
    fixed_settings: dict[str, dict[str, float]]
    thread_counts: tuple[int, int]
    """LanceDB's I/O and compute threads on 8 CPUs."""


BUDGETS = {
    640: Budget(
        serve_arguments=[],
        index={"code_bits": 6, "partition_count": 512},
        rerank_counts=[11, 12, 14],
        fixed_settings={
            "lancedb, recall 0.96": {"search_effort": 0.53, "rerank_count": 11},
            "lancedb, approximate distances": {"search_effort": 0.61, "rerank_count": 0},
        },
        thread_counts=(5, 4),
    ),
    171: Budget(
        serve_arguments=["--code-bits=1", "--replicas=1"],
        index={"code_bits": 1, "partition_count": 1024},
        rerank_counts=[26, 32, 40],
        fixed_settings={"lancedb, recall 0.96": {"search_effort": 0.625, "rerank_count": 24}},
        thread_counts=(6, 3),
    ),
}


@dataclass
class System:
    """One contender and its results. Each search starts at the result of the previous one."""

    name: str
    measure_rate: Callable[[float], Figures]
    start_rate: float
    results: list[Figures] = field(default_factory=list)
    steps: list[Figures] = field(default_factory=list)

    def search_capacity(self) -> None:
        """Append the figures at the highest rate that meets P99_LIMIT_MS. Each step is a new process."""
        rate, best, failed_rate, bisection_count = self.start_rate, {"rate": 0.0}, None, 0
        while bisection_count <= BISECTION_COUNT and rate >= MIN_RATE:
            figures = {**self.measure_rate(rate), "rate": rate}
            self.steps.append(figures)
            p99_ms = figures["p99_ms"] or math.inf
            print(f"{self.name}: p99 {p99_ms:.1f} ms at {rate:.0f} queries/s", file=sys.stderr, flush=True)
            if p99_ms <= P99_LIMIT_MS:
                best = figures
            else:
                failed_rate = rate
            if best["rate"] and failed_rate:
                rate, bisection_count = (best["rate"] + failed_rate) / 2, bisection_count + 1
            else:
                rate = rate * RATE_FACTOR if best["rate"] else rate / RATE_FACTOR
        self.start_rate = best["rate"] or self.start_rate
        self.results.append(best)


def format_options(options: dict[str, Any]) -> list[str]:
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]


def run_command(command: list[Any], cpus: str | None, environment: dict[str, str] | None = None) -> str:
    prefix = ["taskset", "--cpu-list", cpus] if cpus else []
    return subprocess.check_output([*prefix, *map(str, command)], env=environment, text=True)


def load_or_compute(path: Path, compute: Callable[[], Figures]) -> Figures:
    if not path.exists():
        path.write_text(json.dumps(compute()))
    return dict(json.loads(path.read_text()))


def open_endpoints(arguments: argparse.Namespace, stack: contextlib.ExitStack, store_url: str) -> Endpoints:
    """Return the URL and the client's environment variables for each transport to store_url."""
    endpoints: Endpoints = {"http": (store_url, {})}
    if "tls" in arguments.transports:
        url, certificate_path = stack.enter_context(start_tls_proxy(store_url, arguments.other_cpus))
        endpoints["tls"] = (url, dict.fromkeys(["SSL_CERT_FILE", "AWS_CA_BUNDLE"], str(certificate_path)))
    return endpoints


def configure_store(store_url: str, **fields: Any) -> None:
    urllib.request.urlopen(f"{store_url}/_admin/config", json.dumps(fields).encode()).close()


@contextlib.contextmanager
def start_store(arguments: argparse.Namespace, directory: Path) -> Iterator[str]:
    """Run pagevec-store with the instant profile, and yield its URL."""
    options = format_options({"listen": "127.0.0.1:0", "data_dir": directory, "profile": "instant"})
    command = ["taskset", "--cpu-list", arguments.other_cpus, arguments.binary_directory / "pagevec-store"]
    with subprocess.Popen([*command, *options], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            yield f"http://{process.stdout.readline().split()[-1]}"
        finally:
            process.terminate()


def prepare_pagevec(
    arguments: argparse.Namespace, stack: contextlib.ExitStack, bytes_per_row: int, directory: Path
) -> tuple[list[System], float]:
    """Import the dataset, and return one system per transport and their recall."""
    host = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.2"
    endpoints = open_endpoints(arguments, stack, f"http://{host}:{PAGEVEC_STORE_PORT}")

    def run_benchmark(transport: str, rate: float, cpus: str | None, recall_queries: int) -> Figures:
        url, variables = endpoints[transport]
        options = {
            "dataset": arguments.dataset,
            "binary_directory": arguments.node_binary_directory or arguments.binary_directory,
            "host": host,
            "store_directory": directory / "store",
            "output_directory": directory,
            "variants": "default",
            "bytes_per_row": bytes_per_row,
            "query_nodes": arguments.query_nodes,
            "query_arg": f"--threads={arguments.node_threads}",
            "store_cpus": arguments.other_cpus,
            "rate": rate,
            "seconds": arguments.seconds,
            "warm_up_seconds": 1,
            "recall_queries": recall_queries,
        }
        serve_arguments = [f"--serve-arg={argument}" for argument in BUDGETS[bytes_per_row].serve_arguments]
        program = arguments.binary_directory / "pagevec-bench"
        command = [program, "benchmark", *format_options(options), f"--query-arg=--endpoint={url}"]
        run_command([*command, *serve_arguments], cpus, {**os.environ, **variables})
        report = json.loads((directory / "report.json").read_text())["headline"]
        recall = report["recall"]["by_class"].get("held_out", {}).get("mean")
        figures = report["figures"]
        return {**figures, "recall": recall, "rss_megabytes": figures["query_rss_megabytes"]}

    # An answer depends only on the version and the query, so the recall is measured once.
    recall = load_or_compute(directory / "recall.json", lambda: run_benchmark("http", 500, None, 3000))[
        "recall"
    ]

    def measure_rate(transport: str, rate: float) -> Figures:
        return {**run_benchmark(transport, rate, arguments.cpus, 0), "recall": recall}

    return [
        System(f"pagevec, {name}", partial(measure_rate, name), 4000) for name in arguments.transports
    ], recall


def prepare_lancedb(
    arguments: argparse.Namespace,
    stack: contextlib.ExitStack,
    bytes_per_row: int,
    directory: Path,
    recall: float,
) -> tuple[list[System], list[System]]:
    """Build and tune the table. Return one system per transport at equal recall, and one per other setting."""
    store_url = stack.enter_context(start_store(arguments, directory / "lancedb"))
    endpoints = open_endpoints(arguments, stack, store_url)
    budget = BUDGETS[bytes_per_row]
    jemalloc = ctypes.util.find_library("jemalloc")
    if jemalloc is None:
        raise SystemExit("libjemalloc is missing; LanceDB is slower without it")
    build_environment = {
        **os.environ,
        "AWS_EC2_METADATA_DISABLED": "true",
        "LANCE_LOG": "error",
        # Its threads spin, which stalls the many small products of the row ordering on a busy machine.
        "OPENBLAS_NUM_THREADS": "1",
    }
    environment = {
        **build_environment,
        "LD_PRELOAD": jemalloc,
        "MALLOC_CONF": "dirty_decay_ms:-1,oversize_threshold:0,thp:always",
        "LANCE_IO_THREADS": "256",
        "TOKIO_WORKER_THREADS": str(budget.thread_counts[0]),
        "LANCE_CPU_THREADS": str(budget.thread_counts[1]),
    }

    def run_step(step: str, options: dict[str, Any], transport: str = "http") -> Figures:
        url, variables = endpoints[transport]
        paths = {
            "endpoint": url,
            "store_url": store_url,
            "dataset": arguments.dataset,
            "ground_truth": directory / "truth.npy",
        }
        command = [sys.executable, TOOLS_DIRECTORY / "lancedb_peer.py", *format_options(paths), step]
        placement = (
            (None, build_environment) if step == "build" else (arguments.cpus, environment | variables)
        )
        return dict(json.loads(run_command([*command, *format_options(options)], *placement)))

    def create_system(name: str, setting: dict[str, Any], transport: str) -> System:
        row_count = len(np.load(arguments.dataset / "base.npy", mmap_mode="r"))
        options = dict(setting, seconds=arguments.seconds, cache_bytes=bytes_per_row * row_count)

        def measure_rate(rate: float) -> Figures:
            return {**run_step("measure", dict(options, rate=rate), transport), **setting}

        return System(f"{name}, {transport}", measure_rate, 1000)

    load_or_compute(directory / "lancedb-build.json", lambda: run_step("build", budget.index))
    tuned = load_or_compute(
        directory / f"lancedb-recall-{recall:.4f}.json",
        lambda: run_step("tune", {"recall": recall, "rerank_counts": budget.rerank_counts}),
    )
    print("lancedb: tuned", tuned, file=sys.stderr)
    configure_store(store_url, profile="brief", prefix_read_limit=10**6)
    tuned_setting = {name: tuned[name] for name in ("search_effort", "rerank_count")}
    other_settings = {} if arguments.equal_recall_only else budget.fixed_settings
    return (
        [create_system("lancedb, equal recall", tuned_setting, name) for name in arguments.transports],
        [create_system(name, setting, "http") for name, setting in other_settings.items()],
    )


def compare_systems(arguments: argparse.Namespace, bytes_per_row: int, directory: Path) -> list[System]:
    """Alternate pagevec and LanceDB at equal recall, then run LanceDB's other settings once."""
    with contextlib.ExitStack() as stack:
        pagevec, recall = prepare_pagevec(arguments, stack, bytes_per_row, directory / "pagevec")
        lancedb, other_systems = prepare_lancedb(arguments, stack, bytes_per_row, directory, recall)
        systems = [system for pair in zip(pagevec, lancedb, strict=True) for system in pair]
        rates_path = directory / "start-rates.json"
        start_rates = load_or_compute(rates_path, dict)
        for system in systems * arguments.repeat_count:
            system.start_rate = start_rates.get(system.name, system.start_rate)
            system.search_capacity()
            start_rates[system.name] = system.start_rate
            rates_path.write_text(json.dumps(start_rates))
        for system in other_systems:
            system.start_rate = lancedb[0].start_rate
            system.search_capacity()
    return systems + other_systems


def format_table(results: dict[int, list[System]]) -> str:
    """Return a Markdown table with every run's rate, and the medians of the other figures."""
    columns = [*COLUMNS, "rss_megabytes"]
    rows = [["B/row", "system", "queries/s", *columns], ["---"] * (3 + len(columns))]
    for bytes_per_row, systems in results.items():
        for system in systems:
            name, runs = system.name, system.results
            passed = [run for run in runs if run["rate"]]
            medians = [
                f"{statistics.median(run[column] for run in passed):.4g}" if passed else "-"
                for column in columns
            ]
            rows.append([str(bytes_per_row), name, ", ".join(f"{run['rate']:.0f}" for run in runs), *medians])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dataset", type=Path, help="directory with base.npy and queries.npy")
    parser.add_argument("--bytes-per-row", type=int, nargs="+", choices=BUDGETS, default=list(BUDGETS))
    parser.add_argument("--transports", nargs="+", choices=TRANSPORTS, default=TRANSPORTS)
    parser.add_argument("--equal-recall-only", action="store_true", help="omits LanceDB's other settings")
    parser.add_argument("--cpus", default="0-7", help="CPUs of the system under test and its client")
    parser.add_argument("--other-cpus", default="8-15", help="CPUs of the store")
    parser.add_argument("--query-nodes", type=int, default=4)
    parser.add_argument("--node-threads", type=int, default=2)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=8, help="duration of one step")
    parser.add_argument("--binary-directory", type=Path, default=TOOLS_DIRECTORY.parent / "target/release")
    parser.add_argument("--node-binary-directory", type=Path, help="another release of pagevec to measure")
    parser.add_argument("--work-directory", type=Path, help="keeps data, tuning and rates for later runs")
    parser.add_argument("--output", type=Path, help="a JSON file for all figures")
    arguments = parser.parse_args()

    results = {}
    with tempfile.TemporaryDirectory(prefix="pagevec-peer-") as temporary_directory:
        for bytes_per_row in arguments.bytes_per_row:
            directory = (arguments.work_directory or Path(temporary_directory)) / str(bytes_per_row)
            results[bytes_per_row] = compare_systems(arguments, bytes_per_row, directory)
    if arguments.output:
        document = {
            bytes_per_row: {
                system.name: {"results": system.results, "steps": system.steps} for system in systems
            }
            for bytes_per_row, systems in results.items()
        }
        arguments.output.write_text(json.dumps(document, indent=1))
    print(format_table(results))


if __name__ == "__main__":
    main()
