# An unchanged object was reported as replaced

**Found by.** A model tester of the import and export fixes.

**Symptom.** An import of `shard10` beside 100 objects in `shard1/` was always cancelled.

**Cause.** The search for one object listed only 100 keys.

**Fix.** If those keys all precede the object, the listing continues until it reaches the key.

**Cost.** Further listings for such names, and for an absent last key.

**Test.** `an_object_is_found_after_any_number_of_similar_keys`.
