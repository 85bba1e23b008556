# Lookups got `corrupt_data` for intact objects

**Found by.** A model tester of the operator's tools.

**Symptom.** With 1% of the store's responses damaged in transit, each lookup of 1,000 rows failed after 24,000 reads instead of 770.

**Cause.** `read_matches` verified the records after its round of reads had ended. So one damaged range repeated all reads, of which
another was damaged each time.

**Fix.** Each range is verified inside its own retry. That also covers the other callers: conditional writes, the comparison of retries, the
reconciliation of imports and the flush of patches. The last no longer repeats whole rounds.

**Cost.** The checksum of each returned record is computed twice.

**Test.** `a_lookup_repeats_only_its_damaged_reads`.
