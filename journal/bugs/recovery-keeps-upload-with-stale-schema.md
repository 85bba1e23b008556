# After a recovery, an import was published without the attributes of its last parts

**Found by.** A model tester of the operator's tools.

**Symptom.** The rows had a float attribute that the schema lacked. A later write made it an integer, after which filters were wrong and backups could not be restored.

**Cause.** The version that extends the schema of an upload stores no artifact, so its loss is unnoticed, and the upload was kept.

**Fix.** Every recovery cancels the uploads that have a part.

**Cost.** Those parts must be uploaded again, also if the bucket was intact.

**Tests.** `recovery_cancels_an_upload_whose_schema_can_lack_the_attributes_of_a_part`.
