# A purge ignores a format 3 snapshot that was taken during an import

Not fixed. Found by a model tester of purges. A snapshot was taken between the commit and the publication of a replacing import, before an upgrade.
The purge then completed without naming it, although it held all replaced rows. Releasing such a snapshot before a new purge avoids that.

## Cause

A pinned head of format 3 has no jobs, which the proof takes for the absence of a committed import.

## Failed attempt

Counting the unpublished `import_commits` of the pinned head did not change the result on a bucket of the released binaries. Untried: letting every
pin of format 3 block all purges.

## Test

`pinned_head_of_format_3_proves_no_purge_during_an_import`, expected to fail. It checks the bound of such a head, not a stored bucket.
