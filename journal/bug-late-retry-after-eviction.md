# A late keyless retry restores a deleted row within the hour

**Found by.** A model review of the documents.

**Symptom.** A row was upserted and deleted, and 1.2 million unrelated writes followed. After 350 s, a marked retry of the upsert succeeded and restored the row.
Without those writes it got `outcome_unknown`.

**Cause.** A namespace keeps about a million keyless records. Their eviction fails retries only for `retry_window`, five minutes, while the promise is an hour.

**Open.** No fix has been tried. Extending the window to the hour would fail every keyless retry above about 290 requests/s, also after 429.

**Test.** None yet.
