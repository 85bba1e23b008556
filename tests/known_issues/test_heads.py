"""Damage to both a head and its copy, and a delayed PUT of the copy."""

import contextlib
import http.client
import http.server
import threading
from urllib.parse import quote

import pytest
from local_cluster import SETUP_TIMEOUT_S, build_upserts, map_concurrently, poll_condition

# Node ids are random, so only some namespaces elect a given node as their committer or reader.
NAMESPACES = [f"docs-{index}" for index in range(12)]
HEAD_KEY, COPY_KEY = "main/heads/{}!head", "main/head-copies/{}!copy"


class FormerCommitterMissedRollback(Exception):
    pass


class NewCommitterMissedRollback(Exception):
    pass


class JoiningNodeAcceptedOlderHead(Exception):
    pass


class RefusedDeleteTookEffect(Exception):
    pass


def send_raw_request(port, method, path, body=None, headers=None):
    """Return the status, the headers and the undecoded body of the response."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=SETUP_TIMEOUT_S)
    with contextlib.closing(connection):
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.getheaders(), response.read()


def build_object_path(key_template, namespace):
    return f"/pagevec/{quote(key_template.format(namespace))}"


def read_objects(store, key_template):
    """Return the content of each namespace's object, by path."""
    contents = {}
    for namespace in NAMESPACES:
        path = build_object_path(key_template, namespace)
        poll_condition(lambda path=path: send_raw_request(store.port, "GET", path)[0] == 200, SETUP_TIMEOUT_S)
        status, _, contents[path] = send_raw_request(store.port, "GET", path)
        assert status == 200, f"GET {path}: {status}"
    return contents


def restore_objects(store, contents):
    for path, content in contents.items():
        store.retry_request("PUT", path, content)


def delete_objects(store, key_template):
    for namespace in NAMESPACES:
        store.retry_request("DELETE", build_object_path(key_template, namespace))


def commit_versions(node, row_ids):
    """Commit one version per row id in each namespace."""
    for row_id in row_ids:
        body = build_upserts([row_id], [[1, 2]])
        map_concurrently(lambda namespace, body=body: node.write_rows(body, namespace), NAMESPACES, 4)


def attempt_writes(node, row_ids):
    """Send one write per row id to each namespace. Errors are valid responses after a rollback."""

    def write_namespace(namespace):
        for row_id in row_ids:
            node.send_request("POST", f"/v2/namespaces/{namespace}", build_upserts([row_id], [[1, 2]]))

    map_concurrently(write_namespace, NAMESPACES, len(NAMESPACES))


def find_incomplete_namespaces(node, row_count):
    """Return the namespaces whose count succeeds and lacks one of the ids below `row_count`."""
    body = {"aggregate_by": {"count": ["Count"]}, "filters": ["id", "Lt", row_count]}

    def is_incomplete(namespace):
        response = node.send_request("POST", f"/v2/namespaces/{namespace}/query", body)
        return response.status == 200 and response.body["aggregations"]["count"] < row_count

    results = map_concurrently(is_incomplete, NAMESPACES, len(NAMESPACES))
    return [namespace for namespace, result in zip(NAMESPACES, results, strict=True) if result]


def start_node_after_rollback(cluster, *flags):
    """Readiness is optional, because `head_lost` can prevent the node from loading its segments."""
    node = cluster.spawn_node("query", *flags)
    poll_condition(lambda: node.send_request("GET", "/readyz").status == 200, 15)
    return node


def poll_member_count(nodes):
    poll_condition(
        lambda: all(node.read_metric("pagevec_cluster_members") == len(nodes) for node in nodes), 15
    )


@pytest.mark.xfail(raises=FormerCommitterMissedRollback, strict=False, reason="depends on the election")
def test_former_committer_notices_an_older_head_without_a_copy(cluster):
    former_committer = cluster.start_node("query")
    commit_versions(former_committer, [0])
    older_heads = read_objects(cluster.store, HEAD_KEY)
    committer = cluster.start_node("query")
    poll_member_count([former_committer, committer])
    commit_versions(committer, range(1, 11))
    committer.kill_process()
    delete_objects(cluster.store, COPY_KEY)
    restore_objects(cluster.store, older_heads)

    attempt_writes(former_committer, range(100, 115))
    if namespaces := find_incomplete_namespaces(former_committer, 11):
        raise FormerCommitterMissedRollback(f"{namespaces} lack acknowledged rows")


@pytest.mark.xfail(raises=NewCommitterMissedRollback, strict=False, reason="depends on the election")
def test_new_committer_respects_the_version_that_the_receiving_node_has_seen(cluster):
    receiver, committer = cluster.start_nodes(2, "query")
    commit_versions(receiver, range(2))
    backup = read_objects(cluster.store, HEAD_KEY) | read_objects(cluster.store, COPY_KEY)
    commit_versions(receiver, range(2, 6))
    for namespace in NAMESPACES:
        receiver.count_rows(namespace)
    committer.process.terminate()
    committer.process.wait(SETUP_TIMEOUT_S)
    restore_objects(cluster.store, backup)
    poll_member_count([receiver, start_node_after_rollback(cluster)])

    attempt_writes(receiver, range(100, 110))
    if namespaces := find_incomplete_namespaces(receiver, 6):
        raise NewCommitterMissedRollback(f"{namespaces} lack acknowledged rows")


@pytest.mark.xfail(raises=JoiningNodeAcceptedOlderHead, strict=False, reason="depends on the election")
def test_joining_node_refuses_an_older_head_without_a_copy(cluster):
    flags = ("--flush-interval=1s", "--gc-grace=4s")
    node = cluster.start_node("all", *flags)

    def read_metadata():
        return [node.retry_request("GET", f"/v2/namespaces/{name}/metadata") for name in NAMESPACES]

    commit_versions(node, [0])
    poll_condition(lambda: all(item["index"]["status"] == "up-to-date" for item in read_metadata()), 60)
    # The snapshots retain the objects that the older heads refer to.
    for namespace in NAMESPACES:
        node.send_request("POST", f"/v1/namespaces/{namespace}/snapshots", {"name": "backup"})
    older_heads = read_objects(cluster.store, HEAD_KEY)
    commit_versions(node, range(1, 6))
    poll_condition(lambda: all(item["is_settled"] for item in read_metadata()), 60)
    delete_objects(cluster.store, HEAD_KEY)
    delete_objects(cluster.store, COPY_KEY)
    restore_objects(cluster.store, older_heads)

    # The first node's polls tell a new reader the latest version, so each new node is queried at once.
    for _ in range(4):
        new_node = start_node_after_rollback(cluster, *flags)
        if namespaces := find_incomplete_namespaces(new_node, 6):
            raise JoiningNodeAcceptedOlderHead(f"{namespaces} lack acknowledged rows")


class GatewayHandler(http.server.BaseHTTPRequestHandler):
    """Forwards to `server.store_port`. While `server.is_denying`, records and denies PUTs of heads and copies."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def serve_request(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        request = (self.command, self.path, body, dict(self.headers))
        if self.server.is_denying and self.command == "PUT" and "/main/head" in self.path:
            self.server.denied_requests.append(request)
            status, headers = 403, []
            content = b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"
        else:
            status, headers, content = send_raw_request(self.server.store_port, *request)
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("content-length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_DELETE = serve_request


@pytest.fixture
def gateway(cluster):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), GatewayHandler) as server:
        server.socket.listen(1024)
        server.store_port, server.is_denying, server.denied_requests = cluster.store.port, False, []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.xfail(raises=RefusedDeleteTookEffect, strict=False, reason="a timeout gives outcome_unknown")
def test_delete_that_is_refused_after_a_denied_put_has_no_effect(cluster, gateway):
    node = cluster.start_node("query", store_port=gateway.server_port)
    for row_id in range(3):
        node.write_rows(build_upserts([row_id], [[1, 2]]))
    gateway.is_denying = True
    response = node.send_request("POST", "/v2/namespaces/docs", {"deletes": [0]})
    gateway.is_denying = False
    # The gateway's first attempt reaches the store after the 403 of its repetition.
    for request in gateway.denied_requests[:1]:
        send_raw_request(cluster.store.port, *request)
    if response.body.get("code") == "store_unavailable" and node.count_rows() < 3:
        raise RefusedDeleteTookEffect(f"the delete took effect after {response}")
