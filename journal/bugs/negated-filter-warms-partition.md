# A filtered key warmed a partition that `NotEq` excludes

**Found by** a model tester of the fixes of keys and audit records.

**Symptom.** A key with `["matter", "NotEq", "m7"]` got 202 for the partition `m7`.

**Cause.** Only `Eq` and `In` were considered.

**Fix.** The filter is evaluated on the partition's value in three-valued logic, where conditions on other attributes are unknown.

**Cost.** A key whose condition on the partition key is invalid gets 400 there, as in its queries.

**Test.** `a_filtered_key_warms_no_partition_that_a_negation_or_a_range_excludes`.
