"""The record of every request and response, and the vocabulary shared by the clients and the checks."""

import base64
import json
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import numpy as np

Json = dict[str, Any]

DIMENSION = 32
SELF_RETRIEVAL_NAMESPACE = "self-retrieval"


@dataclass
class Event:
    """One request. `status` is None if no complete response arrived. Times are monotonic seconds."""

    kind: str
    namespace: str
    port: int
    start: float
    end: float
    request: Json
    status: int | None
    response: Json
    headers: dict[str, str] = field(default_factory=dict)
    # For a query with a cursor, the rows of the earlier pages with all their attributes.
    earlier_rows: list[Json] = field(default_factory=list)
    # The `filters` of the API key that sent the request.
    key_filter: list | None = None

    @property
    def version(self) -> int | None:
        return self.response.get("index_version") if self.status == 200 else None

    @property
    def has_unknown_outcome(self) -> bool:
        return self.status is None or self.response.get("code") in ("outcome_unknown", "write_discarded")

    @property
    def reads_named_snapshot(self) -> bool:
        return "snapshot" in self.request

    @property
    def max_staleness_seconds(self) -> float:
        consistency = self.request.get("consistency", {})
        return consistency.get("max_staleness_seconds", 10) if consistency.get("level") == "eventual" else 0

    def describe(self) -> str:
        return f"{self.kind} on {self.namespace} at port {self.port}, t={self.start:.3f}, v={self.version}"


def split_multi_query(event: Event) -> list[Event]:
    """Returns one event per query of an answered multi-query, or one for its fusion. All have its one version."""
    if "queries" not in event.request or event.status != 200:
        return [event]
    if "rerank_by" in event.request:
        [result] = event.response["results"]
        return [replace(event, response=result | {"index_version": event.version})]
    common_fields = {name: value for name, value in event.request.items() if name != "queries"}
    return [
        replace(event, request=query | common_fields, response=result | {"index_version": event.version})
        for query, result in zip(event.request["queries"], event.response["results"], strict=True)
    ]


def save_history(events: list[Event], path: Path) -> None:
    with path.open("w") as output:
        output.writelines(json.dumps(vars(event)) + "\n" for event in events)


def load_history(path: Path) -> list[Event]:
    with path.open() as lines:
        return [Event(**json.loads(line)) for line in lines]


def encode_vector(vector: np.ndarray) -> str:
    return base64.b64encode(vector.astype("<f4").tobytes()).decode()


def decode_vector(text: str) -> np.ndarray:
    return np.frombuffer(base64.b64decode(text), dtype="<f4")


def format_text_id(number: int) -> str:
    """Returns a string id that sorts like `number`."""
    return f"doc-{number:07d}"


def parse_id(row_id: int | str) -> int:
    return row_id if isinstance(row_id, int) else int(row_id.removeprefix("doc-"))
