# An open import made a recovery discard complete writes

**Found by.** A model tester of backups.

**Symptom.** A replica lacked the last of 10 writes. With an upload open, the recovery kept none of them.

**Cause.** The log was not truncated while any import existed.

**Fix.** It is truncated, and the imports that were uncommitted at that point are cancelled. See [complete versions](../complete-versions.md).

**Tests.** `recovery_keeps_the_complete_writes_beside_imports_and_cancels_the_later_imports`, `recovery_cancels_only_the_import_that_lacks_a_part_and_names_every_loss_first`.
