"""The violations and figures of one check."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

PRINTED_VIOLATION_COUNT = 5


@dataclass
class Report:
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    counts: Counter[str] = field(default_factory=Counter)
    figures: dict[str, object] = field(default_factory=dict)

    def add_violation(self, promise: str, evidence: str) -> None:
        self.violations[promise].append(evidence)

    def format_text(self) -> str:
        lines = [f"{name}: {value}" for name, value in [*sorted(self.counts.items()), *self.figures.items()]]
        for promise, evidence in self.violations.items():
            lines.append(f"VIOLATED {promise}: {len(evidence)} times")
            lines += [f"  {text[:600]}" for text in evidence[:PRINTED_VIOLATION_COUNT]]
        return "\n".join([*lines, "FAILED" if self.violations else "PASSED"])
