# A purge ignored a format 3 snapshot that was taken during an import

Found by a model tester of purges. A snapshot was taken between the commit and the publication of a replacing import, before an upgrade. The purge
then completed without naming it, although it held all replaced rows.

## Cause

A pinned head of format 3 has no jobs, which the proof took for the absence of a committed import.

## Fix

Such a head has `import_commits`. A replacing commit without a publication limits the proof to the version that began the import. Newer pinned heads
have the jobs, and omit that history. The cost: a format 3 snapshot that followed the cancellation of a committed import can block a purge needlessly.

## Test

`unpublished_import_commit_limits_a_pinned_head_of_format_3`.
