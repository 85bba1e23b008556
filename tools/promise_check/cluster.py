"""Starts, signals and stops the store and the nodes on loopback."""

import json
import os
import signal
import subprocess
from pathlib import Path

from .client import send_request, wait_until
from .history import Json
from .keys import list_key_entries

INDEXERS = ["indexer-0", "indexer-1"]
STORE = "store"
MIRROR = "mirror"
# A second deployment, which runs only for the restore of a backup.
RESTORE_STORE = "restore-store"
RESTORE_TARGET = "all-restore"
ERASURE_DEADLINE_SECONDS = 20
NODE_FLAGS = (
    "--store s3://pagevec/check --memory 512MiB --threads 2 --flush-interval 1s --gc-grace 500ms "
    f"--erasure-deadline {ERASURE_DEADLINE_SECONDS}s "
    "--query-timeout 5s --write-timeout 5s"
)


class Cluster:
    def __init__(
        self,
        binary_directory: Path,
        output_directory: Path,
        base_port: int,
        max_run_rows: int,
        query_node_count: int,
        has_mirror: bool = False,
    ) -> None:
        self.max_run_rows = max_run_rows
        self.binary_directory = binary_directory
        self.output_directory = output_directory
        self.query_nodes = [f"query-{index}" for index in range(query_node_count)]
        self.stores = [STORE, MIRROR] if has_mirror else [STORE]
        self.process_names = [*self.stores, *self.query_nodes, *INDEXERS]
        all_names = [*self.process_names, RESTORE_STORE, RESTORE_TARGET]
        self.ports = {name: base_port + 2 * index for index, name in enumerate(all_names)}
        self.store_ports = [self.ports[name] for name in self.stores]
        self.query_ports = [self.ports[name] for name in self.query_nodes]
        self.processes: dict[str, subprocess.Popen] = {}
        self.keys_path: Path | None = None

    def require_keys(self) -> None:
        self.keys_path = self.output_directory / "keys.json"
        self.keys_path.write_text(json.dumps(list_key_entries()))

    def build_command(self, name: str) -> list[str]:
        port = self.ports[name]
        listen = ["--listen", f"127.0.0.1:{port}"]
        if name == RESTORE_STORE:
            data = ["--data-dir", str(self.output_directory / name), "--profile", "instant"]
            return [str(self.binary_directory / "pagevec-store"), *listen, *data, "--threads", "2"]
        if name in self.stores:
            data = ["--data-dir", str(self.output_directory / ("bucket" if name == STORE else MIRROR))]
            data += ["--profile", "brief" if name == STORE else "express"]
            return [str(self.binary_directory / "pagevec-store"), *listen, *data, "--threads", "2"]
        store_port = self.ports[RESTORE_STORE if name == RESTORE_TARGET else STORE]
        flags = (
            f"{NODE_FLAGS} --role {name.split('-')[0]} --rpc-listen 127.0.0.1:{port + 1} "
            f"--max-run-rows {self.max_run_rows} --endpoint http://127.0.0.1:{store_port}"
        )
        if MIRROR in self.stores and name != RESTORE_TARGET:
            flags += " --record-mirror s3://pagevec/check"
            flags += f" --record-mirror-endpoint http://127.0.0.1:{self.ports[MIRROR]}"
        keys = ["--api-keys-file", str(self.keys_path)] if self.keys_path else []
        return [str(self.binary_directory / "pagevec"), "serve", *listen, *keys, *flags.split()]

    def start_process(self, name: str) -> None:
        environment = {"PATH": os.defpath, "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
        with (self.output_directory / f"{name}.log").open("a") as log:
            command = self.build_command(name)
            self.processes[name] = subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def is_ready(self, name: str) -> bool:
        if (exit_code := self.processes[name].poll()) is not None:
            raise RuntimeError(f"{name} exited with code {exit_code}; see {name}.log")
        try:
            path = "/_admin/stats" if name in [*self.stores, RESTORE_STORE] else "/readyz"
            return send_request(self.ports[name], "GET", path)[0] == 200
        except OSError:
            return False

    def start_processes(self, names: list[str]) -> None:
        """Starts the store first, if it is named, and returns when all of `names` are ready."""
        if STORE in names:
            self.start_process(STORE)
            wait_until("readiness of the store", lambda: self.is_ready(STORE))
        for name in names:
            if name != STORE:
                self.start_process(name)
        wait_until(f"readiness of {names}", lambda: all(map(self.is_ready, names)))

    def stop_processes(self, names: list[str], signal_number: int = signal.SIGKILL) -> None:
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes[name].wait()

    def configure_store(self, settings: Json, name: str = STORE) -> Json:
        status, _, content = send_request(self.ports[name], "POST", "/_admin/config", settings)
        if status != 200:
            raise RuntimeError(f"the store refused {settings}: {content!r}")
        return json.loads(content)

    def get_committers(self) -> dict[str, str]:
        """Returns the committer of each namespace in the first query node's view, if that node answers."""
        status = json.loads(send_request(self.query_ports[0], "GET", "/v1/status")[2])
        return {
            entry["id"]: name
            for entry in status.get("namespaces", [])
            for name in self.query_nodes
            if str(self.ports[name]) in entry["committer"]
        }

    def read_counter(self, name: str, metric: str) -> float:
        """Returns the value of `metric` on the node `name`, which is 0 before its first increment."""
        lines = send_request(self.ports[name], "GET", "/metrics")[2].decode().splitlines()
        return sum(float(line.split()[1]) for line in lines if line.startswith(f"{metric} "))
