"""One expected failure for each open bug that needs real processes. See docs/internals/testing.md."""

import tempfile
from pathlib import Path

import pytest
from local_cluster import Cluster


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
