# `on_conflict: fail` published an import despite an existing id

## Symptom

Model testers of histories and indexing upserted an existing id just after the commit of an import that had it too. The import was
published.

## Cause

The check read a later index and subtracted the later writes. So it tested whether the import would replace a row, and not whether
the id existed at the commit. A flushed delete had the same effect.

## Fix

Each flush records in the import's write set which of its written ids had a row before. The check rewinds its candidates through
those sets, and also tests the ids that have left the index.

Pinning the version of the commit was the alternative. It would have retained every run that is compacted during the wait, and
missed the rows of earlier imports that are not yet published. The cost here is one more lookup of the logged ids in each flush,
while such an import or a copy is pending.

## Test

`only_the_rows_at_its_commit_conflict_with_an_import`.
