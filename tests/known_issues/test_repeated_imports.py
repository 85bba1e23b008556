"""Repetitions of a killed `pagevec import`."""

import pytest
from local_cluster import SETUP_TIMEOUT_S, wait_until

IMPORT_PATH = "/v1/namespaces/docs/imports/1"
CSV_CONTENT = "id,vector\n1,[1]\n"


class DeletedRowWasRestored(Exception):
    pass


class FinishedImportWasRefused(Exception):
    pass


def spawn_import(node, *arguments):
    return node.spawn_command("import", "--namespace=docs", *arguments)


def publish_killed_import(cluster, node, *arguments):
    def is_committed():
        return node.send_request("GET", IMPORT_PATH).body.get("state", "uploading") != "uploading"

    # Without an indexer, the command waits after its commit.
    command = spawn_import(node, *arguments)
    wait_until("the import is committed", is_committed)
    command.kill()
    command.wait()
    cluster.start_node("indexer")
    wait_until("the import is done", lambda: node.is_import_done(IMPORT_PATH))


def check_repetition_keeps_delete(node, *arguments):
    node.write_rows({"deletes": [1]})
    assert node.count_rows() == 0
    spawn_import(node, *arguments).wait(SETUP_TIMEOUT_S)
    if node.count_rows() != 0:
        raise DeletedRowWasRestored("the repeated command has imported id 1 again")


@pytest.mark.xfail(raises=DeletedRowWasRestored, strict=True)
def test_repeating_a_linked_import_under_the_target_path_keeps_a_delete(cluster, tmp_path):
    node, target, link = cluster.start_node("query"), tmp_path / "target", tmp_path / "batch=7"
    target.mkdir()
    link.symlink_to(target)
    (target / "rows.csv").write_text(CSV_CONTENT)
    publish_killed_import(cluster, node, link / "rows.csv")
    check_repetition_keeps_delete(node, target / "rows.csv")


@pytest.mark.xfail(raises=DeletedRowWasRestored, strict=True)
def test_repeating_a_confirmed_command_of_a_shared_import_keeps_a_delete(cluster, tmp_path):
    node, path = cluster.start_node("query"), tmp_path / "rows.csv"
    path.write_text(CSV_CONTENT)
    publish_killed_import(cluster, node, "--confirm-reimport", path)
    assert spawn_import(node, path).wait(SETUP_TIMEOUT_S) == 0
    check_repetition_keeps_delete(node, "--confirm-reimport", path)


@pytest.mark.xfail(raises=FinishedImportWasRefused, strict=True)
def test_a_confirmed_import_under_a_relative_path_needs_no_second_confirmation(
    cluster, tmp_path, monkeypatch
):
    node, path = cluster.start_node("query"), tmp_path / "batch=7" / "rows.csv"
    path.parent.mkdir()
    path.write_text(CSV_CONTENT)
    publish_killed_import(cluster, node, path)
    monkeypatch.chdir(path.parent)
    assert spawn_import(node, "--confirm-reimport", path.name).wait(SETUP_TIMEOUT_S) == 0
    if spawn_import(node, path.name).wait(SETUP_TIMEOUT_S) != 0:
        raise FinishedImportWasRefused("the repetition of a finished command needs --confirm-reimport")
