# Compiling a case-insensitive pattern blocked a node

Found by a model tester of libraries. Eight `IGlob` patterns of 500 wide classes occupied an I/O thread for a minute.

## Cause

`regex-syntax` folds a class by visiting each of its code points, before any size limit applies. Queries compiled their patterns on I/O threads.

## Fix

The parser of a request sums the widths of the folded classes on the syntax tree, and refuses more than 16 times the Unicode range. A query compiles on the heavy pool, one pattern per job, so its timeout ends that work. Stored filters have no such limit.

## Cost

A case-insensitive pattern with 17 classes like `[\s\S]` gets 400.

## Tests

`operands_stay_within_their_limits`.
