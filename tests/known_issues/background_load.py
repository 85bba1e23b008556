"""Queries and process pauses that continue for the duration of a `with` block, and helpers of their setup."""

import contextlib
import itertools
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from local_cluster import SETUP_TIMEOUT_S, encode_vector, wait_until

# Transport errors, refusals and timeouts, which a busy machine can cause in any test.
TEMPORARY_STATUSES = (0, 408, 429, 503)


class Sample(NamedTuple):
    start_time: float
    duration_s: float
    status: int
    body: Any


def assert_success_or_temporary_error(response):
    if response.status != 200 and response.status not in TEMPORARY_STATUSES:
        assert response.status == 500 and response.body["code"] == "outcome_unknown", response


def build_searches(vectors, **fields):
    return [
        {"rank_by": ["vector", "ANN", encode_vector(vector)], "top_k": 10, **fields} for vector in vectors
    ]


@contextlib.contextmanager
def repeat_in_background(function, thread_count=1):
    """Call `function` in a loop on each thread. The end of the block raises their exceptions."""
    stop_event = threading.Event()

    def run_loop():
        while not stop_event.is_set():
            function()

    with ThreadPoolExecutor(thread_count) as pool:
        futures = [pool.submit(run_loop) for _ in range(thread_count)]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


@contextlib.contextmanager
def send_queries(nodes, bodies, rate, namespace="docs", max_concurrency=32):
    """Send `bodies` to `nodes` in turn, at most `rate` per second. Yield the growing list of samples."""
    samples, indexes, futures = [], itertools.count(), []
    permits = threading.Semaphore(max_concurrency)

    def send_query(index):
        try:
            start_time, node = time.monotonic(), nodes[index % len(nodes)]
            response = node.send_request(
                "POST", f"/v2/namespaces/{namespace}/query", bodies[index % len(bodies)]
            )
            samples.append(Sample(start_time, time.monotonic() - start_time, *response))
        finally:
            permits.release()

    def submit_query():
        if permits.acquire(blocking=False):
            futures.append(pool.submit(send_query, next(indexes)))
        time.sleep(1 / rate)

    with ThreadPoolExecutor(max_concurrency) as pool, repeat_in_background(submit_query):
        yield samples
    for future in futures:
        future.result()
    for sample in samples:
        assert_success_or_temporary_error(sample)


def pause_periodically(server, pause_s, run_s):
    """Return a context in which `server` is alternately stopped for `pause_s` and runs for `run_s`."""

    def run_cycle():
        for signal_number, duration_s in ((signal.SIGSTOP, pause_s), (signal.SIGCONT, run_s)):
            server.process.send_signal(signal_number)
            time.sleep(duration_s)

    return repeat_in_background(run_cycle)


def wait_for_flush(node, namespace="docs"):
    def is_flushed():
        return (
            node.retry_request("GET", f"/v2/namespaces/{namespace}/metadata")["index"]["status"]
            == "up-to-date"
        )

    wait_until(f"the log of {namespace} is flushed", is_flushed)


def stop_node(node):
    """Unlike a kill, SIGTERM removes the node from the membership at once."""
    node.process.terminate()
    node.process.wait(SETUP_TIMEOUT_S)


def read_cpu_seconds(server):
    fields = Path(f"/proc/{server.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
