# Two recoveries had the same version

**Found by** a model tester of the operator's tools.

**Symptom.** Within 17 minutes of a recovery, an operator tried two older heads in turn. Both got one version, and queries failed with `head_lost`.

**Cause.** After a recovery, a version plus the skipped million exceeds the clock, which then orders nothing. The older head had replaced the only record of the previous recovery.

**Fix.** A recovery stores its version in the marker. **Cost.** Two store requests.

**Test.** `consecutive_recoveries_have_increasing_versions`.
