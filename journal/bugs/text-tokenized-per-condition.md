# Each condition tokenized a patched text again

Found by model testers of writes and of queries. After 20 MB of text patches, counts by 100 phrases timed out, and occupied the threads that the flush needed, until writes were refused.

## Cause

The rewrite of a filter tokenized each patch once per condition, each time with a new cache of stems, and again for each class of results. Rankings and filters on fetched rows also tokenized per condition.

## Fix

`TextEvaluator` tokenizes a value once for all conditions, keeps only their terms, and reuses its stems for the next patch.

## Cost

Each query still tokenizes the unindexed patches once.

## Tests

`conditions_on_one_attribute_share_its_tokens_until_the_next_row`.
