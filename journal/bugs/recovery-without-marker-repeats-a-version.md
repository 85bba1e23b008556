# A recovery that could not write the marker left no record of its version

**Found by** the author of [the fix that made this failure a warning](recovery-reports-failure-after-its-effect.md).

**Symptom.** While the store denied the marker's PUT, [two recoveries of older heads had the same version](recoveries-share-a-version.md) again.

**Cause.** The older head replaced the only record of the previous recovery.

**Fix.** After that failure, the recovery stores an empty artifact whose epoch is its version. The next one exceeds every epoch, and garbage collection raises the marker before it deletes the artifact.

**Cost.** One more PUT after a failed one. If the store refuses both, only the clock orders the next recovery.

**Test.** `consecutive_recoveries_have_increasing_versions_although_the_marker_cannot_be_written`.
