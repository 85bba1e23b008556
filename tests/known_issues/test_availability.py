"""Requests must not wait or fail for longer than documented."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import build_upserts, generate_vectors


class ThroughputCollapsed(Exception):
    pass


class RequestWaitedForSilentReplicas(Exception):
    pass


def send_searches(nodes, queries, rate, duration_s):
    """Send `rate` searches per second, and return the second in which each successful one ended."""
    start_time = time.monotonic()

    def send_search(index):
        response = nodes[index % len(nodes)].send_search(queries[index % len(queries)])
        return response.status, time.monotonic() - start_time

    with ThreadPoolExecutor(12 * rate) as pool:
        futures = []
        for index in range(rate * duration_s):
            time.sleep(max(0, start_time + index / rate - time.monotonic()))
            futures.append(pool.submit(send_search, index))
    return [end_s for status, end_s in (future.result() for future in futures) if status == 200]


@pytest.mark.wall_clock
def test_fleet_keeps_half_of_its_throughput_on_a_saturated_store_link(cluster):
    rate, queries = 60, generate_vectors(2000, 128, seed=2)
    nodes = cluster.start_nodes(16, "query", memory_mib=64)
    cluster.start_node("indexer")
    nodes[0].import_vectors(generate_vectors(40_000, 128))
    cluster.configure_store(profile="brief")

    def count_read_bytes():
        return cluster.store.retry_request("GET", "/_admin/stats")["clients"]["query"]["read_bytes"]

    send_searches(nodes, queries, rate, 5)
    initial_bytes = count_read_bytes()
    send_searches(nodes, queries, rate, 5)
    demand_bytes_per_s = (count_read_bytes() - initial_bytes) / 5
    cluster.configure_store(client_bytes_per_second=int(0.8 * demand_bytes_per_s))
    success_rate = sum(10 <= end_s < 40 for end_s in send_searches(nodes, queries, rate, 40)) / 30
    if success_rate < rate / 2:
        raise ThroughputCollapsed(
            f"{success_rate:.0f} of {rate} queries/s succeed on a link with 80% of the demand"
        )


@pytest.mark.wall_clock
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

    def send_timed_request(path, body):
        start_time = time.monotonic()
        return committer.send_request("POST", path, body), time.monotonic() - start_time

    with ThreadPoolExecutor(2) as pool:
        count = pool.submit(
            send_timed_request, "/v2/namespaces/docs/query", {"aggregate_by": {"count": ["Count"]}}
        )
        deletion = pool.submit(
            send_timed_request, "/v2/namespaces/docs", {"delete_by_filter": ["id", "Lt", 1000]}
        )
        time.sleep(0.3)
        upsert, upsert_s = send_timed_request("/v2/namespaces/docs", build_upserts([5000], vectors[:1]))
    count_response, count_s = count.result()
    assert upsert.status == 200, upsert
    # The committer has too little memory for all segments.
    assert count_response.body.get("code") == "node_unreachable", count_response
    # The deletion is repeated, and succeeds if the silent nodes expire before its timeout.
    body = deletion.result()[0].body
    assert body.get("rows_deleted") == 1000 or body.get("code") == "node_unreachable", body
    if count_s > 3 or upsert_s > 4:
        raise RequestWaitedForSilentReplicas(
            f"a count took {count_s:.1f} s and an upsert {upsert_s:.1f} s; expected about 2 s"
        )
