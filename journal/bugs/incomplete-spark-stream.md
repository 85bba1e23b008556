# An incomplete output of a Spark streaming query was imported

**Found by.** A model tester of the clients.

**Symptom.** The command exited with 0 although a file that `_spark_metadata` lists was missing. It also imported the files of a first
batch that was never committed. And after an interrupted command of an earlier release, the advice to move unlisted files away led to
another resume key, so that following it undid later deletes.

**Cause.** Only the given files were looked up in the log, and a log without a batch counted as none. The refusal preceded the search for an equal import.

**Fix.** The log's directory counts, also if it is empty. Each listed file that belongs in a given directory must be present, with the listed
size. A list of single files still selects a subset. Before a refusal, the command looks for a committed import of the same files. If
there is one, the message says so, and advises against importing them again.

**Limit.** A copy that drops the empty `_spark_metadata/` has [its own check](copied-spark-stream.md).

**Cost.** One request for each refusal.

**Test.** `a_missing_streamed_file_fails_the_import_of_each_directory_that_includes_it`, `files_of_an_uncommitted_first_batch_are_refused`,
`a_streamed_file_with_another_size_than_in_the_log_is_refused`, `a_refusal_advises_no_other_file_list_if_the_files_are_already_imported`.
