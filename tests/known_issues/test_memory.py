"""Memory beyond the documented limits."""

import itertools
import json

import numpy as np
import pytest
from local_cluster import (
    build_upserts,
    generate_vectors,
    map_concurrently,
    poll_condition,
    wait_until,
)

# What docs/operations.md tells operators to leave beside --memory.
HEADROOM_MIB = 1024


class CommitterExceededMemory(Exception):
    pass


class MatchedIdsExceededMemory(Exception):
    pass


class LogsExceededMemory(Exception):
    pass


class RowsExceededCapacity(Exception):
    pass


class FilterLoadedLogText(Exception):
    pass


@pytest.mark.xfail(raises=CommitterExceededMemory, strict=False, reason="needs overlapping writes")
def test_committer_receives_forwarded_writes_within_its_memory(cluster):
    memory_mib, vectors = 256, generate_vectors(10_000, 768)
    cluster.configure_store(profile="brief")
    nodes = cluster.start_nodes(8, "query", memory_mib=memory_mib)
    nodes[0].write_rows(build_upserts([0], vectors[:1]))
    body = json.dumps(build_upserts(range(len(vectors)), vectors)).encode()
    map_concurrently(lambda node: node.send_request("POST", "/v2/namespaces/docs", body), nodes * 4, 32)
    peak_mib = max(node.read_memory_mib("VmHWM") for node in nodes)
    if peak_mib > memory_mib + HEADROOM_MIB:
        raise CommitterExceededMemory(f"peak RSS {peak_mib} MiB with --memory {memory_mib}MiB")


@pytest.mark.xfail(raises=MatchedIdsExceededMemory, strict=False, reason="the peak depends on the allocator")
def test_filter_delete_during_an_import_stays_within_memory(cluster):
    """Has a quarter of the rows that exceed the headroom, and allows a quarter of the headroom."""
    memory_mib, vectors = 64, generate_vectors(240_000, 4)
    node, indexer = (
        cluster.start_node(role, "--copies=0", memory_mib=memory_mib) for role in ("query", "indexer")
    )
    parts = [
        build_upserts([f"{index:08d}".ljust(480, "x") for index in indexes], vectors[indexes], matter="m7")
        for indexes in np.array_split(np.arange(len(vectors)), 40)
    ]
    path = node.commit_import(parts)
    node.send_request("POST", "/v2/namespaces/docs", {"delete_by_filter": ["matter", "Eq", "m7"]})

    def read_peak_mib():
        return max(server.read_memory_mib("VmHWM") for server in (node, indexer))

    limit_mib = memory_mib + HEADROOM_MIB // 4
    poll_condition(lambda: read_peak_mib() > limit_mib or node.is_import_done(path), 120)
    if read_peak_mib() > limit_mib:
        raise MatchedIdsExceededMemory(f"peak RSS {read_peak_mib()} MiB; the limit is {limit_mib} MiB")


@pytest.mark.xfail(raises=LogsExceededMemory, strict=True)
def test_full_logs_of_several_namespaces_evict_no_replica(cluster):
    memory_mib, vectors = 24, generate_vectors(2000, 64)
    node, indexer = cluster.start_node("query", memory_mib=memory_mib), cluster.start_node("indexer")
    node.import_vectors(generate_vectors(5000, 256))
    indexer.kill_process()
    namespaces = [f"matter-{index}" for index in range(4)]

    def fill_log(namespace):
        for start in itertools.count(0, len(vectors)):
            body = build_upserts(range(start, start + len(vectors)), vectors)
            response = node.send_request("POST", f"/v2/namespaces/{namespace}", body)
            if response.body.get("code") == "write_backlog":
                return
            assert start < 1_000_000, f"no write_backlog after {start} rows: {response}"

    map_concurrently(fill_log, namespaces, 4)
    for namespace in namespaces:
        node.count_rows(namespace)
    index_mib = node.read_metric("pagevec_index_memory_bytes") / (1 << 20)
    missing_count = sum(
        state["missing_segment_count"] for state in node.retry_request("GET", "/v1/nodes")["nodes"]
    )
    if missing_count or index_mib > memory_mib:
        raise LogsExceededMemory(
            f"{missing_count} segments are evicted; {index_mib:.0f} MiB of index memory with --memory {memory_mib}MiB"
        )


@pytest.mark.xfail(raises=RowsExceededCapacity, strict=True)
def test_171_bytes_of_memory_per_row_suffice(cluster):
    """The final size of the `memory-growth` scenario. The difference of two sizes excludes fixed costs."""
    memory_mib, row_counts = 64, (24_000, 48_000)

    def measure_required_bytes(row_count):
        flags, prefix = ("--code-bits=1", "--replicas=1"), f"rows-{row_count}"
        node = cluster.start_node("query", *flags, memory_mib=memory_mib, prefix=prefix)
        cluster.start_node("indexer", *flags, prefix=prefix)
        rows = build_upserts(range(row_count), generate_vectors(row_count, 768))["upsert_rows"]
        for row in rows:
            row.update(source_row=row["id"], topic=row["id"] % 200, shard=row["id"] % 1000)
        path = node.commit_import(
            [{"upsert_rows": rows[start : start + 4000]} for start in range(0, row_count, 4000)]
        )
        wait_until("the import is done", lambda: node.is_import_done(path))
        node.count_rows()
        ratio = wait_until(
            "the capacity is reported", lambda: node.read_metric("pagevec_capacity_used_ratio")
        )
        return ratio * (memory_mib << 20)

    small_bytes, large_bytes = map_concurrently(measure_required_bytes, row_counts, 2)
    row_bytes = (large_bytes - small_bytes) / (row_counts[1] - row_counts[0])
    if row_bytes > 171:
        raise RowsExceededCapacity(f"each further row needs {row_bytes:.1f} bytes of --memory")


@pytest.mark.xfail(raises=FilterLoadedLogText, strict=True)
def test_text_filter_does_not_load_all_text_of_the_log(cluster):
    row_count, text_bytes, generator = 1000, 1500, np.random.default_rng(0)
    node, body = cluster.start_node("query"), build_upserts(range(row_count), generate_vectors(row_count, 32))
    for row in body["upsert_rows"]:
        row["text"] = generator.bytes(text_bytes // 2).hex()
    node.write_rows(body)
    assert node.count_rows() == row_count
    initial_bytes = node.read_metric("pagevec_index_memory_bytes")
    assert node.count_rows(filters=["text", "NotEq", body["upsert_rows"][0]["text"]]) == row_count - 1
    row_bytes = (node.read_metric("pagevec_index_memory_bytes") - initial_bytes) / row_count
    if row_bytes > text_bytes / 4:
        raise FilterLoadedLogText(f"the filter adds {row_bytes:.0f} bytes per unindexed row")
