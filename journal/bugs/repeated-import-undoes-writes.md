# Repeating a killed import undid later writes

**Found by.** A model tester of import and export.

**Symptom.** If the build had ended before the command was repeated, 100 of 100 deleted rows returned and 100 of 100
upserts were reverted.

**Cause.** The resume key was looked up among open jobs only.

**Fix.** The publication records the key in the head's `unacknowledged_imports`. A repeated command finds it there and
only reports it. A command acknowledges the publication after it has printed it, so the next equal command imports
again. A failed acknowledgment is a warning, because it may have taken effect.

**Rejected without a trial.** A local state file, which a restarted container lacks. A flag for every re-import, which
would break restoring one backup twice.

**Cost.** One more swap per import, and up to 64 entries in the head. A deliberate re-import after an interrupted
command takes two runs, which the first one says.

**The end of the command.** After `published` is printed, SIGINT and SIGTERM only end the wait for the acknowledgment, and
the exit code is 0. SIGKILL between the acknowledgment and the exit still counts as finished. No protocol closes that
interval: a process cannot record its own exit, so a command that is killed after its last request leaves the state of
one that has exited. Only a flag for every re-import would.

**Test.** `only_a_completed_command_is_imported_again`, `a_signal_during_the_acknowledgment_does_not_fail_the_command`.
`repeating_a_command_that_was_killed_after_its_acknowledgment_keeps_a_delete` is expected to fail.

**Later fix.** [Receipts](../import-receipts.md) have replaced this mechanism, and `a_repetition_keeps_a_delete_whatever_its_path_time_format_or_row_order` the expected failure.
