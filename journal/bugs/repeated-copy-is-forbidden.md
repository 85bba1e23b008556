# The repetition of a completed copy got 403

**Found by** a model tester of the fixes of keys and audit records.

**Symptom.** A key without `schema` repeated a copy with its `Idempotency-Key` after the source had got a text option, and got 403 instead of the first result.

**Cause.** The options were checked before the idempotency record. The requests that open an import or extend its schema had the same order.

**Fix.** A request that the check denies first looks for the result of an earlier attempt, and returns that.

**Cost.** One lookup of the record for each such denial of a possible repetition.

**Test.** `a_repeated_copy_or_import_gets_its_first_result_after_a_schema_change`.
