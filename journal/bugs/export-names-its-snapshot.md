# The files of an export named its snapshot

**Found by** a model tester who followed the manual.

**Symptom.** A filtered export for the opposing party had `pagevec.snapshot: sec-investigation-m9` in its footer.

**Cause.** A resumed export reads that entry to recognize a snapshot that was released since.

**Fix.** A directory export records the SHA-256 of a key and the name instead. The first key was the export id, with which a recipient could confirm a guessed name. It now derives from the cluster's secret, and only the description of the open export has it. Omitting the entry would let a misspelled `--snapshot` resume another snapshot's export.

**Cost.** One field in the description of an export. The old entries are still read.

**Test.** `the_files_of_a_directory_export_confirm_no_guessed_snapshot_name`, `the_files_of_an_export_do_not_name_its_snapshot`, `a_directory_export_resumes_after_the_release_of_its_snapshot`.
