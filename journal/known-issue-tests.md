# Expected failures, and restored tests

A model audit listed the tests that had been eased, and model testers wrote the scripts behind `tests/known_issues`.

## Scaling the scripts down

| Case | Reduction | Result | Without the trigger |
|---|---|---|---|
| Saturated store link | 16 nodes instead of 52 | 0 of 60 queries/s succeed | Passes |
| Filter delete during an import | A quarter of the rows and of the memory limit | 419 MiB of 320 | 226 MiB |
| `memory-growth` | The difference of the capacity at 24,000 and 48,000 rows | 178 bytes per row of 171, without deleted rows or the basis | |

## Sixty coordinators

With CPUs eight times slower than normal, the ramp understated the capacity so much that 1.2 times the load caused no refusal. Three times the load had a p99 of 1,453 ms.
The tests use the factor of four of the other overloaded replicas, require refusals, and hold the load for 15 s, which keeps each within a CPU minute.
At three times the capacity, successful queries have a p99 of 1.03 to 1.11 s against the limit of 1 s. That is an expected failure; no fix was tried.

## Deleted results in small segments

The older layout of that recall test is a second case. With a `recall_target` of 0.99 it finds 296 of 300 neighbors, one fewer than before the search's changes for noisy copies and filters.
Six other seeds have 0.993 to 1.000. The original seed stays, as an expected failure.

## The text of the log

A text filter loaded 1,502 bytes for each unindexed row with 1,500 bytes of text. [Log objects now have pages](bugs/text-filter-loads-log-text.md).
