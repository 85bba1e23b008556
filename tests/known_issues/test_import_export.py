"""Imports and exports."""

import json

import pytest
from local_cluster import build_upserts


class UncommittedFileImported(Exception):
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
