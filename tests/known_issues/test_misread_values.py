"""Values that an import or a search accepts, and then treats as other values."""

import pytest
from local_cluster import SETUP_TIMEOUT_S, build_upserts


class DatesWereComparedAsText(Exception):
    pass


class DecimalCommasSplitComponents(Exception):
    pass


class NumbersBecameStrings(Exception):
    pass


class UnequalDistancesWereTied(Exception):
    pass


def import_files(node, directory, *texts):
    """Return whether `pagevec import` has accepted one CSV file for each of `texts`."""
    for index, text in enumerate(texts):
        (directory / f"{index}.csv").write_text(text)
    return node.spawn_command("import", "--namespace=docs", directory).wait(SETUP_TIMEOUT_S) == 0


def get_attribute_type(node, name):
    return node.retry_request("GET", "/v1/namespaces/docs/schema")[name]["type"]


@pytest.mark.xfail(raises=DatesWereComparedAsText, strict=True)
def test_a_date_with_a_roman_month_becomes_a_datetime_or_is_refused(cluster, tmp_path):
    node = cluster.start_node("all")
    if import_files(node, tmp_path, 'id,vector,sent\n1,"[1,2]",2.I.2020\n2,"[1,3]",1.III.2020\n'):
        if get_attribute_type(node, "sent") == "string":
            raise DatesWereComparedAsText
        assert node.count_rows(filters=["sent", "Lt", "2020-02-01"]) == 1


@pytest.mark.xfail(raises=DecimalCommasSplitComponents, strict=True)
def test_short_vectors_with_decimal_commas_are_not_read_as_integers(cluster, tmp_path):
    node = cluster.start_node("all")
    if import_files(node, tmp_path, "id;vector\n1;[1,5,2,25]\n2;[3,5,4,75]\n"):
        if get_attribute_type(node, "vector") == "[4]f32":
            raise DecimalCommasSplitComponents
        assert get_attribute_type(node, "vector") == "[2]f32"


@pytest.mark.xfail(raises=NumbersBecameStrings, strict=True)
def test_numbers_after_a_file_of_placeholders_do_not_become_strings(cluster, tmp_path):
    node, header = cluster.start_node("all"), "id,vector,amount\n"
    numbers = "".join(f'{row_id},"[1,{row_id}]",{row_id}\n' for row_id in range(1, 21))
    if import_files(node, tmp_path, header + '0,"[1,0]",unknown\n', header + numbers):
        if get_attribute_type(node, "amount") == "string":
            raise NumbersBecameStrings
        assert node.count_rows(filters=["amount", "Gt", 9]) == 11


@pytest.mark.xfail(raises=UnequalDistancesWereTied, strict=True)
def test_an_exact_search_orders_squared_distances_below_the_smallest_float(cluster):
    node = cluster.start_node("query")
    upserts = build_upserts([1, 2], [[2e-24, 0], [1e-24, 0]])
    node.write_rows({**upserts, "distance_metric": "euclidean_squared"})
    query = {"rank_by": ["vector", "kNN", [0, 0]], "top_k": 1}
    [row] = node.retry_request("POST", "/v2/namespaces/docs/query", query)["rows"]
    if (row["id"], row["$dist"]) == (1, 0):
        raise UnequalDistancesWereTied
    assert row["id"] == 2
