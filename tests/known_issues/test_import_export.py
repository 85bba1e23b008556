"""Imports and exports."""

import json

import pytest
from local_cluster import build_upserts, generate_vectors, map_concurrently, wait_until


class UncommittedFileImported(Exception):
    pass


class VersionLoadedRepeatedly(Exception):
    pass


class NamespaceNotExported(Exception):
    pass


@pytest.mark.xfail(raises=UncommittedFileImported, strict=True)
def test_import_omits_or_refuses_a_file_that_spark_has_not_committed(cluster):
    node, directory = cluster.start_node("all"), cluster.directory / "stream"
    (directory / "_spark_metadata").mkdir(parents=True)
    for row_id in range(2):
        (directory / f"part-{row_id}.json").write_text(json.dumps({"id": row_id, "vector": [1, 2]}) + "\n")
    entry = {"path": (directory / "part-0.json").as_uri(), "action": "add"}
    (directory / "_spark_metadata/0").write_text(f"v1\n{json.dumps(entry)}")
    process = cluster.run_command(node, "import", "--namespace=docs", directory)
    assert process.returncode == 0 or "_spark_metadata" in process.stderr, process
    if process.returncode == 0 and (row_count := node.count_rows()) != 1:
        raise UncommittedFileImported(f"{row_count} rows were imported, but the log lists 1")


@pytest.mark.xfail(raises=NamespaceNotExported, strict=True)
def test_namespace_named_two_dots_can_be_exported(cluster):
    node = cluster.start_node("all")
    node.write_rows(build_upserts([1], [[1, 2]]), namespace="..")
    process = cluster.run_command(node, "export", "--namespace=..", cluster.directory / "rows.parquet")
    if process.returncode != 0:
        raise NamespaceNotExported(process.stderr)


@pytest.mark.xfail(raises=VersionLoadedRepeatedly, strict=False, reason="needs overlapping part requests")
def test_concurrent_part_requests_load_the_exported_version_once(cluster):
    node, vectors = cluster.start_node("query"), generate_vectors(16, 16)
    for index, vector in enumerate(vectors):
        node.write_rows(build_upserts([f"row-{index}"], [vector]))
    node.write_rows({"deletes": [f"document-{index:020}" for index in range(200_000)]})
    # No indexer has run yet, so the snapshot has the whole log.
    node.retry_request("POST", "/v1/namespaces/docs/snapshots", {"name": "hold"})

    def read_store_counter(role, name):
        return cluster.store.retry_request("GET", "/_admin/stats")["clients"][role][name]

    log_bytes, indexers = read_store_counter("query", "write_bytes"), cluster.start_nodes(2, "indexer")
    wait_until(
        "the log is indexed",
        lambda: node.retry_request("GET", "/v2/namespaces/docs/metadata")["index"]["status"] == "up-to-date",
    )
    cluster.configure_store(profile="brief")
    export = node.retry_request("POST", "/v1/namespaces/docs/exports", {"snapshot": "hold"})
    path, initial_bytes = (
        f"/v1/namespaces/docs/exports/{export['export_id']}/parts",
        read_store_counter("indexer", "read_bytes"),
    )
    map_concurrently(
        lambda index: indexers[index % 2].retry_request("GET", f"{path}/{index}"),
        range(export["part_count"]),
        16,
    )
    load_count = (read_store_counter("indexer", "read_bytes") - initial_bytes) / log_bytes
    if load_count > len(indexers) + 1:
        raise VersionLoadedRepeatedly(f"{len(indexers)} indexers read the log {load_count:.1f} times")
