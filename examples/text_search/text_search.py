"""Embeds a directory of text files into pagevec, searches it by meaning and by keywords, tags files and places holds."""

import argparse
import hashlib
import os
import pathlib
import sys
import uuid
from typing import Any

import turbopuffer
from sentence_transformers import SentenceTransformer
from turbopuffer.lib.namespace import Namespace
from turbopuffer.types import AttributeSchemaParam

# The default model reads at most 256 tokens of a chunk.
MAX_CHUNK_WORD_COUNT = 150
SCHEMA: dict[str, AttributeSchemaParam] = {
    "id": "string",
    "matter": "string",
    "path": "string",
    "tag": "string",
    "text": {"type": "string", "full_text_search": {"stemming": True}},
}
# The rows that each half of a hybrid search contributes to the fusion.
CANDIDATE_COUNT = 30


def create_idempotency_headers() -> dict[str, str]:
    """Lets the server distinguish the SDK's retry of a call from an earlier call with the same body."""
    return {"Idempotency-Key": str(uuid.uuid4())}


def split_chunks(text: str) -> list[str]:
    """Returns the paragraphs of `text`, with long ones cut into several chunks."""
    chunks = []
    for paragraph in text.split("\n\n"):
        words = paragraph.split()
        for start in range(0, len(words), MAX_CHUNK_WORD_COUNT):
            chunks.append(" ".join(words[start : start + MAX_CHUNK_WORD_COUNT]))
    return chunks


def index_directory(namespace: Namespace, model: SentenceTransformer, directory: pathlib.Path) -> None:
    """Writes each .txt file under `directory`. A file's matter is its first path component."""
    paths = sorted(directory.rglob("*.txt"))
    if not paths:
        sys.exit(f"error: {directory} contains no .txt file")
    schema = {**SCHEMA, "vector": f"[{model.encode('').size}]f32"}
    for path in paths:
        relative_path = path.relative_to(directory)
        name = relative_path.as_posix()
        matter = relative_path.parts[0] if len(relative_path.parts) > 1 else None
        chunks = split_chunks(path.read_text(encoding="utf-8", errors="replace"))
        path_hash = hashlib.sha256(name.encode()).hexdigest()[:32]
        rows: list[Any] = [
            {
                "id": f"{path_hash}-{index}",
                "vector": vector.tolist(),
                "matter": matter,
                "path": name,
                "text": chunk,
            }
            for index, (chunk, vector) in enumerate(zip(chunks, model.encode(chunks), strict=True))
        ]
        # One atomic write removes the file's old chunks and adds its new ones.
        namespace.write(
            delete_by_filter=("path", "Eq", name),
            upsert_rows=rows,
            schema=schema,
            distance_metric="cosine_distance",
            extra_headers=create_idempotency_headers(),
        )
        print(f"{name}: {len(rows)} chunks")


def tag_file(namespace: Namespace, path: str, tag: str) -> None:
    """Sets the tag of every chunk of a file in one atomic write, without sending its vectors again."""
    result = namespace.write(
        patch_by_filter={"filters": ("path", "Eq", path), "patch": {"tag": tag}},
        extra_headers=create_idempotency_headers(),
    )
    if not result.rows_affected:
        sys.exit(f"error: no indexed file has the path {path}")
    print(f"{path}: tagged {result.rows_affected} chunks")


def create_hold(client: turbopuffer.Turbopuffer, namespace_name: str, name: str) -> None:
    snapshot: Any = client.post(
        f"/v1/namespaces/{namespace_name}/snapshots", body={"name": name}, cast_to=object
    )
    print(f"hold {name} keeps index version {snapshot['index_version']}")


def search_sentence(
    namespace: Namespace,
    model: SentenceTransformer,
    sentence: str,
    matter: str | None,
    top_k: int,
    hold: str | None,
) -> None:
    """Fuses a vector search, which finds paraphrases, with BM25, which finds names and numbers."""
    options: Any = {
        "filters": ("matter", "Eq", matter) if matter else None,
        "limit": {"total": max(top_k, CANDIDATE_COUNT), "per": {"attributes": ["path"], "limit": 1}},
        "include_attributes": ["path", "tag", "text"],
    }
    answer = namespace.multi_query(
        queries=[
            {"rank_by": ("vector", "ANN", model.encode(sentence).tolist()), **options},
            {"rank_by": ("text", "BM25", sentence), **options},
        ],
        rerank_by=("RRF",),
        limit=top_k,
        extra_body={"snapshot": hold},
    )
    for row in answer.results[0].rows or []:
        tag = row.to_dict().get("tag") or "untagged"
        print(f"{row['$dist']:.4f}  {row['path']}  [{tag}]\n        {row['text']}")
    print(f"index version {answer.to_dict()['index_version']}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="http://127.0.0.1:7700")
    parser.add_argument("--namespace", default="text-search")
    parser.add_argument(
        "--model", default="sentence-transformers/all-MiniLM-L6-v2", help="model name or directory"
    )
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("index").add_argument("directory", type=pathlib.Path)
    search = commands.add_parser("search")
    search.add_argument("sentence")
    search.add_argument("--matter")
    search.add_argument("--top-k", type=int, default=3)
    search.add_argument("--hold", help="search the version that this hold keeps")
    commands.add_parser("hold").add_argument("name")
    tag = commands.add_parser("tag")
    tag.add_argument("path")
    tag.add_argument("tag")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    client = turbopuffer.Turbopuffer(
        base_url=arguments.url, api_key=os.environ.get("PAGEVEC_API_KEY", "unused")
    )
    namespace = client.namespace(arguments.namespace)
    try:
        if arguments.command == "index":
            index_directory(namespace, SentenceTransformer(arguments.model), arguments.directory)
        elif arguments.command == "hold":
            create_hold(client, arguments.namespace, arguments.name)
        elif arguments.command == "tag":
            tag_file(namespace, arguments.path, arguments.tag)
        else:
            model = SentenceTransformer(arguments.model)
            search_sentence(
                namespace, model, arguments.sentence, arguments.matter, arguments.top_k, arguments.hold
            )
    except turbopuffer.APIError as error:
        sys.exit(f"error: {arguments.url}: {error}")


if __name__ == "__main__":
    main()
