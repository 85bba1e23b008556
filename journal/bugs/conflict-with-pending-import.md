# `on_conflict: fail` missed an id of an earlier import

## Symptom

A model tester of the retry fixes committed two imports with one id, and deleted that id before the first was published. The
second was published despite `on_conflict: fail`.

## Cause

The publication of the first import omits the rows that later writes supersede, so neither the index nor a write set ever had the
id.

## Fix

Before its publication, an import looks up the ids of each later import with `fail` in its own runs. It ignores the rows that a
write between the two commits names or matches, and refuses the later import if one remains. The committer refuses a publication
whose base precedes such a commit and a write, so that the leader repeats the check.

The cost is one more lookup of the later import's ids for each pending earlier one, which can delay a flush if the commit falls
into the publication. An unreadable part summary of the later import blocks the earlier one until either is cancelled.

A first attempt refused the later import in a swap of its own. The tester's model check then found a refusal because of a cancelled
import in 2 of 296 histories. The refusal is now part of the publication's swap.

## Test

`only_a_delete_before_its_commit_ends_the_conflict_of_an_import_with_an_earlier_one`.
