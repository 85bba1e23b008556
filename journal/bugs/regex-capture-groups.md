# Capture groups allocated gigabytes

Found by a model tester of libraries. Eight patterns of 2.6 KB took a node with `--memory 256MiB` to 3 GiB.

## Cause

The PikeVM allocates a slot for each pair of a state and a capture group, which the size limit of `regex` does not count.

## Fix

Patterns are built by `regex-automata` without capture groups, which no filter reads.

## Cost

None.

## Tests

`operands_stay_within_their_limits`.
