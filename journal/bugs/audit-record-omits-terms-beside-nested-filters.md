# An audit record lacked the search terms beside large nested filters

**Found by** a model tester of the fixes of audit records. No release has it.

**Symptom.** A multi-query of 2.2 MB had filters of short lists. Its record had digests for all search texts of 128 bytes or more.

**Cause.** The pass over the innermost values replaced all of them without sufficing, and the next pass continued on its result.

**Fix.** Each pass starts from the whole body.

**Test.** `values_that_exceed_the_limit_only_together_hide_no_term`.
