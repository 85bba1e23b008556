# An import that was repeated across an upgrade undid later writes

**Found by.** A developer, in an upgrade from each release.

**Symptom.** Deleted rows returned when a killed command of format 1 or 2 was repeated with a later release.

**Cause.** Those releases derived other resume keys from the same files and flags.

**Fix.** The command also sends their keys, which select a committed import.

Formats 1 to 3 discard the key at the publication. The head therefore keeps the time of the last such publication. If all files are older,
the command commits with `on_conflict: fail`, so a repetition is refused once one of its ids has a row. `--confirm-reimport` overrides that.

If every row of that import has been deleted, no conflict remains. The command is therefore also refused if the row counts of the head's publications
and its logged deletes show that the namespace has since lost as many rows as that import added.

**Open.** That evidence is missing if one flush has both the deletes and new rows, or after 64 further publications. The bucket then has no trace of the files, their
ids or their number, so the command is indistinguishable from one for new rows. Refusing all older files would fail every later batch of a migration.
`discarded_at_ms` is no substitute: overwrites and cancelled imports set it too, and it is cleared after half of the erasure deadline.

**Cost.** Two more reads of the head for each import. In such a namespace, older files that replace rows always need the flag, and any older files do after such a loss.

**Test.** `a_repeated_command_finds_the_import_of_format_1`, the same for formats 2 and 3, and
`repeating_an_import_that_was_published_before_the_upgrade_needs_a_confirmation`, on a bucket that the release of format 3 wrote.
`repeating_an_import_of_format_3_whose_rows_are_all_deleted_keeps_the_deletes` uses it too. `repeating_an_import_of_format_3_keeps_deletes_that_new_rows_have_offset` is expected to fail.
