# A text filter beside an upsert blocked all writes

Found by a model tester of writes. A `patch_by_filter` with 300 phrases shared a swap with 700 documents of 10 KB, and all writes got `outcome_unknown` for two minutes.

## Cause

The committer tests a filter on the rows that earlier writes of its swap have changed. Its bound on that work counted the rows, but not their size.

## Fix

The bound includes the text that each condition tokenizes, and the elements of arrays. Above it, the write moves to the next swap, which has the index of the log object.

## Cost

Such a write takes one more swap.

## Tests

`filter_is_deferred_if_the_changed_values_are_too_large_to_test`.
