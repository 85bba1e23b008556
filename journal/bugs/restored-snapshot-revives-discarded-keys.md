# The restore of a restored snapshot made discarded keys count as applied

**Found by.** A model tester of the fixes of restores.

**Symptom.** A key that was used in the empty replacement cluster got 200 without its row.

**Cause.** The versions up to `original_version` counted as kept, but they are those of another history.

**Fix.** Such a restore discards all earlier versions.

**Tests.** `a_later_snapshot_brings_discarded_versions_back_and_the_ranges_are_bounded`.
