# At 128 dimensions, any filter disabled the sign scan

**Found by.** A model tester of recall, on `56aeb7e0`.

**Symptom.** Queries for rare names had a recall of 0.998 on 300,000 rows, and of 0.53 with a filter that excluded one unrelated row.

**Cause.** A filter lowers the alignment of every query, so a filtered query qualified for a sign scan only by its spectrum. A basis without principal components has none.

**Fix.** Such a segment corrects the alignment for the selectivity, as the extra effort does. The same queries then had a recall of 1.0. [A measurement](selective-filter-disables-sign-scan.md) has replaced that correction.

**Cost.** In those namespaces, filtered queries with a low corrected alignment now pay for a sign scan, as unfiltered ones do.

**Test.** `a_filter_keeps_the_sign_scan_without_a_spectrum`.
