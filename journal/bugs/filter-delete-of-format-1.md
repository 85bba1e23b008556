# A filter delete of release 0.1.0 does not apply to a pending import

**Found by.** A model developer, with the fixture of interrupted work.

**Symptom.** Release 0.1.0 accepts a `delete_by_filter` while an import builds. After the upgrade, the import is published with its matching rows.

**Cause.** That release logs only the visible ids that the filter matched, and discards the filter. Its guarantees stated that a delete between an import's commit and its
publication can be undone, so the result is one that it would have produced itself.

**Fix.** The bucket does not have the filter, so the import fails with `conflict`, and the error says to import again and then repeat the writes. This was first
rejected because it discards committed imports after unrelated writes. But that failure is explicit, and the restored rows were not.

Refusing only after a logged delete is too weak: a filter without a visible match logs nothing. So every version after the commit counts as a write, unless a job
or a publication accounts for it. A commit without `time_ms` is of format 1, also if formats 2 to 6 have stored it again.

**Test.** `an_import_of_format_1_fails_if_writes_have_followed_its_commit`.
