# One conditional write exhausted successive committers

**Found by** a model tester of the clients.

**Symptom.** A write of 0.5 MB with 1,000 `$ref_new` operands that named an array of 100,000 integers took the committer above its memory limit. The receiving node then sent it to each successor.

**Cause.** Binding a condition copies the value for each operand. That preceded the check of the filter's limits, and had no reservation.

**Fix.** The committer computes the size of the bound filter first, and reserves it in the memory pool. A filter that can never fit gets 400.
Checking only the number of values earlier would have missed many references to one long string.

**Cost.** A conditional write can wait for the pool.

**Test.** `memory::patches::a_condition_is_measured_before_its_references_are_copied`.
