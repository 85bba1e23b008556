# An import that was repeated across an upgrade undid later writes

**Found by.** A model developer, in an upgrade from each release.

**Symptom.** Deleted rows returned when a killed command of format 1 or 2 was repeated with a later release.

**Cause.** Those releases derived other resume keys from the same files and flags.

**Fix.** The command also sends their keys, which select a committed import.

Formats 1 to 3 discard the key at the publication. The head therefore keeps the time of the last such publication. If all files are older,
the command commits with `on_conflict: fail`, so a repetition is refused once one of its ids has a row. `--confirm-reimport` overrides that.

If every row of that import has been deleted, no conflict remains. The head therefore keeps a lower bound on the remaining ids of each such import,
from which each flush subtracts its deletes. At 0, the command is refused. The bound is 0 wherever an earlier release has not recorded its deletes.

**Failed attempt.** Inferring the deletes from the row counts of the last 64 publications missed those that new rows offset. A model tester of import and export
also showed a delete during the build, and one in a log entry of format 1 or 2.

**Cost.** Two more reads of the head for each import. In such a namespace, older files that replace rows always need the flag, and any older files do once the bound is 0.

**Test.** `a_repeated_command_finds_the_import_of_format_1`, the same for formats 2 and 3, and
`repeating_an_import_that_was_published_before_the_upgrade_needs_a_confirmation`, on a bucket that the release of format 3 wrote.
`repeating_an_import_of_format_3_whose_rows_are_all_deleted_keeps_the_deletes` and `repeating_an_import_of_format_3_keeps_deletes_that_new_rows_have_offset` use it too.
The tests of `unidentified_imports.rs` cover the other histories.
