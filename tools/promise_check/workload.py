"""The clients' operations. Each `run_*` method performs one step and is called in a loop by its thread."""

import random
import time
from collections import deque

from .client import Client, wait_until
from .export_format import decode_export_part
from .generator import (
    CONTENDED_ID_COUNT,
    IMPORTER,
    MATTERS,
    TAGS,
    Generator,
    generate_text_filter,
    get_owned_ids,
)
from .history import Event, Json
from .keys import KEY_FILTERS

ALL_FIELDS = {"include_attributes": True, "vector_encoding": "base64"}
# Above the size from which the receiving node uploads a write.
BULK_PADDING = "x" * (520 << 10)
BULK_WRITE_INTERVAL_SECONDS = 3


class Workload:
    def __init__(self, client: Client, generator: Generator, seed: int) -> None:
        self.client = client
        self.generator = generator
        self.seed = seed
        # The auditor reads these ids, which narrows the version at which an unacknowledged write committed.
        self.latest_write_ids: dict[int, list] = {}
        self.unknown_write_ids: deque[list] = deque(maxlen=8)
        self.last_imported_parts: list[list[Json]] = []

    def run_write(self, source: random.Random, owner: int) -> Event:
        owned_ids = get_owned_ids(owner)
        numbers = {
            owned_ids[int(len(owned_ids) * source.random() ** 3)] for _ in range(source.randint(1, 24))
        }
        if owner != IMPORTER:
            numbers.update(source.sample(range(CONTENDED_ID_COUNT), 2))
        shuffled = source.sample(sorted(numbers), len(numbers))
        delete_count = len(shuffled) // 4
        body = self.generator.generate_write(source, shuffled[delete_count:])
        body["deletes"] = [self.generator.format_id(number) for number in shuffled[:delete_count]]
        kind, draw = "write", source.random()
        if draw < 0.06:
            owner_filter = ["owner", "In", [owner] if owner == IMPORTER else [-1, owner]]
            body["delete_by_filter"] = ["And", [owner_filter, ["matter", "Eq", source.choice(MATTERS)]]]
            if source.random() < 0.3:
                body["delete_by_filter"][1].append(generate_text_filter(source))
            body["return_affected_ids"] = True
        elif draw < 0.08:
            kind = "invalid_write"
            body["upsert_rows"][-1]["score"] = "not an integer"
        ids = self.latest_write_ids[owner] = [row["id"] for row in body["upsert_rows"]] + body["deletes"]
        event = self.client.call(kind, "POST", "v2", body)
        if event.has_unknown_outcome:
            self.unknown_write_ids.append(ids)
        time.sleep(source.expovariate(20))
        return event

    def run_bulk_write(self, source: random.Random, client_index: int) -> None:
        """Upserts and deletes contended ids at the same time as the other clients, which begins a bulk load."""
        time.sleep(-time.monotonic() % BULK_WRITE_INTERVAL_SECONDS)
        numbers = source.sample(range(CONTENDED_ID_COUNT), 8)
        body = self.generator.generate_write(source, numbers[:5])
        body["deletes"] = [self.generator.format_id(number) for number in numbers[5:]]
        body["schema"] = body["schema"] | {"padding": {"type": "string", "filterable": False}}
        body["upsert_rows"][0]["padding"] = BULK_PADDING
        ids = self.latest_write_ids[client_index] = [body["upsert_rows"][-1]["id"]]
        if self.client.call("write", "POST", "v2", body).has_unknown_outcome:
            self.unknown_write_ids.append(ids)

    def run_patch(self, source: random.Random, client_index: int) -> None:
        """Sends patches and conditional writes for the contended ids, and for a few that imports replace."""
        generator = self.generator
        numbers = source.sample([*range(CONTENDED_ID_COUNT), *get_owned_ids(IMPORTER)[:8]], 8)
        body: Json = generator.generate_write(source, numbers[:3]) | {"return_affected_ids": True}
        ids = [generator.format_id(number) for number in numbers]
        body["patch_rows"] = [{"id": row_id} | generator.generate_patch(source) for row_id in ids[3:7]]
        body["deletes"] = ids[7:]
        for field in source.sample(["upsert_condition", "patch_condition", "delete_condition"], 2):
            references = [["matter", "NotEq", {"$ref_new": "matter"}], ["score", "Eq", {"$ref_new": "score"}]]
            references += [["serial", "Lt", {"$ref_new": "serial"}]] * (field != "delete_condition")
            condition = generator.generate_filter(source)
            body[field] = source.choice([condition, ["Or", [condition, source.choice(references)]]])
        if source.random() < 0.2:
            matches = ["And", [["owner", "Lte", 0], ["matter", "Eq", source.choice(MATTERS)]]]
            # A new matter would merge the matters over time.
            patch = {
                name: value for name, value in generator.generate_patch(source).items() if name != "matter"
            }
            body["patch_by_filter"] = {"filters": matches, "patch": patch}
        ids = self.latest_write_ids[-1 - client_index] = [*ids, body["upsert_rows"][-1]["id"]]
        if self.client.call("write", "POST", "v2", body).has_unknown_outcome:
            self.unknown_write_ids.append(ids)
        time.sleep(source.expovariate(10))

    def run_filter_write(self, source: random.Random, client_index: int) -> None:
        """Tags, moves and deletes the contended rows of three matters, so that concurrent filters overlap."""
        matters = MATTERS[:3]
        body = self.generator.generate_write(source, source.sample(range(CONTENDED_ID_COUNT), 4))
        body["return_affected_ids"] = True
        for row in body["upsert_rows"][:-1]:
            row["matter"] = source.choice(matters)

        def generate_filter() -> list:
            conditions = [["owner", "Eq", -1], ["matter", "Eq", source.choice(matters)]]
            restrictions = [["tags", "NotContains", source.choice(TAGS)], generate_text_filter(source)]
            return ["And", conditions + source.sample(restrictions, source.randrange(2))]

        draw = source.random()
        if draw < 0.35:
            body["delete_by_filter"] = generate_filter()
        if draw > 0.25:
            changes: list[Json] = [{"matter": source.choice(matters)}, {"tags": source.sample(TAGS, 3)}]
            patch = {"serial": next(self.generator.serials)} | source.choice(changes)
            body["patch_by_filter"] = {"filters": generate_filter(), "patch": patch}
        ids = self.latest_write_ids[client_index] = [body["upsert_rows"][-1]["id"]]
        if self.client.call("write", "POST", "v2", body).has_unknown_outcome:
            self.unknown_write_ids.append(ids)
        time.sleep(source.expovariate(10))

    def run_audit(self, source: random.Random) -> None:
        groups = [*list(self.latest_write_ids.values()), *list(self.unknown_write_ids)]
        contended = ["id", "Lt", self.generator.format_id(CONTENDED_ID_COUNT)]
        recent = ["id", "In", [row_id for group in groups for row_id in group]]
        body = {"filters": ["Or", [contended, recent]], "top_k": 10000, "include_attributes": ["serial"]}
        self.client.call("query", "POST", "v2/query", body)
        time.sleep(source.uniform(0, 0.1))

    def run_query(self, source: random.Random) -> None:
        """Clients draw from a few requests per 100 ms, so that different nodes answer equal requests."""
        request_seed = f"{self.seed} {int(time.monotonic() * 10)} {source.randrange(10)}"
        body = self.generator.generate_query(random.Random(request_seed))
        self.client.call("query", "POST", "v2/query", body)

    def run_eventual_query(self, source: random.Random, is_full_scan: bool = False) -> None:
        body = {"top_k": 10000, **ALL_FIELDS} if is_full_scan else self.generator.generate_query(source)
        bound = source.choice([{}, {"max_staleness_seconds": 1}, {"max_staleness_seconds": 1}])
        self.client.call("query", "POST", "v2/query", body | {"consistency": {"level": "eventual"} | bound})
        time.sleep(source.uniform(0, 0.2))

    def run_review_query(self, source: random.Random) -> None:
        request_seed = f"{self.seed} {int(time.monotonic() * 10)}"
        body = self.generator.generate_review_request(random.Random(request_seed))
        self.client.call("query", "POST", "v2/query", body)
        time.sleep(source.uniform(0, 0.1))

    def run_paged_query(self, source: random.Random, has_key_filter: bool = False) -> None:
        client = self.create_filtered_client(source) if has_key_filter else self.client
        generate = source.choice([self.generator.generate_query, self.generator.generate_review_query])
        body = {name: value for name, value in generate(source).items() if name != "offset"} | ALL_FIELDS
        if "aggregate_by" in body:
            return
        earlier_rows: list[Json] = []
        for _ in range(5):
            event = client.call("query", "POST", "v2/query", body)
            event.earlier_rows = earlier_rows
            time.sleep(source.uniform(0, 0.2))
            if "next_cursor" not in event.response:
                break
            earlier_rows = earlier_rows + event.response["rows"]
            body = body | {"cursor": event.response["next_cursor"]}

    def create_filtered_client(self, source: random.Random) -> Client:
        client = self.client
        return Client(client.ports, client.namespace, client.events, source.choice(list(KEY_FILTERS)))

    def run_filtered_key_query(self, source: random.Random) -> None:
        if source.random() < 0.1:
            self.run_paged_query(source, has_key_filter=True)
        generate = source.choice([self.generator.generate_query, self.generator.generate_review_request])
        self.create_filtered_client(source).call("query", "POST", "v2/query", generate(source))
        time.sleep(source.uniform(0, 0.1))

    def poll_publications(self, _source: random.Random) -> None:
        self.client.call("versions", "GET", "v1/versions")
        time.sleep(2)

    def is_indexed(self) -> bool:
        metadata = self.client.call_until_success("metadata", "GET", "v1/metadata").response
        return metadata["index"]["status"] == "up-to-date"

    def import_rows(
        self, source: random.Random, numbers: list[int], is_cancelled: bool = False
    ) -> list[Json]:
        """Uploads three overlapping parts, records one event, and returns the published rows."""
        parts = [
            [self.generator.generate_row(source, number) for number in {*numbers[index::3], *numbers[:9]}]
            for index in range(3)
        ]
        route = self.upload_parts(source, parts)
        if is_cancelled:
            self.client.send_until_answered("release", "DELETE", route)
            return []
        self.last_imported_parts = parts
        return self.publish_import(route, parts, {})

    def upload_parts(self, source: random.Random, parts: list[list[Json]]) -> str:
        """Opens an import, uploads `parts` in random order, and returns its route."""
        client = self.client
        body = {
            "distance_metric": self.generator.metric,
            "schema": self.generator.create_schema(),
            "resume_key": str(source.random()),
        }
        import_id = client.call_until_success("job", "POST", "v1/imports", body).response["import_id"]
        route = f"v1/imports/{import_id}"
        for index in source.sample(range(len(parts)), len(parts)):
            client.call_until_success(
                "import_part", "PUT", f"{route}/parts/{index}", {"upsert_rows": parts[index]}
            )
        return route

    def publish_import(self, route: str, parts: list[list[Json]], options: Json) -> list[Json]:
        client = self.client
        start = time.monotonic()
        client.call_until_success("job", "POST", f"{route}/commit", {"part_count": len(parts)} | options)
        wait_until(
            f"publication of {route} on {client.namespace}",
            lambda: client.call_until_success("job", "GET", route).response["state"] == "done",
        )
        done = client.call_until_success("job", "GET", route)
        rows = list({row["id"]: row for part in parts for row in part}.values())
        request = {"upsert_rows": rows, "schema": self.generator.create_schema()}
        client.events.append(
            Event("import", client.namespace, done.port, start, done.end, request, 200, done.response)
        )
        return rows

    def run_import(self, source: random.Random) -> None:
        numbers = source.sample(get_owned_ids(IMPORTER), source.choice([30, 1000]))
        rows = self.import_rows(source, numbers, is_cancelled=source.random() < 0.2)
        writes = [self.run_write(source, IMPORTER) for _ in range(8)]
        if rows and any(write.status == 200 for write in writes):
            self.repeat_import(source)

    def repeat_import(self, source: random.Random) -> None:
        """Repeats the last import, which an acknowledged write has followed, and sometimes confirms it."""
        serials = self.generator.serials
        parts = [[row | {"serial": next(serials)} for row in part] for part in self.last_imported_parts]
        route = self.upload_parts(source, parts)
        body = {"part_count": len(parts)}
        refusal, _ = self.client.send_until_answered("repeated_import", "POST", f"{route}/commit", body)
        if refusal.status == 409 and source.random() < 0.3:
            version = int(refusal.response["error"].rpartition("reimport_after ")[2])
            self.publish_import(route, parts, {"reimport_after": version})
        else:
            self.client.send_until_answered("release", "DELETE", route)

    def export_rows(self, delay_seconds: float, snapshot_name: str | None = None) -> list[Json]:
        """Reads the parts `delay_seconds` after pinning, and records all rows as one event."""
        client = self.client
        begin = client.call_until_success("job", "POST", "v1/exports", {"snapshot": snapshot_name})
        route = f"v1/exports/{begin.response['export_id']}"
        time.sleep(delay_seconds)
        rows = []
        for index in range(begin.response["part_count"]):
            event, content = client.send_until_answered("job", "GET", f"{route}/parts/{index}")
            if event.status != 200:
                raise RuntimeError(f"{route}/parts/{index}: status {event.status}, {event.response}")
            rows += decode_export_part(content)
        client.send_until_answered("release", "DELETE", route)
        response = {"index_version": begin.version, "rows": rows}
        client.events.append(
            Event("export", client.namespace, begin.port, begin.start, begin.end, {}, 200, response)
        )
        return rows

    def run_export(self, source: random.Random) -> None:
        self.export_rows(source.uniform(0, 3))
        time.sleep(source.uniform(4, 8))

    def run_lifecycle(self, source: random.Random) -> None:
        """Fills the namespace, and deletes it. Its only reads are full scans."""
        for _ in range(source.randint(1, 12)):
            self.client.call(
                "write", "POST", "v2", self.generator.generate_write(source, source.sample(range(60), 9))
            )
            self.run_full_scan(source)
        self.client.send_until_answered("delete_namespace", "DELETE", "v2")
        self.run_full_scan(source)

    def run_full_scan(self, source: random.Random) -> None:
        self.client.call("query", "POST", "v2/query", {"top_k": 10000, **ALL_FIELDS})
        time.sleep(source.uniform(0, 0.1))
