# A late keyless retry restores a deleted row within the hour

**Found by.** A model review of the documents.

**Symptom.** A row was upserted and deleted, and 1.2 million unrelated writes followed. After 350 s, a marked retry of the upsert succeeded and restored the row.
Without those writes it got `outcome_unknown`.

**Cause.** A namespace kept about a million keyless records. Their eviction failed retries only for five minutes, while the promise is an hour.

**Fix.** An eviction fails retries until the evicted record is an hour old. That alone would fail every keyless retry above about 290 requests/s, so keyless records also use the
capacity that keys leave.

**Cost.** By calculation, keyless retries get `outcome_unknown` above 1,350 requests/s and namespace instead of 3,500. On a small committer that is 580, and beside a full capacity of keys 290.
The head and the committer's memory can grow with keyless requests as they do with keys.

**Test.** `a_late_retry_whose_record_was_evicted_keeps_a_delete`.
