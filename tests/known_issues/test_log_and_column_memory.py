"""Logs and attribute columns must neither exceed --memory nor displace segments while memory is free."""

import itertools
import json
import time

import numpy as np
from background_load import assert_success_or_temporary_error, build_searches, repeat_in_background, stop_node
from local_cluster import build_upserts, generate_vectors, map_concurrently, poll_condition, wait_until

MEMORY_MIB, BATCH_ROW_COUNT, STRING_BYTES = 32, 2000, 4000
# The default of --request-memory exceeds MEMORY_MIB, and that of --query-timeout is too short on a busy machine.
SMALL_NODE_FLAGS = (f"--request-memory={MEMORY_MIB}MiB", "--query-timeout=5m")
# The index and the requests, and as much again for the allocator and for network buffers.
MAX_GROWTH_MIB = 4 * MEMORY_MIB


class LogsExceededIndexerMemory(Exception):
    pass


class LogPagesExceededMemory(Exception):
    pass


class ColumnPagesExceededMemory(Exception):
    pass


class LogsEvictedFirstReplicas(Exception):
    pass


def generate_long_string_batch(batch_index):
    ids = range(batch_index * BATCH_ROW_COUNT, (batch_index + 1) * BATCH_ROW_COUNT)
    body = build_upserts(ids, generate_vectors(len(ids), 16, seed=batch_index))
    letters = np.random.default_rng(batch_index).integers(
        ord("a"), ord("z") + 1, (len(ids), STRING_BYTES), dtype="u1"
    )
    for row, subject in zip(body["upsert_rows"], letters, strict=True):
        row["subject"] = subject.tobytes().decode()
    return body


def list_subjects(batch_index, row_count):
    return [row["subject"] for row in generate_long_string_batch(batch_index)["upsert_rows"][:row_count]]


def measure_query_growth(cluster, body):
    """Return the response to `body` on a new node, and the growth of that node's peak RSS in MiB."""
    node = cluster.start_node("query", *SMALL_NODE_FLAGS, memory_mib=MEMORY_MIB)
    node.count_rows()
    initial_mib = node.read_memory_mib("VmHWM")
    response = node.retry_request("POST", "/v2/namespaces/docs/query", body)
    return response, node.read_memory_mib("VmHWM") - initial_mib


def test_filter_on_long_unindexed_strings_stays_within_the_memory(cluster):
    writer = cluster.start_node("query")
    map_concurrently(lambda index: writer.write_rows(generate_long_string_batch(index)), range(35), 2)
    stop_node(writer)
    body = {"aggregate_by": {"count": ["Count"]}, "filters": ["subject", "In", list_subjects(0, 1000)]}
    response, growth_mib = measure_query_growth(cluster, body)
    assert response["aggregations"]["count"] == 1000
    if growth_mib > MAX_GROWTH_MIB:
        raise LogPagesExceededMemory(f"one count added {growth_mib} MiB with --memory={MEMORY_MIB}MiB")


def test_filtered_search_on_long_strings_stays_within_the_memory(cluster):
    batch_count = 40
    writer = cluster.start_node("query")
    indexer = cluster.start_node("indexer", "--copies=0", "--max-run-rows=1000")
    path = "/v1/namespaces/docs/imports"
    path += f"/{writer.retry_request('POST', path, {})['import_id']}"
    map_concurrently(
        lambda index: writer.retry_request("PUT", f"{path}/parts/{index}", generate_long_string_batch(index)),
        range(batch_count),
        2,
    )
    writer.retry_request("POST", f"{path}/commit", {"part_count": batch_count})
    wait_until("the import is done", lambda: writer.is_import_done(path))
    map_concurrently(stop_node, (indexer, writer), 2)
    # Only 5 of the values exist, so the search visits all segments.
    filters = ["subject", "In", list_subjects(0, 5) + list_subjects(batch_count, 995)]
    [body] = build_searches(generate_vectors(1, 16), filters=filters)
    response, growth_mib = measure_query_growth(cluster, body)
    assert sorted(row["id"] for row in response["rows"]) == list(range(5))
    if growth_mib > MAX_GROWTH_MIB:
        raise ColumnPagesExceededMemory(f"one search added {growth_mib} MiB with --memory={MEMORY_MIB}MiB")


def test_indexer_does_not_hold_the_logs_that_wait_for_their_flush(cluster):
    namespaces = [f"matter-{index}" for index in range(48)]
    # This leaves room for the 8 concurrent flushes of the indexer.
    max_growth_mib = 7 * MEMORY_MIB
    # Deletes fill a log faster than upserts do.
    bodies = [
        json.dumps({"deletes": list(range(start, start + 60_000))}).encode()
        for start in range(10, 600_000, 60_000)
    ]
    node = cluster.start_node("query", memory_mib=2048)
    indexer = cluster.start_node("indexer", "--flush-interval=1s", memory_mib=MEMORY_MIB)
    initial_mib, request_indexes = indexer.read_memory_mib("VmHWM"), itertools.count()
    for namespace in namespaces:
        node.write_rows(build_upserts([1], generate_vectors(1, 16)), namespace)
    # The latency makes the flushes slower than the writes on any machine.
    cluster.configure_store(added_latency_ms=50)

    def send_delete():
        round_index, index = divmod(next(request_indexes), len(namespaces))
        response = node.send_request(
            "POST", f"/v2/namespaces/{namespaces[index]}", bodies[round_index % len(bodies)]
        )
        assert_success_or_temporary_error(response)
        time.sleep(0 if response.status == 200 else 0.5)

    def measure_growth_mib():
        return indexer.read_memory_mib("VmHWM") - initial_mib

    with repeat_in_background(send_delete, 16):
        poll_condition(lambda: measure_growth_mib() > max_growth_mib, 30)
    growth_mib = measure_growth_mib()
    if growth_mib > max_growth_mib:
        raise LogsExceededIndexerMemory(
            f"the logs of {len(namespaces)} namespaces added {growth_mib} MiB with --memory={MEMORY_MIB}MiB"
        )


def test_logs_of_other_namespaces_do_not_evict_first_replicas(cluster):
    namespaces, vectors = [f"matter-{index}" for index in range(14)], generate_vectors(5000, 64)
    node = cluster.start_node("query", memory_mib=MEMORY_MIB)
    indexer = cluster.start_node("indexer", "--copies=0", "--max-run-rows=1000")
    node.import_vectors(vectors)
    stop_node(indexer)
    [search] = build_searches(vectors[:1])
    node.retry_request("POST", "/v2/namespaces/docs/query", search)
    load_metric = 'pagevec_segment_loads_total{cause="demand"'
    initial_load_count, index_sizes = node.read_metric(load_metric), []
    for namespace in namespaces:
        node.write_rows(build_upserts([1], vectors[:1]), namespace)
        node.write_rows({"deletes": list(range(10, 35_010))}, namespace)

    def query_logs():
        for namespace in namespaces:
            assert node.count_rows(namespace) == 1
            index_sizes.append(node.read_metric("pagevec_index_memory_bytes"))
        time.sleep(0.5)

    # A node checks its budget every 5 s, and keeps the segments of a closed namespace for 20 s.
    with repeat_in_background(query_logs):
        time.sleep(28)
    node.retry_request("POST", "/v2/namespaces/docs/query", search)
    load_count, peak_mib = node.read_metric(load_metric) - initial_load_count, max(index_sizes) / 2**20
    if load_count > 0 and peak_mib < 0.9 * MEMORY_MIB:
        raise LogsEvictedFirstReplicas(
            f"{load_count:.0f} segment loads on demand, with at most {peak_mib:.0f} of {MEMORY_MIB} MiB in use"
        )
