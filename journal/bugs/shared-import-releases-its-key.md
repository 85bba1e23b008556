# The first of two equal commands to finish released the key of both

**Found by.** A model tester of resumed transfers, from the code.

**Symptom.** Two equal commands shared an import. One finished, and the other was interrupted. Its advised repetition exited with 0, and a row that had been deleted in between was back.

**Cause.** Any acknowledgment released the resume key, although it shows the end of only one command.

**Fix.** The swap that resumes an import marks it as shared, and the command's acknowledgment then keeps the key. A later equal command reports the publication
if that is the namespace's last change. Otherwise it fails without `--confirm-reimport`.

**Rejected without a trial.** Letting a repetition replace the interrupted command. A node cannot distinguish a killed command from a disconnected one that fails later.

**Cost.** After a resumed import and a later write, a deliberate re-import needs the flag once. The head has three more optional fields.

**Limit.** A command that has `--confirm-reimport` also confirms its repetition. The expected failure `test_repeating_a_confirmed_command_of_a_shared_import_keeps_a_delete` shows that.

**Test.** `repeating_a_killed_command_keeps_a_delete_after_an_equal_command_has_finished`.

**Later fix.** [Receipts](../import-receipts.md) have replaced this mechanism, and `a_confirmation_applies_once` the expected failure.
