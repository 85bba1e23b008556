# A purge ignored what imports retain

Found by a model tester of snapshots and purges. A purge completed while an abandoned import had the deleted row in a part, or protected orphaned log
objects of its epoch. Another model tester showed that a snapshot from between an import's commit and its publication kept the overwritten rows, and
was not named.

## Cause

Collection retained the epoch of every job, but the proof considered only committed imports. A pinned head had no jobs, so nothing showed that its
rows were already overwritten.

## Fix

The pass that lists the objects reports a bound for every pin and job in its `Retained`. An import that began before the purge limits the proof, and
is named in `purge.blocking_import_ids`. A pinned head keeps its imports.
An import also starts only with the validation set of the current manifest, because it stores that set. That race was found by reading, and has no
test.
The cost: an abandoned import delays a purge until it is cancelled or expires, whatever rows it has. Pinned heads of format 3 still lack their
imports.

## Tests

`purge_names_an_uncommitted_import_and_completes_after_its_cancellation`, `purge_names_a_later_snapshot_with_rows_that_an_earlier_import_overwrites`.
