"""The API keys of the nodes, and the check that responses to a key with filters have no work count."""

from .generator import MATTERS, TAGS
from .history import Event, Json
from .report import Report

ADMIN_KEY = "dummy-admin-key-0000"
# By key. The first two name the partition key, and patches move rows into and out of each.
KEY_FILTERS: dict[str, list] = {
    "dummy-matter-key-0000": ["matter", "Eq", MATTERS[1]],
    "dummy-matters-key-0000": ["And", [["matter", "In", MATTERS[:2]], ["score", "Gt", -300]]],
    "dummy-tag-key-000000": ["tags", "NotContains", TAGS[0]],
}
CONSTANT_FIELDS = {"cache_hit_ratio": 1, "cache_temperature": "hot"}


def list_key_entries() -> list[Json]:
    """Returns the content of the keys file."""
    return [{"name": "admin", "key": ADMIN_KEY, "access": "admin"}] + [
        {"name": f"filtered-{index}", "key": key, "actions": ["query"], "filters": filters}
        for index, (key, filters) in enumerate(KEY_FILTERS.items())
    ]


def check_work_counts(events: list[Event], report: Report) -> None:
    for event in events:
        if event.key_filter is None or event.status != 200:
            continue
        report.counts["checked: filtered key"] += 1
        fields = dict(event.response["performance"])
        fields |= fields.pop("stage_ms")
        fields["billed"] = event.response["billing"]["billable_logical_bytes_queried"]
        if any(value != CONSTANT_FIELDS.get(name, 0) for name, value in fields.items()):
            report.add_violation("filtered keys", f"{event.describe()} reveals {fields}")
