"""Purges that meet an import, further purges or a namespace deletion. Each new proof leads to a bucket scan."""

import random
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

from .bucket import find_stored_vectors
from .client import Client, wait_until
from .cluster import Cluster
from .generator import generate_vector
from .history import Json
from .report import Report

ROW_COUNT = 20000
# The proof of the purge with this index must be stored before `MAX_PURGE_COUNT` purges have been requested.
AWAITED_PURGE_INDEX = 5
MAX_PURGE_COUNT = 5000


class PurgeCheck:
    """Needs a cluster without faults, because an upload that a fault delays can outlive a purge."""

    def __init__(self, cluster: Cluster, source: random.Random, report: Report) -> None:
        self.client = Client(cluster.query_ports, "purges", [])
        self.store_ports = cluster.store_ports
        self.report = report
        self.rows: list[Json] = [
            {"id": row_id, "vector": generate_vector(source)} for row_id in range(ROW_COUNT)
        ]
        self.delete_versions: dict[str, int] = {}
        self.erased_version = 0

    def post_request(self, route: str, body: Json) -> Json:
        return self.client.call_until_success("job", "POST", route, body, key=uuid.uuid4().hex).response

    def purge_last_row(self) -> int:
        row = self.rows.pop()
        self.delete_versions[row["vector"]] = self.post_request("v2", {"deletes": [row["id"]]})[
            "index_version"
        ]
        return self.post_request("v1/purge", {})["index_version"]

    def check_proof(self) -> Json:
        """Returns the status of the purge. If `erased_through_version` has advanced, this scans the bucket."""
        status = self.client.call_until_success("job", "GET", "v1/purge").response
        if status["finish_time"] and status["erased_through_version"] < status["requested_version"]:
            self.report.add_violation("purge", f"an incomplete purge has a finish_time: {status}")
        if (version := status["erased_through_version"]) > self.erased_version:
            self.erased_version = version
            vectors = {
                vector for vector, deleted in self.delete_versions.copy().items() if deleted <= version
            }
            for key in set(find_stored_vectors(self.store_ports, vectors).values()):
                self.report.add_violation(
                    "purge", f"{key} holds a row that was deleted up to version {version}"
                )
            self.report.counts["checked: purge"] += 1
        return status

    def check_open_import(self) -> None:
        import_id = self.post_request("v1/imports", {})["import_id"]
        route = f"v1/imports/{import_id}"
        self.client.call_until_success(
            "import_part", "PUT", f"{route}/parts/0", {"upsert_rows": self.rows[-1:]}
        )
        version = self.purge_last_row()
        wait_until(
            "a purge that ends or names the open import",
            lambda: self.check_proof()["blocking_import_ids"] or self.erased_version >= version,
        )
        self.client.call_until_success("release", "DELETE", route)
        wait_until(
            "the purge after the import", lambda: self.check_proof()["erased_through_version"] >= version
        )

    def check_repeated_purges(self) -> None:
        versions: list[int] = []
        stop = threading.Event()

        def is_proven() -> bool:
            return (
                len(versions) > AWAITED_PURGE_INDEX and self.erased_version >= versions[AWAITED_PURGE_INDEX]
            )

        def poll_proof() -> None:
            while not stop.wait(0.1):
                self.check_proof()

        with ThreadPoolExecutor(1) as executor:
            polling = executor.submit(poll_proof)
            try:
                while not is_proven() and len(versions) < MAX_PURGE_COUNT:
                    versions.append(self.purge_last_row())
                if not is_proven():
                    evidence = f"erased_through_version is {self.erased_version} after {len(versions)} purges"
                    self.report.add_violation("purge progress", evidence)
            finally:
                stop.set()
            polling.result()
        self.report.figures["purges before the awaited proof"] = len(versions)

    def delete_and_purge_namespace(self) -> None:
        """Sends the deletion without a key, so that the second one leaves a snapshot."""
        self.client.call_until_success("job", "DELETE", "v2")
        version = self.post_request("v1/purge", {})["index_version"]
        self.delete_versions |= {row["vector"]: version for row in self.rows}

    def check_deleted_namespace(self) -> None:
        self.delete_and_purge_namespace()
        wait_until("the purge of the deleted namespace", lambda: self.check_proof()["finish_time"])
        self.post_request("v2", {"upsert_rows": self.rows})
        self.delete_and_purge_namespace()
        wait_until(
            "a purge that ends or names the snapshot of the deletion",
            lambda: (status := self.check_proof())["finish_time"] or status["blocking_snapshots"],
        )
        for name in self.check_proof()["blocking_snapshots"]:
            self.client.call_until_success("release", "DELETE", f"v1/snapshots/{name}", key=uuid.uuid4().hex)
        wait_until("the purge after the release", lambda: self.check_proof()["finish_time"])
        self.report.counts["checked: purge of a deleted namespace"] += 2

    def check_purges(self) -> None:
        self.post_request("v2", {"upsert_rows": self.rows})
        self.check_open_import()
        self.check_repeated_purges()
        self.check_deleted_namespace()
