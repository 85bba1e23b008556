# Proving that a cluster continues a backup

## Problem

A backup replaces its predecessor, and a restore skips a namespace, if the cluster has "a successor": a head with the same time of first creation and a greater version. Model testers passed that test
with an older replica that had reused the versions, and with a namespace that was deleted and created again. They failed it with an intact cluster whose first import had been cancelled.

## Options

| Option | Outcome |
|---|---|
| Also compare `created_at_ms` | It refuses every later backup of a namespace that was created again, and a replica has the same value |
| A random id per backup, beside the previous one | A restore from a copy of the destination that is two backups old could skip nothing. A delayed request of an earlier command could push out the id that counts |
| A list of the last ids | An hourly destination pushes out a monthly one |
| **The last generation per destination** | Chosen |

A command stores `(destination, generation)` only after it has verified the previous backup, and generations commit in order. So by induction, a head whose mark is at least the backup's generation includes
that backup. Keeping the maximum makes delayed requests harmless. The id includes the destination's location, since otherwise a replica that continues a copy would pass the original's generation.

The mark has a request of its own, after the export of the current version. Inside `BeginExport` it would have saved a commit, but any key that exports could have pushed marks out, and
a head with the mark could have lacked a snapshot of the backup.

The comparison has four results. Only `Successor` lets a restore skip a readable namespace, and only `Diverged` stops a backup. Without a proof the result is `Diverged`, which deletes nothing.

## Cost

One commit per namespace and backup, and up to 128 marks in a head, about 1.5 KB. A replica that has the backup's version but lacks the mark is refused, although it is whole.
A backup of format 1 has no mark, so the earlier test applies to it once.

## Purges

The index had one number, up to which purges counted as applied. It was wrong whenever a version still had overwritten rows: during an import, and in a snapshot that was taken then. Now each
version records through which version it has no deleted row. The packs are rewritten when a new purge arrives, or when a version below the last purge leaves the backup.

## Failures

The packs of a failed namespace stay, and the index names them. Selecting them by their namespace's tag would have needed no names, but an earlier command may still be deleting older packs with that tag.

Keeping them conflicts with a full disk. Deleting them at once loses the progress of a backup whose disk is about to be enlarged, and never deleting them lets one large namespace fail all others for good.
So they are deleted on demand: first those of which the failed attempt has found less than half of the rows, then 1, 2, 4 and more packs of larger namespaces. Only a local destination does so, under its lock.

A truncated index made a destination unusable. Starting again would let an empty cluster erase the packs, so the index is written twice instead.
