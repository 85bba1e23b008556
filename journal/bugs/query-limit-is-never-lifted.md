# The query limit stayed after an overload

**Found by** a model tester of the fix in [query-limit-is-lifted-during-overload.md](query-limit-is-lifted-during-overload.md).

**Symptom.** A node kept its limit of 32 queries while its traffic had no single default search.

**Cause.** Only the end of such a search lifted a limit that had not made queries faster.

**Fix.** Every admission checks that timeout. It has no cost.

**Test.** `a_limit_is_lifted_although_no_further_search_ends`.
