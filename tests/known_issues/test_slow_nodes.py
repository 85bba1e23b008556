"""A slow node or a stalled part of the store must not stop the work of healthy ones."""

import contextlib
import itertools
import os
import statistics
import subprocess
import sys
import time

import pytest
from background_load import (
    assert_success_or_temporary_error,
    build_searches,
    pause_periodically,
    read_cpu_seconds,
    repeat_in_background,
    send_queries,
    wait_for_flush,
)
from local_cluster import build_upserts, generate_vectors, poll_condition, wait_until


class SlowIndexerBlockedWrites(Exception):
    pass


class StalledLoadsBlockedOtherNamespace(Exception):
    pass


class SlowHeadReaderDelayedOtherNodes(Exception):
    pass


class PausedNodeWasExcluded(Exception):
    pass


@contextlib.contextmanager
def starve_of_cpu_time(server):
    """Confine `server` to one CPU, which it shares with a busy process of higher priority."""
    cpus = {max(os.sched_getaffinity(0))}
    busy_loop = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"
    with subprocess.Popen([sys.executable, "-c", busy_loop]) as busy_process:
        try:
            os.sched_setaffinity(busy_process.pid, cpus)
            for thread_id in map(int, os.listdir(f"/proc/{server.process.pid}/task")):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread_id, cpus)
                    os.setpriority(os.PRIO_PROCESS, thread_id, min(19, os.nice(0) + 10))
            yield
        finally:
            busy_process.kill()


@pytest.mark.wall_clock
@pytest.mark.parametrize("is_leader_slow", [False, True])
def test_slow_indexer_does_not_block_flushes(cluster, is_leader_slow):
    max_gap_s, vectors, batch_indexes = 15, generate_vectors(2000, 64), itertools.count(1)
    node = cluster.start_node("query", memory_mib=24)
    indexers = [cluster.start_node("indexer", "--copies=0", "--flush-interval=2s") for _ in range(2)]
    wait_until(
        "both indexers are members",
        lambda: all(server.read_metric("pagevec_cluster_indexers") == 2 for server in indexers),
    )
    node.write_rows(build_upserts(range(100), vectors[:100]))
    wait_for_flush(node)
    slow_indexer, healthy_indexer = sorted(
        indexers, key=lambda indexer: indexer.read_log().count("kind=Flush"), reverse=is_leader_slow
    )
    # The time, and the healthy indexer's CPU time, of each response that was not write_backlog.
    progress = [(time.monotonic(), read_cpu_seconds(healthy_indexer))]

    def send_write():
        first_id = next(batch_indexes) * len(vectors)
        body = build_upserts(range(first_id, first_id + len(vectors)), vectors)
        response = node.send_request("POST", "/v2/namespaces/docs", body)
        assert_success_or_temporary_error(response)
        if response.body.get("code") == "write_backlog":
            time.sleep(0.5)
        else:
            progress.append((time.monotonic(), read_cpu_seconds(healthy_indexer)))

    def is_idle_with_full_log():
        progress_time, cpu_seconds = progress[-1]
        gap_s = time.monotonic() - progress_time
        return gap_s > max_gap_s and read_cpu_seconds(healthy_indexer) - cpu_seconds < 0.05 * gap_s

    with pause_periodically(slow_indexer, 0.4, 0.005), repeat_in_background(send_write, 4):
        is_blocked = poll_condition(is_idle_with_full_log, 40)
    if is_blocked:
        raise SlowIndexerBlockedWrites(
            f"all writes got write_backlog for {max_gap_s} s while the healthy indexer was idle"
        )


def test_stalled_segment_loads_do_not_block_other_namespaces(cluster):
    vectors, searches = generate_vectors(200, 64), build_searches(generate_vectors(200, 64, seed=2))
    writer, large_vectors = cluster.start_node("query"), generate_vectors(24_000, 768)
    indexer = cluster.start_node("indexer", "--copies=0", "--flush-interval=1s", "--max-run-rows=4000")
    writer.write_rows(build_upserts(range(len(vectors)), vectors), "cold")
    writer.import_vectors(large_vectors, "stalled")
    wait_for_flush(writer, "cold")
    indexer.kill_process()
    # A new fleet opens the 8 namespaces that were written last, and so not `cold`.
    time.sleep(1.5)
    for index in range(8):
        writer.write_rows(build_upserts(range(len(vectors)), vectors), f"warm-{index}")
    writer.kill_process()
    nodes = cluster.start_nodes(3, "query", "--query-timeout=5s", memory_mib=14)
    for node in nodes:
        node.retry_request("POST", "/v2/namespaces/stalled/query", build_searches(large_vectors[:1])[0])
    wait_until(
        "no segment is missing",
        lambda: not any(node.read_metric("pagevec_missing_segments") for node in nodes),
    )
    *survivors, lost_node = sorted(nodes, key=lambda node: node.read_metric("pagevec_assigned_segments"))

    def find_loading_node():
        return next((node for node in survivors if node.read_metric("pagevec_missing_segments")), None)

    # The window for index loads applies only while queries read from the store.
    with send_queries(survivors, searches, 20, "warm-7"):
        time.sleep(1)
        cluster.configure_store(outage="hang", fault_key_substring="/n-stalled/")
        lost_node.kill_process()
        node = poll_condition(find_loading_node, 20) or survivors[0]
        # The loads of second replicas start a few seconds after the loss.
        time.sleep(5)
        responses = [node.send_request("POST", "/v2/namespaces/cold/query", searches[0]) for _ in range(2)]
        warm_response = node.send_request("POST", "/v2/namespaces/warm-7/query", searches[0])
    for response in (*responses, warm_response):
        assert_success_or_temporary_error(response)
    if warm_response.status == 200 and all(body.get("code") == "deadline_exceeded" for _, body in responses):
        raise StalledLoadsBlockedOtherNamespace(
            f"a namespace without stalled objects answers {responses[-1]}"
        )


@pytest.mark.wall_clock
def test_slow_head_reader_does_not_delay_the_other_nodes(cluster):
    vectors = generate_vectors(30_000, 16)
    nodes = cluster.start_nodes(5, "query")
    cluster.start_node("indexer", "--max-run-rows=1000")
    nodes[0].import_vectors(vectors)
    searches = build_searches(vectors[:500])
    cluster.configure_store(profile="brief")

    def measure_version_check_ms(queried_nodes, warmup_s):
        with send_queries(queried_nodes, searches, 400, max_concurrency=64) as samples:
            time.sleep(warmup_s)
            start_time = time.monotonic()

            def list_durations_ms():
                successes = [
                    sample for sample in samples if sample.status == 200 and sample.start_time > start_time
                ]
                return [sample.body["performance"]["stage_ms"]["version_check"] for sample in successes]

            wait_until("300 searches have succeeded", lambda: len(list_durations_ms()) >= 300)
        return statistics.mean(list_durations_ms())

    initial_ms = measure_version_check_ms(nodes, 3)
    *healthy_nodes, head_reader = sorted(
        nodes, key=lambda node: node.read_metric("pagevec_head_calls_served_total")
    )
    with starve_of_cpu_time(head_reader), send_queries([head_reader], searches, 80):
        # The warmup allows for a handover of the role.
        final_ms = measure_version_check_ms(healthy_nodes, 15)
    if final_ms > 1.5 * initial_ms + 40:
        raise SlowHeadReaderDelayedOtherNodes(
            f"the mean version_check rose from {initial_ms:.0f} to {final_ms:.0f} ms"
        )


def test_periodically_paused_node_is_not_excluded_as_partitioned(cluster):
    nodes, vectors = [], generate_vectors(5000, 16)
    # Staggered starts spread the link probes of the nodes over their period of 5 s.
    for _ in range(5):
        nodes.append(cluster.start_node("query"))
        time.sleep(0.8)
    cluster.start_node("indexer", "--max-run-rows=1000", "--copies=0")
    nodes[0].import_vectors(vectors)
    *healthy_nodes, paused_node = nodes

    def is_excluded():
        return any("lasting network partition" in node.read_log() for node in healthy_nodes)

    with (
        send_queries(healthy_nodes, build_searches(vectors[:500]), 40),
        pause_periodically(paused_node, 3.5, 1.5),
    ):
        was_excluded = poll_condition(is_excluded, 35)
    if was_excluded:
        raise PausedNodeWasExcluded("a node that runs for 1.5 s of every 5 s was excluded as partitioned")
