# An export that spanned an upgrade lost and repeated rows

**Found by.** A model tester of import and export.

**Symptom.** 100 rows were missing and 100 repeated, with valid checksums and exit code 0.

**Cause.** Format 3 divides a log entry above 40 MiB into several parts, also for a job that an earlier format began, so
the part indexes shifted. Moving patched rows into parts of their own repeated the mistake before its release: exports
from format 3 had 1,999 and 2,001 of 2,000 rows.

**Fix.** A node answers 409 for a job of format 1 or 2 that has such an entry. Other old jobs continue. A pin records
whether patched rows have their own parts, so a job of format 3 keeps its division.

**Rejected without a trial.** Serving the indexes of formats 1 and 2, because the client may have read parts from a node
of format 3 in between.

**Cost.** The refused export must be started again. A job of format 3 keeps that format's memory use for patched rows.
The pin has a new field.

**Test.** `an_old_export_fails_if_its_part_indexes_would_shift`,
`an_export_of_version_3_keeps_patched_rows_in_their_original_parts`.
