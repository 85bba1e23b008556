# A keyless retry across the upgrade from format 3 was executed again

**Found by.** A model tester of import and export.

**Symptom.** A retried restore, release, copy or namespace deletion undid later changes.

**Cause.** Format 3 stored no record of these requests without a key, and a missing record counted as proof that no attempt was committed.

**Fix.** A node that reads a head of an earlier format notes the time, and the next swap stores it. For an hour from then, such a retry gets `outcome_unknown`.

**Cost.** That includes a retry whose first attempt was refused. In an idle namespace that hour ends only after its first swap.

**Test.** `a_keyless_retry_is_not_executed_if_format_3_may_have_committed_it_without_a_record`.
