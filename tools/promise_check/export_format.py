"""Decodes an export part: a header, a postcard-encoded row batch and a checksum."""

import base64
import io

from .history import Json

HEADER = b"PVRB\x01"
TEXT_ID = 2
INT_VALUE, TEXT_VALUE, ARRAY_VALUE = 1, 4, 7


def read_varint(stream: io.BytesIO) -> int:
    value = shift = 0
    while (byte := stream.read(1)[0]) & 0x80:
        value |= (byte & 0x7F) << shift
        shift += 7
    return value | byte << shift


def read_text(stream: io.BytesIO) -> str:
    return stream.read(read_varint(stream)).decode()


def read_id(stream: io.BytesIO) -> int | str:
    return read_text(stream) if read_varint(stream) == TEXT_ID else read_varint(stream)


def read_value(stream: io.BytesIO) -> object:
    variant = read_varint(stream)
    if variant == INT_VALUE:
        zigzag = read_varint(stream)
        return (zigzag >> 1) ^ -(zigzag & 1)
    if variant == TEXT_VALUE:
        return read_text(stream)
    if variant == ARRAY_VALUE:
        return [read_value(stream) for _ in range(read_varint(stream))]
    raise ValueError(f"attribute variant {variant} was never written")


def decode_export_part(content: bytes) -> list[Json]:
    """Returns rows in the form of `upsert_rows`, with base64 vectors."""
    stream = io.BytesIO(content)
    if stream.read(len(HEADER)) != HEADER:
        raise ValueError(f"an export part starts with {content[:8]!r}, not {HEADER!r}")
    dimension = read_varint(stream)
    rows: list[Json] = [{"id": read_id(stream)} for _ in range(read_varint(stream))]
    vector_byte_count = read_varint(stream)
    for row in rows:
        row["vector"] = base64.b64encode(stream.read(4 * dimension)).decode()
    if vector_byte_count != 4 * dimension * len(rows) or read_varint(stream) != len(rows):
        raise ValueError(f"the arrays of an export part with {len(rows)} ids differ in length")
    for row in rows:
        for _ in range(read_varint(stream)):
            name = read_text(stream)
            row[name] = read_value(stream)
    return rows
