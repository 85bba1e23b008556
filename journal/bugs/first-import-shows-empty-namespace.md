# A namespace was visible without rows while its first import built

**Found by.** A model tester of import and export.

**Symptom.** Between the commit and the publication, queries and exports succeeded with no rows. Before the commit they got 404.

**Cause.** The commit [creates the namespace](import-schema.md), so that later writes can be ordered after the import.

**Fix.** Queries, exports and copies get 404 while the head is provisional and has had no write. An acknowledged write ends that, even a delete, because
a later 404 would look like the loss of the namespace. A copy is a write request too, so its destination is still readable, and empty, while it builds.

**Cost.** A client that polls a count during the build must accept 404.

**Test.** `a_namespace_is_not_queried_before_its_first_import_is_published`.
