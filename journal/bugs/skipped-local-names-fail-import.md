# Skipped local names failed an import

**Found by.** A model tester of the operator's tools.

**Symptom.** A dangling hidden link, changes below `_temporary/`, or a table below `_old/` failed the import of their parent.

**Cause.** Hidden directories were walked, and their errors and table logs counted, before their files were dropped.

**Fix.** The walk enters no hidden directory but a table log, and ignores errors of hidden names. Buckets use the same predicate.

**Cost.** None.

**Test.** `the_content_of_skipped_local_names_does_not_fail_an_import`.
