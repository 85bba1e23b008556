# `DELETE /imports/ID` released an export

**Found by** a model tester of the clients.

**Symptom.** With the id of an export, the request got 200 and ended that export.

**Cause.** The route used the operation that ends either kind of job.

**Fix.** The committer requires an import, and otherwise answers `job_not_found`.

**Cost.** One more operation in protocol 5.

**Test.** `the_route_of_an_import_releases_no_export`.
