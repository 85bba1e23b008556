# An import of the same ids with other vectors undid deletes

**Found by** a model that reviewed the receipts.

**Symptom.** A source was embedded again and imported. The command exited with 0, and the rows that clients had deleted were back.

**Cause.** Every receipt and sample covered the vectors.

**Fix.** Each file with ids and several rows also has a digest of its ids, and so have those files together. It counts as [a sample](../overlapping-imports.md), so it needs no stored field.

**Cost.** An intended update of all vectors needs `--reimport-after` after any write. The digest confirms a guess of all ids of a file, also after a purge. Samples of single ids remain rejected, because they could be enumerated.

**Open.** Other vectors together with an added or removed id evade both. So do row numbers as ids, and a file of one row that is merged into another. Including those in the digests was not tried.

**Tests.** `a_file_with_other_vectors_keeps_a_delete`. `a_file_with_other_vectors_and_a_further_id_keeps_a_delete` is expected to fail.
