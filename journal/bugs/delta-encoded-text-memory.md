# Delta-encoded text was decoded a whole row group at a time

**Found by.** A model tester of upgrades.

**Symptom.** 40,000 rows with runs of equal 16 KB strings, as `DELTA_BYTE_ARRAY` without statistics, took 1,304 MiB with `--concurrency 1`.

**Cause.** Batches were sized by the encoded bytes, and this encoding has no dictionary that bounds the length of a value.

**Fix.** A first pass over such a column finds its longest value, 64 rows at a time. It then sizes the batches as the longest entry of a dictionary does.

**Cost.** Such a column is read twice, unless the file has size statistics.

**Test.** `delta_encoded_text_without_size_statistics_gives_parts_of_the_requested_size`.
