# Filter writes share commits

## Problem

A filter is evaluated on the columns of a published version, so a write with one had to be the first of its swap. On a store with 20 to 80 ms
requests, a namespace committed five of them per second. At twelve per second the queue outgrew the write timeout, and 69% of all writes, plain upserts
included, ended as `outcome_unknown`.

## Options

| Option | Result |
|---|---|
| Share a swap only if no earlier write changes a matching row | Not built. Each write to one document would still take a swap. With Zipf traffic on 5,000 documents, the hottest gets 22 of 200 writes per second (calculated) |
| Evaluate each filter after the previous write, rewritten for its patches | Not built. The selects of a swap would be sequential |
| Read the attributes of every patched row, and execute the later writes in memory | Not built. It needs a further round, and the records of all matches |
| Evaluate all filters concurrently at the base, and test only the changed rows again | Chosen. 200 writes, half of them to one document, take 1 swap instead of 171 |

## Why the correction is exact

A write acts on each row independently, so its evaluation at the base holds for every row that the swap has not changed. For the others:

- A deleted row matches nothing, and all attributes of an upserted row are known.
- A patched row keeps its result if the filter tests no patched attribute. Otherwise the filter is evaluated in three-valued logic on the combined patch.
- `And(document = 7, tag != x)` stays unknown for a row of document 8 whose tag was patched. So a second select at the base finds the rows that match the
  conjuncts on unpatched attributes.

An unknown result defers the write, and so does a possible refusal: too many matches, a row near its size limit, or a range delete of a row without the attribute.
The first write of a swap needs no correction, and the queue stays in arrival order, so none starves. A write that is refused at the base counts as preceding the swap.
Only the first write may match more than 1,024 rows, which bounds the memory.

## What else relied on one filter per swap

- **Pending imports.** The log object holds the disjunction of its delete filters. Their order is irrelevant, because an imported row survives only if no later
  write names it and no later filter matches it. But a row that is upserted and then matched must be logged as a delete *by name*. As a mere match, it would let the imported row with its id appear.
- **Unknown swap outcomes.** A committer assumed that any swap of the same version gives a request the same ids. Another committer can form another group, so it now reports
  the ids of a filter only if the head has its own log object.
- **The simulation's model** took the order of a swap's writes from the log object, and ran conditional deletes first. Taking it from the idempotency records was a wrong guess: archives are sorted. It now uses the receipts.

## Refusing a queue that cannot drain

Conditional writes to one row still take a swap each. Before each swap, the committer estimates the swaps that precede each waiting write, and refuses those that would approach their timeout.
Of 1,000 simultaneous conditional patches of one row, about 750 had an unknown outcome after 30 s. Now at least 90% of the refusals come within six swaps.

A running mean of the swap durations refused part of a queue of 150 swaps that had enough time, with a limit of two thirds of the timeout and also of five sixths.
The mean now omits the slowest swap, and a single swap predicts at most 16.

Retries of one keyless body also take a swap each. At first they ended the group, so every later write waited behind them, unseen by the estimate. Other writes now pass them too.

## Measurements

Two query nodes and one indexer, development builds, 100,000 rows, 20 to 80 ms per store request. The open loop sends 200 writes and 50 queries per second, and each write filters on one
document. *Mixed* writes tag it, tag it unless it has that tag, or replace it. These are single runs, on 32 cores with a load average of 100 to 190.

| Writes | Rows per document, dimensions | Seconds | Commits | p50, p99 in s | Failures |
|---|---|---|---|---|---|
| Mixed, Zipf | 10, 64 | 40 | 151 | 0.40, 0.75 | None |
| The same, while the queries' p99 was 0.49 s instead of 0.16 | 10, 64 | 30 | 80 | 0.61, 1.92 | None |
| Deletes, uniform | 10, 64 | 30 | 120 | 0.39, 0.69 | None |
| Tags, uniform, with flushes that index patched rows again | 20, 768 | 40 | 50 | 9.6, 26.8 | 21% got 429 |
| The same, Zipf | 20, 768 | 40 | 47 | 15.5, 28.3 | 23% got 429 |

The last two patch 4,000 rows per second, which fills the log's 4 MiB of patches. In a shorter uniform run, the median stayed below 0.6 s for the first 2,400 writes. No write had an unknown outcome.
