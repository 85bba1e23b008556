"""Checks that nodes of release 0.1.0 that outlive an upgrade damage nothing. See scripts/test-upgrade.sh."""

import argparse
import json
import signal
import tempfile
import time
from collections import Counter
from pathlib import Path

from .client import send_request, wait_until
from .cluster import STORE, Cluster
from .history import Json

OLD_QUERY_NODE, NEW_QUERY_NODE = "query-0", "query-1"
OLD_NODES, NEW_NODES = [OLD_QUERY_NODE, "indexer-0"], [NEW_QUERY_NODE, "indexer-1"]
# The query nodes that write to each namespace after the upgrade.
WRITERS = {"both": [OLD_QUERY_NODE, NEW_QUERY_NODE], "new": [NEW_QUERY_NODE], "old": [OLD_QUERY_NODE]}
ROUND_COUNT = 12
ROWS_PER_WRITE = 150


class UpgradeCheck:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.revision = 0
        self.outcome_counts: Counter[tuple[str, str, str]] = Counter()
        # The tables (revision by id) that each namespace may have. A write with an unknown outcome doubles them.
        self.possible_tables: dict[str, list[dict[int, int]]] = {name: [{}] for name in WRITERS}

    def call_node(self, node: str, method: str, path: str, body: Json | None = None) -> tuple[int, Json]:
        status, _, content = send_request(self.cluster.ports[node], method, path, body)
        return status, json.loads(content)

    def write_rows(self, node: str, name: str) -> None:
        """Inserts, overwrites and deletes rows in one write."""
        self.revision += 1
        ids = range(20 * self.revision, 20 * self.revision + ROWS_PER_WRITE)
        deleted_ids = range(ids.start - 10, ids.start)
        rows = [{"id": row_id, "vector": [row_id, 1], "revision": self.revision} for row_id in ids]
        body = {"upsert_rows": rows, "deletes": list(deleted_ids), "distance_metric": "euclidean_squared"}
        status, response = self.call_node(node, "POST", f"/v2/namespaces/{name}", body)
        assert status == 200 or node == OLD_QUERY_NODE, f"{node} refused a write to {name}: {response}"
        outcome = "ok" if status == 200 else response["code"]
        self.outcome_counts[node, name, outcome] += 1
        written_tables = [
            {row_id: revision for row_id, revision in table.items() if row_id not in deleted_ids}
            | dict.fromkeys(ids, self.revision)
            for table in self.possible_tables[name]
        ]
        if outcome == "ok":
            self.possible_tables[name] = written_tables
        elif outcome == "outcome_unknown":
            self.possible_tables[name] += written_tables

    def check_rows(self, node: str) -> None:
        """Requires the right rows in every namespace. An old node may fail instead."""
        query = {"rank_by": ["id", "asc"], "top_k": 10_000, "include_attributes": ["revision"]}
        for name, tables in self.possible_tables.items():
            status, response = self.call_node(node, "POST", f"/v2/namespaces/{name}/query", query)
            assert status == 200 or node == OLD_QUERY_NODE, f"{node} cannot read {name}: {response}"
            if status == 200:
                table = {row["id"]: row["revision"] for row in response["rows"]}
                assert table in tables, f"{node} returned wrong rows for {name}"

    def is_settled(self) -> bool:
        paths = [f"/v2/namespaces/{name}/metadata" for name in WRITERS]
        return all(self.call_node(NEW_QUERY_NODE, "GET", path)[1].get("is_settled") for path in paths)

    def signal_old_nodes(self, signal_number: int) -> None:
        for node in OLD_NODES:
            self.cluster.processes[node].send_signal(signal_number)

    def run_rounds(self, nodes: list[str]) -> None:
        for _ in range(ROUND_COUNT):
            for node in nodes:
                for name in (name for name, writers in WRITERS.items() if node in writers):
                    self.write_rows(node, name)
                self.check_rows(node)
            time.sleep(0.5)

    def run_upgrade(self, old_directory: Path, should_pause: bool) -> None:
        cluster, new_directory = self.cluster, self.cluster.binary_directory
        cluster.start_processes([STORE])
        cluster.binary_directory = old_directory
        cluster.start_processes(OLD_NODES)
        # The last writes leave the old indexer in the middle of its term.
        for delay_seconds in (2, 2, 0):
            for name in WRITERS:
                self.write_rows(OLD_QUERY_NODE, name)
            time.sleep(delay_seconds)
        assert {outcome for _, _, outcome in self.outcome_counts} == {"ok"}, self.outcome_counts
        if should_pause:
            self.signal_old_nodes(signal.SIGSTOP)
        cluster.binary_directory = new_directory
        cluster.start_processes(NEW_NODES)
        if should_pause:
            self.run_rounds([NEW_QUERY_NODE])
            self.signal_old_nodes(signal.SIGCONT)
        self.run_rounds([OLD_QUERY_NODE, NEW_QUERY_NODE])
        wait_until("the end of maintenance", self.is_settled)
        assert self.outcome_counts[OLD_QUERY_NODE, "both", "corrupt_data"] > 0, self.outcome_counts

        cluster.stop_processes(OLD_NODES + NEW_NODES)
        cluster.binary_directory = old_directory
        cluster.start_process(OLD_QUERY_NODE)
        assert cluster.processes[OLD_QUERY_NODE].wait(60) != 0, "an old node must refuse to start"
        cluster.binary_directory = new_directory
        cluster.start_processes(NEW_NODES)
        self.check_rows(NEW_QUERY_NODE)
        listing = self.call_node(NEW_QUERY_NODE, "GET", "/v1/namespaces")[1]
        assert [entry["id"] for entry in listing["namespaces"]] == sorted(WRITERS), listing


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_directory", type=Path, help="holds pagevec 0.1.0")
    parser.add_argument("new_directory", type=Path, help="holds the current pagevec and pagevec-store")
    parser.add_argument("--base-port", type=int, default=11300, help="the first of 10 free ports")
    arguments = parser.parse_args()
    for should_pause in (False, True):
        with tempfile.TemporaryDirectory() as output_directory:
            cluster = Cluster(arguments.new_directory, Path(output_directory), arguments.base_port, 1000, 2)
            check = UpgradeCheck(cluster)
            try:
                check.run_upgrade(arguments.old_directory, should_pause)
            finally:
                cluster.stop_processes(list(cluster.processes))
            print(f"passed with {should_pause=}; writes: {dict(check.outcome_counts)}")


if __name__ == "__main__":
    main()
