# An unrelated key with a doubled slash fails an import

**Found by.** A model tester of the operator's tools.

**Symptom.** With `input/_logs//1.txt` in the bucket, an import of `input/` or of a file in it fails with "empty path segment". Nothing is published.

**Cause.** The `object_store` crate cannot represent that key, and rejects the whole page of the listing.

**Open.** No fix has been tried. It needs a parser of listings for each kind of store, in place of that crate's.

**Test.** `a_skipped_key_with_a_doubled_slash_does_not_fail_an_import` is expected to fail.
