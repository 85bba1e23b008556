# A restore sent all import receipts in one request

**Found by.** A model tester of backups.

**Symptom.** 2,000 receipts got 413 at `--max-body-size 100KiB`, so the backup could not be restored.

**Cause.** The request that begins a step carried them.

**Fix.** They follow in requests within the limit that the import reports, before its commit.

**Cost.** One more commit for each step that has receipts.

**Tests.** `receipts_beyond_the_body_limit_are_restored`.
