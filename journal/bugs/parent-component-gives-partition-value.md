# A directory that a path leaves gave its value to the rows

**Found by.** A model tester of the operator's tools.

**Symptom.** `privileged=no/../unreviewed/rows.parquet` gave all rows `privileged=no`.

**Cause.** Every `name=value` component counted, also before `..`.

**Fix.** Each `..` removes the preceding component. The earlier resume key is still looked up.

**Cost.** None.

**Test.** `a_directory_that_the_path_leaves_gives_no_attribute`.
