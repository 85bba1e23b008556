# After a recovery, a keyed write was applied twice

**Found by.** A model tester who followed the leads of others.

**Symptom.** The repetition of a kept upsert restored its deleted row.

**Cause.** An archive of a discarded version was dropped whole, and a missing one stopped only marked retries.

**Fix.** The records of kept versions move from such an archive to the head. A missing archive needs `--accept-data-loss`, and unknown keys are refused until it would have expired. See [complete versions](../complete-versions.md).

**Cost.** After the loss of an archive, keyed writes get `outcome_unknown` for up to an hour. Keyless ones work.

**Tests.** `recovery_keeps_the_keys_of_the_kept_writes_in_an_archive_of_a_discarded_version`, `recovery_without_an_archive_refuses_unknown_keys_until_its_records_expire`.
