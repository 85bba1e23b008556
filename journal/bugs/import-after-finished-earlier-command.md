# An import did nothing after a finished command of an earlier release

**Found by.** A model tester of import and export.

**Symptom.** On upgraded nodes, the command of format 3 imported a file twice. The next two equal commands of format 4
exited with 0 and imported nothing, although each said that one more run would.

**Cause.** A publication records the resume key of every import, and earlier commands never acknowledge. An
acknowledgment removed only one of the entries with a key.

**Fix.** An acknowledgment removes all entries with its key. A node cannot distinguish a finished earlier command from a killed
one, so neither importing again nor reporting a success is safe. An entry now records whether its client acknowledges. If it does not,
and the namespace has changed since the publication, the command fails and names `--confirm-reimport`.

Taking the earlier command's last poll for its acknowledgment was rejected: any other reader of the job would cause a repetition to
undo deletes.

**Cost.** In such a namespace, repeating a killed command of an earlier release exits with 1, although its import is complete.

**Test.** `an_acknowledgment_releases_every_import_with_its_resume_key`, `a_repeated_command_finds_the_import_of_format_3`.
