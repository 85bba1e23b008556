"""Black-box check of pagevec's guarantees under load and faults. See docs/guarantees.md."""
