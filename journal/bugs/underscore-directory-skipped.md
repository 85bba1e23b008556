# A directory named `_misc` was skipped silently

**Found by.** A model tester of the clients, as a lead.

**Symptom.** The import of its parent succeeded without its rows, and without a message.

**Cause.** Hadoop's convention for markers and unfinished output was applied to every directory.

**Fix.** Such a name is refused if it is or holds a file with the extension of an imported one, unless it is `_temporary` or has a log of its own. Every other skipped name but a marker is printed. Importing it instead would add the backups that Spark users keep under such names.

**Cost.** Local directories with such names are listed.

**Test.** `data_under_a_name_with_an_underscore_is_refused`.
