# A source with one more row undid the tags of an import

**Found by.** A model tester of the fixes of imports.

**Symptom.** A source and a file with 20 tags were imported together, and then the source with one more row. It removed all tags with exit code 0. So it did after a second import that had the tags and two more rows.

**Cause.** Only equal files counted in the rule against omitted files. And an overlapping import replaced the versions of the earlier samples without requiring its fingerprint, so the old source seemed to overlap only the last import.

**Fix.** An overlap with an import of several files needs a confirmation. After an overlapping import, only equal parts pass without one. See [overlapping imports](../overlapping-imports.md).

**Cost.** A growing source needs `--reimport-after` from its third import on. It needs it from the second if it has several files or no ids, since receipts do not tell two equal files from one without ids.

**Test.** `an_overlapping_file_does_not_undo_a_later_file_of_the_same_import` and `an_overlapping_file_does_not_undo_a_later_overlapping_import`.
