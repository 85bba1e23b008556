"""The documented meaning of the text filters, for words that spaces separate."""

import fnmatch
import itertools
import re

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
