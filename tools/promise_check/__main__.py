"""Runs a pagevec cluster under load and faults, and checks what the clients saw. Exits with 1 on a violation."""

import argparse
import shutil
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from .check_history import check_history
from .cluster import Cluster
from .coverage import check_coverage
from .history import load_history, save_history
from .report import Report
from .scenario import Scenario


class RunSettings(NamedTuple):
    max_run_rows: int
    has_mirror: bool
    has_partition_keys: bool


def record_history(
    arguments: argparse.Namespace, settings: RunSettings, output_directory: Path, report: Report
) -> None:
    cluster = Cluster(
        arguments.binary_directory.resolve(),
        output_directory,
        arguments.base_port,
        settings.max_run_rows,
        arguments.query_nodes,
        settings.has_mirror,
    )
    scenario = Scenario(cluster, arguments.seed, report, settings.has_partition_keys)
    try:
        scenario.run_scenario(arguments.seconds, arguments.fault_rounds)
    except (RuntimeError, TimeoutError) as error:
        report.add_violation("progress", str(error))
    finally:
        cluster.stop_processes(list(cluster.processes))
        save_history(scenario.events, output_directory / "history.jsonl")
    for log in output_directory.glob("*.log"):
        for line in log.read_text().splitlines():
            if "panicked" in line:
                report.add_violation("no panic", f"{log.name}: {line}")


def check_and_print(history_path: Path, report: Report) -> bool:
    check_history(load_history(history_path), report)
    check_coverage(report)
    print(report.format_text(), flush=True)
    return not report.violations


def run_check(arguments: argparse.Namespace, settings: RunSettings) -> bool:
    start, report = time.monotonic(), Report()
    output_directory = Path(tempfile.mkdtemp(prefix="promise-check-"))
    print(f"{settings}; logs, bucket and history: {output_directory}", flush=True)
    record_history(arguments, settings, output_directory, report)
    has_passed = check_and_print(output_directory / "history.jsonl", report)
    print(f"{time.monotonic() - start:.0f} s\n", flush=True)
    if has_passed and not arguments.keep:
        shutil.rmtree(output_directory)
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tools.promise_check", description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("binary_directory", nargs="?", type=Path, help="holds pagevec and pagevec-store")
    source.add_argument("--history", type=Path, help="checks this history.jsonl instead of running a cluster")
    parser.add_argument("--seconds", type=float, default=120, help="duration of the faults (default: 120)")
    parser.add_argument(
        "--fault-rounds", type=int, default=0, help="also injects each fault at least this often (default: 0)"
    )
    parser.add_argument("--seed", type=int, default=1, help="selects the rows and the faults (default: 1)")
    parser.add_argument(
        "--query-nodes", type=int, default=3, help="above 48, relays also get faults (default: 3)"
    )
    parser.add_argument(
        "--base-port", type=int, default=18000, help="first port; each process takes two (default: 18000)"
    )
    parser.add_argument(
        "--max-run-rows",
        type=int,
        nargs="+",
        default=[4000, 100000],
        help="one run per value (default: 4000, for many runs, and 100000, for runs of several segments)",
    )
    parser.add_argument(
        "--record-mirror", action="store_true", help="gives every run a mirror (default: every second one)"
    )
    parser.add_argument(
        "--partition-keys",
        choices=["off", "on"],
        nargs="+",
        default=["off", "on"],
        help="whether three of the namespaces declare one; repeats the runs for each value (default: both)",
    )
    parser.add_argument("--keep", action="store_true", help="keeps the logs and the history of a passing run")
    arguments = parser.parse_args()
    if arguments.history:
        results = [check_and_print(arguments.history, Report())]
    else:
        results = [
            run_check(
                arguments, RunSettings(max_run_rows, arguments.record_mirror or index % 2 == 1, mode == "on")
            )
            for mode in arguments.partition_keys
            for index, max_run_rows in enumerate(arguments.max_run_rows)
        ]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
