# A pattern that took 50 ms to compile scanned 4 KiB per compilation

**Found by** a model tester of filters, in the fix of [timed-out patterns](timed-out-pattern-keeps-running.md). No release has it.

**Symptom.** A count by a case-insensitive pattern with 12 wide classes over 5.7 MB got 503 after 10 s. Release 0.3.0 took 0.2 s.

**Cause.** The 50 ms of a slice included the compilation, which each slice repeats.

**Fix.** They start after the first compilation, and last at least four times as long as it took. Keeping the matcher between slices would hold one per waiting subquery, without a bound.

**Cost.** A cancelled scan of such a pattern ends up to five compilation times later.

**Test.** `a_slice_spends_most_of_its_time_on_rows_however_long_the_compilation_takes`. It checks the rule, not a scan.
