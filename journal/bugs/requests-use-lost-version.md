# Requests acted on a version that only the copy held

**Found by.** A model review of [the same mistake in maintenance](maintenance-uses-lost-version.md).

**Symptom.** A repeated upload saw the cancellation of its committed import in the copy, and deleted its part. The copy was lost, and the import could never be published.
A resumed import returned a job id that only the copy held, and that a later job could get.

**Cause.** These requests, and the comparison that acknowledges a redundant write, used the head of a query.

**Fix.** They wait until both objects have held the version.

**Cost.** They fail while the head cannot be written, as other writes do.

**Tests.** `repeated_upload_keeps_the_part_of_an_import_whose_cancellation_was_lost_with_the_copy`, `resumed_import_returns_no_job_that_only_the_copy_holds`.
