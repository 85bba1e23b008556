# A filter delete of release 0.1.0 does not apply to a pending import

**Found by.** A model developer, with the fixture of interrupted work.

**Symptom.** Release 0.1.0 accepts a `delete_by_filter` while an import builds. After the upgrade, the import is published with its matching rows.

**Cause.** That release logs only the visible ids that the filter matched, and discards the filter. Its guarantees stated that a delete between an import's commit and its
publication can be undone, so the result is one that it would have produced itself.

**Open.** No fix is possible: the bucket does not have the filter. Refusing every import of format 1 that a write has followed was considered. It would discard
committed imports after unrelated writes, and the repeated import would publish the same rows.

**Test.** Expected to fail: `a_filter_delete_of_format_1_applies_to_a_committed_import`.
