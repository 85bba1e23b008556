# A conditional write with a distinct array per row always timed out

**Found by** a model tester, in [the fix for scalars](condition-with-distinct-values-times-out.md).

**Symptom.** 50,000 patches with `["readers", "NotContainsAny", {"$ref_new": "readers"}]` got 503 on every attempt.

**Cause.** That fix excluded arrays, because a column lacks the order and the repetitions of their elements. But no operator depends on those.

**Fix.** Arrays are fetched and compared too, with a sorted operand. Four fetches run at once, since the bound on an array's size makes the batches of large rows small.

**Cost.** Up to 32 MiB of fetched values instead of 8.

**Test.** `condition_with_distinct_arrays_takes_few_subqueries`.
