"""A bucket and its copy must remain two clusters."""

import re
from urllib.parse import quote

import pytest
from local_cluster import build_upserts, poll_condition


class WriteStoredInOtherBucket(Exception):
    pass


def copy_objects(store, source_prefix, destination_prefix):
    listing = store.retry_request("GET", f"/pagevec?list-type=2&prefix={source_prefix}").decode()
    assert "<IsTruncated>true" not in listing
    for key in re.findall(r"<Key>(.*?)</Key>", listing):
        response = store.send_request("GET", f"/pagevec/{quote(key)}")
        # A node deletes its earlier heartbeats.
        if response.status != 404:
            assert response.status == 200, response
            destination_key = destination_prefix + key.removeprefix(source_prefix)
            store.retry_request("PUT", f"/pagevec/{quote(destination_key)}", response.body)


@pytest.mark.xfail(raises=WriteStoredInOtherBucket, strict=False, reason="needs unexpired heartbeats")
def test_heartbeats_copied_in_both_directions_do_not_merge_clusters(cluster):
    namespaces = [f"docs-{index}" for index in range(12)]
    original = cluster.start_node("query")
    for namespace in namespaces:
        original.write_rows(build_upserts([1], [[1, 2]]), namespace)
    copy_objects(cluster.store, "main/", "copy/")
    copy = cluster.start_node("query", prefix="copy")
    copy_objects(cluster.store, "main/nodes/", "copy/nodes/")
    copy_objects(cluster.store, "copy/nodes/", "main/nodes/")
    poll_condition(
        lambda: all(node.read_metric("pagevec_cluster_members") > 1 for node in (original, copy)), 15
    )

    body = build_upserts([2], [[2, 1]])
    acknowledged = [
        name
        for name in namespaces
        if original.send_request("POST", f"/v2/namespaces/{name}", body).status == 200
    ]
    original.kill_process()
    copy.kill_process()
    original = cluster.start_node("query")
    if lost_count := sum(original.count_rows(name) != 2 for name in acknowledged):
        raise WriteStoredInOtherBucket(
            f"the bucket lacks {lost_count} of {len(acknowledged)} acknowledged writes"
        )
