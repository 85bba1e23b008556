# The commands panicked if stdout failed

**Found by.** A model tester of upgrades and the operator's tools.

**Symptom.** With stdout on a full disk, import and export exited with 101 after their work was complete.

**Cause.** `println!` panics on a write error.

**Fix.** Messages that accompany work ignore write errors, because a failure would invite repeating a finished import.
`demo`, whose result is its output, exits with 1.

**Cost.** None.

**Test.** `closed_output_streams_do_not_fail_a_transfer`.
