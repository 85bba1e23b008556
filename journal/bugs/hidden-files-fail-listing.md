# An import failed while files that it skips were changing

**Found by.** A model tester of upgrades.

**Symptom.** While another job wrote below `_temporary/`, the command failed with "5 consecutive listings disagree".

**Cause.** The confirmation of a listing compared all keys.

**Fix.** It ignores hidden paths, except for the log of a table.

**Cost.** None.

**Test.** `an_import_succeeds_while_hidden_files_are_added`.
