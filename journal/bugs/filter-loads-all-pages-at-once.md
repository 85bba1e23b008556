# A filter on long strings loaded all their pages at once

**Found by** a model tester of overload.

**Symptom.** With a filterable string of 4,000 bytes per row, one search with `In` of 3,000 values took a node with `--memory 128MiB` to 1.3 GiB.
On 350,000 unindexed rows, a count, a search, an order and a count by group each took it to 1.5 GiB.

**Cause.** A subquery loaded the pages of all its segments, and a coordinator those of all log objects, before it evaluated any. Only the batches of long
operations had a reservation. They were divided by the size of their segments, which says nothing about that of their pages.

**Fix.** `PageBatches` replaces the three loops that loaded pages. In each stage it ends a batch at an eighth of the guaranteed pool, 48 MiB by default, and finishes that batch before it loads the next.
The results are merged after each batch. The pages are reserved before they are read, and the reservation lives in `SegmentData`, so it ends with them.
Each stage has its own class in the pool, because a batch holds the pages of one stage while it waits for those of the next.

**Rejected.** Releasing the reservation in order to wait for a larger one: every waiting query would hold its earlier pages uncharged.

**Cost.** A query waits for one round of reads per batch. A search that lacks over 256 KiB of pages can wait for memory.

**Limits.** A batch has at least one segment or log object, whose pages are loaded together.

**Tests.** `queries_on_long_strings_load_the_pages_of_a_log_in_batches`, `queries_on_long_strings_load_the_pages_of_segments_in_batches`,
`test_filtered_search_on_long_strings_stays_within_the_memory` and `test_filter_on_long_unindexed_strings_stays_within_the_memory`.
