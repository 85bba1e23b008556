# An import of the same ids with other vectors undid deletes

**Found by** a model that reviewed the receipts.

**Symptom.** A source was embedded again and imported. The command exited with 0, and the rows that clients had deleted were back.

**Cause.** Every receipt and sample covered the vectors.

**Fix.** Each file with several rows also has a digest of its ids, and so has the whole import. It counts as [a sample](../overlapping-imports.md), so it needs no stored field.

A model tester showed that the first fix missed row numbers from an explicit `--first-id`, and files of one row. Both now count. Each sum is hashed again, because the difference of two would reveal the hash of a single id.

**Cost.** An intended update of all vectors needs `--reimport-after` after any write. The digest confirms a guess of all ids of a file, also after a purge. Samples of single ids remain rejected, because they could be enumerated.

**Open.** Other vectors together with an added or removed id evade both. So do row numbers without `--first-id`: a digest of those would replace the advice to pass `--first-id` with `repeated_import`, for every further file of equal length. So do row numbers as ids, and a file of one row that is merged into another. Including those in the digests was not tried.

**Tests.** `a_file_with_other_vectors_keeps_a_delete`, `the_same_ids_keep_a_delete_as_row_numbers_or_beside_a_file_of_one_row`. `a_file_with_other_vectors_and_a_further_id_keeps_a_delete` and `a_file_with_the_ids_of_implicit_row_numbers_keeps_a_delete` are expected to fail.
