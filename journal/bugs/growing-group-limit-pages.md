# Pages of an order with a group limit grew until they failed

Found by a model tester of queries. With 600,000 rows in 100 groups, the page after 190,000 rows got 400 for its memory.

## Cause

Owners apply the whole group limit, so each page selected one more row for every earlier row of an unfilled group.

## Fix

A scan selects at most 2,000 such rows. If it leaves the page incomplete, the next one continues after it, without the groups that it has filled. Sending the capacity of each group to the owners would take one scan, but they compare codes, and would have to load dictionary pages for up to 10,000 groups.

## Cost

A page takes one more scan for each 2,000 rows of groups that fill within it.

## Tests

`later_pages_of_an_order_with_a_group_limit_need_no_more_memory` and `test_an_order_skips_thousands_of_rows_of_groups_that_fill_within_a_page`.
