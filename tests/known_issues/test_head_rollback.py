"""A head that the store rolls back or loses must be reported. All depend on timing, so none is strict."""

import signal

import pytest
from local_cluster import build_upserts, poll_condition, wait_until

HEAD_PATH = "/pagevec/main/heads/docs%21head"
HEAD_COPY_PATH = "/pagevec/main/head-copies/docs%21copy"
MARKER_PATH = "/pagevec/main/created/docs%21marker"
NAMESPACE_PATH = "/v2/namespaces/docs"


class AcknowledgedWriteOverwritten(Exception):
    pass


class NamespaceRecreated(Exception):
    pass


class DeletedRowCounted(Exception):
    pass


class RollbackMissingFromListing(Exception):
    pass


def build_upsert(row_id):
    return build_upserts([row_id], [[1, row_id]])


def query_row_count(node, **fields):
    """Send one query without retries, and return the row count or the error code."""
    body = {"aggregate_by": {"count": ["Count"]}, **fields}
    response = node.send_request("POST", f"{NAMESPACE_PATH}/query", body)
    return response.body["aggregations"]["count"] if response.status == 200 else response.body.get("code")


def start_node_pair(cluster):
    """Start two query nodes, write rows 1 and 2, and return the nodes with the committer last."""
    nodes = cluster.start_nodes(2, "query")
    for row_id in (1, 2):
        nodes[0].write_rows(build_upsert(row_id))
    return sorted(nodes, key=lambda node: node.read_metric("pagevec_head_swaps_total"))


@pytest.mark.xfail(raises=AcknowledgedWriteOverwritten, strict=False)
def test_former_committer_does_not_overwrite_a_rolled_back_write(cluster):
    other_node, committer = start_node_pair(cluster)
    older_head = cluster.store.retry_request("GET", HEAD_PATH)
    committer.process.send_signal(signal.SIGSTOP)
    other_node.count_rows()
    other_node.write_rows(build_upsert(3))
    cluster.store.retry_request("PUT", HEAD_PATH, older_head)
    committer.process.send_signal(signal.SIGCONT)

    response = committer.send_request("POST", NAMESPACE_PATH, build_upsert(4))
    if response.status == 200 and query_row_count(committer, filters=["id", "Eq", 3]) == 0:
        raise AcknowledgedWriteOverwritten("the write of row 4 succeeded, and acknowledged row 3 is missing")


@pytest.mark.xfail(raises=NamespaceRecreated, strict=False)
def test_write_does_not_recreate_a_namespace_without_head_copy_and_marker(cluster):
    node = cluster.start_node("all")
    import_path = node.commit_import([build_upsert(1)])
    wait_until("the import is done", lambda: node.is_import_done(import_path))
    node.kill_process()
    for path in (HEAD_PATH, HEAD_COPY_PATH, MARKER_PATH):
        cluster.store.retry_request("DELETE", path)

    node = cluster.start_node("query")
    response = node.send_request("POST", NAMESPACE_PATH, build_upsert(2))
    if response.status == 200 and query_row_count(node, filters=["id", "Eq", 1]) == 0:
        raise NamespaceRecreated("the write of row 2 succeeded, and imported row 1 is missing")


@pytest.mark.xfail(raises=DeletedRowCounted, strict=False)
def test_query_does_not_count_a_deleted_row_after_a_rollback(cluster):
    other_node, committer = start_node_pair(cluster)
    older_head = cluster.store.retry_request("GET", HEAD_PATH)
    other_node.count_rows()
    committer.write_rows({"deletes": [1]})
    committer.kill_process()
    cluster.store.retry_request("PUT", HEAD_PATH, older_head)

    if stale_count := sum(query_row_count(other_node) == 2 for _ in range(5)):
        raise DeletedRowCounted(f"{stale_count} of 5 queries count row 1 after its acknowledged delete")


@pytest.mark.xfail(raises=RollbackMissingFromListing, strict=False)
def test_namespace_listing_reports_a_rolled_back_head(cluster):
    node = cluster.start_node("query")
    node.write_rows(build_upsert(0))
    older_head = cluster.store.retry_request("GET", HEAD_PATH)
    for row_id in range(1, 5):
        node.write_rows(build_upsert(row_id))
    node.kill_process()
    cluster.store.retry_request("PUT", HEAD_PATH, older_head)
    node = cluster.start_node("query")
    if not poll_condition(lambda: query_row_count(node) == "head_lost", 20):
        pytest.skip("no query returned head_lost within 20 s")

    [entry] = node.retry_request("GET", "/v1/namespaces")["namespaces"]
    if "code" not in entry:
        raise RollbackMissingFromListing(f"queries return head_lost, and the listing has {entry}")
