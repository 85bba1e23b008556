# A denied repetition hid a delayed PUT

**Found by.** A model tester of the heads, with a mock gateway.

**Symptom.** A gateway repeated a delayed PUT of a head's copy, and relayed the 403 of the repetition. The first PUT arrived later. A delete got
`store_unavailable`, which promises no effect, and took effect.

**Cause.** After a refusal, the committer read the object once, and took an unchanged one as proof. The delayed PUT's `If-Match` still held at that time.

**Fix.** A refused swap is undecided, unless that read finds its proposal. A denial still ends the write at once, with its cause.

**Cost.** A policy that allows log objects and denies heads gives `outcome_unknown` instead of `store_unavailable`.

**Test.** `a_refused_swap_is_undecided_and_names_its_cause`.
