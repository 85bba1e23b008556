# Archives of format 3 used a small committer's key capacity

**Found by.** A model review of the upgrade.

**Symptom.** After a million keyless writes in the hour before the upgrade, a committer with little memory refused new keys for up to an hour.

**Cause.** An archive of formats 2 and 3 mixes records with and without a key, and counted as full of keys.

**Fix.** It counts with its keys, which the lookup has just loaded. It still counts fully toward the limit that bounds the size of the head.

**Cost.** For that hour the committer can hold up to 64 such archives beside its keys, as it can with keyless archives.

**Tests.** `archives_of_format_3_leave_a_small_committer_its_capacity`, `keys_in_archives_of_format_3_count_toward_the_capacity`.
