"""The documented effect of a write on a snapshot, and the response that it must get."""

import numpy as np

from .history import Event, Json, parse_id
from .model import ABSENT, RowTable

VERBS = ("upserted", "patched", "deleted")


def bind_condition(condition: list, new_row: Json) -> list:
    """Replaces each `$ref_new` operand by its value in `new_row`."""
    if condition[0] == "Not":
        return ["Not", bind_condition(condition[1], new_row)]
    if len(condition) == 2:
        return [condition[0], [bind_condition(operand, new_row) for operand in condition[1]]]
    name, operation, operand, *options = condition
    value = new_row.get(operand["$ref_new"]) if isinstance(operand, dict) else operand
    return [name, operation, value, *options]


def execute_write(table: RowTable, snapshot: np.ndarray, request: Json) -> dict[str, list[int]]:
    """Changes `snapshot`, and returns the ids that each of VERBS applies to."""
    affected: dict[str, list[int]] = {verb: [] for verb in VERBS}

    def find_index(row: Json) -> int:
        number = parse_id(row["id"])
        return int(snapshot[number]) if number < len(snapshot) else ABSENT

    def satisfies_condition(row: Json, field: str) -> bool:
        if (index := find_index(row)) == ABSENT or field not in request:
            return index != ABSENT
        return bool(table.evaluate_filter(bind_condition(request[field], row), np.array([index]))[0])

    if "delete_by_filter" in request:
        affected["deleted"] += table.ids[table.select_rows(snapshot, request["delete_by_filter"])].tolist()
        snapshot[affected["deleted"]] = ABSENT
    if by_filter := request.get("patch_by_filter"):
        matches = table.select_rows(snapshot, by_filter["filters"])
        affected["patched"] += table.ids[matches].tolist()
        snapshot[affected["patched"]] = table.patch_rows(matches.tolist(), by_filter["patch"])
    for row in request["upsert_rows"]:
        if find_index(row) == ABSENT or satisfies_condition(row, "upsert_condition"):
            affected["upserted"].append(parse_id(row["id"]))
            snapshot[parse_id(row["id"])] = table.index_by_serial[row["serial"]]
    for row in request.get("patch_rows", []):
        if satisfies_condition(row, "patch_condition"):
            affected["patched"].append(parse_id(row["id"]))
            [snapshot[parse_id(row["id"])]] = table.patch_rows([find_index(row)], row)
    for row_id in request.get("deletes", []):
        if "delete_condition" not in request or satisfies_condition({"id": row_id}, "delete_condition"):
            affected["deleted"].append(number := parse_id(row_id))
            snapshot[number : number + 1] = ABSENT
    for verb in ("patched", "deleted"):
        affected[verb] = sorted(set(affected[verb]))
    return affected


def is_reported(response: Json, affected: dict[str, list[int]], verb: str) -> bool:
    field = f"{verb}_ids"
    is_omitted = field not in response and f"{field} is omitted" in response.get("message", "")
    differing_ids = set(affected[verb]) ^ set(map(parse_id, response.get(field, [])))
    if verb == "deleted":
        # The documentation leaves open whether a row that is deleted and upserted is reported.
        differing_ids -= set(affected["deleted"]) & set(affected["upserted"])
    return response.get(f"rows_{verb}", 0) == len(affected[verb]) and (is_omitted or not differing_ids)


def apply_mutation(
    table: RowTable, snapshot: np.ndarray, event: Event, checks_ids: bool
) -> np.ndarray | None:
    """Returns the next snapshot, or None if `checks_ids` and the response has wrong counts or ids."""
    if event.kind == "delete_namespace":
        return table.create_empty_snapshot()
    if event.kind == "restore":
        result = table.create_empty_snapshot()
        indexes = [table.index_by_serial[serial] for serial in event.request["serials"]]
        result[table.ids[indexes]] = indexes
        return result
    result = snapshot.copy()
    affected = execute_write(table, result, event.request)
    is_checked = checks_ids and event.status == 200 and event.request.get("return_affected_ids")
    return (
        result
        if not is_checked or all(is_reported(event.response, affected, verb) for verb in VERBS)
        else None
    )


def has_key_after(has_partition_key: bool, event: Event) -> bool:
    """Returns whether `matter` is the partition key after the mutation `event`. A restore replaces the schema."""
    matter = event.request.get("schema", {}).get("matter")
    is_declared = isinstance(matter, dict) and matter.get("partition_key", False)
    return is_declared or (has_partition_key and event.kind in ("write", "import"))
