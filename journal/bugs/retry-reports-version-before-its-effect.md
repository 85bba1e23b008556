# A retry reported a version before its effect

## Symptom

The simulation found it in the first 300 seeds that drew bodies from a pool. A keyless call reported version 21, and took effect at
version 23. A delete that another client had committed at version 22 would have been undone by a write with a lower `index_version`.

## Cause

An equal body had a record, so the retry compared the rows of version 21 with its own, and found that it would change nothing. Its
delayed first attempt was executed before the retry's record was committed. That commit required only that the counts were unchanged.

## Fix

The record of a successful retry is committed only if no equal request has been executed since the retry's lookup. Otherwise the retry
is decided again at the newer version. This condition implies the one on the counts, and replaces it. No other fix was tried.

Each such execution costs the retry another comparison. If other clients commit the same body without a pause for the whole write
timeout, the retry gets `outcome_unknown`.

## Test

`retry_reports_no_version_before_the_commit_of_its_first_attempt`.
