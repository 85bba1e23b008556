# Timestamps in seconds from arrow-rs became integers

**Found by.** A model tester of the clients.

**Symptom.** A file of DataFusion gave an `int` attribute, and a delete of the rows before 2015 in Unix milliseconds removed 100 of 100 rows of 2020.

**Cause.** arrow-rs stores `timestamp[s]`, `date64` and `time32[s]` as plain integers. Only its Arrow metadata has the type, which the reader skipped.

**Fix.** An integer column gets these types from that metadata. The first two become `datetime`, and a time of day is refused.

**Cost.** The metadata is decoded once more for each opening of a file.

**Test.** `a_time_that_parquet_stores_as_a_plain_integer_keeps_its_type`.
