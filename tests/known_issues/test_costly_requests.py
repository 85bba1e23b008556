"""Patterns, conditions and patches within the documented limits must not fail or block other work."""

import time

import numpy as np
import pytest
from background_load import assert_success_or_temporary_error, repeat_in_background
from local_cluster import build_upserts, generate_vectors, map_concurrently, wait_until

REGEX_SCHEMA = {"text": {"type": "string", "regex": True}}


class CostlyScansBlockedCheapScan(Exception):
    pass


class WritePatternsExceededMemory(Exception):
    pass


class ArrayConditionTimedOut(Exception):
    pass


class PatchFlushFilledLog(Exception):
    pass


def import_rows(node, rows, namespace="docs", **fields):
    parts = [{"upsert_rows": rows[start : start + 100_000]} for start in range(0, len(rows), 100_000)]
    path = node.commit_import(parts, namespace, **fields)
    wait_until("the import is done", lambda: node.is_import_done(path))


@pytest.mark.wall_clock
def test_costly_pattern_scans_do_not_block_a_cheap_scan_of_another_namespace(cluster):
    generator, node = np.random.default_rng(1), cluster.start_node("query")
    cluster.start_node("indexer", "--copies=0")
    words = ["".join(generator.choice(list("abcdefghilmnorstu"), 5)) for _ in range(3000)] + ["lessor’s"] * 15
    rows = build_upserts(range(5000), generate_vectors(5000, 16))["upsert_rows"]
    for row, indexes in zip(rows, generator.integers(len(words), size=(len(rows), 200)), strict=True):
        row["text"] = " ".join(words[index] for index in indexes)
    import_rows(node, rows, schema=REGEX_SCHEMA)
    import_rows(node, rows[:100], "other", schema=REGEX_SCHEMA)

    def measure_count_duration(namespace, pattern):
        body = {"aggregate_by": {"count": ["Count"]}, "filters": ["text", "Regex", pattern]}
        start_time = time.monotonic()
        response = node.send_request("POST", f"/v2/namespaces/{namespace}/query", body)
        assert_success_or_temporary_error(response)
        time.sleep(0 if response.status == 200 else 0.2)
        return time.monotonic() - start_time

    initial_s = measure_count_duration("other", "lessor")
    with repeat_in_background(lambda: measure_count_duration("docs", r"(?is)\w+.{0,300}\bterminat"), 4):
        time.sleep(2)
        final_s = measure_count_duration("other", "lessor")
    if final_s > 4 + 10 * initial_s:
        raise CostlyScansBlockedCheapScan(
            f"a scan of 100 rows took {final_s:.1f} s instead of {initial_s:.2f} s"
        )


def test_patterns_of_concurrent_writes_stay_within_the_memory(cluster):
    memory_mib, namespaces = 32, [f"matter-{index}" for index in range(12)]
    node = cluster.start_node("query", f"--request-memory={memory_mib}MiB", memory_mib=memory_mib)
    for namespace in namespaces:
        body = build_upserts(range(100), generate_vectors(100, 16), text="late payment")
        node.write_rows({**body, "schema": REGEX_SCHEMA}, namespace)
    initial_mib = node.read_memory_mib("VmHWM")
    # Each write keeps its patterns until its commit ends.
    cluster.configure_store(added_latency_ms=1000)

    def send_delete(namespace):
        filters = ["Or", [["text", "Regex", rf"\w{{40}}-{namespace}-{index}"] for index in range(16)]]
        response = node.send_request("POST", f"/v2/namespaces/{namespace}", {"delete_by_filter": filters})
        assert_success_or_temporary_error(response)

    map_concurrently(send_delete, namespaces, len(namespaces))
    growth_mib = node.read_memory_mib("VmHWM") - initial_mib
    if growth_mib > 4 * memory_mib:
        raise WritePatternsExceededMemory(
            f"{len(namespaces)} deletes added {growth_mib} MiB with --memory and --request-memory of {memory_mib} MiB"
        )


@pytest.mark.skipif("not config.option.runxfail", reason="imports a million rows and takes 75 s")
def test_condition_on_a_distinct_array_per_row_does_not_time_out(cluster):
    row_count, generator = 1_000_000, np.random.default_rng(1)
    node = cluster.start_node("query")
    cluster.start_node("indexer", "--copies=0", memory_mib=2048)
    ids = [f"matter-{index % 50}/document-{index}" for index in range(row_count)]
    rows = build_upserts(ids, generator.standard_normal((row_count, 4)))["upsert_rows"]
    for index, row in enumerate(rows):
        row["readers"] = [index]
    import_rows(node, rows)
    indexes = generator.choice(row_count, 50_000, replace=False).tolist()
    body = {
        "patch_rows": [{"id": ids[index], "readers": [index + 1]} for index in indexes],
        "patch_condition": ["readers", "NotContainsAny", {"$ref_new": "readers"}],
    }
    for _ in range(2):
        response = node.send_request("POST", "/v2/namespaces/docs", body)
        if response.status == 200:
            return
        assert response.body["code"] == "deadline_exceeded", response
    raise ArrayConditionTimedOut(f"2 attempts of {len(indexes)} conditional patches got {response}")


@pytest.mark.skipif("not config.option.runxfail", reason="takes 50 s, and its flush rewrites 1 GB of arrays")
def test_flush_of_a_large_filter_patch_does_not_fill_the_log(cluster):
    row_count, vectors = 50_000, generate_vectors(50_000, 8)
    node = cluster.start_node("query")
    indexer = cluster.start_node("indexer", "--copies=0", memory_mib=2048)
    rows = build_upserts(range(row_count), vectors, matter="m7")["upsert_rows"]
    import_rows(node, rows)
    # The product of the rows and the 20 KB of the array is just below the limit of 1 GiB.
    patch = {"readers": list(range(2500))}
    node.write_rows({"patch_by_filter": {"filters": ["matter", "Eq", "m7"], "patch": patch}})
    error_codes = []

    def send_upsert():
        response = node.send_request("POST", "/v2/namespaces/docs", build_upserts([row_count], vectors[:1]))
        assert_success_or_temporary_error(response)
        error_codes.append(response.body.get("code"))
        time.sleep(0.01)

    with repeat_in_background(send_upsert):
        wait_until(
            "the flush ends or the log is full",
            lambda: "kind=Flush" in indexer.read_log() or "write_backlog" in error_codes,
        )
    if "write_backlog" in error_codes:
        raise PatchFlushFilledLog(
            f"one client got write_backlog after {error_codes.count(None)} upserts of one row"
        )
