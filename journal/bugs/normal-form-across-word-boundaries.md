# `CO2` misses `CO₂`

Open.

**Found by.** A model tester of the clients.

**Symptom.** Texts that are equal in NFKC, or without a zero-width space, did not match if they divide into other words.

**Cause.** [The analyzer](../analyzer-revisions.md) normalizes each word after the segmentation, so that `Acme™` matches `Acme`.

**Option rejected.** Normalizing before the segmentation makes `liability¹` the word `liability1`. A zero-width space is the only word boundary of much Thai and Khmer text.

**Option not tried.** A further revision that indexes both forms where they differ.

**Test.** `test_a_word_with_a_subscript_matches_its_normal_form`, an expected failure.
