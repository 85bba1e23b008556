"""Requests and commands after an object in the bucket is deleted or damaged."""

import re

import pytest
from local_cluster import SETUP_TIMEOUT_S, build_upserts, generate_vectors, wait_until

ROW_COUNT = 500
# A busy machine can cause these codes in any request.
TRANSIENT_CODES = {
    "deadline_exceeded",
    "node_unreachable",
    "not_ready",
    "outcome_unknown",
    "overloaded",
    "request_timeout",
    "store_unavailable",
    "transport",
    "write_backlog",
}


class LostObjectGotTemporaryError(Exception):
    pass


class StatusMissedDamagedObject(Exception):
    pass


class LostPartBlockedLaterImport(Exception):
    pass


class BackupOmittedNamespace(Exception):
    pass


def list_object_sizes(cluster):
    listing = cluster.store.retry_request("GET", "/pagevec?list-type=2&prefix=main/").decode()
    objects = re.findall(r"<Key>main/([^<]*)</Key>.*?<Size>(\d+)</Size>", listing, re.DOTALL)
    return {key: int(size) for key, size in objects}


def delete_object(cluster, key):
    cluster.store.retry_request("DELETE", f"/pagevec/main/{key}")


def stop_node(node):
    node.process.terminate()
    node.process.wait(SETUP_TIMEOUT_S)


def retry_transient_errors(node, method, path, body=None):
    """Return the first response whose code is not in TRANSIENT_CODES."""

    def send_attempt():
        response = node.send_request(method, path, body)
        node.assert_running()
        is_transient = response.status != 200 and response.body["code"] in TRANSIENT_CODES
        return None if is_transient else response

    return wait_until(f"{method} {path} has no transient error", send_attempt)


def import_run(cluster):
    """Return a query node and the keys of the runs of `docs`. No indexer remains, so no job reads them."""
    node = cluster.start_node("query", "--replicas=1")
    indexer = cluster.start_node("indexer", "--replicas=1", "--drain-delay=0s")
    vectors = generate_vectors(ROW_COUNT, 256)
    part = build_upserts(range(ROW_COUNT), vectors, path="mail/a.eml")
    path = node.commit_import([part], schema={"path": {"type": "string", "glob": True}})
    wait_until("the import is done", lambda: node.is_import_done(path))
    stop_node(indexer)
    assert node.count_rows() == ROW_COUNT
    # Only a run stores several copies of each vector.
    run_keys = [key for key, size in list_object_sizes(cluster).items() if size > 2 * vectors.nbytes]
    assert run_keys
    return node, run_keys


def send_filtered_delete(node):
    body = {"delete_by_filter": ["path", "Glob", "*a*l*"]}
    return retry_transient_errors(node, "POST", "/v2/namespaces/docs", body)


def send_copy(node):
    return retry_transient_errors(node, "POST", "/v2/namespaces/copy", {"copy_from_namespace": "docs"})


def read_export_part(node):
    export = node.retry_request("POST", "/v1/namespaces/docs/exports", {"omit_description": True})
    return retry_transient_errors(node, "GET", f"/v1/namespaces/docs/exports/{export['export_id']}/parts/0")


@pytest.mark.xfail(raises=LostObjectGotTemporaryError, strict=True)
@pytest.mark.parametrize("send_request", [send_filtered_delete, send_copy, read_export_part])
def test_a_request_that_reads_a_lost_run_gets_corrupt_data(cluster, send_request):
    node, run_keys = import_run(cluster)
    for key in run_keys:
        delete_object(cluster, key)
    response = send_request(node)
    assert response.status in (500, 503) and any(key in response.body["error"] for key in run_keys), response
    if (response.status, response.body["code"]) == (503, "version_retired"):
        raise LostObjectGotTemporaryError(response)
    assert response.body["code"] == "corrupt_data"


@pytest.mark.xfail(raises=StatusMissedDamagedObject, strict=True)
def test_the_check_of_objects_reports_a_damaged_run(cluster):
    node, run_keys = import_run(cluster)
    for key in run_keys:
        content = cluster.store.retry_request("GET", f"/pagevec/main/{key}")
        # The first half of a run has only records, which no node caches.
        length = len(content) // 2
        cluster.store.retry_request("PUT", f"/pagevec/main/{key}", b"\xff" * length + content[length:])

    def read_status():
        status = node.retry_request("GET", "/v1/status?check_objects=true")
        codes = {failure["code"] for failure in status["failed_namespaces"]}
        return None if codes & TRANSIENT_CODES else status

    status = wait_until("the status has no transient error", read_status)
    query = {"rank_by": ["id", "asc"], "top_k": ROW_COUNT, "include_attributes": ["vector"]}
    response = retry_transient_errors(node, "POST", "/v2/namespaces/docs/query", query)
    assert (response.status, response.body.get("code")) == (500, "corrupt_data")
    if not status["failed_namespaces"]:
        assert len(status["namespaces"]) == 1
        raise StatusMissedDamagedObject(response)
    assert [failure["code"] for failure in status["failed_namespaces"]] == ["corrupt_data"]


@pytest.mark.xfail(raises=LostPartBlockedLaterImport, strict=True)
def test_an_import_is_published_after_one_with_a_lost_part(cluster):
    node = cluster.start_node("query", "--replicas=1")
    # Without an indexer, no build reads the part before its deletion.
    node.commit_import([build_upserts([1], [[1, 2]])])
    [part_key] = [key for key in list_object_sizes(cluster) if re.search(r"/n-docs/\w{16}0{16}-0$", key)]
    later_path = node.commit_import([build_upserts([2], [[2, 1]])])
    delete_object(cluster, part_key)
    cluster.start_node("indexer", "--replicas=1")

    def read_outcome():
        response = retry_transient_errors(node, "GET", later_path)
        return None if response.status == 200 and response.body["state"] == "building" else response

    response = wait_until("the later import is done or reports an error", read_outcome)
    if response.status == 500 and part_key in response.body["error"]:
        raise LostPartBlockedLaterImport(response)
    assert (response.status, response.body.get("state")) == (200, "done"), response


@pytest.mark.xfail(raises=BackupOmittedNamespace, strict=True)
def test_a_backup_fails_after_the_loss_of_a_head_its_copy_and_the_marker(cluster, tmp_path, capfd):
    node = cluster.start_node("query", "--replicas=1", "--drain-delay=0s")
    node.write_rows(build_upserts([1], [[1, 2]]))
    stop_node(node)
    for key in ["heads/docs!head", "head-copies/docs!copy", "created/docs!marker"]:
        assert key in list_object_sizes(cluster)
        delete_object(cluster, key)
    node = cluster.start_node("query", "--replicas=1")
    assert any("/n-docs/" in key for key in list_object_sizes(cluster))
    exit_code = node.spawn_command("backup", tmp_path).wait(SETUP_TIMEOUT_S)
    output = capfd.readouterr()
    if exit_code == 0 and "backed up 0 namespaces" in output.out + output.err:
        raise BackupOmittedNamespace
    assert exit_code != 0 and "docs" in output.err, output
