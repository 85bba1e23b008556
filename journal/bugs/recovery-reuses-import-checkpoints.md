# A recovered import reused checkpoints of discarded versions

**Found by** a model tester of the operator's tools.

**Symptom.** `recover-head --accept-data-loss` returned to a head whose pending import replaced a row. After the publication the id had two rows, and a purge passed while the replaced one was served.

**Cause.** Checkpoints depended only on the job and the step. A discarded version had deleted the row, so the stored check said that the import replaced none.
An uncommitted import could likewise keep checkpoints of a discarded commit, and parts whose attributes only a discarded version had recorded.

**Fix.** A recovery that may discard versions seeds the checkpoint keys of committed imports with its version, and cancels the uncommitted ones.
`shared_ids` keep their keys, since they derive only from versions up to the commit. Deleting the checkpoints instead would race with a leader that still runs.

**Cost.** After such a recovery, builds and uploads start again.

**Tests.** `recovered_import_replaces_a_row_that_a_discarded_version_has_deleted`, `recovery_cancels_an_upload_only_if_it_may_discard_a_version`.
