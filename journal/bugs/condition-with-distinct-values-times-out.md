# A conditional write with distinct values always timed out

**Found by** a model tester of writes.

**Symptom.** 50,000 patches of a million rows, each with its own `$ref_new` revision, got 503 on every attempt, and stalled other writes for 10 s.

**Cause.** Each value became an alternative with its own set of ids. That took hundreds of selects, and each set scanned all hashes of the segments that it visited.

**Fix.** If that takes fewer selects, the committer fetches the tested columns by position, applies the patches, and compares the values itself. Each condition without a reference is one select.

**Cost.** None measured. [Arrays](condition-with-distinct-arrays-times-out.md) followed later.

**Test.** `condition_with_distinct_values_takes_few_subqueries`.
