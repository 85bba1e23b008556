# Cursors

## Problem

With `offset`, a search determines all skipped rows again. Page 5 of 50 documents read 155 MB instead of 13. A write between two requests also shifts
the pages, so a reviewer can miss a row. Nodes keep no state, so a cursor must carry all that the next page needs.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Pin a version and a traversal | State on a node or in the head, and deleted rows would return |
| The last distance and id, as a lower bound | Constant in size. But a row that `ANN` has missed is then skipped for good, the codes cannot tell the returned rows near the bound from the others, and every write changes all BM25 scores |
| **The returned rows, as a filter** | It grows with the pages, and so ends at 10,000 rows, as `offset` does |

The filter needs nothing new on the owners, and serves `ANN`, `kNN` and `BM25` alike. Long ids are the 24-byte digests of bulk deletes. A full group
replaces its ids, and a group with room left has a count. An order has a total order that writes do not move, so its cursor is the last row, with no limit.

A bound on long ids would load one key page of every segment for each page of results. So up to 128 rows that tie with the last one are excluded as a set, whose
hashes select the pages. This follows from the code, and was not measured.

Every full page has a `next_cursor`, even if it cannot be continued. Otherwise the limit would look like the end of the rows.
The cursor is not signed. A forged one only adds conditions, and its values are checked against the schema.

## Cost

A later page is no exact repetition of the first: its rows are spread over more ranges, and lie closer to the next ones. These are reads and recall on 80,000 real embeddings, for 40 queries
of each kind. A page's recall counts the nearest rows that no earlier page has. Each took 1.00 to 1.02 rounds. [Groups](group-limits.md#one-read-plan) have their own table.

| Rows per page | Page 1 | Page 2 | Page 5 | Page 5 by `offset` |
|---|---|---|---|---|
| 10 | 2.8, 0.985 | 3.5, 0.985 | 5.4, 0.987 | 9.0, 0.970 |
| 50 | 9.0, 0.994 | 12.9, 0.994 | 21.3, 0.994 | 32.1, 0.987 |
| 10, short queries | 3.9, 0.987 | 5.0, 0.995 | 8.3, 0.977 | 12.4, 0.952 |
| 50, short queries | 12.4, 0.990 | 19.2, 0.988 | 34.5, 0.988 | 47.8, 0.970 |

**Wrong guess:** that page 5 would stay within twice the bytes of page 1. It has 1.8 to 2.6 times.
