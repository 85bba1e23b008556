# The files of an export named its snapshot

**Found by** a model tester who followed the manual.

**Symptom.** A filtered export for the opposing party had `pagevec.snapshot: sec-investigation-m9` in its footer.

**Cause.** A resumed export reads that entry to recognize a snapshot that was released since.

**Fix.** A directory export records the SHA-256 of the export id and the name instead. A recipient can still confirm a name that it has guessed exactly. Omitting the entry would let a misspelled `--snapshot` resume another snapshot's export.

**Cost.** None. The old entry is still read.

**Test.** `the_files_of_an_export_do_not_name_its_snapshot`, `a_directory_export_resumes_after_the_release_of_its_snapshot`.
