"""The effect of an API key without the action `schema` on the options of an attribute."""

import json

import pytest
from local_cluster import build_upserts, wait_until

ADMIN_KEY, IMPORT_KEY = "test-key-of-the-admin", "test-key-of-the-importer"


class ImportChangedOption(Exception):
    pass


@pytest.mark.xfail(raises=ImportChangedOption, strict=True)
def test_an_import_without_the_action_schema_keeps_a_new_attribute_filterable(cluster, tmp_path):
    keys = [
        {"name": "admin", "key": ADMIN_KEY, "access": "admin"},
        {"name": "importer", "key": IMPORT_KEY, "actions": ["import"]},
    ]
    (tmp_path / "keys.json").write_text(json.dumps(keys))
    flags = ["--replicas=1", f"--api-keys-file={tmp_path}/keys.json"]
    node = cluster.start_node("query", *flags)
    send_request = node.send_request

    def use_api_key(api_key):
        def send_authorized_request(method, path, body=None, headers=None):
            return send_request(method, path, body, {**(headers or {}), "authorization": f"Bearer {api_key}"})

        node.send_request = send_authorized_request

    def is_filterable():
        return node.retry_request("GET", "/v1/namespaces/docs/schema")["matter"]["filterable"]

    use_api_key(IMPORT_KEY)
    schema = {"matter": {"type": "string", "filterable": False}}
    path = node.commit_import([build_upserts([1], [[1, 2]], matter="m1")], schema=schema)
    use_api_key(ADMIN_KEY)
    # Without an indexer, this write precedes the publication.
    node.write_rows(build_upserts([2], [[2, 1]], matter="m2"))
    assert is_filterable() and node.count_rows(filters=["matter", "Eq", "m2"]) == 1
    cluster.start_node("indexer", *flags)
    wait_until("the import is done", lambda: node.is_import_done(path))
    if not is_filterable():
        raise ImportChangedOption
