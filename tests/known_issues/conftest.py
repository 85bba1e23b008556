"""One expected failure for each open bug that needs real processes. See docs/internals/testing.md."""

import tempfile
from pathlib import Path

import pytest
from local_cluster import Cluster


def pytest_configure(config):
    config.addinivalue_line(
        "markers", "wall_clock: its clients keep a pace, so CI runs it after all other tests"
    )


@pytest.fixture
def cluster():
    with tempfile.TemporaryDirectory(prefix="pagevec-known-issue-") as directory:
        cluster = Cluster(Path(directory))
        try:
            cluster.start_store()
            yield cluster
        finally:
            for server in cluster.servers:
                server.kill_process()
