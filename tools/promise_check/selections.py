"""Exports with a filter and without some attributes, and the changes of such an export since a snapshot."""

import random

from .client import Client
from .export_format import decode_export_part
from .generator import Generator
from .history import Event, Json

HASH_BYTES = 16
CHECKSUM_BYTES = 8

# The part index, the row index and the content hash of a row.
Digest = tuple[int, int, bytes]


class SelectionFollower:
    """Exports a random selection of a snapshot, and later applies the changes since that snapshot to those rows."""

    def __init__(
        self, client: Client, generator: Generator, source: random.Random, snapshot_name: str
    ) -> None:
        self.client = client
        self.snapshot_name = snapshot_name
        self.selection: Json = {
            "exclude_attributes": source.sample(["score", "tags", "note"], source.randrange(3))
        }
        if source.random() < 0.7:
            self.selection["filters"] = generator.generate_filter(source)
        self.rows: dict[int | str, Json] = {}

    def download_part(self, route: str, part_index: int, body: Json) -> bytes:
        event, content = self.client.send_until_answered(
            "job", "POST", f"{route}/selection/parts/{part_index}", body
        )
        if event.status != 200:
            raise RuntimeError(
                f"{route}/selection/parts/{part_index}: status {event.status}, {event.response}"
            )
        return content

    def record_rows(self, begin: Event, request: Json) -> None:
        """Releases the export, and records the rows as its result."""
        client = self.client
        client.send_until_answered("release", "DELETE", f"v1/exports/{begin.response['export_id']}")
        response = {"index_version": begin.version, "rows": list(self.rows.values())}
        client.events.append(
            Event("export", client.namespace, begin.port, begin.start, begin.end, request, 200, response)
        )

    def export_snapshot(self) -> None:
        begin = self.client.call_until_success("job", "POST", "v1/exports", {"snapshot": self.snapshot_name})
        route = f"v1/exports/{begin.response['export_id']}"
        description = self.client.call_until_success(
            "job", "POST", f"{route}/selection", self.selection
        ).response
        for part_index in range(description["part_count"]):
            for row in decode_export_part(
                self.download_part(route, part_index, {"selection": self.selection})
            ):
                if self.rows.setdefault(row["id"], row) is not row:
                    raise RuntimeError(f"{route} has id {row['id']} twice")
        self.record_rows(begin, self.selection | begin.request)

    def download_digests(self, route: str, part_count: int, body: Json) -> dict[bytes, Digest]:
        digests = {}
        for part_index in range(part_count):
            content = self.download_part(route, part_index, body | {"output": "digests"})[:-CHECKSUM_BYTES]
            hashes = [content[start : start + HASH_BYTES] for start in range(0, len(content), HASH_BYTES)]
            for row_index, id_hash in enumerate(hashes[::2]):
                digests[id_hash] = (part_index, row_index, hashes[2 * row_index + 1])
        return digests

    def download_rows(self, route: str, digests: list[Digest], body: Json) -> list[Json]:
        rows = []
        for part_index in sorted({part_index for part_index, _, _ in digests}):
            row_indexes = sorted(row_index for index, row_index, _ in digests if index == part_index)
            rows += decode_export_part(
                self.download_part(route, part_index, body | {"row_indexes": row_indexes})
            )
        return rows

    def export_changes(self) -> None:
        """Joins the digests as `pagevec export --since` does. Each change must alter the rows of the snapshot."""
        begin = self.client.call_until_success("job", "POST", "v1/exports", {})
        route = f"v1/exports/{begin.response['export_id']}"
        selection = self.selection | {"since": self.snapshot_name}
        description = self.client.call_until_success("job", "POST", f"{route}/selection", selection).response
        body = {"selection": selection, "since_version": description["since"]["index_version"]}
        base_body = body | {"side": "base"}
        base = self.download_digests(route, description["since"]["part_count"], base_body)
        target = self.download_digests(route, description["part_count"], body)
        base_hashes = {content_hash for _, _, content_hash in base.values()}
        deletes = [digest for id_hash, digest in base.items() if id_hash not in target]
        upserts = [digest for digest in target.values() if digest[2] not in base_hashes]
        for row in self.download_rows(route, deletes, base_body):
            if self.rows.pop(row["id"], None) != row:
                raise RuntimeError(f"{route} deletes {row}, which the snapshot lacks")
        for row in self.download_rows(route, upserts, body):
            if self.rows.get(row["id"]) == row:
                raise RuntimeError(f"{route} reports {row}, which has not changed")
            self.rows[row["id"]] = row
        self.record_rows(begin, selection)
