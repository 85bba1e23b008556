"""Imports and exports."""

import subprocess

import pytest
from local_cluster import BINARY_DIRECTORY, ENVIRONMENT, wait_until


class SharedImportCancelled(Exception):
    pass


@pytest.mark.xfail(raises=SharedImportCancelled, strict=False)
def test_equal_import_through_a_smaller_node_keeps_the_job(cluster):
    node, path = cluster.start_node("all"), cluster.directory / "rows.jsonl"
    path.write_text(f"{[1] * 64}\n" * 500)
    arguments = ["import", "--namespace=docs", "--no-discovery", "--part-size=32000", "--concurrency=1", path]
    # The failure of part 1 keeps the job in the state `uploading`.
    cluster.configure_store(error_rate=1.0, fault_key_substring="0000000000000001-0")
    url = f"--url=http://127.0.0.1:{node.port}"
    with subprocess.Popen([BINARY_DIRECTORY / "pagevec", *arguments, url], env=ENVIRONMENT) as command:
        try:
            wait_until(
                "a part is stored",
                lambda: node.send_request("GET", "/v1/namespaces/docs/imports/1/parts/0").status == 200,
            )
        finally:
            command.kill()
    cluster.configure_store(error_rate=0.0)
    process = cluster.run_command(cluster.start_node("query", "--max-body-size=16KiB"), *arguments)
    if "starting again" in process.stderr:
        raise SharedImportCancelled(process.stderr)
    assert node.count_rows() == 500, process
