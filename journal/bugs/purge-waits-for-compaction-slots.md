# Compactions of the root delayed a purge's proof

**Found by** simulation seeds with continuous purges.

**Symptom.** A purge had no proof after 60 s.

**Cause.** Probably, compactions of the root region took every slot, while the proof needed those below it. Seeds draw other histories after any change, so that is unconfirmed.

**Fix.** The planner leaves a compaction slot to the regions below the root. No seed of 20,000 has failed since.

**Cost.** Up to two compactions beyond the job limit. It was not measured.

**Test.** The planner's unit test in that commit, and `random_seeds_keep_every_invariant_and_cover_every_feature`.
