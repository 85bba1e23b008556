# A delayed recovery overwrote a newer head

**Found by.** A model tester of the operator's tools.

**Symptom.** The first PUT of `recover-head` was delayed, two writes were acknowledged, and the copy was rolled back, or deleted on MinIO. The
command succeeded without `--accept-data-loss`, and both writes were lost.

**Cause.** The precondition on the copy held again. That on the head failed, but the command read the head and replaced any lower version.

**Fix.** It replaces the second object only if that has no write beyond the recovered version. Otherwise it empties the first object, which
nodes repair like any damaged copy, and fails. If it is killed before that, its copy has a high version with old rows. So a recovered head records
`recovered_version`, and the next recovery ranks it by that.

**What failed.** A node that read the copy before it was emptied kept its version as the minimum, and reported `head_lost` afterwards. Nodes now use a
recovered copy only together with the head.

**Cost.** One optional field in the head.

**Test.** `delayed_recovery_replaces_no_newer_head`.
