# An `import` key replaced the rows of a snapshot during its restore

**Found by.** A model tester of leads.

**Symptom.** The key committed the restore's import first, and the snapshot had its 50 rows.

**Cause.** The import routes did not distinguish that import.

**Fix.** They refuse other keys than an admin's during a restore, and for a job id that a later restore could get.

**Cost.** One confirmation of the head for each such request without an admin key.

**Tests.** `only_an_admin_key_changes_the_import_of_a_restore`.
