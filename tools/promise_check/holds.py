"""The clients that use named snapshots and purges."""

import dataclasses
import random
import time
import uuid

from .client import wait_until
from .history import Event, Json
from .selections import SelectionFollower
from .workload import ALL_FIELDS, Workload

REPEATED_QUERY_COUNT = 6


class HoldWorkload:
    """Takes snapshots of the namespace of `workload`. The last one stays until `release_hold`."""

    def __init__(self, workload: Workload) -> None:
        self.workload = workload
        self.client = workload.client
        self.name: str | None = None
        self.version: int | None = None
        self.queries: list[Json] = []

    def commit_once(self, kind: str, method: str, route: str, body: Json | None = None) -> Event:
        """Repeats the request with one key. The result spans all attempts, and is not in the history yet."""
        start = time.monotonic()
        event = self.client.call_until_success("job", method, route, body, key=uuid.uuid4().hex)
        return dataclasses.replace(event, kind=kind, start=start)

    def create_hold(self, source: random.Random) -> None:
        self.name = f"hold-{source.getrandbits(64)}"
        event = self.commit_once("hold", "POST", "v1/snapshots", {"name": self.name})
        self.client.events.append(event)
        self.version = event.version

    def query_hold(self, query: Json) -> Event:
        return self.client.call_until_success("query", "POST", "v2/query", query | {"snapshot": self.name})

    def release_hold(self) -> None:
        """Repeats the queries of the snapshot, and releases it."""
        if self.name:
            for query in self.queries:
                self.query_hold(query)
            self.commit_once("release", "DELETE", f"v1/snapshots/{self.name}?version={self.version}")
            self.name = None

    def run_hold(self, source: random.Random) -> None:
        self.release_hold()
        self.create_hold(source)
        self.queries = [self.workload.generator.generate_query(source) for _ in range(REPEATED_QUERY_COUNT)]
        self.queries += [self.workload.generator.generate_review_request(source) for _ in range(3)]
        for query in self.queries:
            self.query_hold(query)
        follower = SelectionFollower(self.client, self.workload.generator, source, str(self.name))
        follower.export_snapshot()
        for query in source.sample(self.queries, 3):
            client = self.workload.create_filtered_client(source)
            client.call("forbidden_query", "POST", "v2/query", query | {"snapshot": self.name})
        time.sleep(source.uniform(2, 20))
        follower.export_changes()

    def run_restore(self, source: random.Random) -> None:
        """Writes before and after a snapshot, and restores it. No other client may write to the namespace."""

        def write_rows() -> None:
            body = self.workload.generator.generate_write(source, source.sample(range(60), 9))
            self.client.events.append(self.commit_once("write", "POST", "v2", body))

        write_rows()
        self.create_hold(source)
        follower = SelectionFollower(self.client, self.workload.generator, source, str(self.name))
        follower.export_snapshot()
        for _ in range(source.randint(1, 4)):
            write_rows()
        follower.export_changes()
        self.commit_once("purge", "POST", "v1/purge", {})
        time.sleep(source.uniform(0, 5))
        rows = self.query_hold({"top_k": 10000, **ALL_FIELDS}).response["rows"]
        restore = self.commit_once("restore", "POST", f"v1/snapshots/{self.name}/restore", {})
        content = {
            "serials": [row["serial"] for row in rows],
            "schema": self.workload.generator.create_schema(),
        }
        self.client.events.append(dataclasses.replace(restore, request=content))
        self.release_hold()
        self.workload.run_full_scan(source)

    def purge_rows(self) -> None:
        version = self.commit_once("purge", "POST", "v1/purge", {}).version

        def is_erased() -> bool:
            metadata = self.client.call_until_success("metadata", "GET", "v1/metadata").response
            return metadata["erased_through_version"] >= version

        wait_until(f"purge of {self.client.namespace}", is_erased)
