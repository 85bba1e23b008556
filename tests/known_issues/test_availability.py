"""Requests that wait or fail for longer than documented. All depend on timing, so none is strict."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import generate_vectors


class ThroughputCollapsed(Exception):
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


@pytest.mark.xfail(raises=ThroughputCollapsed, strict=False)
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
