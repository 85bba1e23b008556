"""Searches the objects of the bucket and of its mirror for the bytes of vectors."""

import base64
import re
from collections.abc import Iterable
from urllib.parse import quote

import numpy as np

from .client import send_request


def list_keys(store_port: int) -> list[str]:
    keys: list[str] = []
    path = "/pagevec?list-type=2"
    while True:
        status, _, content = send_request(store_port, "GET", path)
        if status != 200:
            raise RuntimeError(f"GET {path}: status {status}")
        keys += re.findall("<Key>(.*?)</Key>", content.decode())
        token = re.search("<NextContinuationToken>(.*?)<", content.decode())
        if not token:
            return keys
        path = f"/pagevec?list-type=2&continuation-token={token[1]}"


def find_stored_vectors(store_ports: list[int], vectors: set[str]) -> dict[str, str]:
    """Maps each of the base64 `vectors` that is stored, at any alignment, to a key that holds it."""
    keys = [(port, key) for port in store_ports for key in list_keys(port)]
    objects = ((key, send_request(port, "GET", f"/pagevec/{quote(key)}")[2]) for port, key in keys)
    return search_objects(objects, vectors)


def search_objects(objects: Iterable[tuple[str, bytes]], vectors: set[str]) -> dict[str, str]:
    """Like `find_stored_vectors`, for pairs of a key and a content."""
    by_prefix = {base64.b64decode(vector)[:12]: vector for vector in vectors}
    is_first_word = np.zeros(1 << 24, dtype=bool)
    is_first_word[[int.from_bytes(prefix[:3], "little") for prefix in by_prefix]] = True
    found = {}
    for key, content in objects:
        data = np.frombuffer(content, dtype=np.uint8).astype(np.uint32)
        for offset in np.flatnonzero(is_first_word[data[:-2] | data[1:-1] << 8 | data[2:] << 16]).tolist():
            if vector := by_prefix.get(content[offset : offset + 12]):
                found[vector] = key
    return found
