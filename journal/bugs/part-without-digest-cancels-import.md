# A stored part without a digest cancelled a repeated import

**Found by.** A model tester of import and export.

**Symptom.** A repeated command exited with 1 and "is already stored with other rows", instead of starting again.

**Cause.** Only a differing digest restarted the upload. A part of format 3 has no digest, nor has one whose summary a
crash has prevented.

**Fix.** The refusal of the node restarts the upload too.

**Cost.** The command depends on the text of that refusal, because its error code is that of invalid rows.

**Test.** `a_different_part_without_a_digest_restarts_the_upload`.
