# A killed import that was repeated with a relative path imported again

**Found by.** A model tester of the operator's tools.

**Symptom.** `/data/batch=7/rows.parquet`, which has the column `batch`, was repeated as `rows.parquet`. A deleted row was back.

**Cause.** The resume key included the `name=value` directories as typed, even those that give no attribute.

**Fix.** The key omits a directory whose column is stored in the file. The earlier key is still looked up.

That missed JSON Lines, excluded columns and null partitions, as a model tester of inputs showed. So before an upload, the command also looks up the keys
that the files have from each other working directory. If one is committed, it fails without `--confirm-reimport`.

**Cost.** One more request for files below `name=value` directories.

**Test.** `a_relative_path_resumes_the_import_if_the_omitted_directory_gives_no_attribute`,
`a_repetition_from_another_partition_directory_needs_a_confirmation`.
