"""Memory beyond the documented limits."""

import json

import numpy as np
import pytest
from local_cluster import build_upserts, generate_vectors, map_concurrently, wait_until

# What docs/operations.md tells operators to leave beside --memory.
HEADROOM_MIB = 1024


class PartsExceededMemory(Exception):
    pass


class RowsExceededCapacity(Exception):
    pass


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


def test_committer_receives_forwarded_writes_within_its_memory(cluster):
    memory_mib, vectors = 256, generate_vectors(10_000, 768)
    cluster.configure_store(profile="brief")
    nodes = cluster.start_nodes(8, "query", memory_mib=memory_mib)
    nodes[0].write_rows(build_upserts([0], vectors[:1]))
    body = json.dumps(build_upserts(range(len(vectors)), vectors)).encode()
    responses = map_concurrently(
        lambda node: node.send_request("POST", "/v2/namespaces/docs", body), nodes * 4, 32
    )
    codes = {response.body["code"] for response in responses if response.status != 200}
    assert codes <= {"overloaded", "write_backlog", "deadline_exceeded", "outcome_unknown"}, responses
    # Only one of the nodes is the committer.
    assert (
        len({node for node, response in zip(nodes * 4, responses, strict=True) if response.status == 200}) > 1
    ), codes
    peak_mib = max(node.read_memory_mib("VmHWM") for node in nodes)
    assert peak_mib <= memory_mib + HEADROOM_MIB


def test_concurrent_import_commands_fit_the_memory_of_the_indexer(cluster, tmp_path):
    memory_mib, command_count, vectors = 32, 6, generate_vectors(3000, 768)
    cluster.start_node("indexer", memory_mib=memory_mib)
    node, path = cluster.start_node("query"), tmp_path / "rows.npy"
    np.save(path, vectors)

    def count_stored_bytes():
        return cluster.store.retry_request("GET", "/_admin/stats")["write_bytes"]

    def check_imports(latency_ms):
        cluster.configure_store(added_latency_ms=latency_ms)
        final_bytes = count_stored_bytes() + command_count * vectors.nbytes
        commands = [
            node.spawn_command(
                "import", f"--namespace=docs-{latency_ms}-{index}", "--part-size=3000000", path
            )
            for index in range(command_count)
        ]

        def sample_reservations():
            for member in node.retry_request("GET", "/v1/nodes")["nodes"]:
                if (reserved_bytes := member.get("memory_pool_used_bytes") or 0) > memory_mib << 20:
                    raise PartsExceededMemory(f"the parts have reserved {reserved_bytes} bytes")
            return count_stored_bytes() >= final_bytes

        try:
            wait_until("the parts are stored", sample_reservations)
        finally:
            for command in commands:
                command.kill()
                command.wait()

    # The indexer holds each part until it is stored. On a busy machine, only long uploads overlap.
    for latency_ms in 300, 1000, 3000:
        check_imports(latency_ms)


def import_random_words(node, row_count, option_name):
    """Import rows of 2,000 words of 7 random letters, with one text option."""
    letters = np.random.default_rng(1).integers(ord("a"), ord("z") + 1, (row_count, 2000, 8), dtype="u1")
    letters[:, :, -1] = ord(" ")
    rows = build_upserts(range(row_count), generate_vectors(row_count, 32))["upsert_rows"]
    for row, text in zip(rows, letters, strict=True):
        row["text"] = text.tobytes().decode()
    parts = [{"upsert_rows": rows[start : start + 250]} for start in range(0, row_count, 250)]
    path = node.commit_import(parts, schema={"text": {"type": "string", option_name: True}})
    wait_until("the import is done", lambda: node.is_import_done(path))


def test_text_of_distinct_words_is_indexed_within_the_memory(cluster):
    memory_mib = 128
    indexer = cluster.start_node("indexer", memory_mib=memory_mib)
    initial_mib = indexer.read_memory_mib()
    import_random_words(cluster.start_node("query"), 1000, "full_text_search")
    assert indexer.read_memory_mib("VmHWM") - initial_mib <= memory_mib


def test_pattern_scans_a_segment_within_the_memory(cluster):
    memory_mib = 64
    cluster.start_node("indexer", memory_mib=4096)
    node = cluster.start_node("query", memory_mib=memory_mib)
    import_random_words(node, 8000, "regex")
    initial_mib = node.read_memory_mib()
    assert node.count_rows(filters=["text", "Regex", "^[a-z]"]) == 8000
    assert node.read_memory_mib("VmHWM") - initial_mib <= memory_mib


class GroupKeysExceededMemory(Exception):
    pass


def test_long_keys_of_many_groups_stay_within_the_memory(cluster):
    memory_mib, values = 32, {f"key{index}": "x" * 4096 for index in range(7)}
    node = cluster.start_node("query", f"--request-memory={memory_mib}MiB", memory_mib=memory_mib)
    node.write_rows(build_upserts([1], [[1, 2]], tags=list(range(10_000)), **values))
    initial_mib = node.read_memory_mib("VmHWM")
    body = {"aggregate_by": {"count": ["Count"]}, "group_by": [*values, {"tag": ["ForEachUnique", "tags"]}]}
    response = node.send_request("POST", "/v2/namespaces/docs/query", body)
    assert response.status == 400 and "memory" in response.body["error"], response
    growth_mib = node.read_memory_mib("VmHWM") - initial_mib
    if growth_mib > 4 * memory_mib:
        raise GroupKeysExceededMemory(
            f"one refused count added {growth_mib} MiB with --memory={memory_mib}MiB"
        )


@pytest.mark.parametrize("location", ["log", "patch", "run"])
def test_long_keys_are_returned_if_they_fit_and_otherwise_refused_early(cluster, location):
    """A group or a row has 28 KiB of keys, so 300 need half of the memory of a request, and 10,000 ten times it."""
    memory_mib, values = 32, {f"key{index}": "x" * 4096 for index in range(7)}
    node = cluster.start_node("query", f"--request-memory={memory_mib}MiB", memory_mib=memory_mib)
    row_count = 10_000
    node.write_rows(build_upserts(range(row_count), generate_vectors(row_count, 2)))
    node.write_rows(build_upserts([row_count], [[1, 2]], tags=list(range(row_count)), **values))
    bodies = [
        {"aggregate_by": {"count": ["Count"]}, "group_by": [*values, {"tag": ["ForEachUnique", "tags"]}]}
    ]
    if location == "patch":
        node.write_rows({"patch_by_filter": {"filters": ["id", "Lt", row_count], "patch": values}})
        bodies.append({"rank_by": [[name, "desc"] for name in values]})
    if location == "run":
        cluster.start_node("indexer")
        wait_until(
            "the rows are indexed",
            lambda: (
                node.retry_request("GET", "/v2/namespaces/docs/metadata")["index"]["status"] == "up-to-date"
            ),
        )
    initial_mib = node.read_memory_mib("VmHWM")
    for body in bodies:
        response = node.send_request("POST", "/v2/namespaces/docs/query", {**body, "top_k": row_count})
        assert response.status == 400 and "memory" in response.body["error"], response
        result = node.retry_request("POST", "/v2/namespaces/docs/query", {**body, "top_k": 300})
        if "rank_by" in body:
            assert [row["id"] for row in result["rows"]] == list(range(300))
        else:
            groups = [(group["tag"], group["key6"]) for group in result["aggregation_groups"][1:]]
            assert groups == [(tag, values["key6"]) for tag in range(299)]
    assert node.read_memory_mib("VmHWM") - initial_mib <= 4 * memory_mib
