# One large query made the audit log unavailable

**Found by** a model tester of keys and audit records.

**Symptom.** Queries of a million UUIDs gave other keys 503 `audit_unavailable` on a healthy disk. Twelve padded gzip bodies wrote 1.4 GB.

**Cause.** A record had the whole body, and 32 MiB in the queue counted as a failure at once.

**Fix.** A recorded body has no whitespace and at most 2 MiB. Digests replace longer values from the inside, so a long list of ids hides no term beside it. A full queue makes requests wait, and only a wait of 2 s refuses them.

**Cost.** A client can still hide terms within a value of over 2 MiB, of which the record has the digest.

**Test.** `records_have_no_cursor_and_a_bounded_size`, `a_long_value_is_replaced_without_its_neighbors`.
