"""The clients that send equal requests with an SDK's retries, over a network that loses and delays attempts."""

import dataclasses
import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from .client import Client
from .history import Event, Json

CLIENT_COUNT = 3
CALLS_PER_CLIENT = 4
MAX_ATTEMPT_COUNT = 3
SOURCE_NAMESPACE = "retries-source"


def create_upsert(row_id: int, value: str) -> Json:
    return {"upsert_rows": [{"id": row_id, "vector": [1, 2], "value": value}]}


# The method, the route and the body of each mutation. `check_calls` has their meaning.
REQUESTS: dict[str, tuple[str, str, Json | None]] = {
    "upsert a": ("POST", "v2", create_upsert(0, "a")),
    "upsert b": ("POST", "v2", create_upsert(0, "b")),
    "upsert_existing c": ("POST", "v2", create_upsert(0, "c") | {"create_namespace": False}),
    "delete_row": ("POST", "v2", {"delete_by_filter": ["id", "Eq", 0], "create_namespace": False}),
    "create_snapshot": ("POST", "v1/snapshots", {"name": "hold"}),
    "restore_snapshot": ("POST", "v1/snapshots/hold/restore", {}),
    "release_snapshot": ("DELETE", "v1/snapshots/hold", None),
    "delete_namespace": ("DELETE", "v2", None),
    "copy": ("POST", "v2", {"copy_from_namespace": SOURCE_NAMESPACE}),
}
POOLS = [
    ["upsert a", "upsert b", "delete_row"],
    ["upsert b", "create_snapshot", "restore_snapshot"],
    ["upsert b", "create_snapshot", "release_snapshot"],
    ["upsert a", "upsert_existing c", "delete_namespace"],
    ["copy", "upsert_existing c", "delete_namespace"],
    ["copy", "upsert b", "delete_namespace"],
]


def get_hold_version(client: Client) -> int:
    """Returns 0, which no snapshot has, if the listing fails or is empty."""
    snapshots = client.call("call", "GET", "v1/snapshots").response.get("snapshots", [])
    return next((snapshot["index_version"] for snapshot in snapshots), 0)


class RetryWorkload:
    """Records one event of the kind `call` for all attempts of a call. It has the response to the last attempt."""

    def __init__(self, ports: list[int], events: list[Event]) -> None:
        self.ports = ports
        self.events = events

    def create_namespace(self, namespace: str, row_id: int) -> Client:
        client = Client(self.ports, namespace, [])
        client.call_until_success("write", "POST", "v2", create_upsert(row_id, "a"), key=uuid.uuid4().hex)
        return client

    def call_with_retries(
        self, client: Client, mutation: str, source: random.Random, delayed_attempts: ThreadPoolExecutor
    ) -> None:
        start, key = time.monotonic(), uuid.uuid4().hex if source.random() < 0.3 else None
        method, route, body = REQUESTS[mutation]
        version = None
        marks_retries = True
        attempt_starts = []
        if mutation == "release_snapshot":
            # A proxy may repeat a release without the mark of a retry.
            marks_retries = source.random() < 0.5
            if key is None:
                version = get_hold_version(client)
                route += f"?version={version}"

        def send_attempt(retry_count: int, delay_seconds: float = 0) -> Event:
            time.sleep(delay_seconds)
            return client.send("call", method, route, body, key, retry_count if marks_retries else 0)[0]

        for retry_count in range(MAX_ATTEMPT_COUNT):
            event = Event("call", client.namespace, 0, start, start, {}, None, {})
            fault = source.choice(["lost request", "lost response", "delay", None, None, None])
            if fault != "lost request":
                attempt_starts.append(time.monotonic())
            if fault == "delay":
                delayed_attempts.submit(send_attempt, retry_count, source.uniform(0, 2))
            elif fault == "lost response":
                send_attempt(retry_count)
            elif fault is None:
                event = send_attempt(retry_count)
                if event.status not in (None, 429, 503):
                    break
            time.sleep(source.uniform(0, 0.4))
        is_keyless_retry = key is None and retry_count > 0
        if is_keyless_retry and not marks_retries and event.status not in (200, 400, 500):
            # The refusal of an unmarked repetition does not deny the effect of an earlier attempt.
            event = dataclasses.replace(event, status=None, response={})
        request = {
            "operation": mutation,
            "is_keyless_retry": is_keyless_retry,
            "version": version,
            "attempt_starts": attempt_starts,
        }
        self.events.append(dataclasses.replace(event, kind="call", start=start, request=request))

    def record_reads(self, client: Client) -> None:
        for operation, event in [
            ("read_rows", client.call("call", "POST", "v2/query", {"top_k": 10, "include_attributes": True})),
            ("read_snapshots", client.call("call", "GET", "v1/snapshots")),
        ]:
            if event.status == 200 or event.response.get("code") == "namespace_not_found":
                self.events.append(dataclasses.replace(event, request={"operation": operation}))

    def run_round(self, source: random.Random) -> None:
        """Runs concurrent clients on a new namespace. They draw their requests from one pool."""
        client, pool = self.create_namespace(f"retries-{uuid.uuid4().hex}", 0), source.choice(POOLS)

        def run_client(seed: int) -> None:
            client_source = random.Random(seed)
            for _ in range(CALLS_PER_CLIENT):
                self.call_with_retries(client, client_source.choice(pool), client_source, executor)
                self.record_reads(client)

        with ThreadPoolExecutor(CLIENT_COUNT * (1 + MAX_ATTEMPT_COUNT)) as executor:
            list(executor.map(run_client, [source.getrandbits(64) for _ in range(CLIENT_COUNT)]))
        self.record_reads(client)
