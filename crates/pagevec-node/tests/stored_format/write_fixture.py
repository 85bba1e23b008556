#!/usr/bin/env python3
"""Writes a bucket with interrupted work, through the HTTP API of release binaries.

The tests in interrupted_work.rs and upgrades.rs describe each namespace.
"""

import argparse
import http.client
import json
import re
import socket
import subprocess
import tempfile
import time
import urllib.parse
import urllib.request
from contextlib import ExitStack
from pathlib import Path

ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy", "AWS_REGION": "us-east-1"}
TIMEOUT_S = 90
SCHEMA = {"distance_metric": "euclidean_squared"}


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def start_request(port, method, path, body=None, key=None):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=TIMEOUT_S)
    headers = {"content-type": "application/json"} | ({"idempotency-key": key} if key else {})
    connection.request(
        method, path, None if body is None else json.dumps(body, separators=(",", ":")), headers
    )
    return connection


def send_request(*arguments):
    response = start_request(*arguments).getresponse()
    content = response.read()
    if response.status >= 300:
        raise OSError(f"{arguments[1:3]} returned {response.status}: {content!r}")
    return content


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.05)
    raise TimeoutError(f"the condition is false after {TIMEOUT_S} s")


def create_upsert(ids, revision):
    return {
        "upsert_rows": [{"id": i, "vector": [i, revision], "revision": revision, "number": i} for i in ids]
    }


class Deployment(ExitStack):
    """A test store and its nodes. Requests go to the last query node."""

    def start_process(self, *command):
        port = find_free_port()
        command += ("--listen", f"127.0.0.1:{port}")
        process = self.enter_context(subprocess.Popen(command, env=ENVIRONMENT))
        self.callback(process.kill)
        return process, port

    def start_store(self, binary_directory):
        flags = ["--profile", "instant", "--data-dir", self.enter_context(tempfile.TemporaryDirectory())]
        _, self.store_port = self.start_process(binary_directory / "pagevec-store", *flags)
        wait_until(lambda: send_request(self.store_port, "GET", "/_admin/stats"))

    def start_node(self, binary_directory, role):
        flags = f"--role {role} --store s3://pagevec/fixture --endpoint http://127.0.0.1:{self.store_port}"
        flags += f" --rpc-listen 127.0.0.1:{find_free_port()} --memory 1GiB --flush-interval 1s --gc-grace 1s"
        process, port = self.start_process(binary_directory / "pagevec", "serve", *flags.split())
        wait_until(lambda: send_request(port, "GET", "/readyz") is not None)
        if role == "query":
            self.port = port
        return process

    def configure_store(self, **settings):
        send_request(self.store_port, "POST", "/_admin/config", settings)

    def call_api(self, method, path, body=None):
        return json.loads(send_request(self.port, method, f"/v1/namespaces/{path}", body))

    def write_rows(self, name, body, key=None):
        send_request(self.port, "POST", f"/v2/namespaces/{name}", body, key)

    def wait_for_flush(self, name):
        wait_until(lambda: self.call_api("GET", f"{name}/metadata")["index"]["status"] == "up-to-date")

    def upload_import(self, name, ids, **options):
        path = f"{name}/imports/{self.call_api('POST', f'{name}/imports', SCHEMA | options)['import_id']}"
        self.call_api("PUT", f"{path}/parts/0", create_upsert(ids, 2))
        return path

    def commit_import(self, name, ids, **options):
        path = self.upload_import(name, ids, **options)
        self.call_api("POST", f"{path}/commit", {"part_count": 1})
        return path

    def list_keys(self):
        listing = send_request(self.store_port, "GET", "/pagevec?list-type=2").decode()
        assert "<IsTruncated>true" not in listing, "the fixture has more objects than one listing page"
        return re.findall("<Key>fixture/(.*?)</Key>", listing)

    def read_object(self, key):
        return send_request(self.store_port, "GET", f"/pagevec/fixture/{urllib.parse.quote(key)}")

    def write_object(self, key, content):
        url = f"http://127.0.0.1:{self.store_port}/pagevec/fixture/{urllib.parse.quote(key)}"
        urllib.request.urlopen(urllib.request.Request(url, content, method="PUT"), timeout=TIMEOUT_S).close()

    def save_objects(self, output_directory):
        output_directory.mkdir()
        for key in self.list_keys():
            if not key.startswith("nodes/"):
                (output_directory / key).parent.mkdir(parents=True, exist_ok=True)
                (output_directory / key).write_bytes(self.read_object(key))


def write_jobs(deployment, binary_directory):
    node, indexer = (deployment.start_node(binary_directory, role) for role in ("query", "indexer"))
    names = ["imported", "source-a", "source-b", "open", "patched"]
    for name in names:
        deployment.write_rows(name, SCHEMA | create_upsert(range(1, 5), 1))
    deployment.write_rows("keyed", {"upsert_rows": [{"id": 1, "vector": [1, 1]}]}, "archived")
    for index in range(300):
        deployment.write_rows("keyed", {"deletes": [1]}, f"delete-{index}")
    deployment.write_rows("keyed", {"upsert_rows": [{"id": 2, "vector": [1, 1]}]}, "inline")
    for name in [*names, "keyed"]:
        deployment.wait_for_flush(name)
    wait_until(lambda: sum("/n-keyed/" in key for key in deployment.list_keys()) < 8)
    indexer.terminate()
    indexer.wait()

    deployment.write_rows("keyed", {"deletes": [2]})
    for name in ("imported", "created"):
        deployment.commit_import(name, range(3, 9))
        deployment.write_rows(name, {"deletes": [5]})
        deployment.write_rows(name, create_upsert([6], 3))
        deployment.write_rows(name, {"delete_by_filter": ["number", "Eq", 7]})
    deployment.call_api("POST", "open/snapshots", {"name": "hold"})
    deployment.write_rows("open", {"deletes": [1]})
    deployment.call_api("POST", "open/exports", {})
    deployment.upload_import("open", [4, 5])
    deployment.write_rows("open", {"deletes": [2]})
    deployment.write_rows("patched", {"patch_rows": [{"id": 1, "number": 10}]})
    deployment.call_api("POST", "patched/snapshots", {"name": "hold"})
    deployment.write_rows(
        "patched", {"patch_by_filter": {"filters": ["id", "Gte", 3], "patch": {"number": None}}}
    )

    deployment.configure_store(
        late_put_rate=1, late_put_delay_ms=600_000, fault_key_substring="/n-transferring/"
    )
    # Only the head of a committed import has the field part_count.
    for name, source, field in [
        ("building", "source-a", b"part_count"),
        ("transferring", "source-b", b"export_id"),
    ]:
        body = {"copy_from_namespace": source}
        deployment.callback(
            start_request(deployment.port, "POST", f"/v2/namespaces/{name}", body, "copy").close
        )
        wait_until(lambda name=name, field=field: field in deployment.read_object(f"heads/{name}!head"))
    time.sleep(0.5)
    node.kill()


def write_reimport(deployment, binary_directory):
    node = deployment.start_node(binary_directory, "query")
    for name, deletes in [("matched", {}), ("named", {"deletes": [1]})]:
        deployment.write_rows(name, SCHEMA | create_upsert([1], 1))
        deployment.commit_import(name, [1, 2])
        deployment.write_rows(name, {"delete_by_filter": ["revision", "Eq", 1]} | deletes)
    node.kill()


def write_flushed_reimport(deployment, binary_directory):
    """Flushes the logs of reimport_2. Its imports stay unpublished, because their rows are absent meanwhile."""
    fixture_directory = Path(__file__).parent / "reimport_2"
    paths = [path for path in fixture_directory.rglob("*") if path.is_file()]
    objects = {str(path.relative_to(fixture_directory)): path.read_bytes() for path in paths}
    row_keys = [key for key in objects if key.endswith(f"/{2:016x}{0:016x}-0")]
    for key in objects.keys() - row_keys:
        deployment.write_object(key, objects[key])
    nodes = [deployment.start_node(binary_directory, role) for role in ("query", "indexer")]
    for name in ("matched", "named"):
        wait_until(lambda name=name: b"\xa3log\x90" in deployment.read_object(f"heads/{name}!head"))
    for node in nodes:
        node.kill()
        node.wait()
    for key in row_keys:
        deployment.write_object(key, objects[key])


def write_upgrade(deployment, old_binary_directory, binary_directory):
    nodes = [deployment.start_node(old_binary_directory, role) for role in ("query", "indexer")]
    path = deployment.commit_import("upgraded", range(1, 5))
    wait_until(lambda: deployment.call_api("GET", path)["state"] == "done")
    for node in nodes:
        node.terminate()
        node.wait()
    nodes = [deployment.start_node(binary_directory, role) for role in ("query", "indexer")]
    deployment.write_rows("upgraded", {"deletes": [1]})
    deployment.wait_for_flush("upgraded")
    for node in nodes:
        node.terminate()
        node.wait()


def write_optional_fields(deployment, old_binary_directory, binary_directory):
    write_upgrade(deployment, old_binary_directory, binary_directory)
    node, indexer = (deployment.start_node(binary_directory, role) for role in ("query", "indexer"))
    deployment.write_rows("uncollected", SCHEMA | create_upsert([1], 1))
    deployment.configure_store(denied_write_rate=1, fault_key_substring="uncollected!marker")
    wait_until(lambda: b"collection_failure_ms" in deployment.read_object("heads/uncollected!head"))
    indexer.kill()
    deployment.upload_import("superseded", [1], resume_key="equal", part_layout=1)
    deployment.commit_import("superseded", [1, 2], resume_key="equal", part_layout=2)
    deployment.upload_import("superseded", [3], resume_key="other", part_layout=3)
    node.kill()


SCENARIOS = {
    "jobs": write_jobs,
    "reimport": write_reimport,
    "flushed-reimport": write_flushed_reimport,
    "upgrade": write_upgrade,
    "optional-fields": write_optional_fields,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument(
        "binary_directories", type=Path, nargs="+", help="one for each release of the scenario, oldest first"
    )
    arguments = parser.parse_args()
    with Deployment() as deployment:
        deployment.start_store(arguments.binary_directories[-1])
        SCENARIOS[arguments.scenario](deployment, *arguments.binary_directories)
        deployment.save_objects(arguments.output_directory)


if __name__ == "__main__":
    main()
