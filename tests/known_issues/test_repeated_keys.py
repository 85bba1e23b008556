"""Responses to a repeated Idempotency-Key."""

import pytest
from local_cluster import build_upserts


class RepeatedKeyChangedResponse(Exception):
    pass


@pytest.mark.xfail(raises=RepeatedKeyChangedResponse, strict=True)
def test_the_key_of_a_schema_update_repeats_its_response(cluster):
    node = cluster.start_node("query")
    node.write_rows(build_upserts([0], [[1, 2]]))
    path, headers = "/v1/namespaces/docs/schema", {"idempotency-key": "key"}
    first = node.send_request("POST", path, {"is_privileged": "bool"}, headers)
    node.retry_request("POST", path, {"matter": "string"})
    second = node.send_request("POST", path, {"is_privileged": "bool"}, headers)
    assert (first.status, second.status) == (200, 200)
    if second.body != first.body:
        raise RepeatedKeyChangedResponse(f"{second.body} follows {first.body}")


class DelayedReleaseRemovedSnapshot(Exception):
    pass


@pytest.mark.xfail(raises=DelayedReleaseRemovedSnapshot, strict=True)
def test_a_delayed_attempt_of_a_refused_release_keeps_a_new_snapshot(cluster):
    node = cluster.start_node("query")
    node.write_rows(build_upserts([0], [[1, 2]]))
    path, headers = "/v1/namespaces/docs/snapshots", {"idempotency-key": "key"}
    retry = node.send_request("DELETE", f"{path}/hold", None, headers | {"x-stainless-retry-count": "1"})
    assert retry.status == 404
    node.retry_request("POST", path, {"name": "hold"})
    first_attempt = node.send_request("DELETE", f"{path}/hold", None, headers)
    if first_attempt.status == 200:
        raise DelayedReleaseRemovedSnapshot(f"{first_attempt.body} follows {retry.body}")
    assert first_attempt.status == 404
