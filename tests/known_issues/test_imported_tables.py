"""Imports that succeed with another table than that of their files, and text that its normal form does not match."""

import pytest
from local_cluster import build_upserts, generate_vectors, wait_until


class ImportRestoredDeletedRow(Exception):
    pass


class ImportsSplitAnAttribute(Exception):
    pass


class GroupedNumberBecameFraction(Exception):
    pass


class NormalFormWasMissed(Exception):
    pass


def import_file(node, path, text):
    """Return whether `pagevec import` has accepted a file with `text`."""
    path.write_text(text)
    return node.spawn_command("import", "--namespace=docs", path).wait() == 0


@pytest.mark.xfail(raises=ImportRestoredDeletedRow, strict=True)
@pytest.mark.parametrize(("first_ids", "second_ids"), [([1, 2, 2], [1, 2]), ([1], [1])])
def test_the_same_ids_with_other_vectors_keep_a_delete(cluster, tmp_path, first_ids, second_ids):
    node = cluster.start_node("all")

    def import_ids(ids, coordinate):
        lines = [f'{row_id},"[{coordinate},{index}]"\n' for index, row_id in enumerate(ids)]
        return import_file(node, tmp_path / "rows.csv", "id,vector\n" + "".join(lines))

    assert import_ids(first_ids, 1)
    node.write_rows({"deletes": [1]})
    import_ids(second_ids, 2)
    if node.count_rows(filters=["id", "Eq", 1]):
        raise ImportRestoredDeletedRow


def test_concurrent_imports_do_not_split_an_attribute(cluster, tmp_path):
    node, commands = cluster.start_node("query"), []
    # Without an indexer, neither import is published before the other has read the schema.
    for index, name in enumerate(["privileged", "Privileged"]):
        path = tmp_path / f"{index}.csv"
        path.write_text(f'id,vector,{name}\n{index},"[1,{index}]",true\n')
        commands.append(node.spawn_command("import", "--namespace=docs", path))

    def count_begun_imports():
        ended_count = sum(command.poll() is not None for command in commands)
        return ended_count + node.read_log().count(
            'operation="put_import_part" namespace="docs" outcome="ok"'
        )

    wait_until("both imports have begun", lambda: count_begun_imports() >= 2)
    cluster.start_node("indexer")
    assert 0 in [command.wait() for command in commands]
    if {"privileged", "Privileged"} <= set(node.retry_request("GET", "/v1/namespaces/docs/schema")):
        raise ImportsSplitAnAttribute


def test_a_point_that_groups_thousands_in_a_tsv_file_is_no_fraction(cluster, tmp_path):
    node = cluster.start_node("all")
    is_imported = import_file(node, tmp_path / "rows.tsv", "vector\tamount\n[1,2]\t1.500\n[1,3]\t999\n")
    if is_imported and node.count_rows(filters=["amount", "Lt", 2]):
        raise GroupedNumberBecameFraction


@pytest.mark.xfail(raises=NormalFormWasMissed, strict=True)
def test_a_word_with_a_subscript_matches_its_normal_form(cluster):
    node = cluster.start_node("all")
    schema = {"text": {"type": "string", "full_text_search": True}}
    node.write_rows({**build_upserts([1], generate_vectors(1, 2), text="CO₂"), "schema": schema})
    assert node.count_rows(filters=["text", "ContainsTokenSequence", "CO₂"]) == 1
    if not node.count_rows(filters=["text", "ContainsTokenSequence", "CO2"]):
        raise NormalFormWasMissed
