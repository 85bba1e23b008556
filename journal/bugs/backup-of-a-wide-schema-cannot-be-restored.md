# The backup of a wide schema could not be restored

**Found by.** Model testers of backups and of the manual.

**Symptom.** With 128 text attributes, each request of the restore got 429. Imports and copies failed too.

**Cause.** The 64 KiB for the schemas of open imports applied to a single one. The test of that limit used attributes without options.

**Fix.** The limit applies from the second import on.

**Cost.** While such an import is open, the head can exceed 256 KiB.

**Tests.** `the_largest_schema_is_restored`.
