# Concurrent copies merged, or one never ended

## Symptom

Three model testers sent two copies into one missing namespace. From two sources, both succeeded and it had the rows of both. From
one source, one request never got a response.

## Cause

The swap that began a copy checked emptiness and recorded the key, but a later swap committed it. The request also found its job
by the source alone, so the second one skipped its transfer and polled forever.

## Fix

The swap that commits the import now decides the request. It looks up and records the identity, counts the live rows at its base,
refuses a destination with a committed import, and ends all other uploading copies. The job stores its call, source and export.
The swap that begins a copy makes the same check, only to fail early, and replaces uploading copies from the same source. Keeping
those was considered, but a client with a short timeout would then fill the 16 job slots of both namespaces.

The job also stores the number of transferred rows, since the count of the publication included concurrently written ones. After
the commit, every error is `outcome_unknown`.

A copy costs about six more head reads. A write to the destination during the transfer now gives it 409.

## Test

`one_of_two_concurrent_copies_gets_a_conflict`.
