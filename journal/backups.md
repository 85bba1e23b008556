# Backups and restores

## Problem

A backup was one `pagevec export` per namespace and snapshot, and a restore was an import of each. That lost every snapshot and import receipt, and versions began
again at 1, so a recorded version named other rows. Each backup was full: calculated for 4 billion rows, 12.7 TB a night for 95 GB of new rows.

## What a repeated backup compares

| Option | Why not, or why |
|---|---|
| Copy the new objects of the bucket | Compaction rewrites about 9 TB a day at that size (calculated) |
| `export --since` a snapshot that the last backup has left | The snapshot keeps deleted rows in the live bucket, so each purge and the erasure deadline would wait for the next backup. After a compaction it doubles the storage. A restore replays a chain, in which one lost delete revives a row |
| A base and change files, compared by stored digests | No snapshot, but the chain stays, each legal hold needs a place in it, and a purge must rewrite it |
| **Rows stored by their content hash, and a bitmap per version** | Chosen |

The nodes send the digest of each row, as for `export --since`, and the command fetches the rows that no pack has. A version lists exactly its live rows, so deletes are
never recorded or replayed, and it does not matter what has happened since the last backup. Snapshots share their rows. A purge rewrites the packs that have an unlisted row.

The price: the nodes read every row of a changed namespace, and the parts with a changed row twice. A patch stores the vector again. The command first held 24 bytes per stored
row, which is 96 GB for one namespace of 4 billion rows. It now [joins the hashes on disk](bugs/backup-memory-grows-with-rows.md).

Measured once, on 500,000 real rows of 768 dimensions (1.5 GB), with one node, the `instant` store, a local destination and the test build. Other work kept the machine's load above 100, so CPU time is the better guide.

| Command | Written | Node's reads | Wall time | CPU of the command | CPU of the node |
|---|---|---|---|---|---|
| First backup | 1.5 GB | 1.55 GB | 6.9 s | 8.3 s | 11.3 s |
| Without a change | No rows | None | 0.2 s | 0.1 s | 0.0 s |
| After 5,000 upserts, 1,000 patches and 1,000 deletes | 18.6 MB | 1.59 GB | 4.4 s | 1.7 s | 8.1 s |
| After a purge of those random rows, which touches every pack | 1.5 GB | With the purge's: 3.2 GB | 12.0 s | 11.4 s | With the purge's: 21.6 s |
| Restore | | | 151 s | 3.8 s | 137 s; the first import took 161 s |

## An empty cluster must not erase the backup

A namespace that the cluster lacks was either deleted or lost, and a scheduled backup of the replacement cluster would drop it. Versions cannot tell: a namespace that a client
has created anew soon passes a small one. The id of a bucket changes with its endpoint and its secret. So a head keeps the time of its first creation through deletions and
restores, and a backup accepts only a head with the same one. A restore uses the same test to skip a namespace that was deleted since. [Marks](backup-histories.md) have since replaced that time, except for backups of format 1.

## Restoring

A snapshot is a pinned head, so its rows must have been the namespace's rows. The restore imports each distinct version into the emptied namespace and pins it, while a field of the
head refuses clients. Applying only the differences would be cheaper for many holds, but needs a write path that bypasses that refusal, and cannot go between two schemas that conflict, as after the
restore of a snapshot. It was not built. Each request names the restore and the step, so a delayed one changes nothing.

The commit protocol raises a version by exactly one. Instead of a second way to skip versions, the first request runs the recovery of `recover-head`. Snapshots cannot keep their versions,
because caches and garbage collection identify a head by that number; they list the original one beside it.

## Replicated buckets

Each figure is from one run. With a mean replication delay of 2 s per object, `recover-head --accept-data-loss` recovered 0 of 10 replicas of a namespace with 350 rows/s, because it tried only the newest head.

| Change | Replicas recovered |
|---|---|
| Each publication also stores the head that it replaces | 1 of 10 |
| Each candidate's log also ends before its first missing object | 8 of 10 |
| That object has the publication's own head too | 10 of 10 |

The wrong guess was that publications are frequent. In those 25 s there were few after the import, so the fallback was mostly the head before it, without rows. The stored heads are still needed once a run, which is large,
arrives after the manifest that names it. They take 17 keys that are overwritten at exponentially growing intervals, so garbage collection does not know them. Keeping earlier index pointers in the
head would add to every swap, and pair an old index with a newer schema.
