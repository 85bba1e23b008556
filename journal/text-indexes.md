# Text indexes

Discovery needs every literal match. On real legal text, vector search had none in its top 10 for 42 of 100 names and 54 of 100 phrases.

## Where the index lives

| Option | For | Against |
|---|---|---|
| **One index per segment, whose document numbers are row positions** | Deletes, filters, snapshots, purges and placement apply unchanged. A text filter is one more bitmap | A query reads every segment that its other conditions admit: 9,900 ranges for three terms in 4 billion rows (calculated) |
| Independent indexes, sorted by matter | 120 ranges, but the same bytes | Their own deletes, compaction, purge and mapping to rows |
| Postings resident on the owners | No read | 1,340 GB per replica with positions, where 220 GB are free (calculated) |

Postings are pages that owners load on demand and can evict. At 198 words per row, tantivy takes 6 bytes per row for the dictionary, 146 for postings and 200 for
positions, and 32 µs to build them.

The whole dictionary of a segment is one page, so a cold filter takes two rounds: terms, then postings. A body under 64 KiB is in the page of the terms, so a small log
object takes one. tantivy passes no context to a read, so a query lends its loaded ranges to its thread, and all queries share one open index.

## What is not left to a library

- **Proximity.** tantivy's scored phrases with a slop of 5 missed 339 of 61,290 matches. A short function tests the positions instead, for indexed rows and for patched values alike.
- **Globs.** `globset` matches bytes, so `m?ller` would miss `müller`. Globs are translated to regular expressions.
- **Omitted words.** Dropping a word of an operand that exceeds `max_token_length` would widen a delete. Such an operand gets 400.

## Indexing an existing attribute

A segment without a section can mean "no value" or "written earlier". The schema's `backfilled` tells them apart, so a new attribute rewrites nothing. A filter is refused
until every run and log object has a backfilled index, because a partial answer would look complete.

The simulation found a mistake there. A committed import reserves the types of its attributes, so a write that declared one of them seemed to index an existing
attribute, and its own delete filter was refused. A reserved attribute now counts as new.

## Text in every copy of a record

50,000 real vectors of 768 dimensions, with 1,200 bytes of text each, and 300 searches for the top 10 that return the text. All took one round.

| Records | Reads per search | kB per search |
|---|---|---|
| Three extra copies, with text (today) | 2.72 | 967 |
| Three extra copies, without text | 2.53 | 850 |
| One copy, with text | 4.30 | 761 |

With the text stored once, a search that returns only ids would read 12% fewer bytes, and a row would take 16.6 kB in the bucket instead of 21.4 (calculated). A search that
returns the text does not know its top 10 before it has read the vectors. To keep its single round, it would have to read the text of every candidate from the one copy: the
third row, or 58% more requests, which cost more than bytes. So the text stays in the copies. The expectation of 40% more bytes per search was wrong: the read planner
answers larger records with shorter ranges.

With 12,000 bytes of text on 30,000 such vectors, the three layouts took 4.10, 2.52 and 5.42 reads, and 1,656, 898 and 1,072 kB, in one run. Some searches of the first two took a second round. So for text of four times
its vector, storing it once would save a search for ids 39% of its reads, and cost one that returns the text at least 32% more. No layout with the text stored once was built.

## Cost of the filters

`tools/time_text_filters.py --rows 200000 --repeats 9`, with nine random lines of real text per row and no record copies. It ran **once**, on a machine with six times as many
runnable threads as cores, so the table has only the CPU milliseconds of all query nodes. On 1,000 rows, every case took 4 to 16.

| Filter | First count | Repeated count | Search |
|---|---|---|---|
| None | 7 | 7 | 13 |
| All of 3 terms | 33 | 9 | 44 |
| Any of 3 terms | 21 | 14 | 28 |
| Prefix of 2 letters | 29 | 22 | 42 |
| Phrase of 3 words | 49 | 16 | 24 |
| `of the` | 64 | 60 | 78 |
| `of the` in 0.1% | 10 | 9 | 23 |
| Regex | 60 | 60 | 109 |
| Regex in 0.1% | 12 | 11 | 9 |
| Regex and its term | 25 | 25 | 35 |
| `IGlob` of `*term*`, with anchors | 595 | 650 | 1,119 |

- **Candidates.** Each text condition was first evaluated on the whole segment, so a restricted one did the work of the unrestricted row above it. Now the conjuncts run from the
  cheapest on, positions are decoded only for the remaining rows, and only their pages of strings are read. The earlier code was not timed.
- **Anchors.** The glob was the worst case: `\A.*term.*\z` makes the engine visit each byte. Without the anchors, it searches for the literal. One thread then scans 67 MB
  in 20 to 28 ms instead of 167 to 176, in six alternating runs outside the cluster.

## Memory

**Builds.** 64 MB of random words took an indexer with `--memory 256MiB` to 1,113 MiB: tantivy's writer needs about 130 bytes per distinct token, and the estimate of a build ignored text.

| Option | Outcome |
|---|---|
| Reserve that worst case | Rejected: 26 times the text for tokens of 4 characters (calculated) |
| Cut segments by their text | Rejected: at a million rows per segment, every vector search would pay for five times as many segments (calculated) |
| **End a writer at the size of the segment's text, and merge the partial indexes with tantivy** | Chosen. The merged bytes equal those of one writer. A segment whose writer stays below that size merges nothing |

The peak of the allocated bytes, on 32 MB of random words of 4, 5, 7 and 39 characters, is then 4.7, 6.9, 7.4 and 5.0 times the text, and 2.1 times for prose. The guess was 5: growing buffers exist twice.
The first version compared the limit with all that a writer reports. An empty one reports over 8 MB, so each row of a small segment became an index, and a write of 12,000 rows timed out.
Builds and commits reserve 8 times. An indexer knows only the size of all attributes, so it applies the factor to that, and builds smaller runs if its memory requires it.
A commit takes the schema from the node that received the write.

**Patterns.** An owner held all strings of a segment at once: 551 MiB for 480 MB of text under `--memory 256MiB`. Now a `PatternScan` tests one group of pages at a time, and keeps only the bitmap. Later
stages reuse that bitmap, where each of them had scanned again. Each group waits for the memory pool and for its tenant's turn.

For 128 MB of strings under `--memory 64MiB`, a count added 132 MiB before, and still 73 to 106 MiB with groups: the pages filled the cache, and the allocator kept more. So the strings of a batch
bypass the cache if they exceed a quarter of it.

## Gaps

- A search evaluates its text conditions again in each round of its traversal, and on whole segments even if most rows match.
- A pattern scan does not load its next group of pages while it tests one.
- Postings are read even for a segment in which the other conditions match nothing.
