# A symbolic link out of a table evaded the check for its log

**Found by.** A model tester of import and export.

**Symptom.** The files of `table/day=1/*`, which were links to a cache, were imported with their deleted rows.

**Cause.** Only the ancestors of the canonical path were checked.

**Fix.** Each component of the typed path after its last `..` is checked too, in its canonical parent directory.

**Cost.** More directory lookups for each local argument, quadratic in the depth of its path.

**Test.** `no_symbolic_link_out_of_a_table_is_followed`.
