"""The SDK's automatic retries, through a proxy that loses responses and refuses requests."""

import contextlib
import http.client
import http.server
import json
import threading
import urllib.parse

import pytest
import turbopuffer

ROWS = [{"id": 4, "vector": [0.5, 2.0], "matter": "m1"}, {"id": 2, "vector": [3.0, 1.0], "matter": "m2"}]
KEY_HEADER = {"Idempotency-Key": "batch-17"}


def send_request(address, method, path, body, headers):
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        return response.status, response.read(), response.getheader("x-should-retry", "")


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    """Consumes one of `server.faults` per request: a status to return instead of forwarding the request,
    or a function to call instead of forwarding the response."""

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = self.server.faults.pop(0) if self.server.faults else None
        status, content = fault, b"{}"
        request = (self.command, self.path, body, dict(self.headers))
        self.server.requests.append(request)
        if not isinstance(fault, int):
            status, content, should_retry = send_request(self.server.node_address, *request)
        if callable(fault):
            fault()
            return
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        if fault is None:
            self.send_header("x-should-retry", should_retry)
        self.end_headers()
        self.wfile.write(content)

    do_POST = do_DELETE = forward_request


@pytest.fixture
def proxy(base_urls):
    with http.server.HTTPServer(("127.0.0.1", 0), ProxyHandler) as server:
        server.faults, server.requests = [], []
        server.node_address = urllib.parse.urlsplit(base_urls[1]).netloc
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()
        assert not server.faults


@pytest.fixture
def namespace(create_client, base_urls, name):
    """A direct client. It is synchronous, because the proxy's thread calls it while the event loop runs."""
    with turbopuffer.Turbopuffer(base_url=base_urls[0], api_key="dummy", max_retries=0) as client:
        yield client.namespace(name)


@pytest.fixture
def create_retrying_namespace(create_client, proxy, name):
    def create(**options):
        base_url = f"http://127.0.0.1:{proxy.server_port}"
        client = create_client(base_url=base_url, max_retries=turbopuffer.DEFAULT_MAX_RETRIES, **options)
        return client.namespace(name)

    return create


def get_matters(namespace):
    return {row.id: row["matter"] for row in namespace.query(top_k=10, include_attributes=["matter"]).rows}


@pytest.mark.parametrize(
    ("later_write", "expected"),
    [({"deletes": [4]}, {2: "m2"}), ({"upsert_rows": [{**ROWS[0], "matter": "m9"}]}, {2: "m2", 4: "m9"})],
)
def test_a_retry_without_a_key_does_not_undo_a_later_write(
    namespace, proxy, create_retrying_namespace, later_write, expected
):
    proxy.faults.append(lambda: namespace.write(**later_write))
    with pytest.raises(turbopuffer.InternalServerError, match="outcome_unknown"):
        create_retrying_namespace().write(upsert_rows=ROWS)
    assert get_matters(namespace) == expected


def test_a_retry_without_a_key_succeeds_after_writes_to_other_rows(
    namespace, proxy, create_retrying_namespace
):
    proxy.faults.append(lambda: namespace.write(upsert_rows=[{**ROWS[0], "id": 8}]))
    assert create_retrying_namespace().write(upsert_rows=ROWS).rows_upserted == 2
    assert get_matters(namespace) == {2: "m2", 4: "m1", 8: "m1"}


@pytest.mark.parametrize(("options", "headers"), [({"telemetry": True}, {}), ({}, KEY_HEADER)])
def test_a_retry_with_a_key_returns_the_first_result(
    namespace, proxy, create_retrying_namespace, options, headers
):
    deletes = []
    proxy.faults += [429, lambda: deletes.append(namespace.write(deletes=[4]))]
    result = create_retrying_namespace(**options).write(upsert_rows=ROWS, extra_headers=headers)
    assert result.rows_upserted == 2 and result.index_version < deletes[0].index_version
    assert get_matters(namespace) == {2: "m2"}


def test_the_retry_of_a_refused_write_commits_on_a_busy_namespace(
    namespace, proxy, create_retrying_namespace
):
    # More requests than the head object has receipts or idempotency records for.
    for number in range(1100):
        namespace.write(
            schema={"id": "uint", "vector": "[2]f32"}, extra_headers={"Idempotency-Key": str(number)}
        )
    proxy.faults += [429, 503]
    create_retrying_namespace().write(upsert_rows=ROWS)
    assert get_matters(namespace) == {2: "m2", 4: "m1"}
    with pytest.raises(turbopuffer.BadRequestError, match="Idempotency-Key belongs to a different request"):
        namespace.write(deletes=[2], extra_headers={"Idempotency-Key": "0"})


def test_a_refused_write_is_not_mistaken_for_an_equal_earlier_one(
    namespace, proxy, create_retrying_namespace
):
    namespace.write(upsert_rows=ROWS)
    namespace.write(deletes=[4])
    proxy.faults.append(429)
    with pytest.raises(turbopuffer.InternalServerError, match="was not applied"):
        create_retrying_namespace().write(upsert_rows=ROWS)
    proxy.faults.append(429)
    create_retrying_namespace().write(upsert_rows=ROWS, extra_headers=KEY_HEADER)
    assert get_matters(namespace) == {2: "m2", 4: "m1"}


def test_a_repeated_deletion_without_a_key_can_be_undone(
    request, create_client, name, namespace, proxy, create_retrying_namespace
):
    namespace.write(upsert_rows=ROWS)
    proxy.faults.append(lambda: namespace.write(upsert_rows=ROWS[:1]))
    # aiohttp repeats a DELETE without the retry mark. For the synchronous SDK, the proxy does that.
    if request.node.callspec.params["create_client"] == "async":
        response = create_retrying_namespace().delete_all().to_dict()
    else:
        with pytest.raises(turbopuffer.InternalServerError, match="outcome_unknown"):
            create_retrying_namespace().delete_all()
        assert get_matters(namespace) == {4: "m1"}
        response = json.loads(send_request(proxy.node_address, *proxy.requests[0])[1])
    path = f"/v1/namespaces/{name}/snapshots/{response['snapshot']['name']}/restore"
    assert path in response["message"] and not namespace.exists()
    create_client().post(path, body={}, cast_to=object)
    assert get_matters(namespace) == {4: "m1"}

    proxy.faults.append(lambda: None)
    create_retrying_namespace().delete_all(extra_headers=KEY_HEADER)
    assert not namespace.exists()


def test_a_client_repeatedly_writes_and_deletes_a_namespace(namespace, create_retrying_namespace):
    for _ in range(3):
        namespace.write(upsert_rows=ROWS)
        create_retrying_namespace().delete_all()
        assert not namespace.exists()


@pytest.mark.parametrize("create_client", ["sync"], indirect=True)
def test_a_marked_retry_does_not_delete_a_new_namespace(namespace, proxy, create_retrying_namespace):
    namespace.write(upsert_rows=ROWS)
    proxy.faults.append(lambda: namespace.write(upsert_rows=ROWS[:1]))
    with pytest.raises(turbopuffer.InternalServerError, match="outcome_unknown"):
        create_retrying_namespace().delete_all()
    assert get_matters(namespace) == {4: "m1"}


def test_a_first_attempt_without_a_key_that_arrives_after_its_retry_is_not_applied(
    namespace, proxy, create_retrying_namespace
):
    proxy.faults.append(504)
    create_retrying_namespace().write(upsert_rows=ROWS)
    namespace.delete_all()
    status, body, _ = send_request(proxy.node_address, *proxy.requests[0])
    assert (status, json.loads(body)["code"], namespace.exists()) == (500, "outcome_unknown", False)
    create_retrying_namespace().write(upsert_rows=ROWS)
    assert get_matters(namespace) == {2: "m2", 4: "m1"}


def test_the_retry_of_a_restore_discards_no_later_write(create_client, name, namespace, proxy):
    client = create_client(base_url=f"http://127.0.0.1:{proxy.server_port}", max_retries=1)
    namespace.write(upsert_rows=ROWS[:1])
    proxy.faults.append(503)
    client.post(f"/v1/namespaces/{name}/snapshots", body={"name": "hold"}, cast_to=object)
    proxy.faults.append(lambda: namespace.write(upsert_rows=ROWS[1:]))
    with pytest.raises(turbopuffer.InternalServerError, match="outcome_unknown"):
        client.post(f"/v1/namespaces/{name}/snapshots/hold/restore", body={}, cast_to=object)
    assert get_matters(namespace) == {2: "m2", 4: "m1"}


def test_a_first_attempt_with_a_key_that_arrives_after_its_retry_does_not_undo_a_later_write(
    namespace, proxy, create_retrying_namespace
):
    proxy.faults.append(504)
    create_retrying_namespace().write(upsert_rows=ROWS, extra_headers=KEY_HEADER)
    namespace.write(deletes=[2])
    assert send_request(proxy.node_address, *proxy.requests[0])[0] == 200
    assert get_matters(namespace) == {4: "m1"}


def test_a_repeated_namespace_deletion_succeeds_once(namespace, proxy, create_retrying_namespace):
    namespace.write(upsert_rows=ROWS)
    proxy.faults.append(lambda: namespace.write(upsert_rows=ROWS[1:]))
    create_retrying_namespace().delete_all(extra_headers=KEY_HEADER)
    assert get_matters(namespace) == {2: "m2"}


def test_a_key_returns_the_first_count_of_a_delete_filter(namespace):
    for _ in range(2):
        namespace.write(upsert_rows=ROWS)
        assert (
            namespace.write(delete_by_filter=("matter", "Eq", "m1"), extra_headers=KEY_HEADER).rows_deleted
            == 1
        )
    assert get_matters(namespace) == {2: "m2", 4: "m1"}


def test_the_retry_of_a_conditional_write_never_reports_a_wrong_count(
    namespace, proxy, create_retrying_namespace
):
    namespace.write(upsert_rows=ROWS)
    claim = {"patch_rows": [{"id": 4, "matter": "m8"}], "patch_condition": ("matter", "Eq", "m1")}
    proxy.faults.append(lambda: namespace.write(upsert_rows=ROWS))
    assert create_retrying_namespace().write(**claim, extra_headers=KEY_HEADER).rows_patched == 1
    assert get_matters(namespace) == {2: "m2", 4: "m1"}
    proxy.faults.append(lambda: None)
    with pytest.raises(turbopuffer.InternalServerError, match="outcome_unknown"):
        create_retrying_namespace().write(**claim)


def test_the_retry_of_a_patch_succeeds_only_while_its_values_hold(
    namespace, proxy, create_retrying_namespace
):
    namespace.write(upsert_rows=ROWS)
    proxy.faults.append(lambda: namespace.write(patch_rows=[{"id": 4, "reviewer": "kim"}]))
    assert create_retrying_namespace().write(patch_rows=[{"id": 4, "matter": "m7"}]).rows_patched == 1
    proxy.faults.append(lambda: namespace.write(patch_rows=[{"id": 4, "matter": "m9"}]))
    with pytest.raises(turbopuffer.InternalServerError, match="outcome_unknown"):
        create_retrying_namespace().write(patch_rows=[{"id": 4, "matter": "m8"}])
    assert get_matters(namespace) == {2: "m2", 4: "m9"}


def test_a_shared_request_id_is_no_key(namespace):
    for fields in [{"upsert_rows": ROWS}, {"deletes": [4]}, {"upsert_rows": ROWS}]:
        namespace.write(**fields, extra_headers={"X-Request-Id": "trace-3"})
    assert get_matters(namespace) == {2: "m2", 4: "m1"}


@pytest.mark.parametrize("key", ["", "k" * 256])
def test_an_invalid_key_is_refused(namespace, key):
    with pytest.raises(turbopuffer.BadRequestError, match="1 to 255 bytes"):
        namespace.write(upsert_rows=ROWS, extra_headers={"Idempotency-Key": key})


def test_the_retry_of_an_applied_deletion_does_not_deny_its_effect(
    namespace, proxy, create_retrying_namespace
):
    namespace.write(upsert_rows=ROWS)
    proxy.faults.append(lambda: None)
    with pytest.raises(turbopuffer.APIStatusError) as raised:
        create_retrying_namespace().delete_all()
    assert raised.value.body["code"] == "outcome_unknown" and not namespace.exists()
