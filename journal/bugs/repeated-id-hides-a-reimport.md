# A repeated id hides a re-import of the same ids

Open.

**Found by** a model tester of imports, in two of two runs.

**Symptom.** A file with the same ids and other vectors undid a delete, if the first import had one id twice, or if both had a single row.

**Cause.** The digest of the ids is a sum over all rows, including overwritten ones. A single row gets no such digest, because it would confirm a guessed id.

**Option not tried.** A digest of the distinct ids, which the deduplication of the build could compute. The commit, which checks the receipts, precedes it.

**Test.** `test_the_same_ids_with_other_vectors_keep_a_delete`, an expected failure.
