"""Deletes, lookups and costly filters must not stall or fail the queries beside them.

No test is strict, because each bug depends on timing.
"""

import json
import time
from collections import Counter

import numpy as np
import pytest
from background_load import build_searches, read_cpu_seconds, send_queries, wait_for_flush
from local_cluster import build_upserts, generate_vectors, wait_until

REGEX_SCHEMA = {"subject": {"type": "string", "regex": True, "filterable": False}}
REGEX_FILTER = ["subject", "Regex", r"\b([a-z0-9]+[- ]){2}[3-9][0-9]{3}\b"]


class LookupsThrottledOnePrefix(Exception):
    pass


class ProjectedCostRefusedSearches(Exception):
    pass


@pytest.mark.wall_clock
def test_delete_of_a_million_ids_does_not_stall_searches(cluster):
    ids = [f"matter-{index % 977:04d}/document-{index:010d}/chunk-{index % 13}" for index in range(1_002_000)]
    vectors, delete_body = generate_vectors(2000, 16), json.dumps({"deletes": ids[2000:]}).encode()
    nodes = cluster.start_nodes(2, "query", "--write-timeout=5m", memory_mib=2048)
    cluster.start_node("indexer", "--copies=0", memory_mib=2048)
    path = nodes[0].commit_import([build_upserts(ids[:2000], vectors)])
    wait_until("the import is done", lambda: nodes[0].is_import_done(path))
    for node in nodes:
        node.count_rows()

    with send_queries(nodes, build_searches(vectors), 40) as samples:
        wait_until("100 searches have ended", lambda: len(samples) >= 100)
        delete_time = time.monotonic()
        nodes[0].write_rows(delete_body)
        time.sleep(2)
    initial_ms = 1000 * np.percentile(
        [sample.duration_s for sample in samples if sample.start_time < delete_time], 95
    )
    load_ms = max(
        sample.body["performance"]["stage_ms"].get("version_load", 0)
        for sample in samples
        if sample.status == 200
    )
    assert load_ms <= max(200, 2 * initial_ms), (
        f"a search waited {load_ms:.0f} ms in version_load; the p95 before the delete was {initial_ms:.0f} ms"
    )


@pytest.mark.xfail(raises=LookupsThrottledOnePrefix, strict=False)
def test_lookups_of_flushed_rows_do_not_throttle_one_prefix(cluster):
    """The 32 prefixes together allow 8 times the reads of the lookups."""
    row_count, lookup_rate, ids_per_lookup = 3000, 25, 10
    node = cluster.start_node("query")
    cluster.start_node("indexer", "--copies=0", "--flush-interval=1s")
    node.write_rows(build_upserts(range(row_count), generate_vectors(row_count, 768)))
    wait_for_flush(node)
    # Each id is read once, so no cache helps.
    batches = np.random.default_rng(1).permutation(row_count).reshape(-1, ids_per_lookup).tolist()
    fields = {"rank_by": ["id", "asc"], "top_k": ids_per_lookup, "include_attributes": ["vector"]}
    lookups = [{"filters": ["id", "In", ids], **fields} for ids in batches]
    cluster.configure_store(profile="brief", prefix_read_limit=8 * lookup_rate * ids_per_lookup // 32)

    def count_reads_by_prefix():
        prefixes = cluster.store.retry_request("GET", "/_admin/stats")["prefixes"]
        return Counter(
            {prefix: counters["read_count"] for prefix, counters in prefixes.items() if "n-docs" in prefix}
        )

    initial_counts = count_reads_by_prefix()
    with send_queries([node], lookups, lookup_rate) as samples:
        wait_until("150 lookups have ended", lambda: len(samples) >= 150)
    read_counts = count_reads_by_prefix() - initial_counts
    max_share = max(read_counts.values()) / read_counts.total()
    throttled_count = sum(sample.body.get("code") == "store_throttled" for sample in samples)
    if throttled_count > 0 and max_share > 1 / 3:
        raise LookupsThrottledOnePrefix(
            f"{throttled_count} of {len(samples)} lookups got store_throttled; one prefix had {max_share:.0%} of the reads"
        )


def generate_long_subject(generator, length):
    alphabet = np.frombuffer(b"abcdefghijklmnopqrstuvwxyz     012-", "u1")
    return "é " + generator.choice(alphabet, length).tobytes().decode()


def measure_regex_cpu_seconds(cluster, row_count, subject_length):
    """Return the CPU time in which a node of another fleet applies REGEX_FILTER to `row_count` long subjects."""
    node, generator = cluster.start_node("query", prefix="calibration"), np.random.default_rng(2)
    body = build_upserts(range(row_count), generate_vectors(row_count, 16))
    for row in body["upsert_rows"]:
        row["subject"] = generate_long_subject(generator, subject_length)
    node.write_rows({**body, "schema": REGEX_SCHEMA})
    initial_cpu_seconds = read_cpu_seconds(node)
    node.count_rows(filters=REGEX_FILTER)
    cpu_seconds = read_cpu_seconds(node) - initial_cpu_seconds
    node.kill_process()
    return cpu_seconds


@pytest.mark.wall_clock
def test_cost_of_the_first_segment_does_not_make_an_idle_node_refuse_searches(cluster):
    row_count, long_row_count, generator = 250_000, 700, np.random.default_rng(1)
    # The long strings of a search take at most 1 s of CPU time on any machine. The budget of 4 s must admit
    # that cost, and not its product with the 250 segments.
    max_length = 2500
    subject_length = int(max_length / max(1, measure_regex_cpu_seconds(cluster, long_row_count, max_length)))
    nodes = cluster.start_nodes(2, "query")
    cluster.start_node("indexer", "--max-run-rows=1000", "--copies=0")
    # The rows of one topic have long strings, so its segment costs far more than the others.
    vectors, topic = generate_vectors(row_count, 16), generator.standard_normal(16)
    vectors[:long_row_count] = topic / np.linalg.norm(topic) + 0.02 * generator.standard_normal(
        (long_row_count, 16)
    )
    rows = build_upserts(range(row_count), vectors, subject="re")["upsert_rows"]
    for row in rows[:long_row_count]:
        row["subject"] = generate_long_subject(generator, subject_length)
    for index in generator.integers(long_row_count, row_count, 8):
        rows[index]["subject"] = "ssn 987-65-4321"
    for row in rows:
        row["matter"] = row["id"] % 2
    parts = [{"upsert_rows": rows[start : start + 50_000]} for start in range(0, row_count, 50_000)]
    path = nodes[0].commit_import(parts, schema=REGEX_SCHEMA)
    wait_until("the import is done", lambda: nodes[0].is_import_done(path))
    cluster.configure_store(profile="brief")
    regex_searches = build_searches(vectors[:50], filters=REGEX_FILTER)
    cheap_searches = build_searches(generate_vectors(200, 16, seed=2), filters=["matter", "Eq", 1])
    for body in regex_searches[:5]:
        nodes[0].retry_request("POST", "/v2/namespaces/docs/query", body)

    start_time, initial_cpu_seconds = time.monotonic(), sum(map(read_cpu_seconds, nodes))
    with send_queries(nodes[:1], regex_searches, 0.4), send_queries(nodes[:1], cheap_searches, 30) as samples:
        time.sleep(30)
    cores_per_node = (
        (sum(map(read_cpu_seconds, nodes)) - initial_cpu_seconds)
        / (time.monotonic() - start_time)
        / len(nodes)
    )
    refused_count = sum(sample.status == 429 and "its share" in sample.body["error"] for sample in samples)
    assert cores_per_node < 1, "the nodes have used over half of their 2 threads"
    if refused_count > 0.005 * len(samples):
        raise ProjectedCostRefusedSearches(
            f"{refused_count} of {len(samples)} searches got 429 while each node used {cores_per_node:.0%} of a core"
        )
