"""A large write that is forwarded to the committer over a slow link."""

import contextlib
import socket
import socketserver
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import build_upserts, generate_vectors

LINK_BYTES_PER_S = 4e6
# A node advertises the port on which it listens, so its proxy has the same port on another loopback address.
PROXY_HOST, RPC_HOST = "127.0.0.2", "127.0.0.3"


class LargeWriteFailed(Exception):
    pass


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 18):
            time.sleep(len(data) / LINK_BYTES_PER_S)
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


class SlowLinkHandler(socketserver.BaseRequestHandler):
    def handle(self):
        address = (RPC_HOST, self.server.server_address[1])
        with contextlib.suppress(OSError), socket.create_connection(address) as upstream:
            threading.Thread(target=forward_bytes, args=(upstream, self.request), daemon=True).start()
            forward_bytes(self.request, upstream)


@contextlib.contextmanager
def start_node_behind_slow_link(cluster):
    with socketserver.ThreadingTCPServer((PROXY_HOST, 0), SlowLinkHandler) as proxy:
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            rpc_address = f"{RPC_HOST}:{proxy.server_address[1]}"
            yield cluster.start_node("query", f"--rpc-listen={rpc_address}", f"--advertise-host={PROXY_HOST}")
        finally:
            proxy.shutdown()


@pytest.mark.xfail(raises=LargeWriteFailed, strict=False, reason="needs 1,024 commits during each transfer")
def test_large_write_commits_beside_small_writes(cluster):
    vectors = generate_vectors(7000, 768)
    large_body, small_body = build_upserts(range(len(vectors)), vectors), build_upserts([0], vectors[:1])
    cluster.configure_store(profile="brief")
    with start_node_behind_slow_link(cluster) as first, start_node_behind_slow_link(cluster) as second:
        cluster.start_node("indexer")
        first.write_rows(small_body)
        forwarder, committer = sorted(
            (first, second), key=lambda node: node.read_metric("pagevec_head_swaps_total")
        )

        def send_small_writes(row_id):
            body = build_upserts([row_id], vectors[:1])
            while not large_write.done():
                committer.send_request("POST", "/v2/namespaces/docs", body)

        with ThreadPoolExecutor(257) as pool:
            large_write = pool.submit(forwarder.send_request, "POST", "/v2/namespaces/docs", large_body)
            list(pool.map(send_small_writes, range(256)))
    if large_write.result().status != 200:
        raise LargeWriteFailed(str(large_write.result()))
