# A recovery discarded a later snapshot without naming it

**Found by** a model tester of backups, from the code.

**Symptom.** A hold was created, and then only an older head remained. `recover-head` announced the loss of "every write" after that head, and with `--accept-data-loss` dropped the hold too.

**Cause.** Only the pins of the recovered head were checked.

**Fix.** The id of a pinned head has its version, so the listing shows each later pin. The refusal and the result name those versions. The snapshot cannot be kept: only the lost head had its name,
and told whether it was a snapshot, an export or released.

**Cost.** Later exports, and released snapshots that are not collected yet, are named too.

**Test.** `recovery_of_an_older_head_reports_the_snapshots_that_were_created_after_it`.
