# A Spark log in a skipped directory refused a valid import

**Found by.** A model tester of resumed transfers.

**Symptom.** With a complete output in `input/_previous/`, the import of `input` reported its files as missing.

**Cause.** The search for logs included the directories that the search for files skips.

**Fix.** Both use `is_hidden_path`.

**Cost.** None.

**Test.** `commit_logs_in_skipped_directories_are_ignored`.
