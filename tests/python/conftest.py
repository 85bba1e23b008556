"""Starts `pagevec dev` once, and gives each test the unmodified turbopuffer SDK, sync and async.

PAGEVEC_BINARY names the executable. By default, cargo builds it.
"""

import asyncio
import inspect
import os
import pathlib
import subprocess
import uuid

import pytest
import turbopuffer

REPOSITORY = pathlib.Path(__file__).resolve().parents[2]


@pytest.fixture(scope="session")
def base_urls():
    """The URLs of the query nodes."""
    binary = os.environ.get("PAGEVEC_BINARY")
    command = [os.path.abspath(binary)] if binary else ["cargo", "run", "--quiet", "--bin", "pagevec", "--"]
    command += ["dev", "--port", "0", "--query-nodes", "2", "--profile", "instant"]
    environment = {**os.environ, "PAGEVEC_FLUSH_INTERVAL": "500ms", "PAGEVEC_THREADS": "2"}
    with subprocess.Popen(
        command, cwd=REPOSITORY, env=environment, stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            urls = []
            for line in process.stdout:
                if line.startswith("ready"):
                    break
                if line.startswith("query node"):
                    urls += [word for word in line.split() if word.startswith("http://127.0.0.1:")]
            assert urls, "pagevec dev printed no query node"
            yield urls
        finally:
            process.terminate()


class BlockingProxy:
    """Presents an object of the async SDK with blocking methods, so that one test body covers both SDKs."""

    def __init__(self, target, loop):
        self._target = target
        self._loop = loop

    def __getattr__(self, name):
        def call_method(*arguments, **keywords):
            result = getattr(self._target, name)(*arguments, **keywords)
            if hasattr(result, "__aiter__"):
                return self._loop.run_until_complete(collect_items(result))
            if inspect.isawaitable(result):
                return self._loop.run_until_complete(result)
            return BlockingProxy(result, self._loop)

        return call_method


async def collect_items(iterable):
    return [item async for item in iterable]


@pytest.fixture(params=["sync", "async"])
def create_client(request, base_urls, monkeypatch):
    """A function that returns a client of one query node. By default it never retries, which hides no error."""
    monkeypatch.delenv("TURBOPUFFER_REGION", raising=False)
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    loop = asyncio.new_event_loop()
    clients = []

    def create(node_index=0, **options):
        options = {"base_url": base_urls[node_index], "api_key": "dummy", "max_retries": 0, **options}
        if request.param == "sync":
            clients.append(turbopuffer.Turbopuffer(**options))
        else:
            clients.append(BlockingProxy(turbopuffer.AsyncTurbopuffer(**options), loop))
        return clients[-1]

    yield create
    for client in clients:
        client.close()
    loop.close()


@pytest.fixture
def name():
    return f"test-{uuid.uuid4().hex}"


@pytest.fixture
def namespace(create_client, name):
    return create_client().namespace(name)
