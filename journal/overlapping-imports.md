# Receipts for sampled rows

## Problem

[Receipts](import-receipts.md) recognize equal files. A source that is exported again usually has a few more rows, so its import undid the deletes and the privilege tags
that clients had written meanwhile.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| `on_conflict: fail` unless confirmed | Every intended update of rows would need a flag, also without a later write. It misses rows that are deleted |
| A record of each id that was written or deleted after an import | Exact, but it keeps ids that a purge must erase, and grows with every write |
| Samples of the ids alone | It would recognize new vectors too. But ids such as Bates numbers can be enumerated, so their hashes would outlive a purge as plain ids |
| Digests of content-defined ranges of rows | They depend on the order, and their number grows with the rows |
| **The 32 smallest row hashes of an import, and at least 2 for each file** | Chosen |

## Decisions

- **The smallest hashes are a MinHash sketch.** Two files whose rows have the Jaccard similarity J share none of k with a probability of at most about (1 - J)^k: 3% at 0.1 and 72% at 0.01 for k = 32 (calculated).
- **A sample is an ordinary receipt whose first 32 bits are zero.** Archives, backups and restores need no new field.
- **An overlap needs no confirmation if it replaces the only file of the last import, and nothing has followed.** A user can so correct a file once.

## Wrong guesses

The first rule accepted any overlap with the last import, because it undoes no write. But imports set tags too, and a tester [lost them in two ways](bugs/overlapping-import-undoes-imported-tags.md).
An overlap now follows the rules of an equal file. Samples of the attributes would tell a source that only grows from a corrected one, but they miss a correction of a few rows, and would confirm guesses of purged attributes. They were not built.

## Costs

A receipt takes about 60 bytes, so hourly imports of one file add 17 MB a year to what each commit reads, instead of 0.5 MB (calculated). A sample confirms a guess of the id and the exact vector of one row,
where a receipt of a file needed all of its rows.
