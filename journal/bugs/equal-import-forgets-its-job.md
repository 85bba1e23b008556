# The second of two equal imports forgot the job that it had joined

**Found by.** A model tester of resumed transfers.

**Symptom.** Both commands exited with 0, the rows were published twice, and a row that was deleted between the publications was back.

**Cause.** The first command's acknowledgment releases the resume key. The second command then sent another `POST /imports`, which opened an
unrelated job: after a part mismatch, or as the retry after a lost response.

**Fix.** The request has an idempotency key. After a mismatch it lists `joined_import_ids`, and the swap opens no job if one of them is committed.

**Limit.** A command counts as running from its first `POST /imports` that takes effect. The head records the last 64 published imports.

**Cost.** One more swap of the head for a command that resumes an import.

**Test.** `a_command_that_starts_again_follows_the_finished_import_that_it_has_left` and `a_retried_begin_follows_the_finished_import_of_its_first_attempt`.
