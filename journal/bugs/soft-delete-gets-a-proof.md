# A purge was proven on GCS and Azure, whose soft delete can keep the rows

**Found by.** A model reviewer of the design.

**Symptom.** The documented assumption was false by default on GCS.

**Cause.** No response of those stores shows soft delete.

**Fix.** They get no proof. GCS is also recognized at its S3 endpoint, by `x-goog-generation`. This has run only against mock responses.

**Cost.** No proof there, even if soft delete is disabled.

**Tests.** `a_provider_that_hides_soft_delete_may_retain_objects`.
