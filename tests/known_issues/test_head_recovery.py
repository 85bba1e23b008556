"""`recover-head`, and reads after a failed write of the head. All depend on timing, so none is strict."""

import contextlib
import http.client
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from local_cluster import BINARY_DIRECTORY, ENVIRONMENT, SETUP_TIMEOUT_S, poll_condition, wait_until
from test_head_rollback import HEAD_COPY_PATH, HEAD_PATH, NAMESPACE_PATH, build_upsert, query_row_count

SNAPSHOTS_PATH = "/v1/namespaces/docs/snapshots"
SHORT_INTERVAL_FLAGS = ("--flush-interval=1s", "--gc-grace=2s")


class AcknowledgedWritesDiscarded(Exception):
    pass


class RefusedWriteApplied(Exception):
    pass


class ErasureStopped(Exception):
    pass


class QueryFailedOnDeniedWrite(Exception):
    pass


class QueryFailedOnLockedHead(Exception):
    pass


class HeadWriteBarrier:
    """Blocks a PUT of the head and all later requests for the head, like the object lock of MinIO."""

    # MinIO abandons a stalled upload after about this time.
    TIMEOUT_S = 30

    def __init__(self):
        self.is_enabled, self.reached, self.released = False, threading.Event(), threading.Event()

    def intercept_request(self, method, path):
        if self.is_enabled and "/heads/" in path and (method == "PUT" or self.reached.is_set()):
            self.reached.set()
            self.released.wait(self.TIMEOUT_S)


@contextlib.contextmanager
def start_store_proxy(cluster, intercept_request):
    """Yield the port of a proxy that calls `intercept_request(method, path)` before it forwards a request."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def handle(self):
            with contextlib.suppress(OSError, http.client.HTTPException):
                super().handle()

        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            intercept_request(self.command, self.path)
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", cluster.store.port)) as store:
                store.request(self.command, self.path, body, dict(self.headers))
                response = store.getresponse()
                content = response.read()
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                if name.lower() == "transfer-encoding":
                    self.send_header("content-length", str(len(content)))
                else:
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

    for method in ("GET", "HEAD", "PUT", "POST", "DELETE"):
        setattr(Handler, f"do_{method}", Handler.forward_request)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket.listen(128)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.server_port
        finally:
            server.shutdown()


def build_store_flags(store_port):
    return ["--store=s3://pagevec/main", f"--endpoint=http://127.0.0.1:{store_port}"]


def spawn_query_node(cluster, store_port):
    """Start a query node without waiting until it is ready."""
    arguments = ["serve", "--role=query", "--memory=1GiB", *build_store_flags(store_port)]
    return cluster.start_server("pagevec", arguments)


def start_proxied_node(cluster, proxy_port):
    node = spawn_query_node(cluster, proxy_port)
    node.retry_request("GET", "/readyz")
    return node


def recover_head(store_port, *flags):
    """Run `pagevec recover-head`, and return whether its exit status is 0."""
    command = [BINARY_DIRECTORY / "pagevec", "recover-head", "--namespace=docs", *flags]
    command += build_store_flags(store_port)
    environment = {**ENVIRONMENT, "AWS_ACCESS_KEY_ID": "test"}
    return subprocess.run(command, check=False, env=environment, timeout=SETUP_TIMEOUT_S).returncode == 0


def get_metadata(node):
    return node.retry_request("GET", f"{NAMESPACE_PATH}/metadata")


def wait_until_settled(node):
    if not poll_condition(lambda: get_metadata(node)["is_settled"], 60):
        pytest.skip("is_settled is false after 60 s")


def create_flushed_snapshot(node):
    """Write row 0, wait for its flush, and create the snapshot `hold`."""
    node.write_rows(build_upsert(0))
    wait_until("row 0 is flushed", lambda: get_metadata(node)["index"]["status"] == "up-to-date")
    wait_until(
        "the snapshot exists",
        lambda: node.send_request("POST", SNAPSHOTS_PATH, {"name": "hold"}).status in (200, 201, 409),
    )


def replace_head_and_delete_copy(cluster, head):
    cluster.store.retry_request("DELETE", HEAD_COPY_PATH)
    cluster.store.retry_request("PUT", HEAD_PATH, head)


@pytest.mark.xfail(raises=AcknowledgedWritesDiscarded, strict=False)
def test_recover_head_discards_no_write_without_accept_data_loss(cluster):
    node = cluster.start_node("all", "--flush-interval=1s", "--gc-grace=4s")
    create_flushed_snapshot(node)
    older_head = cluster.store.retry_request("GET", HEAD_PATH)
    for row_id in range(1, 5):
        node.write_rows(build_upsert(row_id))
    wait_until_settled(node)
    node.kill_process()
    replace_head_and_delete_copy(cluster, older_head)

    if recover_head(cluster.store.port) and query_row_count(cluster.start_node("query")) == 1:
        raise AcknowledgedWritesDiscarded("recover-head exited with 0, and 1 of 5 acknowledged rows remains")


@pytest.mark.xfail(raises=RefusedWriteApplied, strict=False)
def test_recover_head_does_not_apply_a_refused_write(cluster):
    node_barrier, command_barrier = HeadWriteBarrier(), HeadWriteBarrier()
    with (
        start_store_proxy(cluster, node_barrier.intercept_request) as node_proxy_port,
        start_store_proxy(cluster, command_barrier.intercept_request) as command_proxy_port,
        ThreadPoolExecutor(2) as pool,
    ):
        node = start_proxied_node(cluster, node_proxy_port)
        for row_id in range(2):
            node.write_rows(build_upsert(row_id))
        cluster.store.retry_request("DELETE", HEAD_PATH)
        node_barrier.is_enabled = command_barrier.is_enabled = True

        # The command reads the proposal in the copy, and publishes it after the node has withdrawn it.
        deletion = pool.submit(node.send_request, "POST", NAMESPACE_PATH, {"deletes": [0]})
        node_barrier.reached.wait(10)
        recovery = pool.submit(recover_head, command_proxy_port)
        command_barrier.reached.wait(10)
        node_barrier.released.set()
        response = deletion.result()
        command_barrier.released.set()
        recovery.result()
        if response.body.get("code") == "head_lost" and poll_condition(lambda: query_row_count(node) == 1, 5):
            raise RefusedWriteApplied("the delete of row 0 returned head_lost and took effect")


@pytest.mark.xfail(raises=ErasureStopped, strict=False)
def test_purge_completes_after_recovery_of_a_head_with_a_collected_snapshot(cluster):
    node = cluster.start_node("all", *SHORT_INTERVAL_FLAGS)
    create_flushed_snapshot(node)
    wait_until_settled(node)
    older_head = cluster.store.retry_request("GET", HEAD_PATH)
    wait_until(
        "the snapshot is released",
        lambda: node.send_request("DELETE", f"{SNAPSHOTS_PATH}/hold").status in (200, 204, 404),
    )
    wait_until_settled(node)
    node.kill_process()
    replace_head_and_delete_copy(cluster, older_head)
    if not recover_head(cluster.store.port, "--accept-data-loss"):
        return

    node = cluster.start_node("all", *SHORT_INTERVAL_FLAGS)
    node.write_rows({"deletes": [0]})
    version = node.retry_request("POST", "/v1/namespaces/docs/purge", {})["index_version"]

    def is_erased():
        return get_metadata(node)["erased_through_version"] >= version

    def count_failed_passes():
        return node.read_log().count("garbage collection failed")

    poll_condition(lambda: is_erased() or count_failed_passes() >= 2, 10)
    if not is_erased() and (failure_count := count_failed_passes()):
        raise ErasureStopped(f"version {version} is not erased, and {failure_count} collection passes failed")


@pytest.mark.xfail(raises=QueryFailedOnDeniedWrite, strict=False)
def test_restarted_node_answers_queries_while_head_writes_are_denied(cluster):
    node = cluster.start_node("query")
    node.write_rows(build_upsert(0))
    cluster.configure_store(denied_write_rate=1, fault_key_substring="/heads/")
    node.send_request("POST", NAMESPACE_PATH, {"deletes": [0]})
    node.kill_process()

    node = spawn_query_node(cluster, cluster.store.port)
    poll_condition(lambda: node.send_request("GET", "/readyz").status == 200, 5)
    outcomes = [query_row_count(node) for _ in range(3)]
    if not any(isinstance(outcome, int) for outcome in outcomes):
        raise QueryFailedOnDeniedWrite(f"the store allows all reads, and queries return {outcomes}")


@pytest.mark.xfail(raises=QueryFailedOnLockedHead, strict=False)
def test_query_succeeds_while_a_stalled_upload_locks_the_head(cluster):
    barrier = HeadWriteBarrier()
    with start_store_proxy(cluster, barrier.intercept_request) as proxy_port, ThreadPoolExecutor(1) as pool:
        nodes = [start_proxied_node(cluster, proxy_port) for _ in range(2)]
        wait_until(
            "each node has 2 members",
            lambda: all(node.read_metric("pagevec_cluster_members") >= 2 for node in nodes),
        )
        nodes[0].write_rows(build_upsert(0))
        other_node, committer = sorted(nodes, key=lambda node: node.read_metric("pagevec_head_swaps_total"))
        other_node.count_rows()
        barrier.is_enabled = True
        pool.submit(committer.send_request, "POST", NAMESPACE_PATH, build_upsert(1))
        barrier.reached.wait(10)
        committer.kill_process()

        outcome = query_row_count(other_node)
        barrier.released.set()
        if not isinstance(outcome, int):
            raise QueryFailedOnLockedHead(f"a query to the healthy node returns {outcome}")
