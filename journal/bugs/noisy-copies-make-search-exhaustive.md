# Copies that differ by rounding made every search exhaustive

**Found by.** A model tester of recall, on `fb4cb34`.

**Symptom.** With 4,000 such copies among 20,000 rows, the recall check published effort 40.

**Cause.** The search treated cosine distances within 2e-7 as ties, but the check required equal values, which only an exhaustive search delivers.

**Fix.** The check and `_debug/recall` use the tolerance that the search reports. See [noisy copies](noisy-copies-stop-flushes.md). It has no cost of its own.

**Test.** `distances_that_the_search_treats_as_equal_are_tied`.
