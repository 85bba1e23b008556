"""An HTTP client that records every request and never repeats one implicitly."""

import http.client
import json
import random
import time
from collections.abc import Callable

from .history import Event, Json
from .keys import ADMIN_KEY, KEY_FILTERS

REQUEST_TIMEOUT_SECONDS = 60
PROGRESS_TIMEOUT_SECONDS = 240


def send_request(
    port: int,
    method: str,
    path: str,
    body: Json | None = None,
    key: str | None = None,
    retry_count: int = 0,
    api_key: str = ADMIN_KEY,
) -> tuple[int, dict, bytes]:
    """Sends one request to a loopback port. Raises ConnectionRefusedError only if nothing was sent."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=REQUEST_TIMEOUT_SECONDS)
    try:
        content = None if body is None else json.dumps(body).encode()
        key_header = {"Idempotency-Key": key} if key else {}
        retry_header = {"x-stainless-retry-count": str(retry_count)} if retry_count else {}
        common_headers = {"Content-Type": "application/json", "Authorization": f"Bearer {api_key}"}
        connection.request(method, path, content, common_headers | key_header | retry_header)
        response = connection.getresponse()
        headers = {name.lower(): value for name, value in response.getheaders()}
        return response.status, headers, response.read()
    finally:
        connection.close()


def wait_until(description: str, predicate: Callable[[], object], interval_seconds: float = 0.2) -> None:
    deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not reached within {PROGRESS_TIMEOUT_SECONDS} s")
        time.sleep(interval_seconds)


class Client:
    """Sends each request for one namespace to a random node and appends it to `events`."""

    def __init__(
        self, ports: list[int], namespace: str, events: list[Event], api_key: str = ADMIN_KEY
    ) -> None:
        self.ports = ports
        self.namespace = namespace
        self.events = events
        self.api_key = api_key

    def send(
        self,
        kind: str,
        method: str,
        route: str,
        body: Json | None = None,
        key: str | None = None,
        retry_count: int = 0,
    ) -> tuple[Event, bytes]:
        """`route` is the API version and the path after the namespace, such as `v2/query`."""
        path = f"/{route[:2]}/namespaces/{self.namespace}{route[2:]}"
        status: int | None = None
        headers: dict[str, str] = {}
        content = b""
        port, start = random.choice(self.ports), time.monotonic()
        try:
            status, headers, content = send_request(port, method, path, body, key, retry_count, self.api_key)
        except ConnectionRefusedError:
            kind = "not_sent"
        except (OSError, http.client.HTTPException):
            pass  # The event has status None.
        end = time.monotonic()
        response = json.loads(content) if "json" in headers.get("content-type", "") else {}
        event = Event(kind, self.namespace, port, start, end, body or {}, status, response, headers)
        event.key_filter = KEY_FILTERS.get(self.api_key)
        self.events.append(event)
        if status != 200:
            time.sleep(0.05)
        return event, content

    def call(self, kind: str, method: str, route: str, body: Json | None = None) -> Event:
        return self.send(kind, method, route, body)[0]

    def send_until_answered(
        self, kind: str, method: str, route: str, body: Json | None = None, key: str | None = None
    ) -> tuple[Event, bytes]:
        """Repeats the request until its status is 200 or a client error other than 429."""
        attempts = []

        def attempt_request() -> bool:
            attempts.append(self.send(kind, method, route, body, key))
            status = attempts[-1][0].status
            return status is not None and status < 500 and status != 429

        wait_until(f"an answer to {method} {route} on {self.namespace}", attempt_request)
        return attempts[-1]

    def call_until_success(
        self, kind: str, method: str, route: str, body: Json | None = None, key: str | None = None
    ) -> Event:
        event = self.send_until_answered(kind, method, route, body, key)[0]
        if event.status != 200:
            raise RuntimeError(f"{event.describe()}: status {event.status}, {event.response}")
        return event
