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
command takes two runs, which the first one says. A command that is killed between its acknowledgment and its exit
counts as finished; it has printed `published` by then.

**Test.** `only_a_completed_command_is_imported_again`.

**Still open.** Formats 1 and 2 derived other keys, and no earlier format recorded the key of a publication. Repeating
such an import after the upgrade imports it again. `a_repeated_command_finds_the_import_of_format_2` is expected to fail.
