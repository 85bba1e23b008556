# Imports are identified by their content

## Problem

A repeated import restores the rows that were deleted after the first one. The command inferred a repetition from paths, modification times,
clocks, row counts and a final acknowledgment. Each repair added a key or a field, and five tested cases still lost a delete. A sixth was plain use: a
restarted job downloads the same bytes again, and so has a new modification time.

The acknowledgment cannot work. A command that is killed just after it leaves the same state as one that has finished.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| An import id from the caller, by default a hash of the files' revisions | The default misses a second download and another path. A subset of the files has another id |
| A hash of each file's bytes | Misses a file that is written again with other metadata or compression, and parts that come over HTTP |
| One digest for the whole import | Misses a directory that has gained a file |
| A tombstone for each deleted id | Exact, but it keeps ids that a purge must erase, and does not protect overwrites and patches |
| A boolean confirmation | A script that repeats the confirmed command confirms again |
| **A digest of ids and vectors per file, and a confirmation that names a version** | Chosen |

## Decisions

- **The digest is a sum of row hashes.** So part sizes and row order do not matter, and the sum over all files recognizes the same rows in other files.
  The command hashes before it drops a part's repeated ids, because that step depends on the part size.
- **The committer decides,** at the base of its swap. It stores the archive before the swap, like a log object, so garbage collection and pins need no new rule.
- **Any write counts as a change.** Comparing ids would need the tombstones above. The cost is a confirmation that was not strictly needed.
- **Archives are merged at 8.** The head has at most 24 references. A receipt takes about 60 bytes, so 100,000 files make a commit read 6 MB (calculated), while writes to that namespace wait.
- **A cancelled import keeps its receipts.** A delete after its commit was acknowledged as applying to its rows.
- **Over HTTP, the node reads the summaries of the first 256 parts.** They hold all ids, and a request cannot read 100,000 of them.
- **A missing archive matches everything until one confirmation,** like the imports of earlier formats. Failing forever would leave only a copy of the namespace as a remedy.

## Wrong guesses

The first rule was: accept a repetition if nothing has followed the latest receipt. It had three holes, each found by reading and now tested.

| Sequence | Loss | Fix |
|---|---|---|
| A file, a corrected file with other attributes, the first file again | The correction is undone, since it only renewed the receipt | After a repetition, only parts with the same fingerprint pass unconfirmed |
| A confirmed import is cancelled, and repeated without the flag | Nothing has followed the new receipt, so earlier deletes are undone | The cancellation counts as a change |
| Files without ids in another order, or with another `--first-id` | Other digests, and a deleted vector returns under a new id | A second digest of the vectors alone |

## Costs

A refusal comes after the upload, since the digests need one pass over the files. The command then aborts the upload, which holds deleted rows
and would delay a purge. A repeated command now exits with 1 where it once reported the first publication: equal receipts do not show that the attributes are equal.
