# An import did nothing after a finished command of an earlier release

**Found by.** A model tester of import and export.

**Symptom.** On upgraded nodes, the command of format 3 imported a file twice. The next two equal commands of format 4
exited with 0 and imported nothing, although each said that one more run would.

**Cause.** A publication records the resume key of every import, and earlier commands never acknowledge. An
acknowledgment removed only one of the entries with a key.

**Fix.** Partial. An acknowledgment removes all entries with its key, so the second run always imports.

**Open.** The first run still reports the earlier publication. A node cannot distinguish a finished earlier command from
a killed one, and importing again after a killed one would revert later writes and deletes.

**Cost.** None.

**Test.** `an_acknowledgment_releases_every_import_with_its_resume_key`. The open part needs an earlier binary and has
no test.
