# A killed import that was repeated with a relative path imported again

**Found by.** A model tester of the operator's tools.

**Symptom.** `/data/batch=7/rows.parquet`, which has the column `batch`, was repeated as `rows.parquet`. A deleted row was back.

**Cause.** The resume key included the `name=value` directories as typed, even those that give no attribute.

**Fix.** The key omits a directory whose column is stored in the file. The earlier key is still looked up.

**Cost.** None. Paths that give different attributes remain different imports.

**Test.** `a_relative_path_resumes_the_import_if_the_omitted_directory_gives_no_attribute`.
