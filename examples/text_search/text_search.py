"""Embeds a directory of text files into pagevec, and searches it by a sentence."""

import argparse
import hashlib
import os
import pathlib
import sys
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
    "text": {"type": "string", "filterable": False},
}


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
        )
        print(f"{name}: {len(rows)} chunks")


def search_sentence(
    namespace: Namespace, model: SentenceTransformer, sentence: str, matter: str | None, top_k: int
) -> None:
    answer = namespace.query(
        rank_by=("vector", "ANN", model.encode(sentence).tolist()),
        filters=("matter", "Eq", matter) if matter else turbopuffer.omit,
        top_k=top_k,
        include_attributes=["path", "text"],
    )
    for row in answer.rows or []:
        print(f"{row['$dist']:.3f}  {row['path']}\n       {row['text']}")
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
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    client = turbopuffer.Turbopuffer(
        base_url=arguments.url, api_key=os.environ.get("PAGEVEC_API_KEY", "unused")
    )
    namespace = client.namespace(arguments.namespace)
    model = SentenceTransformer(arguments.model)
    try:
        if arguments.command == "index":
            index_directory(namespace, model, arguments.directory)
        else:
            search_sentence(namespace, model, arguments.sentence, arguments.matter, arguments.top_k)
    except turbopuffer.APIError as error:
        sys.exit(f"error: {arguments.url}: {error}")


if __name__ == "__main__":
    main()
