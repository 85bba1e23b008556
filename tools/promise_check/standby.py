"""Upgrades a fleet under load with `serve --standby` and `promote`, and checks every row. See docs/upgrades.md."""

import argparse
import http.client
import json
import random
import signal
import subprocess
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor, wait
from itertools import pairwise
from pathlib import Path

from .bucket import list_keys
from .client import send_request, wait_until
from .cluster import STORE, Cluster
from .history import Json

OLD_QUERY_NODES, NEW_QUERY_NODES = ["query-0", "query-1"], ["query-2", "query-3"]
OLD_NODES, NEW_NODES = [*OLD_QUERY_NODES, "indexer-0"], [*NEW_QUERY_NODES, "indexer-1"]
NAMESPACES = ["first", "second"]
# Several pages of a promotion.
IDLE_NAMESPACES = [f"idle-{index:03}" for index in range(270)]
WRITER_COUNT = 4
SEARCHER_COUNT = 4
IDS_PER_WRITER = 3000
DIMENSION = 16
PHASE_SECONDS = 8
MAX_WRITE_PAUSE_SECONDS = 15


class TwoFleets(Cluster):
    def __init__(
        self, old_directory: Path, new_directory: Path, output_directory: Path, base_port: int
    ) -> None:
        super().__init__(new_directory, output_directory, base_port, max_run_rows=2000, query_node_count=4)
        self.old_directory = old_directory

    def build_command(self, name: str) -> list[str]:
        command = super().build_command(name)
        if name in OLD_NODES:
            return [str(self.old_directory / "pagevec"), *command[1:]]
        return [*command, "--standby"] if name in NEW_NODES else command

    def call_node(self, node: str, path: str, body: Json | None = None) -> tuple[str, Json]:
        """Returns "ok" or the error code, and the response."""
        try:
            status, _, content = send_request(self.ports[node], "POST" if body else "GET", path, body)
        except (OSError, http.client.HTTPException) as error:
            return "outcome_unknown", {"error": repr(error)}
        response = json.loads(content)
        if status != 200 and path.endswith("/query"):
            print(f"{node} failed a query: {response}", flush=True)
        return "ok" if status == 200 else response["code"], response

    def write_row(self, node: str, name: str) -> str:
        body = {"upsert_rows": [{"id": 1, "vector": [1, 2]}], "distance_metric": "euclidean_squared"}
        return self.call_node(node, f"/v2/namespaces/{name}", body)[0]

    def read_format_version(self, key: str) -> int:
        return int.from_bytes(send_request(self.ports[STORE], "GET", f"/pagevec/{key}")[2][4:8], "little")

    def promote_fleet(self) -> str:
        url = f"http://127.0.0.1:{self.ports[NEW_QUERY_NODES[0]]}"
        command = [str(self.binary_directory / "pagevec"), "promote", "--url", url]
        return subprocess.run(command, env={}, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


class Writer:
    """The only client that writes a range of ids. It knows the revisions that each row can have; None is absence."""

    def __init__(self, index: int) -> None:
        self.index = index
        self.path = f"/v2/namespaces/{NAMESPACES[index % len(NAMESPACES)]}"
        self.source = random.Random()
        self.revision = 0
        self.possible_revisions: dict[int, set[int | None]] = {}
        self.acknowledgement_times: list[float] = []

    def generate_write(self) -> Json:
        self.revision += 1
        ids = self.source.sample(range(self.index * IDS_PER_WRITER, (self.index + 1) * IDS_PER_WRITER), 130)
        attributes = {"writer": self.index, "revision": self.revision}
        rows = [{"id": row_id, "vector": generate_vector(self.source), **attributes} for row_id in ids[:100]]
        return {"upsert_rows": rows, "deletes": ids[100:], "distance_metric": "euclidean_squared"}

    def record_outcome(self, body: Json, outcome: str) -> None:
        revisions = {row["id"]: row["revision"] for row in body["upsert_rows"]} | dict.fromkeys(
            body["deletes"]
        )
        if outcome == "ok":
            self.possible_revisions |= {row_id: {revision} for row_id, revision in revisions.items()}
            self.acknowledgement_times.append(time.monotonic())
        elif outcome == "outcome_unknown":
            for row_id, revision in revisions.items():
                self.possible_revisions.setdefault(row_id, {None}).add(revision)

    def check_rows(self, fleets: TwoFleets, node: str) -> str:
        """Returns the outcome of the query. Raises AssertionError for a lost or revived row."""
        query = {"rank_by": ["id", "asc"], "top_k": IDS_PER_WRITER, "include_attributes": ["revision"]}
        query["filters"] = ["writer", "Eq", self.index]
        outcome, response = fleets.call_node(node, f"{self.path}/query", query)
        if outcome == "ok":
            table = {row["id"]: row["revision"] for row in response["rows"]}
            for row_id in table.keys() | self.possible_revisions.keys():
                actual, expected = table.get(row_id), self.possible_revisions.get(row_id, {None})
                assert actual in expected, (
                    f"{node}: row {row_id} has revision {actual}, expected one of {expected}"
                )
        return outcome


def generate_vector(source: random.Random) -> list[float]:
    return [round(source.gauss(0, 1), 3) for _ in range(DIMENSION)]


class StandbyCheck:
    def __init__(self, fleets: TwoFleets) -> None:
        self.fleets = fleets
        self.writers = [Writer(index) for index in range(WRITER_COUNT)]
        # What a load balancer would select.
        self.query_nodes = OLD_QUERY_NODES
        self.write_nodes = OLD_QUERY_NODES
        self.outcome_counts: Counter[tuple[str, str]] = Counter()
        self.search_durations: list[float] = []
        self.is_stopped = threading.Event()
        self.pool = ThreadPoolExecutor(64)

    def run_writer(self, writer: Writer) -> None:
        """Reads after each write. It abandons a request to a fleet that no longer receives the writes."""
        while not self.is_stopped.is_set():
            nodes, body = self.write_nodes, writer.generate_write()
            request = self.pool.submit(self.fleets.call_node, random.choice(nodes), writer.path, body)
            while not wait([request], timeout=1).done and nodes is self.write_nodes:
                pass
            outcome = request.result()[0] if request.done() else "outcome_unknown"
            writer.record_outcome(body, outcome)
            self.outcome_counts["write", outcome] += 1
            self.outcome_counts["query", writer.check_rows(self.fleets, random.choice(self.query_nodes))] += 1

    def run_searcher(self) -> None:
        source = random.Random()
        while not self.is_stopped.wait(0.02):
            query = {"rank_by": ["vector", "ANN", generate_vector(source)], "top_k": 10}
            path = f"/v2/namespaces/{source.choice(NAMESPACES)}/query"
            start = time.monotonic()
            self.outcome_counts[
                "query", self.fleets.call_node(source.choice(self.query_nodes), path, query)[0]
            ] += 1
            self.search_durations.append(time.monotonic() - start)

    def start_clients(self) -> list[Future[None]]:
        for writer in self.writers:
            body = writer.generate_write()
            writer.record_outcome(body, self.fleets.call_node(OLD_QUERY_NODES[0], writer.path, body)[0])
        outcomes = self.pool.map(
            lambda name: self.fleets.write_row(OLD_QUERY_NODES[0], name), IDLE_NAMESPACES
        )
        assert set(outcomes) == {"ok"}
        for writer in self.writers:
            writer.acknowledgement_times.clear()
        clients = [self.pool.submit(self.run_writer, writer) for writer in self.writers]
        return clients + [self.pool.submit(self.run_searcher) for _ in range(SEARCHER_COUNT)]

    def route_queries(self, nodes: list[str]) -> None:
        self.query_nodes = nodes
        time.sleep(PHASE_SECONDS)

    def check_abandoned_standby(self) -> None:
        fleets = self.fleets
        shared_keys = [
            "check/cluster/secret",
            f"check/heads/{IDLE_NAMESPACES[0]}!head",
            "check/heads/first!head",
        ]
        format_versions = list(map(fleets.read_format_version, shared_keys))
        fleets.start_processes(NEW_NODES)
        self.route_queries(NEW_QUERY_NODES)
        for node in NEW_NODES:
            assert fleets.call_node(node, "/v1/status")[1]["is_standby"]
            assert {fleets.write_row(node, name) for name in (IDLE_NAMESPACES[0], "new")} == {"standby"}
        self.route_queries(OLD_QUERY_NODES)
        fleets.stop_processes(NEW_NODES, signal.SIGTERM)
        assert format_versions == list(map(fleets.read_format_version, shared_keys))
        traces = [key for key in list_keys(fleets.ports[STORE]) if "/nodes-" in key or "promotion" in key]
        assert not traces, traces
        fleets.stop_processes(["indexer-0"])
        fleets.start_processes(["indexer-0"])

    def signal_old_nodes(self, signal_number: int) -> None:
        for node in OLD_NODES:
            self.fleets.processes[node].send_signal(signal_number)

    def check_promotion(self, mode: str) -> None:
        fleets = self.fleets
        fleets.start_processes(NEW_NODES)
        self.route_queries(NEW_QUERY_NODES)
        if mode == "paused":
            self.signal_old_nodes(signal.SIGSTOP)
        # In the mode "busy", half of the writes reach the old fleet until the promotion has ended.
        self.write_nodes = OLD_QUERY_NODES + NEW_QUERY_NODES if mode == "busy" else NEW_QUERY_NODES
        start = time.monotonic()
        self.search_durations.clear()
        print(fleets.promote_fleet(), f"({time.monotonic() - start:.1f} s)", flush=True)
        print(f"slowest search during the promotion: {max(self.search_durations):.1f} s", flush=True)
        self.write_nodes = NEW_QUERY_NODES
        time.sleep(2 * PHASE_SECONDS)
        self.signal_old_nodes(signal.SIGCONT)
        time.sleep(PHASE_SECONDS)
        names = [*NAMESPACES, IDLE_NAMESPACES[0], IDLE_NAMESPACES[-1]]
        for node in OLD_QUERY_NODES:
            assert {fleets.write_row(node, name) for name in names} <= {"standby", "store_unavailable"}

    def check_restart(self) -> None:
        """A namespace that an old node has managed to create must be intact."""
        fleets = self.fleets
        creation_outcome = fleets.write_row(OLD_QUERY_NODES[0], "late")
        print(f"creation of a namespace by an old node: {creation_outcome}")
        fleets.stop_processes(OLD_NODES + NEW_NODES)
        fleets.start_processes(NEW_NODES)
        node = NEW_QUERY_NODES[0]
        for name in IDLE_NAMESPACES[::10] + (["late"] if creation_outcome == "ok" else []):
            query = {"rank_by": ["id", "asc"], "top_k": 10}
            assert fleets.call_node(node, f"/v2/namespaces/{name}/query", query)[1]["rows"] == [{"id": 1}]
        assert fleets.write_row(node, "late") == "ok"
        paths = [f"/v2/namespaces/{name}/metadata" for name in NAMESPACES]
        wait_until(
            "maintenance", lambda: all(fleets.call_node(node, path)[1]["is_settled"] for path in paths)
        )
        assert {writer.check_rows(fleets, node) for writer in self.writers} == {"ok"}
        print(fleets.promote_fleet())

    def run_upgrade(self, mode: str) -> None:
        self.fleets.start_processes([STORE, *OLD_NODES])
        clients = self.start_clients()
        try:
            time.sleep(PHASE_SECONDS)
            if mode == "planned":
                self.check_abandoned_standby()
            self.check_promotion(mode)
        finally:
            self.is_stopped.set()
            self.signal_old_nodes(signal.SIGCONT)
            for client in clients:
                client.result()
        times = [[*writer.acknowledgement_times, time.monotonic()] for writer in self.writers]
        pause_seconds = max(later - earlier for series in times for earlier, later in pairwise(series))
        print(
            f"{mode}: at most {pause_seconds:.1f} s between two writes of a client; {dict(self.outcome_counts)}"
        )
        assert {outcome for kind, outcome in self.outcome_counts if kind == "query"} == {"ok"}
        assert pause_seconds < MAX_WRITE_PAUSE_SECONDS
        self.check_restart()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tools.promise_check.standby", description=__doc__)
    parser.add_argument("old_directory", type=Path, help="holds pagevec 0.2.0 or later")
    parser.add_argument("new_directory", type=Path, help="holds the current pagevec and pagevec-store")
    parser.add_argument("--base-port", type=int, default=11400, help="the first of 14 free ports")
    modes = ["planned", "busy", "paused"]
    parser.add_argument("--modes", nargs="+", choices=modes, default=modes, help="what the old fleet does")
    arguments = parser.parse_args()
    for mode in arguments.modes:
        with tempfile.TemporaryDirectory() as directory:
            fleets = TwoFleets(
                arguments.old_directory, arguments.new_directory, Path(directory), arguments.base_port
            )
            try:
                StandbyCheck(fleets).run_upgrade(mode)
            except Exception:
                for log in sorted(Path(directory).glob("*.log")):
                    print(f"== {log.name}", *log.read_text().splitlines()[-15:], sep="\n")
                raise
            finally:
                fleets.stop_processes(list(fleets.processes))


if __name__ == "__main__":
    main()
