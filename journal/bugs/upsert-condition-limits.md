# An `upsert_condition` at the filter limits got 400

**Found by** a model tester of the clients.

**Symptom.** A depth of 32, or 1,024 nodes, was refused with a message about `$ref_new`.

**Cause.** The committer negated the condition, and then checked the limits again.

**Fix.** It negates the filter after the check.

**Test.** `an_upsert_condition_has_the_limits_of_a_filter`.
