# A cursor with a group limit ended at half its limit

Found by a model tester of queries. A search with `limit.per` of 2 got 400 after 5,000 rows in 5,000 groups.

## Cause

The limit of 10,000 applied to the sum of the ids and the groups.

## Fix

It applies to each of them.

## Cost

The largest cursor has up to 260 KB more.

## Tests

`test_a_search_with_a_group_limit_continues_until_ten_thousand_rows`.
