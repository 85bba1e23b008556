# Intact objects gave `corrupt_data`

Found by a model tester of object stores. With 1% of the bodies damaged, about 35 of 2,000 queries of 45 reads each failed.

## Cause

The four attempts were those of the whole query, although each failed on another range.

## Fix

`retry_on_corruption` counts equal errors, and stops at four of one, or after 32 attempts. A search also repeats a damaged range by itself,
because hardly any whole attempt succeeds if 10% of the bodies are damaged. Lookups still repeat all their reads. A corrupt range is now read up to 16 times.

## Tests

`damaged_reads_of_different_objects_do_not_count_together`, `a_search_repeats_only_its_damaged_reads`.
