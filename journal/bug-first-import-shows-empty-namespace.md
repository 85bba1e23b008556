# A namespace is visible without rows while its first import builds

**Found by.** A model tester of import and export.

**Symptom.** Between the commit and the publication, queries and exports succeed with no rows. Before the commit they get 404.

**Cause.** The commit [creates the namespace](bug-import-schema.md), so that later writes can be ordered after the import.

**Open.** Answering 404 while the head is provisional was designed and not built. Deletes must be accepted in that time, so a query would get 404 after an
acknowledged write, which the promise check counts as a lost namespace. The empty answers are exact for their version.

**Test.** Expected to fail: `a_namespace_is_not_queried_before_its_first_import_is_published`.
