# An import that was repeated across an upgrade undid later writes

**Found by.** A developer, in an upgrade from each release.

**Symptom.** Deleted rows returned when a killed command of format 1 or 2 was repeated with a later release.

**Cause.** Those releases derived other resume keys from the same files and flags.

**Fix.** The command also sends their keys, which select a committed import. An import that was published before the
upgrade remains unprotected: formats 1 to 3 discard its key, so nothing distinguishes the repetition from a new import,
and a refusal would hit every valid import into such a namespace.

**Cost.** One more read of the head for each import.

**Test.** `a_repeated_command_finds_the_import_of_format_1`, and the same for formats 2 and 3.
