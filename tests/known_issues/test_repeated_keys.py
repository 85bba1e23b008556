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
