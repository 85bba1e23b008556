# Compiled patterns were not charged

Found by a model tester of queries. Four requests of 256 patterns took a node with `--memory 256MiB` to 2.4 GiB.

## Cause

Only the bytes of the operand were charged. Each owner held its own compiled copy while a subquery waited, and each pattern kept one cache for each thread that had used it.

## Fix

A query charges each pattern as it compiles it, and drops them all before it waits for memory. An owner compiles a pattern for one group of pages and then drops it. A pattern retains one cache of bounded size.

## Cost

An owner compiles once per group of pages instead of once per subquery. A query is charged at least 128 KiB per pattern. Those of [writes and exports](uncharged-write-patterns.md) were charged later.

## Tests

`compiled_patterns_are_charged_to_the_query` and `operands_stay_within_their_limits`.
