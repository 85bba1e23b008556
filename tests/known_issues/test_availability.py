"""Requests must not wait for longer than documented."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import build_upserts, generate_vectors


class RequestWaitedForSilentReplicas(Exception):
    pass


def test_silent_replicas_delay_neither_counts_nor_upserts(cluster):
    vectors = generate_vectors(80_000, 32)
    nodes = cluster.start_nodes(4, "query", memory_mib=5)
    cluster.start_node("indexer")
    nodes[0].import_vectors(vectors)
    for node in nodes:
        node.count_rows()
    *other_nodes, committer = sorted(nodes, key=lambda node: node.read_metric("pagevec_head_swaps_total"))
    time.sleep(3)
    for node in other_nodes:
        node.process.send_signal(signal.SIGSTOP)

    def measure_duration(path, body):
        start_time = time.monotonic()
        committer.send_request("POST", path, body)
        return time.monotonic() - start_time

    with ThreadPoolExecutor(2) as pool:
        count = pool.submit(
            measure_duration, "/v2/namespaces/docs/query", {"aggregate_by": {"count": ["Count"]}}
        )
        pool.submit(measure_duration, "/v2/namespaces/docs", {"delete_by_filter": ["id", "Lt", 1000]})
        time.sleep(0.3)
        upsert_s = measure_duration("/v2/namespaces/docs", build_upserts([5000], vectors[:1]))
    if count.result() > 3 or upsert_s > 4:
        raise RequestWaitedForSilentReplicas(
            f"a count took {count.result():.1f} s and an upsert {upsert_s:.1f} s; expected about 2 s"
        )
