# Delta-encoded text is decoded a whole row group at a time

**Found by.** A model tester of upgrades.

**Symptom.** 40,000 rows with runs of equal 16 KB strings, as `DELTA_BYTE_ARRAY` without statistics, take 1,304 MiB with `--concurrency 1`.

**Cause.** Batches are sized by the encoded bytes, and this encoding has no dictionary that bounds the length of a value.

**Open.** No fix has been built. The size of a page is such a bound, but would give every file of this encoding batches of a few rows. An exact bound needs
the prefix lengths of every page.

**Test.** `delta_encoded_text_without_size_statistics_gives_parts_of_the_requested_size` is expected to fail.
