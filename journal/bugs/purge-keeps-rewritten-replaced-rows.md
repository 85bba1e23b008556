# A purge kept replaced rows whose ids were written again

Found by a model tester of purges. A replacing import was committed, a purge followed, and some of the imported ids were upserted or deleted before
the publication. The purge completed while runs still held the original rows of those ids.

## Cause

An import overwrites rows at its commit. Its publication skipped every row with the id of a later write, also the old row of a write that was still
in the log. The flush marked that row with the version of the write, which is above that of the purge. So did a flush before the publication, and a
compaction that carried such a delete over to its output.

## Fix

The publication skips only the ids of flushed writes. So does the check for an additive import, which the first attempt missed: an import counted as
replacing nothing if all its replaced ids had logged writes.
While a replacing import is unpublished, flushes and compactions record their deletes at its
commit version (`find_delete_version`). The cost: a purge also rewrites runs whose only deletes followed it during such an import.

## Tests

`purge_erases_a_replaced_row_whose_id_has_a_logged_write`, `purge_erases_a_replaced_row_whose_id_has_a_flushed_write`. The compaction's case was
found by reading, and has no test of its own.
