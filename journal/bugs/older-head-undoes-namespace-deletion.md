# An older head without a copy undid the deletion of a namespace

**Found by.** A model tester of the operator's tools.

**Symptom.** A row delete, a schema update and the namespace's deletion were rolled back, and the copy was deleted. The old rows were served.

**Cause.** Only a write of rows left an object that proves its version.

**Fix.** A client's change without a log object stores its version in the creation marker, beside the swap of the head. The version is already
committed then, so a PUT that fails despite its retries is only logged.

**Cost.** One PUT per such commit.

**Test.** `marker_reveals_the_rollback_of_a_namespace_deletion_also_after_a_backfill`.
