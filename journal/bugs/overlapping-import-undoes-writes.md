# A file with one more row undid deletes and tags

**Found by.** A model tester who followed earlier leads.

**Symptom.** After 10 deletes and 10 patches, the imported file was imported again with one appended row. The command exited with 0, and undid all 20.

**Cause.** A receipt covers a whole file, so any change of an id or a vector evaded it.

**Fix.** Each import also stores receipts for its rows with the smallest hashes. See [overlapping imports](../overlapping-imports.md).

**Open.** A small overlap can miss the samples. Other vectors are recognized only [for the same ids](import-with-new-vectors-undoes-deletes.md).

**Cost.** Up to 32 more receipts for an import, or 2 for each file. An overlapping file needs a confirmation after any write.

**Test.** `a_file_that_overlaps_an_earlier_import_needs_a_confirmation_only_after_a_write`.
