# A purge ignored a format 3 snapshot that was taken during an import

Found by a model tester of purges. A snapshot was taken between the commit and the publication of a replacing import, before an upgrade.
The purge then completed without naming it, although it held all replaced rows.

## Cause

A pinned head of format 3 has no jobs, which the proof took for the absence of a committed import.

## Fix

Such a head bounds the proof at 0. Formats 1, 2 and 4 store the imports. An earlier attempt counted the `import_commits` of the pinned head, which
format 3 does not have.

The cost: a pin of format 3 also blocks the purges that preceded it, if it retains an object that the current version does not.

## Test

`pinned_head_of_format_3_proves_no_purge_during_an_import`.
