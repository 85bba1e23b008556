"""A namespace whose run objects are missing from the bucket."""

import re

from local_cluster import SETUP_TIMEOUT_S, generate_vectors, poll_condition, wait_until


def test_status_check_fails_while_a_run_is_lost(cluster):
    node, vectors = cluster.start_node("query", "--replicas=1"), generate_vectors(20_000, 64)
    cluster.start_node("indexer", "--replicas=1")
    node.import_vectors(vectors)

    def is_status_healthy():
        return node.spawn_command("status", "--check").wait(SETUP_TIMEOUT_S) == 0

    wait_until("a search succeeds", lambda: node.send_search(vectors[0]).status == 200)
    wait_until("the status is healthy", is_status_healthy)
    listing = cluster.store.retry_request("GET", "/pagevec?list-type=2").decode()
    parts = re.findall(r"<Key>([^<]*/([0-9a-f]+)-\d+)</Key>.*?<Size>(\d+)</Size>", listing, re.DOTALL)
    for key, artifact_id, _ in parts:
        if sum(int(size) for _, other_id, size in parts if other_id == artifact_id) >= vectors.nbytes:
            cluster.store.retry_request("DELETE", f"/pagevec/{key}")
    assert any(node.send_search(vector).body.get("code") == "corrupt_data" for vector in vectors[:20]), (
        listing
    )
    # A transient warning also fails the command, but only that of the loss persists.
    assert not poll_condition(is_status_healthy, 60, *cluster.servers), "status --check exits with 0"
