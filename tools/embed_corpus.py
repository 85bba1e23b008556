#!/usr/bin/env python3
"""Embed English text from Debian documentation packages as vectors.

Requires: apt-get update; pip install numpy torch transformers selectolax
Output: base.npy, queries.npy (float32, unit norm), base_groups.npy (source index per row) and base_texts.txt.
Chunks are shuffled, so every prefix of base.npy is a uniform sample. Queries are held-out chunks.
With --question-count, questions.npy holds short questions, which are unlike the data.
With --short-query-count, short_queries.npy holds phrases of 3 to 6 words, as a person types a search.
Throughput of the default model is about 40 chunks/s per core with AVX-512 BF16 and about 10 without it.
"""

import argparse
import gzip
import multiprocessing
import os
import random
import re
import subprocess
from functools import cache, partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
import transformers
from huggingface_hub import snapshot_download
from selectolax.lexbor import LexborHTMLParser

DEFAULT_MODEL_NAME = "sentence-transformers/all-mpnet-base-v2"
CHUNK_WORD_COUNT = 22
MAX_TOKEN_COUNT = 36
BATCH_SIZE = 64
TASK_TEXT_COUNT = 512
PACKAGE_LIST = """dict-gcide dict-wn dict-foldoc dict-jargon dict-devil linux-doc-6.1 python3.11-doc
postgresql-doc-15 debian-handbook fortunes perl-doc libreoffice-help-en-us gimp-help-en
openjdk-17-doc python-scipy-doc python-sklearn-doc python-django-doc r-doc-html anarchism
erlang-doc racket-doc libboost1.74-doc debian-policy maxima-doc octave-doc python-pandas-doc
python-sqlalchemy-doc python-astropy-doc"""
PACKAGES = PACKAGE_LIST.split()
WORD_PATTERN = re.compile(r"[A-Za-z][A-Za-z'\-]*[.,;:?!]?")
QUESTION_TEMPLATES = (
    "What is {0}?",
    "How do I use {0} with {1}?",
    "Why does {0} affect {1}?",
    "Who decided on the {0} {1}?",
    "Is there a difference between {0} and {1}?",
)
KEYWORD_PATTERN = re.compile(r"\b[a-z]{6,}\b")


def download_packages(package_directory: Path) -> list[Path]:
    package_directory.mkdir(parents=True, exist_ok=True)
    for package in PACKAGES:
        if (package_directory / package).exists():
            continue
        subprocess.run(["apt-get", "download", "-qq", package], cwd=package_directory, check=True)
        archive = next(package_directory.glob(f"{package}_*.deb"))
        subprocess.run(["dpkg", "-x", archive, package_directory / package], check=True)
    return [package_directory / package for package in PACKAGES]


def read_text(path: Path) -> str:
    if path.name.endswith(".dict.dz"):
        return re.sub(r"\[[^\]]*\]|[{}]", " ", gzip.decompress(path.read_bytes()).decode("latin-1"))
    if path.suffix == ".html":
        if re.search(r"/(?!en-US)[a-z]{2}-[A-Z]{2}/|/translations/", str(path)):
            return ""
        tree = LexborHTMLParser(path.read_text(errors="ignore"))
        return " ".join(node.text() for node in tree.css("p, div.block, div.para"))
    if path.suffix in (".pod", ".txt") and "_sources" not in path.parts:
        return path.read_text(errors="ignore")
    if "fortunes" in path.parts[-2:] and not path.suffix:
        return path.read_text(errors="ignore")
    return ""


def split_file(path: Path) -> list[str]:
    words = [word for word in read_text(path).split() if WORD_PATTERN.fullmatch(word)]
    starts = range(0, len(words) - CHUNK_WORD_COUNT + 1, CHUNK_WORD_COUNT)
    return [" ".join(words[start : start + CHUNK_WORD_COUNT]) for start in starts]


def collect_chunks(source_directories: list[Path], process_count: int) -> list[tuple[str, int]]:
    """Return distinct (chunk, source_index) pairs in a seeded random order."""
    source_by_chunk: dict[str, int] = {}
    with multiprocessing.Pool(process_count) as pool:
        for source_index, directory in enumerate(source_directories):
            paths = sorted(p for p in directory.rglob("*") if p.is_file() and not p.is_symlink())
            for chunks in pool.imap(split_file, paths, chunksize=16):
                for chunk in chunks:
                    source_by_chunk.setdefault(chunk, source_index)
    pairs = list(source_by_chunk.items())
    random.Random(0).shuffle(pairs)
    return pairs


def compose_questions(chunks: list[str], question_count: int) -> list[str]:
    """Return up to question_count distinct questions, each about two keywords of one chunk."""
    generator = random.Random(0)
    questions: dict[str, None] = {}
    for chunk in chunks:
        if len(questions) == question_count:
            break
        keywords = sorted(set(KEYWORD_PATTERN.findall(chunk)))
        if len(keywords) >= 2:
            questions[generator.choice(QUESTION_TEMPLATES).format(*generator.sample(keywords, 2))] = None
    return list(questions)


def compose_short_queries(chunks: list[str]) -> list[str]:
    """Return 3 to 6 consecutive words of each chunk."""
    generator = random.Random(0)
    queries = []
    for chunk in chunks:
        word_count = generator.randint(3, 6)
        start = generator.randint(0, CHUNK_WORD_COUNT - word_count)
        queries.append(" ".join(chunk.split()[start : start + word_count]))
    return queries


@cache
def load_model(model_name: str) -> tuple[Any, Any]:
    """Return the tokenizer and the model of this worker process."""
    torch.set_num_threads(1)
    transformers.logging.disable_progress_bar()
    has_bf16 = "avx512_bf16" in Path("/proc/cpuinfo").read_text()
    model = transformers.AutoModel.from_pretrained(model_name).eval()
    model.to(torch.bfloat16 if has_bf16 else torch.float32)
    return transformers.AutoTokenizer.from_pretrained(model_name), model


def embed_texts(model_name: str, texts: list[str]) -> np.ndarray:
    tokenizer, model = load_model(model_name)
    lengths = [len(ids) for ids in tokenizer(texts)["input_ids"]]
    order = np.argsort(lengths)  # Sorting by token count minimizes padding.
    vectors = np.empty((len(texts), model.config.hidden_size), np.float32)
    for start in range(0, len(texts), BATCH_SIZE):
        indices = order[start : start + BATCH_SIZE]
        batch = tokenizer(
            [texts[index] for index in indices],
            padding=True,
            truncation=True,
            max_length=MAX_TOKEN_COUNT,
            return_tensors="pt",
        )
        with torch.inference_mode():
            hidden = model(**batch).last_hidden_state.float()
        pooled = (hidden * batch["attention_mask"].unsqueeze(-1)).sum(dim=1)
        vectors[indices] = torch.nn.functional.normalize(pooled, dim=1).numpy()
    return vectors


def write_embeddings(path: Path, texts: list[str], model_name: str, process_count: int) -> None:
    """Embed texts into the .npy file at path. Does nothing if texts is empty."""
    if not texts:
        return
    tasks = [texts[start : start + TASK_TEXT_COUNT] for start in range(0, len(texts), TASK_TEXT_COUNT)]
    results = []
    with multiprocessing.Pool(process_count) as pool:
        for task_index, result in enumerate(pool.imap(partial(embed_texts, model_name), tasks)):
            results.append(result)
            if task_index % 100 == 0:
                print(f"{path.name}: embedded {task_index * TASK_TEXT_COUNT} of {len(texts)}", flush=True)
    np.save(path, np.concatenate(results))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--model", default=DEFAULT_MODEL_NAME, help="a mean-pooling Hugging Face model")
    parser.add_argument("--row-count", type=int, default=1_000_000)
    parser.add_argument("--query-count", type=int, default=130_000)
    parser.add_argument("--question-count", type=int, default=0)
    parser.add_argument("--short-query-count", type=int, default=0)
    parser.add_argument("--process-count", type=int, default=os.cpu_count())
    parser.add_argument("--source", type=Path, nargs="*", help="directories of .txt or .html files")
    arguments = parser.parse_args()
    os.environ["TOKENIZERS_PARALLELISM"] = "false"

    output_directory = arguments.output_directory
    output_directory.mkdir(parents=True, exist_ok=True)
    sources = arguments.source or download_packages(output_directory / "packages")
    pairs = collect_chunks(sources, arguments.process_count)
    chunk_count = arguments.query_count + arguments.row_count
    if len(pairs) < chunk_count:
        parser.error(f"the sources have {len(pairs)} distinct chunks, but {chunk_count} are requested")
    chunks = [chunk for chunk, _ in pairs]
    base_rows = slice(arguments.query_count, chunk_count)

    snapshot_download(arguments.model, allow_patterns=["*.json", "*.txt", "model.safetensors"])
    for name, texts in (
        ("questions.npy", compose_questions(chunks, arguments.question_count)),
        ("short_queries.npy", compose_short_queries(chunks[: arguments.short_query_count])),
        ("queries.npy", chunks[: arguments.query_count]),
        ("base.npy", chunks[base_rows]),
    ):
        write_embeddings(output_directory / name, texts, arguments.model, arguments.process_count)
    if arguments.row_count:
        groups = [source_index for _, source_index in pairs[base_rows]]
        np.save(output_directory / "base_groups.npy", np.array(groups, np.uint16))
        (output_directory / "base_texts.txt").write_text("".join(f"{chunk}\n" for chunk in chunks[base_rows]))


if __name__ == "__main__":
    main()
