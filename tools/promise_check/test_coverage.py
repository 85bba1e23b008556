"""The clients run until the history has a success of each required operation."""

from .coverage import CLIENT_COUNTS, list_missing_operations
from .history import Event, Json


def create_event(kind: str, request: Json, status: int, response: Json, namespace: str = "name") -> Event:
    return Event(kind, namespace, 0, 0, 1, request, status, response)


def test_an_empty_history_lacks_every_operation() -> None:
    assert list_missing_operations([]) == CLIENT_COUNTS


def test_only_a_successful_copy_counts() -> None:
    events = [create_event("call", {"operation": "copy"}, 409, {"code": "namespace_not_empty"})]
    assert "call: copy, ok" in list_missing_operations(events)
    events.append(create_event("call", {"operation": "copy"}, 200, {}))
    assert "call: copy, ok" not in list_missing_operations(events)


def test_a_shared_commit_is_one_version_of_one_namespace() -> None:
    request, response = {"delete_by_filter": ["id", "Eq", 0]}, {"index_version": 7}
    events = [create_event("write", request, 200, response, namespace) for namespace in ("a", "b")]
    assert "filter writes in a shared commit" in list_missing_operations(events)
    assert "filter writes in a shared commit" not in list_missing_operations([*events, events[0]])
