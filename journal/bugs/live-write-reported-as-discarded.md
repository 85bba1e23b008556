# A live write or import got `write_discarded`

**Found by** a model tester, from the code.

**Symptom.** After `restore --undo-deletion`, the key of a write that the backup has got 409. So did an import and the keys between the first two of 17 snapshot restores. A client that followed the message applied them again.

**Cause.** The restore of a backup discarded all earlier versions, and the head merged its two oldest ranges beyond 16.

**Fix.** If the head has all marks of the backup, and no restore has followed it, the versions up to that backup are kept. The first fix lacked the second condition, and a tester's delete that only a later snapshot had revived got 200 without effect. The head has up to 256 ranges, and merges none around an import whose status it still reports.

**Cost.** Up to about 10 KB in the head of a namespace with 256 restores (calculated).

**Open.** Keys older than about 200 restores, and those beside a backup that lacks such marks, still get the error. The code itself follows a write that had an effect, which a restore has undone.
Its first result would acknowledge a write that is absent, and `outcome_unknown` would make clients repeat the same key.

**Tests.** `a_key_that_only_a_later_snapshot_restore_has_revived_is_refused_after_the_restore_of_a_backup`, `the_key_of_a_write_that_the_restored_backup_has_repeats_its_result`, `a_later_snapshot_brings_discarded_versions_back_and_the_ranges_are_bounded`.
