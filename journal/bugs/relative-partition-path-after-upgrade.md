# A relative path below a partition directory missed the import of an earlier release

**Found by.** A model tester of import and export.

**Symptom.** A command in `date=2024-01-01/` was killed after its commit, and repeated after the upgrade. It imported
again, which reverted later writes and deletes.

**Cause.** The keys of earlier releases were computed with the partition values, which those releases did not hash, and
the key of format 3 was not among them.

**Fix.** The earlier keys omit the partition values, and include the key of format 3.

**Cost.** That key equals the current key of the absolute path. A command with the relative path therefore also follows
a committed, unacknowledged import of the absolute path, whose rows have the partition attributes.

**Test.** `a_repeated_command_finds_the_import_of_format_1`, and those for formats 2 and 3, now also use a relative
path.
