"""The documented meaning of the text filters and of BM25, for words that spaces separate."""

import fnmatch
import itertools
import re

import numpy as np

from .history import Json

TEXT_OPERATIONS = {"ContainsAllTokens", "ContainsAnyToken", "ContainsTokenSequence", "Glob", "IGlob", "Regex"}


def contains_sequence(tokens: list[str], sequence: list[str], slop: int) -> bool:
    return any(
        [tokens[position] for position in positions] == sequence
        and positions[-1] - positions[0] + 1 <= len(sequence) + slop
        for positions in itertools.combinations(range(len(tokens)), len(sequence))
    )


def match_text(value: str | None, operation: str, operand: str, options: Json | None = None) -> bool:
    """Evaluates one of TEXT_OPERATIONS. `value` is None if the row lacks the attribute."""
    if value is None:
        return False
    if operation == "Regex":
        return re.search(operand, value) is not None
    if operation == "Glob":
        return fnmatch.fnmatchcase(value, operand)
    if operation == "IGlob":
        return fnmatch.fnmatchcase(value.lower(), operand.lower())
    tokens = value.lower().split()
    operand_tokens = operand.lower().split()
    if operation == "ContainsAllTokens":
        return set(operand_tokens) <= set(tokens)
    if operation == "ContainsAnyToken":
        return not set(operand_tokens).isdisjoint(tokens)
    return contains_sequence(tokens, operand_tokens, (options or {}).get("slop", 0))


def is_keyword_ranking(rank_by: list) -> bool:
    return rank_by[0] in ("Sum", "Max", "Product") or rank_by[1:2] == ["BM25"]


def score_texts(texts: list[str | None], row_counts: np.ndarray, rank_by: list) -> np.ndarray:
    """Returns the score of each of the distinct `texts`, which `row_counts` rows have. None has over 40 words."""
    if rank_by[0] == "Product":
        return rank_by[1] * score_texts(texts, row_counts, rank_by[2])
    if rank_by[0] in ("Sum", "Max"):
        operands = [score_texts(texts, row_counts, operand) for operand in rank_by[1]]
        return np.sum(operands, axis=0) if rank_by[0] == "Sum" else np.max(operands, axis=0)
    tokens = [(text or "").lower().split() for text in texts]
    lengths = np.array([len(words) for words in tokens])
    row_count = row_counts[lengths > 0].sum()
    relative_lengths = lengths * row_count / max(1, lengths @ row_counts)
    scores = np.zeros(len(texts))
    for term in set(rank_by[2].lower().split()):
        frequencies = np.array([words.count(term) for words in tokens])
        term_row_count = row_counts[frequencies > 0].sum()
        rarity = np.log1p((row_count - term_row_count + 0.5) / (term_row_count + 0.5))
        scores += rarity * frequencies * 2.2 / (frequencies + 1.2 * (0.25 + 0.75 * relative_lengths))
    return scores
