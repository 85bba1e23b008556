"""Takes backups under the faults, kills some of them, and restores the result into an empty bucket."""

import dataclasses
import random
import re
import subprocess
import time
from functools import partial

from .bucket import search_objects
from .client import Client, wait_until
from .cluster import RESTORE_STORE, RESTORE_TARGET, Cluster
from .history import Event
from .keys import ADMIN_KEY
from .report import Report
from .workload import Workload

COMMAND_TIMEOUT_SECONDS = 240


class BackupCheck:
    """The restored rows enter the history as exports of the versions that the backup names."""

    def __init__(self, cluster: Cluster, workloads: list[Workload], report: Report) -> None:
        self.cluster = cluster
        self.workloads = workloads
        self.report = report
        self.directory = cluster.output_directory / "backup"
        # The backup has each write that was acknowledged before this time.
        self.last_start: float | None = None

    def run_command(self, subcommand: str, port: int, flags: list[str], timeout_seconds: float) -> str | None:
        """Returns the output after a success. Kills the command at the timeout."""
        command = [str(self.cluster.binary_directory / "pagevec"), subcommand, str(self.directory), *flags]
        command += ["--url", f"http://127.0.0.1:{port}", "--retry-timeout", "30s"]
        with (self.cluster.output_directory / f"{subcommand}.log").open("a") as log:
            try:
                result = subprocess.run(
                    command,
                    check=False,
                    env={"PAGEVEC_API_KEY": ADMIN_KEY},
                    stdout=subprocess.PIPE,
                    stderr=log,
                    text=True,
                    timeout=timeout_seconds,
                )
            except subprocess.TimeoutExpired:
                self.report.counts[f"killed {subcommand} commands"] += 1
                return None
        return result.stdout if result.returncode == 0 else None

    def try_backup(self, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS) -> bool:
        start = time.monotonic()
        output = (
            self.run_command("backup", random.choice(self.cluster.query_ports), [], timeout_seconds) or ""
        )
        # The first backup can precede the creation of a namespace.
        if any(f"{workload.client.namespace}: " not in output for workload in self.workloads):
            return False
        self.last_start = start
        self.report.counts["complete backups"] += 1
        return True

    def run_backup(self, source: random.Random) -> None:
        self.try_backup(source.choice([source.uniform(0.5, 5), 60]))
        time.sleep(source.uniform(2, 6))

    def complete_backup(self) -> None:
        """Also releases the exports of killed commands."""
        wait_until("a backup", self.try_backup)

    def check_restore(self, source: random.Random) -> None:
        """Kills a few restores first. A namespace must be unreadable until it has its final rows."""
        if self.last_start is None:
            self.complete_backup()
        assert self.last_start is not None
        self.cluster.start_processes([RESTORE_STORE])
        self.cluster.start_processes([RESTORE_TARGET])
        port = self.cluster.ports[RESTORE_TARGET]
        for workload in self.workloads:
            client = Client([port], workload.client.namespace, [])
            restore = partial(self.run_command, "restore", port, ["--namespace", client.namespace])
            for _ in range(2):
                restore(source.uniform(0.1, 1.5))
                client.call("query", "POST", "v2/query", {"aggregate_by": {"count": ["Count"]}})
            counts = {
                event.response["aggregations"]["count"] for event in client.events if event.status == 200
            }
            output = restore(COMMAND_TIMEOUT_SECONDS) or ""
            if not (match := re.search(r"rows of version (\d+)", output)):
                raise RuntimeError(f"the restore of {client.namespace} has failed; see restore.log")
            target = Workload(client, workload.generator, 0)
            if counts - {len(target.export_rows(0))}:
                self.report.add_violation(
                    "restore", f"{client.namespace} had {counts} rows during its restore"
                )
            self.record_export(workload, client.events[-1], int(match[1]), self.last_start)
            for snapshot in client.call_until_success("job", "GET", "v1/snapshots").response["snapshots"]:
                target.export_rows(0, snapshot["name"])
                self.record_export(workload, client.events[-1], snapshot["original_index_version"], 0)
        self.cluster.stop_processes([RESTORE_TARGET, RESTORE_STORE])

    def record_export(self, workload: Workload, export: Event, version: int, start: float) -> None:
        if (export.version or 0) <= max(event.version or 0 for event in workload.client.events):
            self.report.add_violation("restore", f"{export.describe()}: the versions have not increased")
        response = export.response | {"index_version": version, "is_restored": True}
        workload.client.events.append(dataclasses.replace(export, start=start, response=response))

    def check_erasure(self, purged_vectors: set[str]) -> None:
        self.complete_backup()
        files = ((path.name, path.read_bytes()) for path in self.directory.iterdir())
        for name in search_objects(files, purged_vectors).values():
            self.report.add_violation("purge", f"the backup file {name} holds a purged row")
