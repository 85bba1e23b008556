"""An Idempotency-Key after a refusal, or after restores of snapshots."""

import pytest
from local_cluster import build_upserts, wait_until


class LiveWriteWasReportedAsDiscarded(Exception):
    pass


class RefusalConsumedKey(Exception):
    pass


def send_keyed_request(node, method, path, body=None):
    """Return the first response to the key `key` that is not a temporary error."""

    def send_attempt():
        response = node.send_request(method, path, body, {"idempotency-key": "key"})
        node.assert_running()
        return None if response.status in (0, 408, 429) or response.status >= 500 else response

    return wait_until(f"{method} {path} has no temporary error", send_attempt)


@pytest.mark.xfail(raises=RefusalConsumedKey, strict=True)
def test_a_refused_release_does_not_consume_its_key(cluster):
    node = cluster.start_node("query")
    node.write_rows(build_upserts([0], [[1, 2]]))
    node.retry_request("POST", "/v1/namespaces/docs/snapshots", {"name": "hold"})
    refusal = send_keyed_request(node, "DELETE", "/v1/namespaces/docs/snapshots/misspelled")
    assert (refusal.status, refusal.body.get("code")) == (404, "snapshot_not_found")
    response = send_keyed_request(node, "DELETE", "/v1/namespaces/docs/snapshots/hold")
    if response.status == 400 and "key" in response.body["error"].lower():
        raise RefusalConsumedKey(response)
    assert response.status == 200, response


@pytest.mark.skipif("not config.option.runxfail", reason="commits 1,000 versions and takes 30 s")
@pytest.mark.xfail(raises=LiveWriteWasReportedAsDiscarded, strict=True)
def test_the_key_of_a_live_write_repeats_its_result_after_many_restores(cluster):
    node, body = cluster.start_node("query"), build_upserts([1], [[1, 2]])
    node.write_rows(build_upserts([0], [[2, 1]]))

    def discard_one_write():
        path = "/v1/namespaces/docs/snapshots"
        version = node.retry_request("POST", path, {"name": "hold"})["index_version"]
        node.write_rows({"deletes": [0]})
        node.retry_request("POST", f"{path}/hold/restore")
        node.retry_request("DELETE", f"{path}/hold?version={version}")

    discard_one_write()
    first = send_keyed_request(node, "POST", "/v2/namespaces/docs", body)
    assert first.status == 200, first
    # A head has up to 256 ranges of discarded versions, and the keyed write is between the two oldest.
    for _ in range(259):
        discard_one_write()
    assert node.count_rows(filters=["id", "Eq", 1]) == 1
    second = send_keyed_request(node, "POST", "/v2/namespaces/docs", body)
    if (second.status, second.body.get("code")) == (409, "write_discarded"):
        raise LiveWriteWasReportedAsDiscarded(second)
    assert (second.status, second.body.get("index_version")) == (200, first.body["index_version"])
