"""Memory that idle and stalled connections retain."""

import contextlib
import http.client
import resource
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from local_cluster import SETUP_TIMEOUT_S, build_upserts, poll_condition


class IdleConnectionsRetainedBuffers(Exception):
    pass


@pytest.mark.wall_clock
def test_idle_connections_release_the_buffers_of_large_headers(cluster):
    """Has a tenth of the connections that exceed the headroom of 1 GiB, and allows a tenth of it."""
    connection_count, limit_mib = 800, 102
    node = cluster.start_node("query", memory_mib=128)
    node.write_rows(build_upserts([0], [[1, 2]]))
    node.count_rows()
    initial_mib = node.read_memory_mib()
    body = b'{"aggregate_by": {"count": ["Count"]}}'
    headers = {"content-type": "application/json", "cookie": "x" * 200_000}
    with contextlib.ExitStack() as connections:
        for _ in range(connection_count):
            connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=SETUP_TIMEOUT_S)
            connections.callback(connection.close)
            # The node may close a connection to release its buffer.
            with contextlib.suppress(OSError, http.client.HTTPException):
                connection.request("POST", "/v2/namespaces/docs/query", body, headers)
                connection.getresponse().read()
        if not poll_condition(lambda: node.read_memory_mib() - initial_mib <= limit_mib, 5):
            raise IdleConnectionsRetainedBuffers(
                f"{connection_count} idle connections retain {node.read_memory_mib() - initial_mib} MiB"
            )


class StalledBodiesExceededHeadroom(Exception):
    pass


@pytest.mark.xfail(raises=StalledBodiesExceededHeadroom, strict=True)
def test_connections_that_stall_in_small_bodies_stay_within_the_headroom(cluster):
    """Allows each connection its share of 1 GiB at the limit of 32,768 connections."""
    connection_count = 800
    limit_mib = 1024 * connection_count / 32_768
    node = cluster.start_node("query", memory_mib=128)
    node.write_rows(build_upserts([0], [[1, 2]]))
    node.count_rows()
    initial_mib = node.read_memory_mib()
    headers = {"content-type": "application/json", "content-length": "16001", "cookie": "x" * 7000}
    with contextlib.ExitStack() as connections:
        for _ in range(connection_count):
            connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=SETUP_TIMEOUT_S)
            connections.callback(connection.close)
            connection.request("POST", "/v2/namespaces/docs/query", b" " * 16_000, headers)
        if poll_condition(lambda: node.read_memory_mib() - initial_mib > limit_mib, 30, node):
            raise StalledBodiesExceededHeadroom(
                f"{connection_count} stalled connections hold {node.read_memory_mib() - initial_mib} MiB"
            )


@pytest.mark.wall_clock
def test_slow_writes_that_hold_every_permit_do_not_block_a_query(cluster):
    """The uploads progress until the query is answered, and the test fails before they complete."""
    connection_count, step_count, step_bytes = 1024, 45, 2200
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    node = cluster.start_node("query")
    node.write_rows(build_upserts([0], [[1, 2]]))
    headers = {"content-type": "application/json", "content-length": "120000"}
    query = b'{"aggregate_by": {"count": ["Count"]}}' + b" " * 60_000
    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as stack:
        connections = []
        for _ in range(connection_count):
            connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=SETUP_TIMEOUT_S)
            connections.append(stack.enter_context(contextlib.closing(connection)))
            connection.request("POST", "/v2/namespaces/docs", b" " * 20_000, headers)
        node.count_rows()
        response = executor.submit(node.send_request, "POST", "/v2/namespaces/docs/query", query)
        for _ in range(step_count):
            for connection in connections:
                connection.send(b" " * step_bytes)
            if wait([response], timeout=0.5).done:
                break
        assert response.done(), "the query waits for the uploads"
        assert response.result().status == 200
