# A filter with 1,024 conditions was refused

**Found by** a model tester of the promises.

**Symptom.** An `Or` of the documented maximum of conditions got 400.

**Cause.** Every connective counted as a condition.

**Fix.** `And` and `Or` with several operands no longer count, since the conditions bound their number. Other connectives still do, or nesting could multiply a filter's work by 32.

**Cost.** A filter can have up to 2,047 nodes instead of 1,024.

**Test.** `a_filter_with_the_maximum_condition_count_is_accepted`. `invalid_filters_are_refused_with_their_cause` had required this refusal, and now requires it for 1,025.
