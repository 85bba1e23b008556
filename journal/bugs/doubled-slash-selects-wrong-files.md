# A doubled slash in a bucket URL selected the wrong files

**Found by.** A model tester of the operator's tools.

**Symptom.** `s3://bucket/input//` published 20 of 120 rows and the 7 rows of hidden files, with exit code 0. An export to such a URL failed.

**Cause.** The store client drops the surplus slash, but relative paths were cut at the length of the key as typed. So each lost its first byte.

**Fix.** `split_bucket_url` normalizes the key for all its callers.

**Cost.** None.

**Test.** `doubled_slashes_around_a_prefix_select_the_same_files`.
