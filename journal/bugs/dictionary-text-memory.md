# Dictionary-encoded text was decoded a whole row group at a time

**Found by.** A model tester of import and export, as a lead.

**Symptom.** With 100,000 rows of 16 KB from DuckDB and `--concurrency 1`, the command took 3,201 MiB, against 378 MiB for the same rows from pyarrow.

**Cause.** Without size statistics, batches were sized by the encoded bytes.

**Fix.** The longest entry of each such dictionary bounds the batch size. Small batches are concatenated, so one long entry does not make all parts small. That import now takes 377 MiB.

**Cost.** The first page of each string column without those statistics is read twice. An interrupted upload of such a file starts again after the upgrade.

**Test.** `dictionary_encoded_text_without_size_statistics_gives_parts_of_the_requested_size`.
