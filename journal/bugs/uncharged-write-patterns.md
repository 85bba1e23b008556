# The compiled patterns of writes and exports were not charged

**Found by** a model's review of [the fix for queries](uncharged-patterns.md).

**Symptom.** Twelve concurrent deletes of 16 patterns each added over four times its `--memory` to a node of 32 MiB.

**Cause.** A write reserved only the bytes of its operands. Each validation compiled them again, a condition once for each `$ref_new` value, and an export on an I/O thread.

**Fix.** The committer, the check of a repeated write and the plan of an export measure each pattern with a temporary compilation, wait for that memory, and then compile one copy that all
validations share. No size is refused: a write with more than the pool runs alone.

**Failed attempt.** The first version stopped advancing the base of the write before it compiled. A model tester showed that a delete of 32 patterns then outlasted the receipts of a busy namespace.

**Cost.** Each pattern is compiled twice. Such a write copies its rows once more, and gets 429 after waiting 5 s for the memory. An export is charged at most a quarter of the pool.

**Tests.** `patterns_of_writes_and_exports_are_reserved_until_they_are_dropped` and `test_patterns_of_concurrent_writes_stay_within_the_memory`.
