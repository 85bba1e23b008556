# Orders by attributes, and counts by group

## Problem

Counts for 500 matters took 500 requests, and rows could not be ordered by date. Rows are stored by vector similarity, so values from the records
would cost a read per row.

## Design

The filter columns have codes that sort as their values do. Each segment selects on codes, and decodes only what it returns. The first rows under a limit per
group, and the smallest groups, can both be merged from truncated replies, so no stored format changed. A secondary index was not tried.

| Difficulty | Choice | Rejected |
|---|---|---|
| Columns lack the log's patches | The coordinator fetches the patched rows' values, and the owners skip those rows | Patches on the owners: a lookup by id in every inner loop |
| Ties go by id, and long ids are in pages | Compare page indexes, keep the ties, and load their pages. A first pass without ids bounds the leading attribute | One pass: every segment loads up to `limit` pages |
| Each segment can return `limit` entries | Runs are visited in stages that fit an eighth of the largest reservation | One stage: gigabytes at 15,000 segments (calculated) |
| More than 10,000 groups without `top_k` | 400 | Silent truncation |

## Measurements

`tools/time_review_queries.py --chunks 300` on generated rows of 64 dimensions, with three query nodes and the `brief` store. Medians of 12 requests, from one run
each on an overloaded machine. About 55 ms of each is the version check.

| Query | 10,000 rows, ms | 3M, first version: ms, CPU ms | 3M now: ms, CPU ms |
|---|---|---|---|
| 100 newest rows | 70 | 68, 12 | 71, 12 |
| 100 newest documents | 76 | 133, 143 | 95, 69 |
| Newest row of each of 500 matters | 62 | **1,571, 2,504** | 258, 360 |
| Count by matter | 50 | 145, 120 | 78, 34 |
| Count by matter and tag | 61 | 355, 315 | 220, 200 |
| Count by document, first 1,000 | 44 | 156, 138 | 86, 34 |

The worst gap was an order whose groups never fill the limit, so that no cutoff rules out rows. Most rows were hashed several times and sorted. Three changes
were measured only together: dense group indexes instead of hash tables, a group's cutoff that moves at once instead of at the next sort, and direct access to
scalar codes.

What remains is linear: about 10 ns per row for a count by one scalar, and 65 ns with an array. At 4 billion rows that extrapolates to 40 and 260 CPU-seconds
over all nodes, so such queries need a filter there. With long ids, a segment repeats its selection to list its pages, up to four passes in all.

## Returned attributes

A lookup of 10,000 ids with one filterable attribute read 8,618 records. The sort keys and groups of its rows are already known, and one more select returns other scalars by position.
A segment answers that only from columns that it holds, since a page of a column or a dictionary would cost a read per attribute instead of one per row. The other rows are read as before.
So are arrays, whose columns lack the order, and floats that are zero, whose keys lack the sign.
