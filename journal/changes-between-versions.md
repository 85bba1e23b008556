# Changes between versions, and exports of a filter

Handing over one matter needed a copy of the namespace, or pages at 0.74 reads per row. A re-embedding lost the tags and deletes that were
made meanwhile, and nothing listed them. Rows have no version, the log is gone after a flush, and a compaction gives every row a new
position. The base runs of a large namespace are rebuilt after 4 to 8% of growth, so two versions a day apart can share no run.

## Options for the changes

| Option | Why not |
|---|---|
| A version in each record, and tombstones | A new record format, and tombstones keep the ids that a purge must erase. A restore moves versions backwards, and a row that leaves a filter needs its old value anyway |
| Keeping the log | It has no imports or restores, and it keeps deleted rows |
| Each part looks its ids up in the other version | Stateless, and the client would only download parts. But a compacted row costs a random read, and the old segments must be in memory. Estimated, not built: if 30% of 4 billion rows need a read of their own, that is 1.2 billion reads, or $480 per export |
| **A hash join of row digests** | Chosen. It reads sequentially, stores nothing, and compares content, so compactions, imports and restores need no case of their own |

The nodes hash each selected row to 32 bytes: its id, and its content without the excluded attributes. The command divides these among up to 512
temporary files, joins one at a time, and keeps a bitmap of changed rows per part. Then it asks for those rows. The join is in the client because it needs
scratch space, and nodes have no disk. For 4 billion rewritten rows it would move 256 GB and need 384 GB of `TMPDIR`; that is extrapolated.

The filter is applied to each version before the join. So a row that leaves it is a delete, and one that enters it is an insert. A delete has only the
id: its row may have left the filter because it became privileged. For the same reason there is no `update_preimage`.

## Skipping shared runs

A row of a run that both versions read is unchanged unless a delete bitmap, an overlay layer that only one version has, or either log names it.
Both sides must skip exactly the same rows, or the join reports inserts that did not happen. So that set depends on both versions symmetrically,
and a run that is scanned because many of its rows changed still omits the others. Runs count as shared only within the layout that each version reads.

## Reading the matches of a filter

The query nodes return a bitmap per run. A run is scanned if 1 of 64 rows matches, or 1 of 2 for a partition key, whose records are adjacent. Otherwise the
records are read by location, in parts that are cut by their real lengths, since a filter can select the largest rows. The reader tests every row again. That is also how a
filter applies to a snapshot that lacks its attribute or text index.

Each request repeats the options, and the job stores none. Storing them would have needed a feature flag, and would have put a filter of up to a million ids into the head.
A hash of the options and of the part counts is in the file names, so a directory cannot be resumed with others.

## Measurements

500,000 real embeddings, cut to 128 dimensions, with 120 characters of text and 500 Zipf matters as the partition key. One node, the `brief` profile, a test build with
assertions, and one run each on a machine with a load of 130. The times include the start of the command. Reads include loads of cold segments and those of the idle node.

| Export | Rows | Time, s | Reads | MB read |
|---|---|---|---|---|
| Everything | 500,000 | 6.5 | 153 | 346 |
| Without the text | 500,000 | 6.6 | 139 | 345 |
| The largest matter | 73,673 | 5.4 | 1,452 | 322 |
| The 10th | 7,344 | 2.9 | 111 | 23 |
| The 301st | 234 | 1.3 | 72 | 0.7 |
| One day | 167 | 1.4 | 195 | 0.4 |
| A rare token | 2,028 | 2.0 | 901 | 26 |
| A common token | 372,650 | 5.4 | 141 | 346 |
| `--since`, no change | 0 | 1.3 | 76 | 0.1 |
| 1,000 inserts, patches and deletes each, unindexed | 3,000 | 3.3 | 5,300 | 21 |
| The same, flushed | 3,000 | 3.6 | 5,304 | 21 |
| The same, after every run was rewritten | 3,000 | 8.5 | 345 | 1,382 |
| The same, for the 10th matter | 1,024 | 5.0 | 224 | 95 |

Skipping shared runs gains a factor of 65 in bytes. Without it, every comparison would cost as much as that after the rewrite.

## Wrong guesses, and what is left

- The records of a key were expected to cost their own size. They are stored between their copies and have graph edges, so they cost 3.1 kB per row against 0.7 kB in
  the sequential copy. A key with 15% of a run therefore reads almost as much as the whole run. Positions in the directory of the sequential copy would remove that.
- After a rewrite, each version is read twice: once for digests, and once for the changed rows. The second read of the snapshot only supplies deleted ids.
- A vector column of fixed-size lists cannot have the nulls of deletes, since pyarrow is known to fail on those. Files of changes use plain lists.
